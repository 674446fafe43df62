package outbox

import "github.com/mabrook-studio/roomd/internal/protocol"

// AppendPage adds segments that were read from the store to an outbox that only a [Cursor] reads. The outputs above
// maxSeq stay behind the output gate, and only contribute their replacements. It returns the last Seq of segments.
func (o *Outbox) AppendPage(segments []protocol.OutboxSegment, maxSeq uint64) (lastSeq uint64, err error) {
	lastSeq = segments[len(segments)-1].LastSeq
	return lastSeq, o.RestoreSegments(segments, min(lastSeq, maxSeq), 0)
}
