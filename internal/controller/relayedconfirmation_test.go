package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const claimTime = env.Instant(time.Hour)

// newClaimingHosts returns a cluster of hostCount listed hosts, each of which has moved movedRoomCount rooms.
func newClaimingHosts(hostCount, movedRoomCount int) (*clusterState, []protocol.Incarnation) {
	c := &clusterState{peers: newPeerTable()}
	var hosts []protocol.Incarnation
	for index := range hostCount {
		p := c.peers.findOrAdd(protocol.Member{Role: protocol.RoleHost, Incarnation: protocol.Incarnation(index + 1)})
		p.listing, p.heartbeat.Ownership = &p.Member, &protocol.OwnershipClaim{Time: int64(claimTime)}
		for room := range movedRoomCount {
			p.heartbeat.Ownership.MovedRooms = append(p.heartbeat.Ownership.MovedRooms, uint16(50_000+room))
		}
		hosts = append(hosts, p.Incarnation)
	}
	return c, hosts
}

func TestOnlyFreshClaimsOfListedHostsAreRelayed(t *testing.T) {
	c, hosts := newClaimingHosts(4, 0)
	c.peers.all[1].listing = nil
	c.peers.all[2].heartbeat.Ownership = nil
	c.peers.all[3].heartbeat.Ownership.Time -= int64(protocol.MaxRelayedConfirmationAge)
	assert.Equal(t, []protocol.RelayedConfirmation{{Host: hosts[0], AgeMilliseconds: 201}},
		c.listRelayedConfirmations(append(hosts, 99), 200*time.Millisecond, claimTime))
	assert.Empty(t, c.listRelayedConfirmations(hosts, protocol.MaxRelayedConfirmationAge, claimTime))
}

// BenchmarkRelayConfirmations is the controller's work for one heartbeat of a gateway, in a fleet of 300 hosts.
func BenchmarkRelayConfirmations(b *testing.B) {
	for _, size := range []struct{ unconfirmedCount, movedRoomCount int }{{0, 0}, {6, 70}, {300, 0}, {300, 3}} {
		b.Run(fmt.Sprintf("unconfirmed=%d/moved=%d", size.unconfirmedCount, size.movedRoomCount), func(b *testing.B) {
			c, hosts := newClaimingHosts(300, size.movedRoomCount)
			request := wire.Append(nil, &protocol.Heartbeat{UnconfirmedHosts: hosts[:size.unconfirmedCount]})
			var reply []byte
			for b.Loop() {
				var heartbeat protocol.Heartbeat
				if err := wire.Decode(request, &heartbeat); err != nil {
					b.Fatal(err)
				}
				reply = wire.Append(reply[:0], &protocol.HeartbeatAck{Confirmations: c.listRelayedConfirmations(heartbeat.UnconfirmedHosts, 0, claimTime)})
			}
			b.ReportMetric(float64(len(request)), "request-bytes")
			b.ReportMetric(float64(len(reply)), "reply-bytes")
		})
	}
}
