package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestTypeWhoseOnlyHostIsDownIsNeverRefusedPermanently(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	roomType := &roomd.Type{Name: "rare", New: func(roomd.Object) (roomd.Handler, error) { return roomd.BaseHandler{}, nil }}
	host := r.startCustomHost(t, "custom", roomType)
	r.world.RunFor(time.Second)
	host.Kill()
	r.world.RunFor(2 * time.Second)
	for _, role := range []protocol.Role{protocol.RoleGateway, protocol.RoleController} {
		restarted := r.cluster.listMachines(role, protocol.RoleGateway)
		for _, m := range restarted {
			m.killProcess()
			m.startProcess()
		}
		r.world.RunFor(10 * time.Second)
		absent, unknown := r.dialTarget("/rooms/rare/a", ""), r.dialTarget("/rooms/mistyped/a", "")
		r.world.RunFor(5 * time.Second)
		assert.NotEqual(t, protocol.ClosePolicyViolation, absent.closeCode, "after a restart of each %s", role)
		assert.Equal(t, protocol.ClosePolicyViolation, unknown.closeCode)
	}
}

func TestRemovedTypeBecomesUnknownAfterItsRetention(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, hasNoDiskFaults: true})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	roomType := &roomd.Type{Name: "removed", New: func(roomd.Object) (roomd.Handler, error) { return roomd.BaseHandler{}, nil }}
	host := r.startCustomHost(t, "custom", roomType)
	r.world.RunFor(time.Second)
	host.Kill()
	r.world.RunFor(protocol.TypeRetention - 20*time.Second)
	for _, m := range r.cluster.listMachines(protocol.RoleGateway) {
		m.killProcess()
		m.startProcess()
	}
	r.world.RunFor(10 * time.Second)
	early := r.dialTarget("/rooms/removed/a", "")
	r.world.RunFor(5 * time.Second)
	assert.NotEqual(t, protocol.ClosePolicyViolation, early.closeCode)

	r.world.RunFor(20 * time.Second)
	late := r.dialTarget("/rooms/removed/b", "")
	r.world.RunFor(time.Second)
	assert.Equal(t, protocol.ClosePolicyViolation, late.closeCode)
}
