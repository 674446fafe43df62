package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexFollowsTheFeed(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/rooms/note/unavailable" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "Hello, world")
	}))
	defer gateway.Close()
	path := filepath.Join(t.TempDir(), indexPath)
	applyFeed := func(feed string) error {
		return runCommand(path, []string{"update", gateway.URL}, strings.NewReader(feed), nil)
	}
	getOutput := func(args ...string) string {
		var output strings.Builder
		require.NoError(t, runCommand(path, args, nil, &output))
		return output.String()
	}

	require.NoError(t, applyFeed(`{"room":"note/a"} {"room":"note/b"} {"cursor":"1"} {"room":"note/a","deleted":true} {"cursor":"2"}`))
	require.Equal(t, "note/b\n", getOutput("find", "hello"))

	require.ErrorContains(t, applyFeed(`{"room":"note/unavailable"} {"cursor":"3"}`), "503")
	require.Equal(t, "2\n", getOutput("cursor"))

	require.ErrorContains(t, applyFeed(`{"expired":true}`), "expired")
	require.Equal(t, "\n", getOutput("cursor"))
	require.Empty(t, getOutput("find", "hello"))
}
