package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// takeoverTimeout bounds each step of deliverOutputLate. The gateway ends a stream whose takeover lasts longer.
const takeoverTimeout = protocol.HandoffDeadline + time.Second

var lateOutputKind = &faultKind{name: "late-output", run: (*fault).deliverOutputLate, needsRestart: true}

// lateOutput identifies the held message.
type lateOutput struct {
	route  route
	header protocol.StreamHeader
	room   protocol.RoomID
}

// deliverOutputLate kills a host whose acknowledgment of an edit has not reached the gateway, and delivers
// that message after an edit of the next epoch. The gateway replays an edit that is already committed,
// which the new owner must deduplicate, and then must refuse the old epoch's output.
//
// Each step waits for the message that proves the previous one, so the order does not depend on timing.
// The fault replaces its planned target, which may own no busy room, with the first host that acknowledges an edit.
func (f *fault) deliverOutputLate(ctx context.Context) error {
	late, release, err := f.holdAcknowledgment(ctx)
	if err != nil {
		return err
	}
	f.target = f.cluster.findNode(late.route.from)
	if err = f.cluster.killNode(f.target); err == nil {
		f.detail = fmt.Sprintf("of %s in epoch %d", late.room, late.header.Epoch)
		f.isIncomplete = !f.waitForNextEpoch(ctx, late)
	}
	release()
	if err != nil {
		return err
	}
	return f.cluster.startNode(ctx, f.target)
}

// holdAcknowledgment holds the next message that acknowledges an edit of a busy room, and has only the frames of
// edits. A stale cursor in it could violate another promise first, which ends the checks of its room.
func (f *fault) holdAcknowledgment(ctx context.Context) (late lateOutput, release func(), err error) {
	network := f.cluster.network
	release, isHeld := network.holdMessage(ctx, func(r route, message protocol.Message) bool {
		outputs, isOutputs := message.(*protocol.Outputs)
		if !isOutputs {
			return false
		}
		late = lateOutput{r, outputs.StreamHeader, network.findRoom(r.to, outputs.Stream)}
		isAck := func(output protocol.Output) bool { return parseEditFrame(output).Type == "ack" }
		isOtherOutput := func(output protocol.Output) bool { return parseEditFrame(output).Epoch != outputs.Epoch }
		return strings.HasPrefix(string(late.room), busyRoomPrefix) &&
			slices.ContainsFunc(outputs.Outputs, isAck) && !slices.ContainsFunc(outputs.Outputs, isOtherOutput)
	})
	if !isHeld {
		return late, nil, fmt.Errorf("no host acknowledged an edit: %w", context.Cause(ctx))
	}
	return late, release, nil
}

// waitForNextEpoch reports whether the gateway of late has acknowledged an edit's frame from a later epoch on the same stream.
func (f *fault) waitForNextEpoch(ctx context.Context, late lateOutput) bool {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	gateway, stream := late.route.to, late.header.Stream
	var nextEpochSeq uint64
	return f.cluster.network.waitForMatch(ctx, func(r route, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Outputs:
			index := slices.IndexFunc(message.Outputs, func(output protocol.Output) bool { return parseEditFrame(output).Epoch > late.header.Epoch })
			if r.to == gateway && message.Stream == stream && nextEpochSeq == 0 && index >= 0 {
				nextEpochSeq = message.Outputs[index].Seq
			}
		case *protocol.Events:
			return r.from == gateway && message.Stream == stream && nextEpochSeq != 0 && message.OutputAck >= nextEpochSeq
		}
		return false
	})
}

// editFrame is the part that the whiteboard's "ack" and "update" frames share.
type editFrame struct {
	Type  string
	Epoch protocol.Epoch
}

// parseEditFrame returns the zero value for any other output.
func parseEditFrame(output protocol.Output) (frame editFrame) {
	if json.Unmarshal(output.Payload, &frame) != nil || frame.Type != "ack" && frame.Type != "update" {
		return editFrame{}
	}
	return frame
}
