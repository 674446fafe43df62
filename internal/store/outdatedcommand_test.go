package store_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// A link states the format of its build, so the cluster gets a later one instead.
func TestStoreRefusesARestoreByACommandOfAnEarlierFormat(t *testing.T) {
	for format, isAccepted := range map[protocol.Format]bool{protocol.LatestFormat: true, protocol.LatestFormat + 1: false} {
		c := startCluster(t, 1, store.Config{})
		c.execute(newAcquire(room, hostA))
		c.controller.ApplyDelta(protocol.ViewDelta{Format: format})
		c.world.RunFor(time.Second)

		identity := protocol.Identity{Cluster: c.controller.View().Cluster, Node: "admin", Role: protocol.RoleAdmin}
		command := storeclient.New(link.NewEndpoint(c.world.NewProcess("admin"), identity, nil, slog.New(slog.DiscardHandler)))
		command.SetView(c.controller.View().View)
		command.Submit(protocol.Command{Operation: protocol.OpRestore, Room: room, Epoch: 1, NextEpoch: 2, Owner: 5}, func(protocol.Result) {})
		c.world.RunFor(5 * time.Second)
		header := c.execute(protocol.Command{Operation: protocol.OpInspect, Room: room}).Header
		require.Equal(t, isAccepted, header.IsRestoring(), "format %d", format)
	}
}
