package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (r countedRoom) partitionMachines(side ...string) (heal func()) {
	return r.blockRoutes(func(from, to *machine) bool {
		return slices.Contains(side, from.name) != slices.Contains(side, to.name)
	})
}

func (r countedRoom) resetConnections(machineName string) {
	r.world.Network.ResetConnections(func(dialer, listener *simenv.Process) bool {
		return dialer.Machine() == machineName || listener.Machine() == machineName
	})
}

func (r countedRoom) putKey(t *testing.T, client *recordingClient, key string) {
	t.Helper()
	client.messages = nil
	client.Send(fmt.Appendf(nil, `{"op":"put","id":1,"key":%q,"value":1}`, key), false)
	require.True(t, r.world.RunUntil(2*time.Second, func() bool { return strings.Contains(fmt.Sprint(client.messages), `"type":"ack"`) }),
		"no acknowledgment for key %q; closeCode=%d", key, client.closeCode)
}

// The faults are one isolated store at a time, one graceful restart, one decommission and one old disk.
func TestAcknowledgedWriteSurvivesAnOldDiskAfterAnUnusedShutdownNotice(t *testing.T) {
	r := startCountedRoom(t)
	restarted := r.cluster.findMachine("store-0")
	r.cluster.addMachines(protocol.RoleStore, 2) // they start after the restart
	var heal func()
	restarted.stopGracefully(func() {
		heal = r.partitionMachines("store-1")
		restarted.startProcess()
	})
	r.world.RunFor(5 * time.Second)

	r.cluster.findMachine("store-3").startProcess()
	r.cluster.findMachine("store-4").startProcess()
	r.world.RunFor(2 * time.Second)
	admin.Start(r.cluster.operator, admin.Decommission, admin.NodeRequest{Node: "store-2"}, 5*time.Second, func(_ admin.DecommissionProgress, err error) {
		require.NoError(t, err)
	})
	r.world.RunFor(15 * time.Second)
	voters := slices.Sorted(slices.Values(r.cluster.status.Shards[1].Voters))
	require.Equal(t, []protocol.NodeID{"store-0", "store-1"}, voters[:2])
	require.NotContains(t, voters, protocol.NodeID("store-2"))

	writer := r.dialClient("")
	r.world.RunFor(time.Second)
	r.putKey(t, writer, "before-backup")
	restarted.disk.takeBackup()
	r.putKey(t, writer, "after-backup")
	writer.Close(protocol.CloseNormal, "")
	r.world.RunFor(20 * time.Second) // the host releases the room

	restarted.powerOff()
	restarted.disk.restoreBackup()
	r.resetConnections("store-1")
	heal()
	heal = r.partitionMachines(string(voters[2]))
	restarted.startProcess()
	r.world.RunFor(5 * time.Second)
	heal()
	r.world.RunFor(15 * time.Second)

	reader := r.dialClient("")
	require.True(t, r.world.RunUntil(10*time.Second, func() bool { return len(reader.messages) > 0 }), r.cluster.describeProblems())
	require.Contains(t, reader.messages[0], "after-backup")
}
