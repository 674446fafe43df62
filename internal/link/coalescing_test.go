package link_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestCoalescedMessageWaitsForTheIntervalAfterAWrite(t *testing.T) {
	const interval = 20 * time.Millisecond
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, hostIncarnation, protocol.ClassData, gateway)
	world.RunFor(time.Minute + 2*interval)
	sendAndCount := func() int {
		l.SendCoalesced(&protocol.BlobRelease{}, interval)
		world.RunFor(interval * 2 / 5)
		return len(host.messages)
	}
	require.Equal(t, 1, sendAndCount(), "the link was quiet")
	require.Equal(t, 1, sendAndCount())
	world.RunFor(interval / 4)
	require.Len(t, host.messages, 2)
	require.Equal(t, 2, sendAndCount())
	l.Send(&protocol.BlobRelease{})
	world.RunFor(time.Millisecond)
	require.Len(t, host.messages, 4, "another write carries the message")
}

func TestCoalescedMessagesLeaveAtTheEarliestDueTimeOrWhenTheyFillAPacket(t *testing.T) {
	const shortInterval, longInterval = 20 * time.Millisecond, 200 * time.Millisecond
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, hostIncarnation, protocol.ClassData, gateway)
	world.RunFor(time.Minute)
	l.Send(&protocol.BlobRelease{})
	world.RunFor(time.Millisecond)
	for _, interval := range []time.Duration{longInterval, shortInterval, longInterval} {
		l.SendCoalesced(&protocol.BlobRelease{}, interval)
	}
	world.RunFor(shortInterval / 2)
	require.Len(t, host.messages, 1)
	world.RunFor(shortInterval)
	require.Len(t, host.messages, 4)

	l.SendCoalesced(&protocol.Refusal{Reason: strings.Repeat("x", 64<<10)}, longInterval)
	world.RunFor(shortInterval)
	require.Len(t, host.messages, 5)
}

func TestMinWriteIntervalDelaysOnlyTheMessagesThatAreSentUnderIt(t *testing.T) {
	const interval = 20 * time.Millisecond
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, hostIncarnation, protocol.ClassData, gateway)
	world.RunFor(time.Minute)
	l.Send(&protocol.BlobRelease{})
	world.RunFor(time.Millisecond)
	l.SetMinWriteInterval(interval)
	l.Send(&protocol.BlobRelease{})
	l.SendCoalesced(&protocol.BlobRelease{}, 0)
	l.SetMinWriteInterval(0)
	world.RunFor(interval / 2)
	require.Len(t, host.messages, 1)
	world.RunFor(interval * 3 / 4)
	require.Len(t, host.messages, 3)
	l.Send(&protocol.BlobRelease{})
	world.RunFor(time.Millisecond)
	require.Len(t, host.messages, 4)
}
