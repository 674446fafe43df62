package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

var errSuperseded = errors.New("another restore or deletion has taken over")

// roomWriter restores one room.
type roomWriter struct {
	*restorer
	id protocol.RoomID
	// header is the stored header, and nil before the first part.
	header    *protocol.RoomHeader
	isSkipped bool
	// replacedOwner is zero unless the room had an owner other than a restore. fenceResult receives the result of its fenceOwner.
	replacedOwner protocol.Incarnation
	fenceResult   chan error
	// digest covers the parts so far, also if the room is skipped.
	digest xxhash.Digest
	// hasPendingMessages and hasSuspendedSockets describe the parts so far.
	hasPendingMessages, hasSuspendedSockets bool
}

func (w *roomWriter) writePart(ctx context.Context, part *protocol.RoomPart) error {
	if w.header == nil {
		if err := w.acquireRoom(ctx, part); err != nil {
			return err
		}
	}
	if part.Room != w.id {
		part = omitTasksAndMessages(part)
	}
	w.hashPart(part)
	w.notePendingWork(part)
	switch {
	case w.isSkipped:
		return nil
	case !part.Page.More:
		return w.writeLastPart(ctx, part)
	case part.Index == 0:
		if err := w.ensureUndoCopy(ctx); err != nil {
			return err
		}
	}
	batch, err := w.buildContentBatch(ctx, part)
	if err != nil {
		return err
	}
	return w.commitBatch(ctx, batch)
}

// hashPart adds what a restore writes of part to the digest, which does not depend on where parts end.
func (w *roomWriter) hashPart(part *protocol.RoomPart) {
	if part.Index == 0 {
		w.digest.Reset()
	}
	var codec wire.Codec
	var encoded []byte
	for index := range part.Page.Entries {
		if entry := &part.Page.Entries[index]; !isSessionKey(entry.Key) {
			encoded = codec.Append(encoded[:0], entry)
			_, _ = w.digest.Write(encoded)
		}
	}
	if !part.Page.More {
		_, _ = w.digest.Write(codec.Append(encoded[:0], &protocol.RoomMetadata{AlarmTime: part.AlarmTime, Schema: part.Schema}))
	}
}

// notePendingWork finds the keys of part that the room's header must announce to its next owner.
func (w *roomWriter) notePendingWork(part *protocol.RoomPart) {
	if part.Index == 0 {
		w.hasPendingMessages, w.hasSuspendedSockets = false, false
	}
	for _, entry := range part.Page.Entries {
		w.hasPendingMessages = w.hasPendingMessages || bytes.HasPrefix(entry.Key, []byte(app.PendingMessageKeyPrefix))
		w.hasSuspendedSockets = w.hasSuspendedSockets || app.IsSuspensionKey(entry.Key)
	}
}

// writeLastPart sends the release without waiting for the commit, because between
// the two the room is still unavailable, and no longer has its previous content.
func (w *roomWriter) writeLastPart(ctx context.Context, part *protocol.RoomPart) error {
	state, err := w.header.Metadata.DecodeHostState()
	if err != nil {
		return fmt.Errorf("the room's host state is not in format %d", protocol.HostStateFormat)
	}
	state.LastRestore = protocol.RestoreRecord{
		Writer: w.header.Owner, Epoch: w.header.Epoch, Digest: w.digest.Sum64(), ReplacedOwner: w.replacedOwner, BeginView: w.unfinished.BeginView,
	}
	state.HasPendingMessages = w.hasPendingMessages && w.status.Load().Format >= protocol.Format6
	if w.hasSuspendedSockets {
		part = new(*part)
		part.Streams = append(slices.Clip(part.Streams), protocol.SuspensionStream)
	}
	batch, err := w.buildContentBatch(ctx, part)
	if err != nil {
		return err
	}
	commit := protocol.Command{Operation: protocol.OpCommit, Batch: batch}
	commit.Batch.Metadata.HostState = wire.Append(nil, &state)
	w.header.ApplyBatch(&commit.Batch)
	results, err := w.submitCommands(ctx, w.addCondition(commit), w.addCondition(w.buildRelease()))
	if err != nil {
		return err
	}
	// A resent copy of a command that was applied is fenced too: the commit by the release, and the release by a host.
	if results[0].Status != protocol.StatusOK || results[1].Status != protocol.StatusOK {
		result, err := w.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: w.id})
		if err != nil {
			return err
		}
		if decodeLastRestore(result.Header) != state.LastRestore || result.Header.IsRestoring() {
			return errSuperseded
		}
	}
	return <-w.fenceResult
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
	return w.submitCommand(ctx, w.addCondition(command))
}

// addCondition makes command conditional on the epoch and the last commit of w.header.
func (w *roomWriter) addCondition(command protocol.Command) protocol.Command {
	command.Room, command.Epoch, command.CommitSeq = w.id, w.header.Epoch, w.header.CommitSeq
	return command
}

// acquireRoom first assumes that the room does not exist. A refusal returns the actual header.
func (w *roomWriter) acquireRoom(ctx context.Context, firstPart *protocol.RoomPart) error {
	for w.header = new(w.absentHeader); !w.isSkipped; w.isSkipped = !w.options.Overwrite && w.header.Exists() && !w.header.IsRestoring() {
		state, err := w.readContentState(ctx)
		if err != nil {
			return err
		}
		previous := w.header
		nextEpoch, err := w.chooseEpoch(w.id, previous.Epoch, firstPart)
		if err != nil {
			return err
		}
		command := protocol.Command{Operation: protocol.OpRestore, Owner: encodeOwner(w.runID, state), NextEpoch: nextEpoch}
		result, err := w.submitAcquisition(ctx, command)
		if err != nil {
			return err
		}
		w.header = result.Header
		if result.Status == protocol.StatusOK {
			if !previous.IsRestoring() {
				w.replacedOwner = previous.Owner
			}
			// The room is unavailable until its release, which must therefore not wait for an unresponsive owner.
			w.fenceResult = make(chan error, 1)
			go func() { w.fenceResult <- w.fenceOwner(ctx, w.replacedOwner, previous.OwnerView, command.NextEpoch) }()
			return nil
		}
		if err := w.fenceEarlierOwners(ctx); err != nil {
			return err
		}
	}
	return nil
}

// submitAcquisition submits the OpRestore command. That checks only the epoch, which a release does not change, so it would also
// replace a room whose restore has finished since w.header was read. Without Overwrite, a transfer precedes it, which is fenced then.
func (w *roomWriter) submitAcquisition(ctx context.Context, command protocol.Command) (protocol.Result, error) {
	command = w.addCondition(command)
	if w.header.IsRestoring() && !w.options.Overwrite {
		result, err := w.submitAsOwner(ctx, protocol.NewRestoreTransfer(command.Owner))
		if err != nil {
			return result, err
		}
		if result.Status != protocol.StatusOK {
			current, err := w.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: w.id})
			return protocol.Result{Status: result.Status, Header: current.Header}, err
		}
		command.Epoch++
	}
	return w.submitCommand(ctx, command)
}

// buildRelease returns the command that lets hosts acquire the room. If close events or messages are pending,
// it leaves an owner that every view omits, so that the shard's leader activates the room.
func (w *roomWriter) buildRelease() protocol.Command {
	state, _ := w.header.Metadata.DecodeHostState() // No host runs a room whose state is unreadable.
	switch {
	case state.HasPendingMessages, slices.ContainsFunc(w.header.Streams, func(stream protocol.StreamState) bool { return !stream.Ended }):
		return protocol.Command{Operation: protocol.OpTransfer, Owner: w.header.Owner}
	case w.status.Load().Rollout.TracksRoom(w.id, w.header.Metadata.Schema):
		return protocol.Command{Operation: protocol.OpTransfer, Owner: protocol.RolloutOwner}
	}
	return protocol.Command{Operation: protocol.OpRelease}
}

// omitTasksAndMessages returns part as a room with another ID gets it. That room would report each saved task as interrupted,
// and its retry would repeat the source's external effect under another idempotency key, which includes the room's ID.
// It would likewise send each pending message again, and the source's receipts would make it skip messages of its own.
func omitTasksAndMessages(part *protocol.RoomPart) *protocol.RoomPart {
	result := *part
	result.Page.Entries = slices.DeleteFunc(slices.Clone(part.Page.Entries), func(entry protocol.Entry) bool {
		return bytes.HasPrefix(entry.Key, []byte(app.TaskKeyPrefix)) || app.IsMessageKey(entry.Key)
	})
	return &result
}

func isSessionKey(key []byte) bool { return bytes.HasPrefix(key, []byte(app.SessionKeyPrefix)) }

// buildBatch omits sessions: their clients have been told of frames that the room no longer has.
func buildBatch(header *protocol.RoomHeader, part *protocol.RoomPart) protocol.Batch {
	var batch protocol.Batch
	if part.Index == 0 && header.CommitSeq > 0 {
		batch.Writes = append(batch.Writes, replacedContentDeletions...)
	}
	for _, entry := range part.Page.Entries {
		if !isSessionKey(entry.Key) {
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

// replacedContentDeletions is like contentDeletion, and keeps two adjacent ranges: the room's deleted children and its revocations.
var replacedContentDeletions = []protocol.Write{
	{Kind: protocol.WriteDeleteRange, Value: []byte(app.DeletedChildKeyPrefix)},
	{Kind: protocol.WriteDeleteRange, Key: []byte(app.RevocationKeyEnd), Value: contentDeletion.Value},
}
