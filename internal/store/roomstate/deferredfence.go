package roomstate

import (
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// deferredFences lists a shard's fences, from the first that could not read every header.
// It is normally empty. Its elements never change, because a checkpoint may be reading them.
//
// A header in a corrupt block cannot be rewritten, and the block can become readable again, as after a read error that
// ends. Each record therefore counts the listed fences that it includes, and a read applies the others. The list
// and the counts are part of a snapshot, so all replicas read the same header.
type deferredFences []protocol.ShardFence

func (d *deferredFences) VisitFields(c *wire.Codec) {
	wire.List(c, (*[]protocol.ShardFence)(d))
}

// fenceRecord applies the fences that stored lacks, and reports whether that has changed its header.
func (d deferredFences) fenceRecord(stored *record) (isChanged bool) {
	isChanged = stored.header.Exists() && stored.fenceCount < len(d)
	if isChanged {
		for _, fence := range d[stored.fenceCount:] {
			stored.header = fence.FenceHeader(stored.header)
		}
	}
	stored.fenceCount = len(d)
	return isChanged
}

// newSessionDeletion returns the write that ends all sessions of a room.
func newSessionDeletion() protocol.Write {
	return protocol.Write{Kind: protocol.WriteDeleteRange, Key: []byte(app.SessionKeyPrefix), Value: []byte{app.SessionKeyPrefix[0] + 1}}
}

// completeDeferredFence precedes the first change of a room that was fenced by a read. It does
// what a [fenceWriter] does apart from the header: it lists the room's owner, and deletes its sessions.
func (r *room) completeDeferredFence() {
	r.hasDeferredFence = false
	r.shard.moveIndexEntry(indexOwner, r.id, 0, uint64(r.header.Owner))
	r.shard.owners.addRooms(r.header.Owner, 1)
	deletion := protocol.Command{Operation: protocol.OpCommit, Batch: protocol.Batch{Writes: []protocol.Write{newSessionDeletion()}}}
	r.log.commits = append(r.log.commits, wire.Append(nil, &deletion))
}
