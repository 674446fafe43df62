package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestNoOwnerRunsAFrameAfterAnUnrecordedFailure(t *testing.T) {
	c := newCluster(t)
	owner, _ := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, owner)
	s.commit("add")
	c.interceptOperation(protocol.OpCommit, storetest.HoldReply)
	s.send("unreadable")
	c.RunFor(10 * time.Millisecond)
	require.Equal(t, uint64(protocol.RevokedSeq), c.store.GetRoom(testRoom).Header.Streams[0].TrimmedSeq)
	c.killHost(owner)
	c.store.Resume()
	s.send("add")
	c.RunFor(5 * time.Second)
	require.True(t, c.store.GetRoom(testRoom).Header.Streams[0].Ended)
	require.Equal(t, "1", c.getStoredValue(testRoom, "count"))
}
