package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// transferProgress follows a client that has output queued.
//
// Only the gateway knows whether a client is reading, since a blob can wait behind any amount of earlier output. It therefore
// renews the client's blobs until they are written, and ends the transfer after Config.PeerTimeout without progress.
type transferProgress struct {
	// progressTime is when the client last accepted output, or had none to read.
	progressTime env.Instant
	renewalTime  env.Instant
}

func newTransferProgress(now env.Instant) transferProgress {
	return transferProgress{progressTime: now, renewalTime: now}
}

// beginRenewal reports whether a renewal is due, and whether the client has made progress since the last one.
func (p *transferProgress) beginRenewal(now env.Instant) (isDue, hasProgress bool) {
	if now.Sub(p.renewalTime) < protocol.BlobRenewalInterval {
		return false, false
	}
	hasProgress = p.progressTime >= p.renewalTime
	p.renewalTime = now
	return true, hasProgress
}

// renewBlob keeps blob on its host, together with the other blobs of its socket.
func (w *worker) renewBlob(blob *protocol.Blob, hasProgress bool) {
	read := newBlobRead(blob, 0, func([]byte) {})
	read.message.Length = 0
	if hasProgress {
		read.message.Length = 1
	}
	w.queueBlobRead(read)
}

// renewBlobs renews one blob on each host from which the socket still has to read.
func (d *download) renewBlobs(now env.Instant) {
	isDue, hasProgress := d.beginRenewal(now)
	if !isDue {
		return
	}
	var renewedHosts []protocol.Incarnation
	if d.isReading() {
		renewedHosts = append(renewedHosts, d.read.blob.Host)
	}
	for u := range d.socket.iterateUnicasts() {
		if u.needsBlobHost() && !slices.Contains(renewedHosts, u.blob.Host) {
			renewedHosts = append(renewedHosts, u.blob.Host)
			d.socket.stream.worker.renewBlob(u.blob, hasProgress)
		}
	}
}

// needsBlobHost reports whether u has a blob of which only its host has some bytes.
func (u *unicast) needsBlobHost() bool {
	return u.blob != nil && u.blob.Host != 0 && (u.prefetch == nil || uint64(u.prefetch.readSize) < u.blob.Size)
}
