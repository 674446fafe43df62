package gateway

import (
	"bytes"
	"encoding/binary"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A host of release 0.4.0 reports the frame of a large Yjs update as committed before its later turns have stored that update,
// and a stop of the host discards it. Such a host can run while the stored format is below 5, and no link tells it
// from a later one. A socket that has sent such a frame then gets 1013 instead of a Close frame that would confirm it.

// minYjsUploadSize is the size of the smallest such frame. The host's limit is an estimate of 8 MiB, which counts 12 bytes for a deletion of 2.
const minYjsUploadSize = (8 << 20) / 6

// mayBeUnstoredUpload reports whether a watermark may cover event before the room has stored it.
func (w *worker) mayBeUnstoredUpload(event *protocol.Event) bool {
	if size := event.GetPayloadSize(); size >= minYjsUploadSize && event.Binary && (w.view == nil || w.view.Format < protocol.FormatEpochPrefixes) {
		_, afterAddress := cutSizedString(event.Payload) // Hocuspocus begins each message with the document's name.
		tailSize := size - len(event.Payload)
		return isYjsUpdate(event.Payload, tailSize) || isYjsUpdate(afterAddress, tailSize)
	}
	return false
}

// isYjsUpdate reports whether head, followed by tailSize more bytes, is a SyncStep2 or an Update message.
func isYjsUpdate(head []byte, tailSize int) bool {
	for _, messageType := range []string{"\x00\x01", "\x00\x02"} {
		if body, hasType := bytes.CutPrefix(head, []byte(messageType)); hasType {
			size, start := binary.Uvarint(body)
			return start > 0 && size == uint64(len(body)-start+tailSize)
		}
	}
	return false
}
