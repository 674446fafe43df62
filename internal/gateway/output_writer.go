package gateway

import (
	"bytes"
	"iter"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/pacing"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	maxFragmentSize = 64 << 10
	minFragmentSize = 2 << 10
)

// getFragmentSize returns the size at which a write ends and a message is fragmented.
// A connection copies what the kernel does not accept, and nothing more is written
// until it has drained, so a blocked socket holds up to two fragments of its own. When
// those fill a quarter of the output limit, fragments shrink. Closing sockets instead
// would fail a crowd that downloads one large snapshot over slow networks.
func (w *worker) getFragmentSize() int {
	if w.backlogBytes > w.output.Limit/4 {
		return minFragmentSize
	}
	return maxFragmentSize
}

// unicast is an output for one socket: a frame, a blob, an acknowledgment, or a change
// of the broadcasts that it gets.
type unicast struct {
	frame
	blob       *protocol.Blob
	prefetch   *blobPrefetch // or nil
	tags       *[]string
	ackNumber  uint64
	leavesRoom bool
	// logIndex orders it after the broadcasts below that index, and before the others.
	logIndex uint64
	next     *unicast
	// querySeq is the number in the stream of the query that the frame answers, or zero.
	querySeq uint64
	// closeWatch is nil except for the Close frame of a room.
	closeWatch *closeWatch
}

func (s *socket) queueUnicast(u *unicast) {
	if u.blob != nil {
		s.recordBlob(u)
	}
	u.logIndex = s.stream.log.GetEndIndex()
	if s.firstUnicast == nil {
		s.firstUnicast = u
	} else {
		s.lastUnicast.next = u
	}
	s.lastUnicast = u
	s.addUnicastBytes(len(u.payload) + queuedOverhead)
	s.markDirty()
}

func (s *socket) queueFrame(opcode websocket.Opcode, payload []byte) {
	s.queueUnicast(&unicast{frame: frame{opcode: opcode, payload: payload}})
}

// queuePong answers a ping ahead of the queued output, at the end of the current fragment.
// Behind a large snapshot, the answer could come after the client's timeout.
func (s *socket) queuePong(payload []byte) {
	if s.pongs == nil {
		s.pongs = new(bytes.Buffer)
	}
	size, _ := s.pongs.Write(websocket.AppendFrame(s.pongs.AvailableBuffer(), websocket.OpPong, payload))
	s.addUnicastBytes(size)
	s.markDirty()
}

func (s *socket) takePongs() (frames []byte) {
	if s.pongs != nil {
		frames, s.pongs = s.pongs.Bytes(), nil
		s.addUnicastBytes(-len(frames))
	}
	return frames
}

func (s *socket) iterateUnicasts() iter.Seq[*unicast] {
	return func(yield func(*unicast) bool) {
		for u := s.firstUnicast; u != nil; u = u.next {
			if !yield(u) {
				return
			}
		}
	}
}

// removeUnicasts drops the queued unicasts that satisfy matches. None of them may be partly written.
func (s *socket) removeUnicasts(matches func(*unicast) bool) {
	link := &s.firstUnicast
	s.lastUnicast = nil
	for u := range s.iterateUnicasts() {
		if matches(u) {
			*link = u.next
			s.releaseUnicast(u)
		} else {
			link = &u.next
			s.lastUnicast = u
		}
	}
}

func (s *socket) popUnicast() {
	u := s.firstUnicast
	s.firstUnicast = u.next
	if u.next == nil {
		s.lastUnicast = nil
	}
	s.releaseUnicast(u)
}

func (s *socket) releaseUnicast(u *unicast) {
	s.addUnicastBytes(-len(u.payload) - queuedOverhead)
	u.closeWatch.stopTimer()
	if u.blob != nil {
		s.stream.worker.releaseBlob(u.blob)
		s.download.recordBlobEnd(u.blob)
	}
	if u.prefetch != nil {
		s.stream.worker.output.AddBytes(-u.prefetch.reservedBytes)
	}
}

func (s *socket) addUnicastBytes(size int) {
	s.unicastBytes += size
	s.stream.output.AddBytes(size)
}

// discardOutput drops all queued output. Only a Close frame may follow.
func (s *socket) discardOutput() {
	for s.firstUnicast != nil {
		s.popUnicast()
	}
	s.takePongs()
	s.fragmentOffset = 0
	s.unsubscribeFromBroadcasts()
}

func (s *socket) getQueuedBytes() int {
	return s.unicastBytes + s.stream.log.CountBytesFrom(s.logIndex)
}

// flushOutput writes until the socket has no output or is blocked.
func (s *socket) flushOutput() pacing.Visit { return s.flushOutputUpTo(noByteQuota) }

// flushOutputUpTo also stops at the first broadcast after byteQuota bytes.
func (s *socket) flushOutputUpTo(byteQuota int) pacing.Visit {
	visit := pacing.Visit{Conn: s.conn}
	if s.state == socketClosed {
		return visit
	}
	w := s.stream.worker
	// If the room is over its limit, it is too late to find out whether the socket would read.
	if s.stream.output.GetFreeBytes() < 0 && s.getQueuedBytes() > w.config.SocketOutputLimit && !s.isDisconnected() {
		s.abortOutput(closeSlowReader)
	}
	s.writeOutput(&visit, byteQuota)
	s.setBacklogBytes(s.conn.Buffered())
	if s.backlogBytes == 0 && s.logIndex >= s.stream.log.GetEndIndex() {
		s.viewer.stalls = nil
	}
	s.releasePermitIfServed()
	w.resetExcessResponses()
	switch {
	case s.state == socketFlushing && s.firstUnicast == nil && s.conn.Buffered() == 0:
		s.releaseConn()
	case s.isSlowReader():
		s.abortOutput(closeSlowReader)
	}
	s.updateLag()
	return visit
}

// writeOutput is the part of flushOutput that writes. It adds its writes to visit.
func (s *socket) writeOutput(visit *pacing.Visit, byteQuota int) {
	w := s.stream.worker
	if s.download != nil {
		s.download.advanceDownload()
	}
	if s.download != nil && s.conn.Buffered() == 0 {
		s.download.recordProgress(w.loop.Now())
	}
	for hasMore := true; hasMore && s.conn.Buffered() == 0; {
		w.writeBuffer = w.writeBuffer[:0]
		hasMore = s.fillWriteBuffer(byteQuota - visit.ByteCount)
		if len(w.writeBuffer) > 0 {
			s.writeBuffer()
			visit.WriteCount++
			visit.ByteCount += len(w.writeBuffer)
		}
	}
}

func (s *socket) writeBuffer() {
	w := s.stream.worker
	s.conn.Write(w.writeBuffer)
	w.counters.writeCount++
	w.overload.RecordClientWrite(w.loop.Now(), s.conn)
}

// setBacklogBytes counts the connection's buffer against the worker's output limit.
func (s *socket) setBacklogBytes(size int) {
	if change := size - int(s.backlogBytes); change != 0 {
		if size == 0 || s.backlogBytes == 0 {
			s.viewer.recordBlocking(size > 0, s.stream.worker.loop.Now())
		}
		s.backlogBytes = int32(size)
		s.stream.worker.backlogBytes += change
		s.stream.worker.output.AddBytes(change)
	}
}

// isSlowReader reports whether a blocked socket is above its own limit, or above
// its equal share of a room's or worker's limit that has been reached.
func (s *socket) isSlowReader() bool {
	queuedBytes, st, w := s.getQueuedBytes(), s.stream, s.stream.worker
	return queuedBytes > w.config.SocketOutputLimit ||
		st.output.Used > st.output.Limit && queuedBytes > st.output.Limit/st.sockets.Len() ||
		w.output.Used > w.output.Limit && queuedBytes > w.output.Limit/w.sockets.Len()
}

// flushSlowReaders has the sockets closed that hold a full worker's memory, even if their own rooms are silent.
func (w *worker) flushSlowReaders() {
	if w.output.GetFreeBytes() >= 0 {
		return
	}
	for _, s := range w.sockets.sockets {
		if s.conn.Buffered() > 0 && s.isSlowReader() {
			s.markDirty()
		}
	}
}

// fillWriteBuffer merges the log and the socket's unicasts, and reports whether it stopped at a full buffer.
func (s *socket) fillWriteBuffer(byteQuota int) (hasMore bool) {
	f := &s.stream.fanout
	f.worker.writeBuffer = append(f.worker.writeBuffer, s.takePongs()...)
	if s.download.hasRepeatableOpen() {
		return false
	}
	for len(f.worker.writeBuffer) < f.worker.getFragmentSize() {
		switch u := s.firstUnicast; {
		case u != nil && u.logIndex <= s.logIndex:
			switch {
			case s.download.isWithheld(u):
				return false
			case u.closeWatch.isAwaitingInput():
				s.unsubscribeFromBroadcasts() // Later broadcasts are not its output, so they must not make it a slow reader.
				return false
			case u.prefetch.hasChunk():
				s.appendBlobFragment(u.prefetch.takeFragment(f.worker.getFragmentSize()))
			case u.blob != nil:
				s.download.startRead(u.blob, uint64(s.fragmentOffset), s.writeBlobChunk)
				return false
			case s.isCompressingUnicast(u):
				return false
			case s.appendUnicast(u):
				s.popUnicast()
			}
		case s.logIndex < f.log.GetEndIndex():
			if s.isCompressingBroadcast(f.log.GetEntry(s.logIndex)) {
				return false
			}
			freeBytes := byteQuota - len(f.worker.writeBuffer)
			if freeBytes <= 0 {
				return false
			}
			fragmentSize := min(max(freeBytes, minFragmentSize), f.worker.getFragmentSize())
			if entry := f.log.GetEntry(s.logIndex); !entry.isFor(s) || s.appendFrame(&entry.frame, fragmentSize) {
				s.logIndex = f.log.AdvanceReader(s.logIndex)
			}
		default:
			hasMore = f.presence != nil && s.isSubscribed() && s.appendPresence()
			s.appendPosition()
			return hasMore
		}
	}
	s.requirePosition()
	return true
}

func (s *socket) appendUnicast(u *unicast) (isComplete bool) {
	switch {
	case u.tags != nil:
		s.setTags(*u.tags)
		return true
	case u.leavesRoom:
		s.hasLeftRoom = true
		return true
	case u.ackNumber != 0:
		s.appendAck(u.ackNumber)
		return true
	case u.opcode == websocket.OpClose:
		s.unsubscribeFromBroadcasts()
		env.Cork(s.conn) // flushOutput closes the connection next.
	}
	return s.appendFrame(&u.frame, s.stream.worker.getFragmentSize())
}

func (s *socket) writeBlobChunk(chunk blobChunk) {
	w := s.stream.worker
	w.writeBuffer = w.writeBuffer[:0]
	s.appendBlobFragment(chunk)
	s.writeBuffer()
	s.requirePosition()
	s.markDirty()
}

// appendBlobFragment appends the next bytes of the blob in firstUnicast to the write buffer.
func (s *socket) appendBlobFragment(fragment blobChunk) {
	u, endOffset := s.firstUnicast, s.fragmentOffset+fragment.originalSize
	isFinal := uint64(endOffset) == u.blob.Size
	if s.compression.window == deflate.NoWindow {
		s.appendFragment(&u.frame, fragment.data, isFinal)
	} else {
		s.appendCompressedFragment(&u.frame, fragment.data, isFinal)
	}
	s.download.pauseStart = s.stream.worker.loop.Now()
	if isFinal {
		s.popUnicast()
	} else {
		s.fragmentOffset = endOffset
	}
}

// appendFrame appends the next fragment of f to the write buffer.
func (s *socket) appendFrame(f *frame, fragmentSize int) (isComplete bool) {
	if payload := s.findCompressedPayload(f); payload != nil {
		fragment, isFinal := payload.GetFragment(s.fragmentOffset, fragmentSize)
		s.appendCompressedFragment(f, fragment, isFinal)
		return isFinal
	}
	rest := f.payload[s.fragmentOffset:]
	isComplete = len(rest) <= fragmentSize
	s.appendFragment(f, rest[:min(len(rest), fragmentSize)], isComplete)
	return isComplete
}

func (s *socket) appendFragment(f *frame, fragment []byte, isFinal bool) {
	w := s.stream.worker
	switch {
	case s.fragmentOffset > 0:
		w.writeBuffer = websocket.AppendHeader(w.writeBuffer, websocket.OpContinuation, isFinal, len(fragment))
	case s.session != nil && f.isData:
		w.writeBuffer = append(websocket.AppendHeader(w.writeBuffer, f.opcode, isFinal, 1+len(fragment)), byte(subprotocol.KindData))
	default:
		w.writeBuffer = websocket.AppendHeader(w.writeBuffer, f.opcode, isFinal, len(fragment))
	}
	s.appendFragmentBytes(fragment, isFinal)
}

// appendFragmentBytes follows the header of fragment.
func (s *socket) appendFragmentBytes(fragment []byte, isFinal bool) {
	w := s.stream.worker
	w.writeBuffer = append(w.writeBuffer, fragment...)
	s.fragmentOffset += len(fragment)
	if isFinal {
		s.fragmentOffset = 0
		w.counters.sentFrameCount++
	}
}
