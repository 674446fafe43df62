package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// topicHandler sends a constant on open, and broadcasts every frame.
type topicHandler struct{ roomd.BaseHandler }

func (topicHandler) OnOpen(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return socket.Send(roomd.Text("opened"))
}

func (topicHandler) OnFrame(object roomd.Object, sender roomd.Socket, frame roomd.Frame) error {
	recipientCount := 0
	for _, err := range object.ListSockets("") {
		if err != nil {
			return err
		}
		recipientCount++
	}
	return errors.Join(object.Storage().Put("last", frame.Data), object.Broadcast(frame), sender.Send(roomd.Text(fmt.Sprint("recipients=", recipientCount))))
}

func newTopicType(schema uint32, migrate func(roomd.Object, uint32) error) *roomd.Type {
	return &roomd.Type{Name: "topic", Schema: schema, Migrate: migrate, New: func(roomd.Object) (roomd.Handler, error) { return topicHandler{}, nil }}
}

func TestRepeatedOpenDropsNoCommittedBroadcast(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	owner := r.startCustomHost(t, "host-a", newTopicType(0, nil))
	r.world.RunFor(time.Second)
	r.gatewayIndex = 1
	publisher := r.dialTarget("/rooms/topic/a", "")
	r.world.RunFor(time.Second)
	r.startCustomHost(t, "host-b", newTopicType(0, nil))
	r.gatewayIndex = 0
	r.dialTarget("/rooms/topic/a", "") // attaches the stream of gateway-0
	r.world.RunFor(200 * time.Millisecond)
	require.Same(t, owner, r.lastCommitter)

	r.world.Network.SetBlocked("host-a", "gateway-0", true)
	subscriber := r.dialTarget("/rooms/topic/a", "")
	r.world.RunFor(30 * time.Millisecond)
	publisher.Send([]byte("first"), false)
	r.world.RunFor(30 * time.Millisecond)
	require.Contains(t, publisher.messages, "recipients=3")
	owner.Kill()
	r.world.RunFor(3 * time.Second)
	publisher.Send([]byte("second"), false)
	r.world.RunFor(time.Second)
	require.Equal(t, protocol.CloseTryAgainLater, subscriber.closeCode, "messages=%q", subscriber.messages)
	require.Empty(t, subscriber.messages)
}

// failingQueryHandler answers frames in the room's first epoch, and fails in every later one.
type failingQueryHandler struct{ topicHandler }

func (failingQueryHandler) OnFrame(object roomd.Object, sender roomd.Socket, frame roomd.Frame) error {
	if object.Epoch() > 1 {
		return errors.New("injected failure")
	}
	return sender.Send(frame)
}

func decodeFirstWelcome(t *testing.T, messages []string) *subprotocol.Welcome {
	require.NotEmpty(t, messages)
	message, err := subprotocol.Decode([]byte(messages[0]), false)
	require.NoError(t, err)
	require.Equal(t, subprotocol.KindWelcome, message.Kind)
	return message.Welcome
}

func TestRepeatedQueryThatFailsIsNamedOnlyIfNoSessionHasCountedIt(t *testing.T) {
	t.Parallel()
	roomType := &roomd.Type{Name: "query", New: func(roomd.Object) (roomd.Handler, error) { return failingQueryHandler{}, nil }}
	for _, subprotocolName := range []string{"", subprotocol.Name} {
		t.Run("subprotocol="+subprotocolName, func(t *testing.T) {
			r := startCountedRoom(t)
			owner := r.startCustomHost(t, "host-a", roomType)
			r.world.RunFor(time.Second)
			client := r.dialTarget("/rooms/query/a", subprotocolName)
			r.world.RunFor(time.Second)
			r.startCustomHost(t, "host-b", roomType)
			r.world.RunFor(time.Second)

			r.world.Network.SetBlocked("host-a", "gateway-0", true)
			client.Send([]byte("mquery"), false)
			require.Equal(t, 1, r.measureLog(50*time.Millisecond).commandCount)
			owner.Kill()
			r.world.RunFor(protocol.HandoffDeadline)
			if subprotocolName == "" {
				require.Equal(t, protocol.CloseHandlerFailed, client.closeCode, client.closeReason)
				require.Contains(t, client.closeReason, "frame 1:")
				return
			}
			require.Equal(t, protocol.CloseTryAgainLater, client.closeCode, client.closeReason)
			require.Contains(t, client.closeReason, "lost output")
			require.NotContains(t, client.messages, "a1", "the query has no reply")
			resumed := r.dialTarget("/rooms/query/a?roomd_session="+decodeFirstWelcome(t, client.messages).Session, subprotocolName)
			r.world.RunFor(time.Second)
			require.EqualValues(t, 1, decodeFirstWelcome(t, resumed.messages).Committed, "the first run has counted the query")
		})
	}
}
