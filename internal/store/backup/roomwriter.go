package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var errSuperseded = errors.New("another restore or deletion has taken over")

// roomWriter restores one room.
type roomWriter struct {
	*restorer
	id protocol.RoomID
	// header is the stored header, and nil before the first part.
	header    *protocol.RoomHeader
	isSkipped bool
	// fenceResult receives the result of fenceOwner.
	fenceResult chan error
}

func (w *roomWriter) writePart(ctx context.Context, part *protocol.RoomPart) error {
	if w.header == nil {
		if err := w.acquireRoom(ctx, part.Epoch); err != nil {
			return err
		}
	}
	if w.isSkipped {
		return nil
	}
	if part.Index == 0 && part.Page.More {
		if err := w.ensureUndoCopy(ctx); err != nil {
			return err
		}
	}
	if err := w.commitBatch(ctx, buildBatch(w.header, part)); err != nil || part.Page.More {
		return err
	}
	return w.releaseRoom(ctx)
}

func (w *roomWriter) commitBatch(ctx context.Context, batch protocol.Batch) error {
	w.header.ApplyBatch(&batch)
	_, err := w.executeAsOwner(ctx, protocol.Command{Operation: protocol.OpCommit, Batch: batch})
	return err
}

// executeAsOwner is like submitAsOwner, and fails if the writer has lost the room.
func (w *roomWriter) executeAsOwner(ctx context.Context, command protocol.Command) (protocol.Result, error) {
	result, err := w.submitAsOwner(ctx, command)
	if err == nil && result.Status != protocol.StatusOK {
		err = errSuperseded
	}
	return result, err
}

func (w *roomWriter) submitAsOwner(ctx context.Context, command protocol.Command) (protocol.Result, error) {
	command.Room, command.Epoch, command.CommitSeq = w.id, w.header.Epoch, w.header.CommitSeq
	return w.submitCommand(ctx, command)
}

// acquireRoom first assumes that the room does not exist. A refusal returns the actual header.
func (w *roomWriter) acquireRoom(ctx context.Context, savedEpoch protocol.Epoch) error {
	for w.header = new(protocol.RoomHeader); !w.isSkipped; w.isSkipped = !w.options.Overwrite && w.header.Exists() && !w.header.IsRestoring() {
		previous := w.header
		command := protocol.Command{Operation: protocol.OpRestore, Owner: w.owner, NextEpoch: previous.Epoch.Merge(savedEpoch) + w.epochIncrement}
		result, err := w.submitAsOwner(ctx, command)
		if err != nil {
			return err
		}
		w.header = result.Header
		if result.Status == protocol.StatusOK {
			// The room is unavailable until its release, which must therefore not wait for an unresponsive owner.
			w.fenceResult = make(chan error, 1)
			go func() {
				w.fenceResult <- w.retryStep(ctx, func(ctx context.Context) error { return w.fenceOwner(ctx, previous, command.NextEpoch) })
			}()
			return nil
		}
	}
	return nil
}

// fenceOwner makes the host that owned the room drop it. Otherwise sockets that only
// listen would stay attached there. An interrupted restore may have omitted this step,
// and its header no longer names the host, so then every host is told.
func (w *roomWriter) fenceOwner(ctx context.Context, previous *protocol.RoomHeader, epoch protocol.Epoch) error {
	if previous.Owner == 0 {
		return nil
	}
	status, owner := w.status.Load(), previous.Owner.String()
	if !previous.IsRestoring() && status.View < previous.OwnerView {
		return fmt.Errorf("no controller reports view %d, which lists its owner", previous.OwnerView)
	}
	for _, node := range status.Nodes {
		if !isListedHost(node) || node.Incarnation != owner && !previous.IsRestoring() {
			continue
		}
		fence := &protocol.Fence{Room: w.id, Epoch: epoch}
		if _, err := sendRequest[*protocol.Fence](ctx, w.Client, w.getHostLink(node.Address), fence); err != nil {
			return fmt.Errorf("notify host %s: %w", node.ID, err)
		}
	}
	return nil
}

func (c *Client) getHostLink(address string) (l *requestLink) {
	c.runOnLoop(func() {
		l = c.hostLinks[address]
		if l == nil || l.err != nil {
			l = c.dialLink(address, protocol.ClassControl)
			c.hostLinks[address] = l
		}
	})
	return l
}

// releaseRoom lets hosts acquire the room. If close events are pending, it leaves an
// owner that every view omits, so that the shard's leader activates the room.
func (w *roomWriter) releaseRoom(ctx context.Context) error {
	command := protocol.Command{Operation: protocol.OpRelease}
	if slices.ContainsFunc(w.header.Streams, func(stream protocol.StreamState) bool { return !stream.Ended }) {
		command = protocol.Command{Operation: protocol.OpTransfer, Owner: w.owner}
	}
	if _, err := w.submitAsOwner(ctx, command); err != nil { // a resent copy is fenced if a host already has the room
		return err
	}
	return <-w.fenceResult
}

// buildBatch omits sessions: their clients have been told of frames that the room no longer has.
func buildBatch(header *protocol.RoomHeader, part *protocol.RoomPart) protocol.Batch {
	batch := protocol.Batch{ResetTakeovers: true}
	if part.Index == 0 && header.CommitSeq > 0 {
		batch.Writes = append(batch.Writes, contentDeletion)
	}
	for _, entry := range part.Page.Entries {
		if !bytes.HasPrefix(entry.Key, []byte(app.SessionKeyPrefix)) {
			batch.Writes = append(batch.Writes, protocol.Write{Kind: protocol.WritePut, Key: entry.Key, Value: entry.Value})
		}
	}
	if !part.Page.More {
		if header.CommitSeq > 0 {
			batch.Writes = append(batch.Writes, undoCopyDeletion)
		}
		batch.TrimSeq = header.OutputSeq
		// HostState refers to views, so it belongs to the cluster and not to the backup.
		batch.Metadata = &protocol.RoomMetadata{AlarmTime: part.AlarmTime, Schema: part.Schema, HostState: header.Metadata.HostState}
		batch.Streams = endStreams(header.Streams, part.Streams)
	}
	return batch
}

// endStreams returns states under which no stream in current or saved can continue. The
// restored keys include the sockets of the saved streams, so those are revoked instead
// of ended, which makes the next owner run their close events.
func endStreams(current, saved []protocol.StreamState) []protocol.StreamState {
	states := slices.Clone(current)
	for index := range states {
		states[index].Ended = true
	}
	for _, stream := range saved {
		if stream.Ended {
			continue
		}
		index := slices.IndexFunc(states, func(state protocol.StreamState) bool { return state.Gateway == stream.Gateway })
		if index < 0 { // the saved GatewayView may be another cluster's, and would then prevent pruning
			index, states = len(states), append(states, protocol.StreamState{Gateway: stream.Gateway})
		}
		state := &states[index]
		state.ID, state.Ended, state.TrimmedSeq = max(state.ID, stream.ID), false, protocol.RevokedSeq
	}
	return states
}
