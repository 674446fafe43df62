package yjs_test

import (
	"iter"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// These methods have the effect of an operator's commands on the room of a documentHost.

func (h *documentHost) editHistory(edit func(*protocol.RoomHistory)) {
	var history protocol.RoomHistory
	if h.History != nil {
		history = *h.History
	}
	edit(&history)
	h.History = &history
}

// editHeader applies edit to the epoch and the provenance, as a store does.
func (h *documentHost) editHeader(edit func(*protocol.RoomHeader)) {
	h.editHistory(func(history *protocol.RoomHistory) {
		header := protocol.RoomHeader{Epoch: h.Epoch}
		header.EditProvenance(func(provenance *protocol.Provenance) { *provenance = history.Provenance })
		edit(&header)
		state, err := header.Metadata.DecodeHostState()
		require.NoError(h.t, err)
		h.Epoch, history.Provenance = header.Epoch, state.Provenance
	})
}

// replaceKeys is a completed restore or deletion under nextEpoch.
func (h *documentHost) replaceKeys(keys *btree.Map[string, string], nextEpoch protocol.Epoch) {
	h.editHeader(func(header *protocol.RoomHeader) {
		header.ApplyCommand(&protocol.Command{Operation: protocol.OpRestore, NextEpoch: nextEpoch})
	})
	h.editHistory(func(history *protocol.RoomHistory) { history.RestoreEpoch = nextEpoch })
	h.Store.Keys = *keys
	h.CrashRoom()
}

// runDeleteCommand has the effect of "roomd delete", which replaces all keys and runs no handler.
func (h *documentHost) runDeleteCommand() {
	scan := app.DocumentScan{NotesDeletions: h.Format >= protocol.Format6, ScanPrefix: func(prefix string) iter.Seq2[string, string] {
		return func(yield func(key, value string) bool) {
			h.Store.Keys.Ascend(prefix, func(key, value string) bool { return strings.HasPrefix(key, prefix) && yield(key, value) })
		}
	}}
	records := new(btree.Map[string, string])
	for key, value := range scan.CollectRecords(app.RootPrefix, "") {
		records.Set(key, value)
	}
	h.replaceKeys(records, h.Epoch+1)
}

// runRestoreCommand restores keys from a backup of the current epoch.
func (h *documentHost) runRestoreCommand(keys *btree.Map[string, string]) {
	h.restoreKeys(keys, h.Epoch)
}

func (h *documentHost) restoreKeys(keys *btree.Map[string, string], savedEpoch protocol.Epoch) {
	h.Now = h.Now.Add(time.Second)
	if h.Format < protocol.Format6 {
		h.replaceKeys(keys, (h.Epoch + 1).Merge(savedEpoch+protocol.RestoreEpochGap))
	} else {
		h.replaceKeys(keys, h.Epoch.SkipLostHistory(protocol.NewClockEpoch(h.Now)))
	}
}

// addLostPeriod simulates a forced recovery that ends after an hour, from a replica whose last entry is of the current time.
func (h *documentHost) addLostPeriod() {
	period := protocol.LostPeriod{StartTime: h.Now.UnixMilli(), EndTime: h.Now.Add(time.Hour).UnixMilli(), EpochPrefix: h.Epoch.GetPrefix() + 1}
	h.Now = h.Now.Add(time.Hour)
	fence := protocol.NewShardFence(protocol.ForcedRecovery{Shard: 1, Number: 1}, h.Format, h.Now, time.Time{})
	h.editHeader(func(header *protocol.RoomHeader) { *header = fence.FenceHeader(*header) })
	if fence.ClockEpoch == 0 {
		h.editHistory(func(history *protocol.RoomHistory) { history.LostPeriods = append(history.LostPeriods, period) })
	}
	h.CrashRoom()
}

// loseWrites runs write in a period that a forced recovery then loses.
func (h *documentHost) loseWrites(write func()) {
	keys, history, epoch, startTime := h.Store.Keys.Copy(), h.History, h.Epoch, h.Now
	h.Now = h.Now.Add(time.Minute)
	write()
	h.Store.Keys, h.History, h.Epoch, h.Now = *keys, history, epoch, startTime
	h.addLostPeriod()
}
