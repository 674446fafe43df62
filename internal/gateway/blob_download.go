package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

// downloadState says what a socket does if it loses the blob that it is reading.
type downloadState uint8

const (
	// downloadStreaming writes each chunk as it arrives. A lost blob closes the socket.
	downloadStreaming downloadState = iota
	// downloadPrefetching withholds the output of turns that can run again, until it has all of their blobs.
	downloadPrefetching
	// downloadLost has lost one of those blobs, and repeats the turns once the socket's later frames have their answers.
	downloadLost
)

// download is the state of a socket whose queued output contains blobs.
//
// A WebSocket message cannot be retracted, and a blob has one copy. If the blob comes from a read-only open
// or from a query, the socket therefore prefetches it whole, and has the turn run again if its host fails.
// The invariant is that the client has received nothing of a turn that can still be repeated.
//
// Suppose that a host crashes after half of a 1 MiB reply. The socket drops that half and submits the
// query again. The client gets the broadcasts that were queued behind the reply, and then the next owner's reply.
//
// join_reopen.go and blob_requery.go say when an open and a query can be repeated.
type download struct {
	socket *socket
	state  downloadState
	// Unless state is downloadStreaming, one of these has the turns that can be repeated.
	open    *protocol.Request
	queries *repeatableQueries

	transferProgress
	blobCount int    // in the socket's queue
	blobBytes uint64 // of those blobs
	// hasExcessBlobs says that further blobs have exceeded the socket's output limit since its connection last drained.
	hasExcessBlobs bool
	read           *blobRead // in progress, or nil

	// pauseStart is when the client began to wait for the next chunk.
	pauseStart env.Instant
	// overlapsHandoff says that a blob answers a frame which had the handoff deadline. Reads are then urgent until urgentEnd.
	overlapsHandoff bool
	urgentEnd       env.Instant
}

// The following predicates accept a nil download.

func (d *download) isReading() bool            { return d != nil && d.read != nil }
func (d *download) hasRepeatableOpen() bool    { return d != nil && d.open != nil }
func (d *download) hasRepeatableQueries() bool { return d != nil && d.queries != nil }

// isPausingInput reports whether the socket must not be read. A client that does not read cannot request further blobs.
func (d *download) isPausingInput() bool {
	return d.hasRepeatableQueries() || d != nil && d.hasExcessBlobs
}

// hasWaitedBefore reports whether the client's wait for the next chunk began before instant.
func (d *download) hasWaitedBefore(instant env.Instant) bool {
	return d.isReading() && d.pauseStart < instant
}

// isWithheld reports whether a repetition would discard u.
func (d *download) isWithheld(u *unicast) bool {
	return d.hasRepeatableOpen() || d.hasRepeatableQueries() && u.querySeq >= d.queries.firstSeq
}

// ensureDownload returns the socket's download. A new one is streaming.
func (s *socket) ensureDownload() *download {
	if s.download == nil {
		w := s.stream.worker
		s.download = &download{socket: s, pauseStart: w.loop.Now(), transferProgress: newTransferProgress(w.loop.Now())}
		if host := s.stream.host; host != nil {
			s.download.pauseStart = host.getConfirmedTime() // The room may have moved since then.
		}
		w.downloads = append(w.downloads, s.download)
	}
	return s.download
}

// recordBlob must precede the queueing of u, which has a blob.
func (s *socket) recordBlob(u *unicast) {
	isFirst := s.download == nil
	d := s.ensureDownload()
	d.blobCount++
	d.blobBytes += u.blob.Size
	d.hasExcessBlobs = d.blobCount > 1 && d.blobBytes > uint64(s.stream.worker.config.SocketOutputLimit)
	d.inheritWait()
	if isFirst {
		d.prefetchIfQuery(u.querySeq)
	}
}

// recordBlobEnd follows the removal of a blob from the socket's queue.
func (d *download) recordBlobEnd(blob *protocol.Blob) {
	d.blobCount--
	d.blobBytes -= blob.Size
	if d.blobCount == 0 {
		d.endDownload()
	}
}

// recordProgress notes that the socket's connection has drained.
func (d *download) recordProgress(now env.Instant) {
	d.progressTime = now
	if d.hasExcessBlobs {
		d.hasExcessBlobs = false
		d.socket.resumeInput()
	}
}

func (d *download) endDownload() {
	d.cancelRead()
	d.forgetQueries()
	d.socket.download = nil
}

// becomeStreaming notes that no turn will be repeated, so that the socket can write its output and read its input.
func (d *download) becomeStreaming() {
	s := d.socket
	if d.hasRepeatableOpen() {
		s.finalizeOpen()
	}
	d.state = downloadStreaming
	d.open = nil
	d.forgetQueries()
	s.markDirty()
	s.resumeInput()
}

// handleLoss follows the failure of a read.
func (d *download) handleLoss() {
	d.cancelRead()
	if d.state == downloadStreaming {
		d.socket.abortOutput(closePayloadLost)
		return
	}
	d.state = downloadLost
	d.advanceDownload()
}

// advanceDownload takes the next step of a download that withholds output.
func (d *download) advanceDownload() {
	switch s := d.socket; {
	case d.state == downloadStreaming:
	case s.state != socketOpen:
		d.becomeStreaming()
	case d.state == downloadPrefetching:
		d.prefetchNextChunk()
	case d.hasRepeatableOpen():
		s.repeatOpen(d.open)
	case !s.hasUnansweredEvent():
		s.repeatQueries(d.queries)
	}
}

// startRead requests the chunk of blob at offset, unless a read is in progress. onChunk is called only if it arrives.
func (d *download) startRead(blob *protocol.Blob, offset uint64, onChunk func(blobChunk)) {
	if d.isReading() {
		return
	}
	w := d.socket.stream.worker
	d.read = newBlobRead(blob, offset, func(data []byte) {
		if len(data) == 0 {
			d.handleLoss()
			return
		}
		read := d.read
		d.socket.encodeBlobChunk(blob, offset, data, func(chunk blobChunk) {
			if d.read == read { // It can be canceled while it is compressed.
				d.read = nil
				onChunk(chunk)
			}
		})
	})
	d.read.retainsData = d.state == downloadPrefetching || d.socket.compression.window != deflate.NoWindow
	d.read.isUrgent = d.overlapsHandoff && w.loop.Now() < d.urgentEnd
	w.queueBlobRead(d.read)
}

// cancelRead leaves the read on its link, because a host answers reads in order.
func (d *download) cancelRead() {
	if d.isReading() {
		d.read.complete = func([]byte) {}
		d.read = nil
	}
}

// inheritWait continues the wait of the socket's oldest frame, and its handoff
// deadline if it has one, because the client receives nothing when the marker of its reply arrives.
func (d *download) inheritWait() {
	st := d.socket.stream
	index := slices.IndexFunc(st.events, func(event retainedEvent) bool { return event.socket == d.socket && event.Kind == protocol.EventFrame })
	if index < 0 {
		return
	}
	switch wait := st.classifyWait(&st.events[index]); {
	case wait.cause == waitForHandoff:
		if d.blobCount == 1 || d.pauseStart < wait.pauseStart {
			d.pauseStart = wait.pauseStart
		}
		d.overlapsHandoff = true
		d.urgentEnd = wait.getDeadline(st.worker.closeSlack.GetHandoffLimit())
	case d.blobCount == 1:
		d.pauseStart = min(d.pauseStart, wait.pauseStart)
	}
}

// checkDownloads follows each sweep and each new view.
func (w *worker) checkDownloads(now env.Instant) {
	hasEnded := func(d *download) bool { return d.socket.download != d }
	for _, d := range w.downloads {
		if !hasEnded(d) {
			d.renewBlobs(now)
			d.checkProgress(now)
		}
	}
	w.downloads = slices.DeleteFunc(w.downloads, hasEnded)
}

// checkProgress limits the client's wait for a chunk.
//
// A host that was removed for being slow still serves its blobs, and has the bandwidth for that once its rooms are gone.
// Reading them is safe, because a blob is immutable and its marker has committed. The host may also have
// stopped, however. A download that can repeat its turns does not wait for it, and any other has the handoff deadline.
func (d *download) checkProgress(now env.Instant) {
	s, w := d.socket, d.socket.stream.worker
	limit := w.closeSlack.GetHandoffLimit()
	isHostRemoved := d.isReading() && w.isBlobHostRemoved(d.read.blob)
	isOverdue := d.isReading() && now.Add(sweepInterval) >= d.pauseStart.Add(limit)
	if s.conn.Buffered() == 0 {
		d.progressTime = now
	}
	switch {
	case now.Sub(d.progressTime) >= w.config.PeerTimeout:
		s.abortOutput(closeSlowReader)
	case d.hasRepeatableQueries() && !hasTimeToRepeat(d.queries.acceptTime, limit, now):
		d.becomeStreaming()
	case d.state != downloadStreaming:
		if isHostRemoved {
			d.handleLoss()
		}
	case s.conn.Buffered() > 0:
		d.pauseStart = now // The client is not reading.
	case isOverdue && isHostRemoved:
		s.recordDeadlineClose(deadlineDownload)
		s.flushClose(closePayloadLost)
	case isOverdue && d.overlapsHandoff:
		s.recordDeadlineClose(deadlineDownload)
		s.flushClose(w.attributeTimeout(closeHandoffTimeout, d.pauseStart))
	}
}
