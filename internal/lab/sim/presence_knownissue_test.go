package sim

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

func TestSocketThatLosesATagDuringAHandoffGetsItsDepartures(t *testing.T) {
	if knownissue.ExpectFailure(t, `the demoted socket has only \[cursor 1\]`) {
		return
	}
	r := cursorRoom{countedRoom: startCountedRoom(t)}
	r.owner = r.startCustomHost(t, "first", newEditorType())
	r.world.RunFor(time.Second)
	sender := r.dialTarget("/rooms/editors/a", "")
	r.gatewayIndex = 1
	demoted := r.dialTarget("/rooms/editors/a", "")
	r.world.RunFor(time.Second)
	sender.Send([]byte("cursor 1"), false)
	r.startCustomHost(t, "second", newEditorType())
	r.world.RunFor(time.Second)
	r.cluster.findMachine("gateway-0").killProcess() // Only gateway-1 then has the value, and offers it after the removal.
	r.owner.Kill()
	demoted.Send([]byte("viewer"), false)
	r.world.RunFor(40 * time.Second)
	require.Zero(t, demoted.closeCode)
	require.Equal(t, []string{"cursor 1", "left cursor 1"}, demoted.messages, "the demoted socket has only %v", demoted.messages)
}

func TestSocketThatLosesATagGetsTheDepartureOfAFirstValueThatOvertakesTheRemoval(t *testing.T) {
	if knownissue.ExpectFailure(t, `the demoted socket has only \[cursor 1\]`) {
		return
	}
	r := startCountedRoom(t)
	r.startCustomHost(t, "first", newEditorType())
	r.world.RunFor(time.Second)
	// The delays cover the time between the removal's turn and its output.
	for delay := time.Duration(0); delay < 10*time.Millisecond; delay += 250 * time.Microsecond {
		target := fmt.Sprint("/rooms/editors/", delay.Microseconds())
		sender, demoted := r.dialTarget(target, ""), r.dialTarget(target, "")
		r.world.RunFor(time.Second)
		demoted.Send([]byte("viewer"), false)
		r.world.RunFor(delay)
		sender.Send([]byte("cursor 1"), false)
		r.world.RunFor(time.Second)
		sender.Close(protocol.CloseNormal, "")
		r.world.RunFor(time.Second)
		require.NotEqual(t, []string{"cursor 1"}, demoted.messages, "the demoted socket has only %v", demoted.messages)
	}
}

// relayTagHandler is an editorHandler, except that any other frame is the new tag of its sender's relay.
type relayTagHandler struct{ editorHandler }

func (relayTagHandler) OnFrame(_ roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	return socket.RelayPresence(roomd.PresenceRelay{Match: roomd.FramePattern{"cursor"}, Tag: string(frame.Data)})
}

func TestValueThatGetsAnotherTagHasADepartureForItsEarlierRecipients(t *testing.T) {
	if knownissue.ExpectFailure(t, `the editor has only \[cursor 1\]`) {
		return
	}
	r, roomType := startCountedRoom(t), newEditorType()
	roomType.New = func(roomd.Object) (roomd.Handler, error) { return relayTagHandler{}, nil }
	r.startCustomHost(t, "first", roomType)
	r.world.RunFor(time.Second)
	sender, editor := r.dialTarget("/rooms/editors/a", ""), r.dialTarget("/rooms/editors/a", "")
	for _, frame := range []string{"cursor 1", "viewer", "cursor 2"} {
		r.world.RunFor(time.Second)
		sender.Send([]byte(frame), false)
	}
	r.world.RunFor(time.Second)
	sender.Close(protocol.CloseNormal, "")
	r.world.RunFor(time.Second)
	require.Equal(t, []string{"cursor 1", "left cursor 1"}, editor.messages, "the editor has only %v", editor.messages)
}

func TestReplayDeliversNoOlderValueThanTheLostGatewayDid(t *testing.T) {
	if knownissue.ExpectFailure(t, `the replay has delivered an older cursor`) {
		return
	}
	r, roomType := startCountedRoom(t), newEditorType()
	roomType.Departure, roomType.ResumeGracePeriod = nil, time.Minute
	r.startCustomHost(t, "first", roomType)
	r.world.RunFor(time.Second)
	dialViewer := func(parameters subprotocol.Parameters) *recordingClient {
		query := url.Values{}
		parameters.CanTransfer, parameters.CanReplay = true, true
		parameters.AddToQuery(query)
		return r.dialTarget("/rooms/editors/a?"+query.Encode(), subprotocol.Name)
	}
	sender, viewer := r.dialTarget("/rooms/editors/a", ""), dialViewer(subprotocol.Parameters{Attempt: 1})
	for _, frame := range []string{"cursor 1", "editor", "cursor 2"} { // The room's only gateway sends a cursor to the host with the next event.
		r.world.RunFor(time.Second)
		sender.Send([]byte(frame), false)
	}
	r.world.RunFor(time.Second)
	require.Contains(t, viewer.messages, "vcursor 2")
	r.cluster.findMachine("gateway-0").killProcess()

	welcome := must(subprotocol.Decode([]byte(viewer.messages[0]), false)).Welcome
	cursor := subprotocol.NewCursor(welcome)
	for _, message := range viewer.messages[1:] {
		cursor.RecordMessage(new(must(subprotocol.Decode([]byte(message), false))))
	}
	r.gatewayIndex = 1
	viewer = dialViewer(subprotocol.Parameters{Attempt: 2, Session: welcome.Session, Cursor: cursor.Encode()})
	r.world.RunFor(time.Second)
	require.Contains(t, viewer.messages[0], `"replayed":true`)
	require.NotContains(t, viewer.messages, "vcursor 1", "the replay has delivered an older cursor")
}
