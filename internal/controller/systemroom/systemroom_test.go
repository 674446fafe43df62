package systemroom

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

type fixture struct {
	*simenv.World
	t    *testing.T
	view *protocol.View
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{World: simenv.NewWorld(1), t: t, view: &protocol.View{Version: 1}}
	store, err := storetest.Start(f.NewProcess("store"), "store", "store:1")
	require.NoError(t, err)
	store.AddToView(f.view)
	return f
}

func (f *fixture) acquireRoom(owner protocol.Incarnation, isNeeded bool) (ownership *Ownership, stored *protocol.View) {
	process := f.NewProcess("controller")
	identity := protocol.Identity{Node: "controller", Role: protocol.RoleController, Incarnation: owner}
	client := Client{Loop: process, Store: storeclient.New(link.NewEndpoint(process, identity, nil, nil)), Owner: owner}
	client.Store.SetView(f.view)
	client.AcquireRoom(func() bool { return isNeeded }, func(o *Ownership, view *protocol.View, _ error) { ownership, stored = o, view })
	f.RunFor(time.Second)
	return ownership, stored
}

func (f *fixture) addHost(ownership *Ownership, id protocol.NodeID) error {
	delta := protocol.ViewDelta{Version: f.view.Version + 1, Members: []protocol.Member{{ID: id, Role: protocol.RoleHost}}}
	view, err := delta.ApplyTo(f.view)
	require.NoError(f.t, err)
	ownership.CommitView(view, &delta, func(commitError error) { f.view, err = view, commitError })
	f.RunFor(time.Second)
	return err
}

func TestSuccessorLoadsTheViewAndFencesItsPredecessor(t *testing.T) {
	f := newFixture(t)
	first, stored := f.acquireRoom(1, true)
	require.Zero(t, stored.Version)
	require.NoError(t, f.addHost(first, "host-0")) // writes the whole view
	require.NoError(t, f.addHost(first, "host-1"))

	_, stored = f.acquireRoom(2, true)
	require.Len(t, stored.Members, 3)
	require.Equal(t, f.view.Version, stored.Version)
	require.Equal(t, f.view.Shards, stored.Shards)

	var isLost bool
	first.ConfirmEpoch(func() { isLost = true })
	require.ErrorIs(t, f.addHost(first, "host-2"), ErrSuperseded)
	require.True(t, isLost)
	require.False(t, first.IsConfirmed())
}

func TestUnneededAttemptKeepsTheOwner(t *testing.T) {
	f := newFixture(t)
	first, _ := f.acquireRoom(1, true)
	second, _ := f.acquireRoom(2, false)
	require.Nil(t, second)
	first.ConfirmEpoch(t.Fail)
	f.RunFor(time.Second)
	require.True(t, first.IsConfirmed())
}

func TestUnknownRecordFormatIsRefused(t *testing.T) {
	entry := protocol.Entry{Key: []byte(HeaderKey), Value: wire.Append(nil, &viewHeader{format: recordFormat + 1})}
	require.ErrorContains(t, DecodeEntries([]protocol.Entry{entry}, new(protocol.View)), "format 3")
}

// Releases up to 0.3.0 skip the cluster's format, and accept every record of version 1.
func TestRecordVersionRisesWithTheClusterFormat(t *testing.T) {
	for format, expectedVersion := range map[protocol.Format]uint32{protocol.FormatRollouts: 1, protocol.FormatEpochPrefixes: 2} {
		write := encodeDelta(&protocol.ViewDelta{Format: format})[0]
		var header viewHeader
		require.NoError(t, wire.Decode(write.Value, &header))
		require.Equal(t, expectedVersion, header.format)

		var view protocol.View
		require.NoError(t, DecodeEntries([]protocol.Entry{{Key: write.Key, Value: write.Value}}, &view))
		require.Equal(t, format, view.Format)
	}
}
