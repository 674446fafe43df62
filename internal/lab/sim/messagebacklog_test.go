package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const backlogMessageCount, backlogMessageSize = 40, 10 << 10

// backlogSender sends a backlog for each frame.
type backlogSender struct{ roomd.BaseHandler }

func (backlogSender) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	for index := range backlogMessageCount {
		data := make([]byte, backlogMessageSize)
		binary.BigEndian.PutUint16(data, uint16(int(frame.Data[0])*backlogMessageCount+index))
		if err := room.SendMessage("inbox/a", data); err != nil {
			return err
		}
	}
	return nil
}

type backlogReceiver struct {
	roomd.BaseHandler
	numbers map[string][]int // by sender
}

func (r backlogReceiver) OnMessage(_ roomd.Object, message roomd.Message) error {
	r.numbers[message.Sender] = append(r.numbers[message.Sender], int(binary.BigEndian.Uint16(message.Data)))
	return nil
}

func TestMessageBacklogsStayWithinTheHostsBudget(t *testing.T) {
	t.Parallel()
	const senderCount, cacheBytes = 8, 1 << 20
	cluster := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, hasNoDiskFaults: true})
	r := countedRoom{countedCluster: cluster, clientProcess: cluster.world.NewProcess("clients")}
	receiver := backlogReceiver{numbers: map[string][]int{}}
	inboxType := &roomd.Type{Name: "inbox", New: func(roomd.Object) (roomd.Handler, error) { return receiver, nil }}
	inboxProcess := r.startCustomHost(t, "inbox-host", inboxType)
	r.world.RunFor(time.Second)
	inboxProcess.Kill()

	senderType := &roomd.Type{Name: "sender", New: func(roomd.Object) (roomd.Handler, error) { return backlogSender{}, nil }}
	config := node.Config{
		ID: "sender-host", ListenAddress: "sender-host:7000", AdvertiseAddress: "sender-host:7000", Machine: "sender-host",
		Controllers: r.cluster.listAddresses(protocol.RoleController), Logger: r.logger,
	}
	senderHost := must(host.Start(r.world.NewProcess("sender-host"), host.Config{Config: config, Application: must(roomd.NewApplication(senderType)), MaxCacheBytes: cacheBytes}))
	registerCleanup(t, senderHost.Close)
	r.world.RunFor(2 * time.Second)
	var clients []*recordingClient
	for index := range senderCount {
		clients = append(clients, r.dialTarget(fmt.Sprint("/rooms/sender/", index), ""))
	}
	sendBacklogs := func(round byte) {
		r.world.RunFor(time.Second)
		for _, client := range clients {
			client.Send([]byte{round}, true)
		}
	}
	sendBacklogs(0)
	r.world.RunFor(time.Second)
	require.Less(t, senderHost.GetPendingMessageBytes(), cacheBytes/2, "the backlogs have three times the cache's size")

	r.startCustomHost(t, "inbox-host", inboxType)
	sendBacklogs(1)
	r.world.RunFor(time.Minute)
	require.Zero(t, senderHost.GetPendingMessageBytes())
	require.Len(t, receiver.numbers, senderCount)
	for _, numbers := range receiver.numbers {
		require.Len(t, numbers, 2*backlogMessageCount)
		require.IsIncreasing(t, numbers)
	}
}
