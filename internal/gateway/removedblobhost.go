package gateway

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A host that was removed for being slow still serves its blobs, and has the bandwidth for that once its rooms are
// gone. Reading them is safe, because a blob is immutable and its marker has committed. The host may also have
// stopped, however, so each read has the handoff deadline. A socket that can repeat its open does not wait at all.

// isBlobHostRemoved reports whether blob has no host, or one that was removed.
func (w *worker) isBlobHostRemoved(blob *protocol.Blob) bool {
	if b := w.blobLinks[blob.Host]; b != nil {
		return b.isHostRemoved
	}
	isLinked := w.hosts[blob.Host] != nil && w.hosts[blob.Host].link != nil
	return !isLinked && (w.view == nil || w.view.FindByIncarnation(blob.Host) == nil)
}

// markRemovedBlobHosts follows a new view, and must precede the closing of the removed hosts' data links.
func (w *worker) markRemovedBlobHosts() {
	for _, incarnation := range slices.Sorted(maps.Keys(w.blobLinks)) {
		b := w.blobLinks[incarnation]
		b.isHostRemoved = w.view.FindByIncarnation(incarnation) == nil
		if h := w.hosts[incarnation]; b.isHostRemoved && h != nil && h.link != nil {
			for read := range b.reads.Iter() {
				read.waitStart = min(read.waitStart, h.getConfirmedTime()) // The handoff began then.
			}
		}
		b.abandonOverdueReads(w.loop.Now())
	}
}

func (w *worker) sweepBlobLinks(now env.Instant) {
	for _, incarnation := range slices.Sorted(maps.Keys(w.blobLinks)) {
		b := w.blobLinks[incarnation]
		b.abandonOverdueReads(now)
		if b.isHostRemoved && b.isIdle() {
			b.link.Fail(errHostRemoved)
		}
		b.clearCacheIfIdle()
	}
}

// abandonOverdueReads reports the blobs of a removed host as lost, if their reads cannot wait for the next sweep.
func (b *blobLink) abandonOverdueReads(now env.Instant) {
	if !b.isHostRemoved {
		return
	}
	limit := b.worker.closeSlack.getHandoffLimit() - sweepInterval
	var callbacks []func([]byte)
	for index := b.reads.Len() - 1; index >= 0; index-- {
		read := b.reads.At(index)
		if !read.isPrefetch && now.Sub(read.waitStart) < limit {
			continue
		}
		callbacks = append(callbacks, read.complete)
		read.complete = func([]byte) {} // The host still answers a read that has been sent.
		if index >= maxBlobReads {
			b.reads.Remove(index)
		}
	}
	for _, complete := range slices.Backward(callbacks) {
		complete(nil)
	}
}
