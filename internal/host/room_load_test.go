package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

// startScan reads a first page that ends at the key "a". The next key is "count", with the value 1.
func startScan(c *testCluster, h *testHost) *testStream {
	s := c.addGateway().join(testRoom, h)
	s.commit("add")
	c.store.GetRoom(testRoom).Values["a"] = make([]byte, keycache.MaxPageSize)
	s.commit("scan a")
	return s
}

func (s *testStream) scanSecondPage() string {
	s.commit("scan a\x00")
	return string(s.outputs[len(s.outputs)-1].Payload)
}

func TestLongScanPrefetchesItsNextPage(t *testing.T) {
	c := newCluster(t)
	s := startScan(c, c.addHost(Config{}))
	c.RunFor(time.Second)
	c.interceptOperation(protocol.OpLoad, storetest.HoldRequest)
	require.Equal(t, "1", s.scanSecondPage())
}

func TestWriteInvalidatesPrefetchedPage(t *testing.T) {
	c := newCluster(t)
	s := startScan(c, c.addHost(Config{}))
	c.RunFor(time.Second)
	s.commit("add")
	require.Equal(t, "2", s.scanSecondPage())
}
