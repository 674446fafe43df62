package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestUnusedLinksOutsideTheWindowsClose(t *testing.T) {
	const hostCount = 120
	c := startClusterWithLoops(t, Config{}, hostring.MinLoopCount)
	var rooms []protocol.RoomID // They are placed without windows, and every loop serves some.
	for index := range 40 {
		rooms = append(rooms, protocol.RoomID(fmt.Sprint("board/", index)))
		c.openSocket(string(rooms[index]))
	}
	for range hostCount - 1 {
		c.addHost()
	}
	c.RunFor(2 * time.Second)
	for _, w := range c.gateway.workers {
		require.Equal(t, hostCount, len(w.hosts))
	}

	c.controller.ApplyDelta(protocol.ViewDelta{HasHostWindows: true})
	c.RunFor(surplusLinkInterval)
	for _, w := range c.gateway.workers {
		assert.Less(t, len(w.hosts), hostCount)
		for _, host := range w.view.ListMembers(protocol.RoleHost) {
			isUsed := host.Incarnation == c.host.Incarnation
			assert.Equal(t, isUsed || w.needsPredial(host), w.hosts[host.Incarnation] != nil, host.ID)
		}
	}
	for _, room := range rooms {
		assert.EqualValues(t, 1, c.getStream(room).attempt, room)
	}
}
