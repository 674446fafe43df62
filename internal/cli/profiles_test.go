package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
)

func TestRemotePeersGetMetricsButNoProfiles(t *testing.T) {
	handler := newMonitoringHandler(prometheus.NewRegistry(), nil, nil)
	getStatus := func(peer, path string) int {
		request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.RemoteAddr = peer
		handler.ServeHTTP(response, request)
		return response.Code
	}
	assert.Equal(t, http.StatusOK, getStatus("192.0.2.1:1", "/metrics"))
	assert.Equal(t, http.StatusOK, getStatus("127.0.0.1:1", "http://localhost/debug/pprof/heap"))
	assert.Equal(t, http.StatusForbidden, getStatus("127.0.0.1:1", "http://other.test/debug/pprof/heap"))
	for _, name := range []string{"", "heap", "profile", "symbol", "trace"} {
		assert.Equal(t, http.StatusForbidden, getStatus("192.0.2.1:1", "http://localhost/debug/pprof/"+name), name)
	}
}
