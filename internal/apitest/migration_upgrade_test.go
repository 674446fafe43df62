package apitest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// earlierRoomRecord has the fields that 0.3.0 retains when it rewrites a room's record.
type earlierRoomRecord struct {
	layoutVersion         uint32
	lastID, taskCheckTime uint64
	sizeBound             int64
}

func (r *earlierRoomRecord) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.layoutVersion)
	wire.Uint(c, &r.lastID)
	wire.Int(c, &r.sizeBound)
	wire.Uint(c, &r.taskCheckTime)
}

func TestMigrateConvertsAPostponedCloseAfterAnEarlierReleaseOwnedTheRoom(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, failMigration, nil)
	host.RunTurn(newCloseEvent(1))

	var record earlierRoomRecord
	stored := host.Store.Load(protocol.KeyRange{Start: []byte("a"), End: []byte("b"), MaxBytes: 1}).Entries[0]
	require.NoError(t, wire.Decode(stored.Value, &record))
	host.Store.Keys.Set(string(stored.Key), string(wire.Append(nil, &record)))

	var subjects []string
	deploySchema(host, handler, 1, func(root roomd.Object, _ uint32) error {
		subjects = listSubjects(root, "")
		return nil
	}, nil)
	host.Now = host.Now.Add(time.Second)
	require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	require.ElementsMatch(t, []string{"ann", "bob"}, subjects)
}
