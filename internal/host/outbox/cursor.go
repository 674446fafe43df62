package outbox

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// Cursor holds a stream's positions in an [Outbox]. They differ because some outputs are for other gateways.
type Cursor struct {
	acknowledgedSeq uint64 // the last output that the gateway reported
	settledSeq      uint64 // the gateway has every output that it needs up to here
	lastSentSeq     uint64 // the last output that was sent
	scannedSeq      uint64 // every needed output up to here was sent
}

// GetAcknowledgedSeq returns the gateway's highest OutputAck.
func (c *Cursor) GetAcknowledgedSeq() uint64 { return c.acknowledgedSeq }

// GetSettledSeq returns the Seq up to which the gateway needs no output again.
func (c *Cursor) GetSettledSeq() uint64 { return c.settledSeq }

// GetScannedSeq returns the Seq up to which every needed output was sent.
func (c *Cursor) GetScannedSeq() uint64 { return c.scannedSeq }

// HasPassed reports whether every needed output up to seq was sent.
func (c *Cursor) HasPassed(seq uint64) bool { return c.scannedSeq >= seq }

// StartAfter skips the outputs up to seq, which precede the stream's first socket.
func (c *Cursor) StartAfter(seq uint64) { c.settledSeq, c.scannedSeq = seq, seq }

// RecordAck notes an OutputAck, and reports whether it is the highest so far.
func (c *Cursor) RecordAck(seq uint64) bool {
	if seq <= c.acknowledgedSeq {
		return false
	}
	c.acknowledgedSeq = seq
	c.updateSettledSeq()
	return true
}

func (c *Cursor) updateSettledSeq() {
	c.settledSeq = max(c.settledSeq, c.acknowledgedSeq)
	if c.acknowledgedSeq >= c.lastSentSeq {
		c.settledSeq = max(c.settledSeq, c.scannedSeq)
	}
}

// Need says which of some outputs an Attach could still ask for. Each field can be zero.
type Need struct {
	// MissingSeq is the last output that the gateway may lack, and MissingBytes the memory of all those.
	MissingSeq   uint64
	MissingBytes int
	// ClearSeq is the last acknowledged OutputClearPresence of one of its sockets. An Attach from before that would restore the cleared value.
	ClearSeq uint64
}

// FindNeed returns that of gateway among outputs.
func (c *Cursor) FindNeed(outputs []protocol.Output, gateway protocol.Incarnation) (need Need) {
	for index := range outputs {
		switch output := &outputs[index]; {
		case output.Seq > c.settledSeq && output.IsFor(gateway):
			need.MissingSeq = output.Seq
			need.MissingBytes += app.MeasureOutputs(outputs[index : index+1])
		case output.Kind == protocol.OutputClearPresence && output.Socket.Gateway == gateway && output.Seq <= c.acknowledgedSeq:
			need.ClearSeq = output.Seq
		}
	}
	return need
}

// RewindCursor moves c back to what its gateway has, given the OutputAck of an Attach.
func (o *Outbox) RewindCursor(c *Cursor, outputAck uint64) {
	c.acknowledgedSeq = max(c.acknowledgedSeq, outputAck)
	c.settledSeq = max(c.settledSeq, c.acknowledgedSeq)
	if safeguard.IsRemoved(safeguard.OutboxReplay) {
		c.settledSeq = max(c.settledSeq, o.committedSeq)
	}
	c.lastSentSeq, c.scannedSeq = c.acknowledgedSeq, c.settledSeq
}

// HasUnreadOutputs reports whether a committed output follows c.
func (o *Outbox) HasUnreadOutputs(c *Cursor) bool { return !c.HasPassed(o.committedSeq) }

// CountUnreadOutputs returns the number of committed outputs that follow c, for any gateway.
func (o *Outbox) CountUnreadOutputs(c *Cursor) int {
	return int(max(o.committedSeq, c.scannedSeq) - c.scannedSeq)
}

// ReadOutputs appends to outputs the committed ones for gateway that follow c, and
// advances c. It stops after the segment with which it has scanned targetBytes.
func (o *Outbox) ReadOutputs(outputs []protocol.Output, c *Cursor, gateway protocol.Incarnation, targetBytes int) []protocol.Output {
	size, throughSeq := 0, max(c.scannedSeq, o.committedSeq)
	for _, segment := range o.listSegmentsAfter(c.scannedSeq) {
		if segment.lastSeq > throughSeq {
			break
		}
		for index := range segment.outputs {
			if output := &segment.outputs[index]; output.Seq > c.scannedSeq && isSentTo(output, gateway) {
				outputs = append(outputs, *output)
				c.lastSentSeq = output.Seq
			}
		}
		size += segment.size
		if size >= targetBytes {
			throughSeq = segment.lastSeq
		}
	}
	c.scannedSeq = throughSeq
	c.updateSettledSeq()
	return outputs
}

// FindLastUrgentSeq returns the last urgent output that ReadOutputs has yet to return, or zero.
func (o *Outbox) FindLastUrgentSeq(c *Cursor, gateway protocol.Incarnation) uint64 {
	for _, segment := range slices.Backward(o.listSegmentsAfter(c.scannedSeq)) {
		for _, output := range slices.Backward(segment.outputs) {
			if output.Seq > c.scannedSeq && output.Seq <= o.committedSeq && isSentTo(&output, gateway) && o.IsUrgent(output) {
				return output.Seq
			}
		}
	}
	return 0
}

// CountUnreadBytes returns the memory of the segments that have an output after c.
func (o *Outbox) CountUnreadBytes(c *Cursor) (byteCount int) {
	for _, segment := range o.listSegmentsAfter(c.scannedSeq) {
		byteCount += segment.size
	}
	return byteCount
}

// CountUnreadBytesFor is like CountUnreadBytes, but omits the outputs that gateway is not sent.
func (o *Outbox) CountUnreadBytesFor(c *Cursor, gateway protocol.Incarnation) (byteCount int) {
	for _, segment := range o.listSegmentsAfter(c.scannedSeq) {
		for index := range segment.outputs {
			if isSentTo(&segment.outputs[index], gateway) {
				byteCount += app.MeasureOutputs(segment.outputs[index : index+1])
			}
		}
	}
	return byteCount
}

// GetUnreadAge returns the age of the oldest committed output that follows c, or zero.
func (o *Outbox) GetUnreadAge(c *Cursor, now env.Instant) time.Duration {
	if unread := o.listSegmentsAfter(c.scannedSeq); o.HasUnreadOutputs(c) && len(unread) > 0 {
		return now.Sub(unread[0].creationTime)
	}
	return 0
}

func isSentTo(output *protocol.Output, gateway protocol.Incarnation) bool {
	return output.IsFor(gateway) && output.Kind != protocol.OutputOmitted
}
