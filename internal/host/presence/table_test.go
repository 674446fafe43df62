package presence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var socket = protocol.SocketKey{Gateway: 1, ID: 1}

func newValue(version uint64) protocol.PresenceValue {
	return protocol.PresenceValue{Source: socket, Version: version, Scope: "page", Binary: true, Payload: []byte("cursor")}
}

func TestTurnValueIsSentUnlessOpeningClearedOrSuperseded(t *testing.T) {
	accept := []protocol.Output{{Kind: protocol.OutputAccept, Socket: socket}}
	for name, test := range map[string]struct {
		apply          func(*Uncommitted, *Table)
		isSendable     bool
		expectedChange Change
	}{
		"opening":        {func(u *Uncommitted, _ *Table) { u.RecordOpen(socket) }, false, Change{Value: new(newValue(5)), IsWithheld: true}},
		"open committed": {func(u *Uncommitted, _ *Table) { u.RecordOpen(socket); u.RecordCommit(accept) }, true, Change{Value: new(newValue(5))}},
		"cleared":        {func(_ *Uncommitted, table *Table) { table.TakeValue(socket) }, false, Change{Value: new(newValue(5)), IsCleared: true}},
		"newer follows":  {func(u *Uncommitted, table *Table) { u.SetValue(table, newValue(6)) }, false, Change{Value: new(newValue(6))}},
		"older follows":  {func(u *Uncommitted, table *Table) { u.SetValue(table, newValue(4)) }, true, Change{Value: new(newValue(5))}},
	} {
		table, uncommitted := new(Table), new(Uncommitted)
		require.True(t, uncommitted.SetValue(table, newValue(5)))
		test.apply(uncommitted, table)
		sendable, hasWithheld := uncommitted.SelectSendable(table, []protocol.PresenceValue{newValue(5)})
		require.Equal(t, test.isSendable, len(sendable) == 1, name)
		require.Equal(t, test.expectedChange.IsWithheld, hasWithheld, name)
		require.Equal(t, hasWithheld || test.expectedChange.IsCleared, len(table.ListValues(uncommitted)) == 0, name)
		var changes []Change
		for range 2 {
			uncommitted.TakeChanges(table, func(change Change) { changes = append(changes, change) })
		}
		require.Equal(t, []Change{test.expectedChange}, changes, name)
	}
}

func TestMergeTakesOnlyNewerValuesOfOpenSockets(t *testing.T) {
	for _, test := range []struct {
		version, expectedVersion uint64
		isCleared                bool
	}{{4, 5, false}, {5, 5, false}, {6, 6, false}, {6, 5, true}} {
		var table Table
		table.ReplayOutput(new(protocol.NewPresenceOutput(new(newValue(5)))))
		merged := table.MergeValues(nil, []protocol.PresenceValue{newValue(test.version)}, map[protocol.SocketKey]bool{socket: test.isCleared})
		require.Equal(t, test.expectedVersion == 6, len(merged) == 1, "%+v", test)
		require.Equal(t, []protocol.PresenceValue{newValue(test.expectedVersion)}, table.ListValues(nil), "%+v", test)
	}
}
