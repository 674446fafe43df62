package host

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// largeArgument makes the reply to "get" a large one.
var largeArgument = strings.Repeat("x", protocol.LargeSendBytes)

// countLoggedReplies returns how many large replies the owner's commits have stored.
func (f *queryFixture) countLoggedReplies() int {
	registry := prometheus.NewRegistry()
	registry.MustRegister(f.owner.metrics.loggedOutputBytes)
	families, err := registry.Gather()
	require.NoError(f.t, err)
	return int(families[0].GetMetric()[0].GetCounter().GetValue()) / protocol.LargeSendBytes
}

// sendUndelivered sends frames in one message, while the reader's gateway receives nothing from the owner.
func (f *queryFixture) sendUndelivered(frames ...string) {
	f.Network.SetBlocked(string(f.owner.config.ID), "gateway-1", true)
	f.reader.send(frames...)
	f.RunFor(20 * time.Millisecond)
}

func TestEditsBetweenLargeQueriesLogNoReply(t *testing.T) {
	f := newQueryFixture(t)
	query := "get " + largeArgument
	require.Less(t, f.measureDuration(func() { f.reader.commit(query, "add", query, query, "add") }), replyWaitTimeout/4)
	f.requireReplies("1"+largeArgument, "2"+largeArgument, "2"+largeArgument)
	require.Zero(t, f.countLoggedReplies())
}

func TestUnacknowledgedReplyDelaysOtherSendersOnceAndIsThenLogged(t *testing.T) {
	f := newQueryFixture(t)
	f.sendUndelivered("get "+largeArgument, "get "+largeArgument, "add")
	require.InDelta(t, replyWaitTimeout, f.measureDuration(func() { f.writer.commit("add") }), float64(replyWaitTimeout/4))
	require.Less(t, f.measureDuration(func() { f.writer.commit("add") }), replyWaitTimeout/4)
	require.Equal(t, 2, f.countLoggedReplies())

	f.replaceOwner()
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("1"+largeArgument, "1"+largeArgument)
}

func TestCrashDuringAReplyWaitKeepsTheOrderOfFrames(t *testing.T) {
	f := newQueryFixture(t)
	f.sendUndelivered("get "+largeArgument, "add")
	require.Equal(t, stateAwaitingAck, f.owner.roomsByID[testRoom].getRunState())
	f.replaceOwner()
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("1" + largeArgument)
	f.reader.requireCounts(2)
}

func TestEventAfterAReplyDoesNotWaitForIt(t *testing.T) {
	f := newQueryFixture(t)
	f.commitUndelivered("get " + largeArgument)
	require.Less(t, f.measureDuration(func() { f.writer.commit("add") }), replyWaitTimeout/4)
	require.Equal(t, 1, f.countLoggedReplies())
}

func TestLongQueueDoesNotWaitForAReply(t *testing.T) {
	f := newQueryFixture(t)
	f.sendUndelivered("get "+largeArgument, "add")
	edits := slices.Repeat([]string{"add"}, maxEventsBehindReply+1)
	require.Less(t, f.measureDuration(func() { f.writer.commit(edits...) }), replyWaitTimeout/4)
	require.Equal(t, 1, f.countLoggedReplies())
}

// The outbox keeps the reply, because the writer's gateway has not acknowledged the broadcast before it.
func TestAcknowledgedReplyIsNeitherLoggedNorRepeated(t *testing.T) {
	f := newQueryFixture(t)
	f.Network.SetBlocked(string(f.owner.config.ID), "gateway-2", true)
	f.reader.commit("add")
	delayed := f.reader.attach
	f.reader.commit("get "+largeArgument, "add")
	require.Zero(t, f.countLoggedReplies())

	f.replaceOwner()
	f.reader.gateway.getLink(f.owner.agent.Incarnation(), f.owner.config.AdvertiseAddress).Send(&delayed)
	f.RunFor(100 * time.Millisecond)
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("2" + largeArgument)
	require.Zero(t, int(f.owner.application.turnCount.Load()))
}

func TestOnlyTheQueriesAfterABatchsLastEditRunAgain(t *testing.T) {
	f := newQueryFixture(t)
	f.sendUndelivered("get a", "add", "get b", "get c")
	f.replaceOwner()
	f.writer.commit("add")
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("1a", "3b", "3c")
}
