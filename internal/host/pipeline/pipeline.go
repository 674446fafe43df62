// Package pipeline collects the effects of a room's turns into commits, and bounds the commits in flight.
package pipeline

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// MaxInFlightCommits bounds a room's pipeline. Further turns join the pending commit.
	MaxInFlightCommits = 4
	// MaxUncommittedBytes stops a room's turns until the store catches up.
	MaxUncommittedBytes = 2 << 20
)

// Urgency says when the pending commit is submitted. It only rises until then.
type Urgency uint8

// The values of [Urgency].
const (
	NotRequested Urgency = iota
	Lazy                 // when the room's lazy timer fires
	Urgent               // as soon as fewer than MaxInFlightCommits are in flight
)

// Pipeline is a room's pending commit, with the count and size of its submitted ones. The zero value
// is empty. The parameter header is the room's header with every submitted commit applied.
type Pipeline struct {
	// The pending commit consists of these five fields.
	pending        Commit
	writes         []protocol.Write
	metadata       *protocol.RoomMetadata // nil if unchanged
	deletedStreams []protocol.StreamState
	urgency        Urgency

	inFlightCount, inFlightBytes int
}

// Commit is what the room must release when the store acknowledges a commit.
type Commit struct {
	Outputs []protocol.Output
	// Replacements overwrite the lost replies whose queries have run again.
	Replacements []protocol.Output
	Callbacks    []func()
	size         int
}

// GetMetadata returns the metadata as of the last turn.
func (p *Pipeline) GetMetadata(header *protocol.RoomHeader) *protocol.RoomMetadata {
	if p.metadata == nil {
		return &header.Metadata
	}
	return p.metadata
}

// EditMetadata returns metadata that the pending commit writes.
func (p *Pipeline) EditMetadata(header *protocol.RoomHeader) *protocol.RoomMetadata {
	if p.metadata == nil {
		p.metadata = new(header.Metadata)
	}
	return p.metadata
}

// AddWrites copies writes to the pending commit, which also raises the room's schema to requiredSchema.
func (p *Pipeline) AddWrites(header *protocol.RoomHeader, writes []protocol.Write, requiredSchema uint32) {
	p.writes = append(p.writes, writes...)
	p.pending.size += app.MeasureWrites(writes)
	if len(writes) > 0 && p.GetMetadata(header).Schema < requiredSchema {
		p.EditMetadata(header).Schema = requiredSchema
	}
}

// HasPendingWrites reports whether the pending commit changes a key.
func (p *Pipeline) HasPendingWrites() bool { return len(p.writes) > 0 }

// AddOutputs numbers outputs and copies them to the pending commit.
func (p *Pipeline) AddOutputs(header *protocol.RoomHeader, outputs ...protocol.Output) {
	for index := range outputs {
		outputs[index].Seq = p.GetLastOutputSeq(header) + uint64(index) + 1
	}
	p.pending.Outputs = append(p.pending.Outputs, outputs...)
	p.pending.size += app.MeasureOutputs(outputs)
}

// GetLastOutputSeq returns the Seq of the room's last output, submitted or not.
func (p *Pipeline) GetLastOutputSeq(header *protocol.RoomHeader) uint64 {
	return header.OutputSeq + uint64(len(p.pending.Outputs))
}

// GetPendingOutputs returns a slice that the caller must not modify.
func (p *Pipeline) GetPendingOutputs() []protocol.Output { return p.pending.Outputs }

// DiscardPendingOutputs is for a commit whose outputs no stream needs.
func (p *Pipeline) DiscardPendingOutputs() { p.pending.Outputs = nil }

// AddReplacement has the pending commit overwrite the earlier output with the Seq of replacement.
func (p *Pipeline) AddReplacement(replacement protocol.Output) {
	p.pending.Replacements = append(p.pending.Replacements, replacement)
}

// CollectReplacements returns all that the pending commit overwrites in the store: requiredReplies, and
// those of AddReplacement. It must be called at most once per commit.
func (p *Pipeline) CollectReplacements(header *protocol.RoomHeader, requiredReplies []protocol.Output) []protocol.Output {
	replacements := slices.Concat(requiredReplies, p.pending.Replacements)
	p.pending.size += app.MeasureOutputs(replacements)
	if len(replacements) > 0 && len(p.pending.Outputs) == 0 {
		p.AddOutputs(header, protocol.Output{}) // for no gateway; the store identifies a segment by its last Seq
	}
	return replacements
}

// DeleteStreamState has the pending commit remove the state of gateway from the header.
func (p *Pipeline) DeleteStreamState(gateway protocol.Incarnation) {
	p.deletedStreams = append(p.deletedStreams, protocol.StreamState{Gateway: gateway})
}

// AddCallback adds to the [Commit.Callbacks] of the pending commit.
func (p *Pipeline) AddCallback(callback func()) {
	p.pending.Callbacks = append(p.pending.Callbacks, callback)
}

// GetUrgency returns that of the pending commit.
func (p *Pipeline) GetUrgency() Urgency { return p.urgency }

// RaiseUrgency reports whether the urgency was lower, in which case the caller must schedule the commit.
func (p *Pipeline) RaiseUrgency(urgency Urgency) bool {
	wasLower := p.urgency < urgency
	p.urgency = max(p.urgency, urgency)
	return wasLower
}

// ShouldSubmit reports whether the pending commit is due.
func (p *Pipeline) ShouldSubmit() bool {
	return p.urgency == Urgent && p.inFlightCount < MaxInFlightCommits
}

// GetInFlightCount returns the number of commits between StartCommit and FinishCommit.
func (p *Pipeline) GetInFlightCount() int { return p.inFlightCount }

// IsFull reports whether turns must wait for an acknowledgment. With isSerial, one commit in flight suffices for that.
func (p *Pipeline) IsFull(isSerial bool) bool {
	return p.pending.size+p.inFlightBytes >= MaxUncommittedBytes || p.inFlightCount > 0 && isSerial
}

// StartCommit puts the pending commit in flight. The caller adds the changed streams and the outbox to the batch.
func (p *Pipeline) StartCommit() (protocol.Batch, Commit) {
	batch, commit := protocol.Batch{Writes: p.writes, Metadata: p.metadata, Streams: p.deletedStreams}, p.pending
	*p = Pipeline{inFlightCount: p.inFlightCount + 1, inFlightBytes: p.inFlightBytes + commit.size}
	return batch, commit
}

// SetWriteBuffer follows StartCommit, and gives the next commit the memory of the empty list buffer.
func (p *Pipeline) SetWriteBuffer(buffer []protocol.Write) { p.writes = buffer }

// FinishCommit notes that the store has acknowledged commit.
func (p *Pipeline) FinishCommit(commit Commit) {
	p.inFlightCount--
	p.inFlightBytes -= commit.size
}
