package sim

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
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
