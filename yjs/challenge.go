package yjs

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A Hocuspocus provider that gets a state vector on a closing socket queues its answer, and sends that on its next socket,
// before its offline edits and the real answer. The acknowledgment of the queued message would confirm those edits.
//
// The document's first state vector therefore carries a challenge: it reports the marker only up to a clock that
// depends on the socket. Yjs answers with the rest of the marker, so a SyncStep2 shows to which socket's vector it belongs.

// needsChallenge is false for a viewer below stored format 7, because its room can move to a host of 0.6.0.
// That release challenges only editors, and so stores a SyncStep2 that fails the challenge without a check of the access.
func (c client) needsChallenge(object roomd.Object) bool {
	format, _ := object.StoredFormat() // It fails only for a stale handle.
	return c.isHocuspocus() && (c.access == ReadWrite || format >= int(protocol.Format7))
}

// computeChallengeClock returns a clock that is above zero and below the length of any marker.
func (c client) computeChallengeClock() uint64 {
	return 1 + uint64(crc32.ChecksumIEEE([]byte(c.ID())))%(minMarkerLength-1)
}

// sendChallenge is like requestMissing, for the first state vector of c. A client without the marker first gets that.
func (d *document) sendChallenge(c client, content update.Update) (err error) {
	if d.marker.Client == 0 { // c is the viewer of an empty document, so its aheadVector shows any change.
		return c.requestMissing(content, update.MaxID)
	}
	if !c.hadMarker {
		err = c.sendMessage(message.Update, d.marker.addTo(update.Update{}).Encode())
	}
	return errors.Join(err, c.requestMissing(content, update.ID{Client: d.marker.Client, Clock: c.computeChallengeClock()}))
}

// matchesChallenge reports whether changes, which include the marker's operations, can answer the state vector of sendChallenge.
// A whole copy can answer any vector.
func (d *document) matchesChallenge(c client, changes update.Update) bool {
	index := slices.IndexFunc(changes.Runs, func(run update.Run) bool { return run.Client == d.marker.Client })
	if index < 0 {
		return !c.hadMarker
	}
	clock := changes.Runs[index].Clock
	return clock == 0 || clock == c.computeChallengeClock()
}

// hasOwnOperations reports whether the update that c has sent as payload has more than deletions and the answer to its challenge.
func (d *document) hasOwnOperations(c client, payload []byte) bool {
	const clientCount, runCount, collectedKind = 1, 1, 0
	answerStart := lib0.AppendUints(nil, clientCount, runCount, d.marker.Client, c.computeChallengeClock(), collectedKind)
	return !bytes.HasPrefix(payload, []byte{0}) && !bytes.HasPrefix(payload, answerStart)
}
