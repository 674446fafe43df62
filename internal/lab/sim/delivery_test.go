package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// addressedMessage names its recipients, so any client that receives it shows who else must.
// Number is zero in the answer to an open.
type addressedMessage struct {
	Number     int
	Recipients []string
	// Target also gets a copy with IsUnicast, after the broadcast.
	Target    string
	IsUnicast bool
	// IsRepeatedWrite says that an open which wrote to storage has run again.
	IsRepeatedWrite bool
	// Sender and FrameNumber identify the frame that the message answers. The reply to a query has the current Number.
	Sender      string
	FrameNumber int
	IsReply     bool
}

// addressedFrame is an edit, or a query if ReplySize is positive.
type addressedFrame struct{ Number, ReplySize int }

// addressingHandler sends no snapshot, so a repeated open makes up for no lost message.
type addressingHandler struct{ roomd.BaseHandler }

func readMessageCount(object roomd.Object) int {
	count, _ := strconv.Atoi(string(must(object.Storage().Get("count"))))
	return count
}

// OnOpen writes to storage for some message counts, so the two runs of a repeated open can differ.
func (addressingHandler) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	name, count := request.Query.Get("name"), readMessageCount(object)
	answer := addressedMessage{IsRepeatedWrite: must(object.Storage().Get(name)) != nil}
	if count%4 == 0 {
		must(0, object.Storage().Put(name, []byte("opened")))
	}
	padding := strings.Repeat(" ", []int{0, 200 << 10, 600 << 10}[count%3])
	return errors.Join(socket.SetAttachment([]byte(name)), socket.Send(roomd.Text(string(must(json.Marshal(answer)))+padding)))
}

func (addressingHandler) OnFrame(object roomd.Object, sender roomd.Socket, frame roomd.Frame) error {
	var request addressedFrame
	must(0, json.Unmarshal(frame.Data, &request))
	message := addressedMessage{Number: readMessageCount(object), Sender: string(must(sender.GetAttachment())), FrameNumber: request.Number}
	if request.ReplySize > 0 {
		message.IsReply = true
		return sender.Send(roomd.Text(string(must(json.Marshal(message))) + strings.Repeat(" ", request.ReplySize)))
	}
	message.Number++
	var sockets []roomd.Socket
	for socket, err := range object.ListSockets("") {
		sockets = append(sockets, must(socket, err))
		message.Recipients = append(message.Recipients, string(must(socket.GetAttachment())))
	}
	targetIndex := message.Number % len(sockets)
	message.Target = message.Recipients[targetIndex]
	return errors.Join(
		object.Storage().Put("count", fmt.Append(nil, message.Number)),
		object.Broadcast(roomd.Text(string(must(json.Marshal(message))))),
		sockets[targetIndex].Send(roomd.Text(string(must(json.Marshal(addressedMessage{Number: message.Number, IsUnicast: true}))))),
	)
}

type addressedClient struct {
	*recordingClient
	name       string
	hasSession bool
	frameCount int
}

func (c *addressedClient) decodeMessages(t *testing.T) (messages []addressedMessage) {
	for index, text := range c.messages {
		if c.hasSession {
			envelope := must(subprotocol.Decode([]byte(text), false))
			require.Equal(t, index == 0, envelope.Kind == subprotocol.KindWelcome, "message %d of %s", index, c.name)
			require.True(t, index > 0 || envelope.Welcome.Session != "", "the welcome of %s has no session", c.name)
			if envelope.Kind != subprotocol.KindData {
				continue
			}
			text = string(envelope.Payload)
		}
		var message addressedMessage
		require.NoError(t, json.Unmarshal([]byte(text), &message))
		messages = append(messages, message)
	}
	return messages
}

func (c *addressedClient) sendFrame(replySize int) {
	if c.closeCode != 0 || len(c.messages) < 2 {
		return
	}
	c.frameCount++
	payload := must(json.Marshal(addressedFrame{c.frameCount, replySize}))
	if c.hasSession {
		payload = slices.Insert(payload, 0, byte(subprotocol.KindData))
	}
	c.Send(payload, false)
}

// requireOrderedAnswers checks that each frame has one answer, in order, and that each reply matches the broadcasts before it.
func (c *addressedClient) requireOrderedAnswers(t *testing.T, messages []addressedMessage) {
	answerCount, lastNumber := 0, 0
	for _, message := range messages {
		if message.Sender == c.name {
			answerCount++
			require.Equal(t, answerCount, message.FrameNumber, "an answer to %s", c.name)
		}
		if message.IsReply && lastNumber != 0 {
			require.Equal(t, lastNumber, message.Number, "the reply to frame %d of %s", message.FrameNumber, c.name)
		}
		lastNumber = message.Number
	}
	if c.closeCode == 0 {
		require.Equal(t, c.frameCount, answerCount, "the answers to %s", c.name)
	}
}

// deliveryRun is one room whose clients join and send while its hosts fail.
type deliveryRun struct {
	countedRoom
	t       *testing.T
	random  *rand.Rand
	hosts   []*simenv.Process
	clients []*addressedClient
}

func (r *deliveryRun) addHost() {
	roomType := &roomd.Type{Name: "topic", New: func(roomd.Object) (roomd.Handler, error) { return addressingHandler{}, nil }}
	r.hosts = append(r.hosts, r.startCustomHost(r.t, fmt.Sprint("host-custom", len(r.hosts)), roomType))
}

func (r *deliveryRun) addClient() {
	r.gatewayIndex = r.random.IntN(r.cluster.shape.gatewayCount)
	name, subprotocolName := fmt.Sprint("c", len(r.clients)), chooseRandom(r.random, "", subprotocol.Name)
	client := r.dialTarget("/rooms/topic/a?name="+name, subprotocolName)
	r.clients = append(r.clients, &addressedClient{recordingClient: client, name: name, hasSession: subprotocolName != ""})
}

func (r *deliveryRun) runTraffic(stepCount int) {
	for range stepCount {
		if r.random.IntN(3) == 0 {
			r.addClient()
		} else {
			sender := chooseRandom(r.random, r.clients...)
			for range 1 + r.random.IntN(3) {
				sender.sendFrame(chooseRandom(r.random, 0, 0, 1, protocol.LargeSendBytes))
			}
		}
		r.world.RunFor(chooseRandom(r.random, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond))
	}
}

func (r *deliveryRun) injectFault() {
	owner, gateway := r.lastCommitter, chooseRandom(r.random, r.cluster.listMachines(protocol.RoleGateway)...).name
	switch r.random.IntN(3) {
	case 0:
		r.world.Network.SetBlocked(owner.Machine(), gateway, true)
	case 1:
		r.world.Network.SetRouteBandwidth(owner.Machine(), gateway, simenv.Bandwidth{BytesPerSecond: 2 << 20})
	}
	r.runTraffic(r.random.IntN(10))
	switch r.random.IntN(4) {
	case 0:
		admin.Start(r.cluster.operator, admin.Move, admin.MoveRequest{Room: "topic/a"}, time.Second, func(admin.MoveResult, error) {})
	case 1:
		owner.Pause()
		r.world.AfterFunc(time.Second, owner.Resume)
		r.addHost()
	default:
		owner.Kill()
		r.addHost()
	}
	r.runTraffic(r.random.IntN(10))
	r.world.Network.Heal()
	r.world.RunFor(chooseRandom(r.random, 100*time.Millisecond, 2*time.Second))
}

// requireCompleteDelivery compares each client's messages with all that any client knows to be addressed to it.
func (r *deliveryRun) requireCompleteDelivery() {
	broadcasts, received := map[int]addressedMessage{}, map[string][]string{}
	for _, client := range r.clients {
		messages := client.decodeMessages(r.t)
		client.requireOrderedAnswers(r.t, messages)
		for _, message := range slices.DeleteFunc(messages, func(message addressedMessage) bool { return message.IsReply }) {
			require.False(r.t, message.IsRepeatedWrite, client.name)
			received[client.name] = append(received[client.name], fmt.Sprint(message.Number, message.IsUnicast))
			if message.Recipients != nil {
				broadcasts[message.Number] = message
			}
		}
	}
	require.NotEmpty(r.t, broadcasts)
	for _, client := range r.clients {
		expected, actual := []string{fmt.Sprint(0, false)}, append([]string{}, received[client.name]...)
		for _, number := range slices.Sorted(maps.Keys(broadcasts)) {
			if slices.Contains(broadcasts[number].Recipients, client.name) {
				expected = append(expected, fmt.Sprint(number, false))
			}
			if broadcasts[number].Target == client.name {
				expected = append(expected, fmt.Sprint(number, true))
			}
		}
		if client.closeCode != 0 {
			expected = expected[:min(len(expected), len(actual))]
		}
		require.Equal(r.t, expected, actual, "%s, with close code %d", client.name, client.closeCode)
	}
}

// With 16 gateways, the host paces the room.
func TestOpenSocketsGetEveryMessageAddressedToThem(t *testing.T) {
	t.Parallel()
	for index := range (*SeedCount + 24) / 25 {
		seed := *FirstSeed + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := newRandom(seed)
			c := startSeededCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 1, gatewayCount: chooseRandom(random, 2, 2, 16), hasNoDiskFaults: true}, seed)
			r := &deliveryRun{countedRoom: countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, t: t, random: random}
			for range 3 {
				r.addHost()
			}
			r.world.RunFor(time.Second)
			for range 4 * c.cluster.shape.gatewayCount {
				r.addClient()
			}
			r.world.RunFor(time.Second)
			for range 6 {
				r.runTraffic(10)
				r.injectFault()
			}
			r.world.RunFor(protocol.StallTimeout + time.Second)
			r.requireCompleteDelivery()
		})
	}
}
