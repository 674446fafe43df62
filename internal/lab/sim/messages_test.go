package sim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/lab/probe/proberoom"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// SkipLargeScenario is for package sim_test.
var SkipLargeScenario = skipLargeScenario

// mailboxCluster has rooms of proberoom.MailboxType.
type mailboxCluster struct {
	*countedCluster
	t       *testing.T
	clients *simenv.Process
}

func startMailboxCluster(t *testing.T) *mailboxCluster {
	t.Parallel()
	size := shape{storeCount: 1, shardCount: 2, hostCount: 3, gatewayCount: 1, hasNoDiskFaults: true, hasMailboxes: true, idleTimeout: time.Second}
	c := &mailboxCluster{countedCluster: startCountedCluster(t, size), t: t}
	c.clients = c.world.NewProcess("clients")
	return c
}

func (c *mailboxCluster) startRequest(room string, command *probe.MessageCommand, done func([]probe.MessageRecord, error)) {
	method, body := http.MethodGet, []byte(nil)
	if command != nil {
		method, body = http.MethodPost, must(json.Marshal(command))
	}
	probe.RequestJSON(c.clients, c.cluster.listAddresses(protocol.RoleGateway), method, "/rooms/"+room, body, done)
}

func (c *mailboxCluster) sendRequest(room string, command *probe.MessageCommand) (log []probe.MessageRecord) {
	isDone := false
	c.startRequest(room, command, func(result []probe.MessageRecord, err error) {
		require.NoError(c.t, err)
		log, isDone = result, true
	})
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return isDone }))
	return log
}

func (c *mailboxCluster) sendMessages(room string, messages ...probe.Message) {
	c.sendRequest(room, &probe.MessageCommand{Messages: messages})
}

// listIDs returns those of the records of kind in the log of room.
func (c *mailboxCluster) listIDs(room string, kind probe.MessageRecordKind) (ids []string) {
	for _, record := range c.sendRequest(room, nil) {
		if record.Kind == kind {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

func newMessage(id string, route ...string) probe.Message { return probe.Message{ID: id, Route: route} }

// findOwner returns the machine that owns room, which must be awake.
func (c *mailboxCluster) findOwner(room string) *machine {
	return c.cluster.findMachine(string(c.inspectRoom(room).Owner))
}

func (c *mailboxCluster) inspectRoom(room string) (description admin.RoomDescription) {
	isDone := false
	admin.Start(c.cluster.operator, admin.Inspect, admin.InspectRequest{Room: protocol.RoomID(room)}, time.Minute,
		func(result admin.RoomDescription, err error) {
			require.NoError(c.t, err)
			description, isDone = result, true
		})
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return isDone }))
	return description
}

// findRemoteRoom returns a room that is placed on another host than room.
func (c *mailboxCluster) findRemoteRoom(room string) string {
	for index := 0; ; index++ {
		other := fmt.Sprint("mailbox/remote-", index)
		c.sendRequest(room, nil)
		if c.sendRequest(other, nil); c.findOwner(other) != c.findOwner(room) {
			return other
		}
	}
}

// replayDelivery sends delivery to the host of m, as a paused host would, and returns the reply.
func (c *mailboxCluster) replayDelivery(m *machine, delivery *protocol.MessageDelivery) protocol.MessageStatus {
	identity := protocol.Identity{Node: "paused", Role: protocol.RoleHost, Incarnation: 1}
	endpoint, recorder := link.NewEndpoint(c.clients, identity, nil, c.logger), new(replyRecorder)
	defer endpoint.Close()
	endpoint.Dial(m.getAddress(), 0, protocol.ClassData, recorder).Send(delivery)
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return recorder.reply != nil }))
	return recorder.reply.Status
}

type replyRecorder struct{ reply *protocol.MessageReply }

func (r *replyRecorder) OnMessage(_ *link.Link, message protocol.Message) {
	r.reply = message.(*protocol.MessageReply)
}

func (*replyRecorder) OnClose(*link.Link, error) {}

// buildDelivery returns the delivery of the first message that sender has sent under its current epoch.
func (c *mailboxCluster) buildDelivery(sender string, message probe.Message) *protocol.MessageDelivery {
	description := c.inspectRoom(sender)
	return &protocol.MessageDelivery{
		Message: protocol.RoomMessage{
			ID: protocol.MessageID{Epoch: description.Epoch, Number: 1}, Sender: protocol.RoomID(sender),
			Receiver: protocol.RoomID(message.Route[0]), Data: must(json.Marshal(message)),
		},
		SenderEpoch: description.Epoch, SenderCommitSeq: 1,
	}
}

func TestStaleDeliveryDoesNotRunAfterItsReceiptIsDeleted(t *testing.T) {
	skipLargeScenario(t)
	c := startMailboxCluster(t)
	message := newMessage("1", "mailbox/receiver")
	c.sendMessages("mailbox/sender", message)
	delivery := c.buildDelivery("mailbox/sender", message)
	replayDelivery := func() protocol.MessageStatus {
		c.sendRequest("mailbox/receiver", nil)
		return c.replayDelivery(c.findOwner("mailbox/receiver"), delivery)
	}
	c.world.RunFor(time.Second)
	require.Equal(t, protocol.MessageHandled, replayDelivery(), "the receipt answers")

	c.world.RunFor(3 * time.Minute)
	require.Zero(t, c.inspectRoom("mailbox/receiver").AlarmTime, "a room without receipts needs no sweep")
	require.Equal(t, protocol.MessageRetry, replayDelivery(), "the sender has been released")

	c.sendRequest("mailbox/sender", nil)
	delivery.SenderEpoch = c.inspectRoom("mailbox/sender").Epoch
	require.Equal(t, protocol.MessageRetry, replayDelivery(), "the sender has that epoch, but has settled the message")
	require.Equal(t, []string{"1"}, c.listIDs("mailbox/receiver", probe.MessageReceived))

	c.sendMessages("mailbox/sender", newMessage("2", "mailbox/receiver"))
	c.world.RunFor(time.Second)
	require.Equal(t, []string{"1", "2"}, c.listIDs("mailbox/receiver", probe.MessageReceived))
}

// Only one host runs the sender's type. It crashes before it settles a handled message, and sweeps find the receipt idle meanwhile.
func TestReceiptStaysWhileItsSenderStoresTheMessage(t *testing.T) {
	skipLargeScenario(t)
	c := startMailboxCluster(t)
	senderType := *proberoom.MailboxType
	senderType.Name = "sender"
	startSenderHost := func() *simenv.Process {
		defer c.world.RunFor(5 * time.Second)
		return countedRoom{countedCluster: c.countedCluster}.startCustomHost(t, "sender-host", &senderType)
	}
	process := startSenderHost()
	c.sendMessages("sender/a", newMessage("1", "mailbox/receiver"))
	c.world.RunFor(100 * time.Millisecond)
	process.Kill()
	require.Equal(t, []string{"1"}, c.listIDs("mailbox/receiver", probe.MessageReceived))
	c.world.RunFor(3 * time.Minute)
	require.True(t, c.inspectRoom("sender/a").HasPendingMessages)

	startSenderHost()
	require.False(t, c.inspectRoom("sender/a").HasPendingMessages)
	require.Equal(t, []string{"1"}, c.listIDs("mailbox/receiver", probe.MessageReceived))
}

func TestFailingMessageBlocksItsSenderUntilItIsRejected(t *testing.T) {
	c := startMailboxCluster(t)
	failing := probe.Message{ID: "1", Route: []string{"mailbox/receiver"}, FailureCount: 100}
	c.sendMessages("mailbox/sender", failing, newMessage("2", "mailbox/receiver"), newMessage("3", "mailbox/other"))
	delivery := c.buildDelivery("mailbox/sender", failing)
	c.sendMessages("mailbox/other", newMessage("4", "mailbox/receiver"))
	c.world.RunFor(2 * time.Minute)
	require.Equal(t, []string{"3"}, c.listIDs("mailbox/other", probe.MessageReceived))
	require.Equal(t, []string{"4"}, c.listIDs("mailbox/receiver", probe.MessageReceived))
	require.Empty(t, c.listIDs("mailbox/sender", probe.MessageRejected))

	c.world.RunFor(40 * time.Second)
	require.Equal(t, []string{"1"}, c.listIDs("mailbox/sender", probe.MessageRejected))
	// A late copy would now succeed if it ran.
	delivery.Message.Data = must(json.Marshal(newMessage("1", "mailbox/receiver")))
	c.sendRequest("mailbox/receiver", nil)
	c.replayDelivery(c.findOwner("mailbox/receiver"), delivery)
	require.Equal(t, []string{"4", "2"}, c.listIDs("mailbox/receiver", probe.MessageReceived))
	require.False(t, c.inspectRoom("mailbox/sender").HasPendingMessages)
}

func TestMessageOfAnUncommittedTurnNeverLeaves(t *testing.T) {
	c := startMailboxCluster(t)
	receiver := c.findRemoteRoom("mailbox/sender")
	// The receipt lets a further message run without a check of the sender's storage.
	c.sendMessages("mailbox/sender", newMessage("1", receiver))
	c.world.RunFor(100 * time.Millisecond)
	host, store := c.findOwner("mailbox/sender"), c.cluster.listMachines(protocol.RoleStore)[0]
	c.world.Network.SetBlocked(host.name, store.name, true)
	c.startRequest("mailbox/sender", &probe.MessageCommand{Messages: []probe.Message{newMessage("2", receiver)}}, func([]probe.MessageRecord, error) {})
	c.world.RunFor(100 * time.Millisecond)
	require.Equal(t, []string{"1"}, c.listIDs(receiver, probe.MessageReceived))

	// Without its gateway, nobody repeats the request.
	gateway := c.cluster.listMachines(protocol.RoleGateway)[0]
	gateway.killProcess()
	host.killProcess()
	gateway.startProcess()
	c.world.RunFor(10 * time.Second)
	c.sendMessages("mailbox/sender", newMessage("3", receiver))
	c.world.RunFor(time.Second)
	require.Equal(t, []string{"1", "3"}, c.listIDs("mailbox/sender", probe.MessageSent))
	require.Equal(t, []string{"1", "3"}, c.listIDs(receiver, probe.MessageReceived))
}

// Nothing addresses the sender or the first receiver after the restart.
func TestPendingMessagesOutlastARestartOfTheCluster(t *testing.T) {
	for name, stop := range map[string]func(*machine){
		"kill":     (*machine).killProcess,
		"shutdown": func(m *machine) { m.stopGracefully(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startMailboxCluster(t)
			c.sendMessages("mailbox/sender",
				probe.Message{ID: "1", Route: []string{"mailbox/relay", "mailbox/receiver"}, FailureCount: 2},
				newMessage("2", "mailbox/relay", "mailbox/receiver"))
			c.world.RunFor(time.Second)
			for _, role := range []protocol.Role{protocol.RoleGateway, protocol.RoleHost, protocol.RoleStore, protocol.RoleController} {
				machines := c.cluster.listMachines(role)
				for _, m := range machines {
					stop(m)
				}
				require.True(t, c.world.RunUntil(2*time.Minute, func() bool { return !slices.ContainsFunc(machines, (*machine).isRunning) }))
			}
			for _, m := range c.cluster.machines {
				m.startProcess()
			}
			c.world.RunFor(30 * time.Second)
			require.Equal(t, []string{"1+", "2+"}, c.listIDs("mailbox/receiver", probe.MessageReceived))
		})
	}
}

func TestMessageForAnUnknownTypeIsRejected(t *testing.T) {
	c := startMailboxCluster(t)
	c.sendMessages("mailbox/sender", newMessage("1", "unknown/a"), newMessage("2", "unknown/a"))
	c.world.RunFor(time.Second)
	require.Equal(t, []string{"1", "2"}, c.listIDs("mailbox/sender", probe.MessageRejected))
}

// The senders exceed the limits on activations and on one room's inbox, while another pair of rooms must not notice.
func TestFloodLosesNoMessageAndDelaysNoOtherRoom(t *testing.T) {
	skipLargeScenario(t)
	const senderCount, messagesPerSender = 600, 5
	c := startMailboxCluster(t)
	c.sendMessages("mailbox/a", newMessage("first", "mailbox/b"))
	var messages []probe.Message
	for index := range senderCount * messagesPerSender {
		messages = append(messages, newMessage(fmt.Sprint(index), fmt.Sprint("mailbox/", index%senderCount), "mailbox/hot"))
	}
	c.sendMessages("mailbox/flood", messages...)
	for index := range 10 {
		id := fmt.Sprint(index)
		c.sendMessages("mailbox/a", newMessage(id, "mailbox/b"))
		c.world.RunFor(50 * time.Millisecond)
		require.Contains(t, c.listIDs("mailbox/b", probe.MessageReceived), id)
	}
	c.world.RunFor(10 * time.Second)
	idsBySender := map[string][]string{}
	for _, record := range c.sendRequest("mailbox/hot", nil) {
		idsBySender[record.Peer] = append(idsBySender[record.Peer], record.ID)
	}
	expected := map[string][]string{}
	for _, message := range messages {
		expected[message.Route[0]] = append(expected[message.Route[0]], message.ID+"+")
	}
	require.Equal(t, expected, idsBySender)

	c.world.RunFor(3 * time.Minute)
	require.Zero(t, c.inspectRoom("mailbox/hot").AlarmTime, "the last sweep has found no receipt")
}
