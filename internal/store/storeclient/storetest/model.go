package storetest

import (
	"bytes"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Room is the simplest implementation of a room's stored state. The zero value is
// a room that never existed.
type Room struct {
	Header protocol.RoomHeader
	Outbox []protocol.OutboxSegment
	Values map[string][]byte
}

// Execute applies command under the store's conditions. The room retains no memory of command.
func (r *Room) Execute(command *protocol.Command) protocol.Result {
	status, hasEffect := r.Header.CheckCommand(command)
	if hasEffect {
		r.Header.ApplyCommand(command)
		if command.Operation == protocol.OpCommit {
			r.applyBatch(&command.Batch)
		}
	}
	result := protocol.Result{Status: status}
	if command.Operation == protocol.OpAcquire || command.Operation == protocol.OpInspect || command.Operation == protocol.OpRestore {
		header := r.Header
		header.Streams = slices.Clone(header.Streams)
		result.Header = &header
	}
	if status == protocol.StatusOK && command.Operation == protocol.OpAcquire {
		result.Outbox = slices.Clone(r.Header.OmitSpill(r.Outbox))
	}
	if status == protocol.StatusOK && command.ReadsOutbox {
		result.Outbox = slices.Clone(command.SelectOutboxPage(r.Outbox))
	} else if status == protocol.StatusOK && command.Operation == protocol.OpLoad {
		result.Page = r.ReadPage(command.Range)
	}
	return result
}

func (r *Room) applyBatch(batch *protocol.Batch) {
	if r.Values == nil {
		r.Values = map[string][]byte{}
	}
	for _, write := range batch.Writes {
		switch write.Kind {
		case protocol.WritePut:
			r.Values[string(write.Key)] = bytes.Clone(write.Value)
		case protocol.WriteDelete:
			delete(r.Values, string(write.Key))
		case protocol.WriteDeleteRange:
			maps.DeleteFunc(r.Values, func(key string, _ []byte) bool { return isInRange(key, write.Key, write.Value) })
		}
	}
	r.Outbox = slices.DeleteFunc(r.Outbox, func(segment protocol.OutboxSegment) bool { return segment.LastSeq <= batch.TrimSeq })
	if batch.Outbox.LastSeq != 0 {
		r.Outbox = append(r.Outbox, protocol.OutboxSegment{LastSeq: batch.Outbox.LastSeq, Data: bytes.Clone(batch.Outbox.Data)})
	}
}

// ReadPage returns the first page of keyRange.
func (r *Room) ReadPage(keyRange protocol.KeyRange) protocol.Page {
	keys := slices.Sorted(maps.Keys(r.Values))
	if keyRange.Reverse {
		slices.Reverse(keys)
	}
	var page protocol.Page
	size := 0
	for _, key := range keys {
		if !isInRange(key, keyRange.Start, keyRange.End) {
			continue
		}
		page.More = len(page.Entries) > 0 && size >= int(keyRange.MaxBytes)
		if page.More {
			break
		}
		page.Entries = append(page.Entries, protocol.Entry{Key: []byte(key), Value: r.Values[key]})
		size += len(key) + len(r.Values[key])
	}
	return page
}

func isInRange(key string, start, end []byte) bool {
	return key >= string(start) && (len(end) == 0 || key < string(end))
}
