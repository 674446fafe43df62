package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

// queryFixture is a room whose count is 1, with two streams that attach only when the test says so.
type queryFixture struct {
	*testCluster
	owner          *testHost
	reader, writer *testStream
}

func newQueryFixture(t *testing.T) *queryFixture {
	f := &queryFixture{testCluster: newCluster(t)}
	f.owner = f.addHost(Config{})
	f.reader, f.writer = f.addGateway().join(testRoom, f.owner), f.addGateway().join(testRoom, f.owner)
	f.reader.isManual, f.writer.isManual = true, true
	f.reader.commit("add")
	return f
}

// commitUndelivered commits each frame by itself, while the reader's gateway receives nothing from the owner.
func (f *queryFixture) commitUndelivered(frames ...string) {
	f.Network.SetBlocked(string(f.owner.config.ID), "gateway-1", true)
	for _, frame := range frames {
		f.reader.send(frame)
		f.RunFor(20 * time.Millisecond)
	}
	require.EqualValues(f.t, len(f.reader.events), f.getHeader().Streams[0].Watermark)
}

func (f *queryFixture) replaceOwner() {
	f.killHost(f.owner)
	f.owner = f.addHost(Config{})
	f.writer.attachTo(f.owner)
	f.writer.waitForCommit()
}

func (f *queryFixture) attachReaderWithCurrentEpoch() {
	f.reader.attach.Epoch = f.getHeader().Epoch
	f.reader.attachTo(f.owner)
}

func (f *queryFixture) requireReplies(expected ...string) {
	f.t.Helper()
	f.reader.waitForCommit()
	f.RunFor(time.Second)
	var replies []string
	for _, output := range f.reader.listOutputs(protocol.OutputSend) {
		replies = append(replies, string(output.Payload))
	}
	require.Equal(f.t, expected, replies)
	require.Zero(f.t, f.owner.outboxBytes)
}

func TestQueryRunsAgainOnlyIfNoOtherTurnHasCommittedSince(t *testing.T) {
	for _, test := range []struct{ frames, expected []string }{
		{[]string{"get a", "get b"}, []string{"2a", "2b"}},
		{[]string{"get a", "add", "get b"}, []string{"1a", "3b"}},
		{[]string{"get a", "alarm 1000"}, []string{"1a"}},
		{[]string{"get a", "no-effect", "get b"}, []string{"1a", "2b"}},
	} {
		f := newQueryFixture(t)
		f.commitUndelivered(test.frames...)
		f.replaceOwner()
		f.writer.commit("add")
		f.attachReaderWithCurrentEpoch()
		f.requireReplies(test.expected...)
	}
}

func TestRepeatedQueryPrecedesTheStreamsLaterFrames(t *testing.T) {
	f := newQueryFixture(t)
	f.commitUndelivered("get a")
	f.replaceOwner()
	f.reader.send("add", "get b")
	f.attachReaderWithCurrentEpoch()
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("1a", "2b")
}

func TestDelayedAttachDoesNotRepeatAnAnsweredQuery(t *testing.T) {
	f := newQueryFixture(t)
	delayed, watermark := f.reader.attach, f.reader.watermark
	f.reader.commit("get a")
	f.replaceOwner()
	l := f.reader.gateway.getLink(f.owner.agent.Incarnation(), f.owner.config.AdvertiseAddress)
	l.Send(&delayed)
	l.Send(&protocol.Events{Stream: delayed.Stream, FirstSeq: watermark + 1, Events: f.reader.events[watermark:]})
	f.RunFor(100 * time.Millisecond)
	f.reader.attachTo(f.owner)
	f.requireReplies("1a")
	require.Zero(t, int(f.owner.application.turnCount.Load()))
}

func TestCrashBetweenRepeatedQueriesLosesNoReply(t *testing.T) {
	f := newQueryFixture(t)
	f.commitUndelivered("get a", "get b")
	f.replaceOwner()
	events := f.reader.events
	f.reader.events = events[:len(events)-1]
	f.attachReaderWithCurrentEpoch()
	f.RunFor(100 * time.Millisecond)
	f.writer.commit("add")
	f.replaceOwner()
	f.reader.events = events
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("1a", "2b")
	f.reader.requireCounts(2)
}

func TestMoveLogsTheOmittedReplies(t *testing.T) {
	f := newQueryFixture(t)
	target := f.addHost(Config{})
	f.commitUndelivered("get a")
	require.NoError(t, f.startMove(f.owner, target).wait())
	f.owner = target
	f.replaceOwner()
	f.interceptOperation(protocol.OpCommit, storetest.HoldRequest)
	f.reader.attachTo(f.owner)
	f.requireReplies("1a")
}

// The commit of the repeated query is resent after the transfer, which fences it.
func TestMoveDoesNotRepeatAQueryWhoseCommitWasNotAcknowledged(t *testing.T) {
	f := newQueryFixture(t)
	f.commitUndelivered("get a")
	f.replaceOwner()
	target, epoch := f.addHost(Config{}), f.getHeader().Epoch
	f.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		switch {
		case f.getHeader().Epoch > epoch:
		case request.Command.Operation == protocol.OpCommit:
			return storetest.HoldReply
		case request.Command.Operation == protocol.OpTransfer:
			return storetest.DropReply
		}
		return storetest.Execute
	}
	f.attachReaderWithCurrentEpoch()
	f.RunFor(20 * time.Millisecond)
	require.NoError(t, f.startMove(f.owner, target).wait())
	f.owner = target
	f.writer.attachTo(target)
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("1a")
}

func TestCloseDoesNotAcknowledgeAQueryWhoseReplyIsLost(t *testing.T) {
	f := newQueryFixture(t)
	f.commitUndelivered("get a")
	f.replaceOwner()
	f.writer.commit(fmt.Sprint("close-session ", uint64(f.reader.gateway.incarnation)))
	f.attachReaderWithCurrentEpoch()
	f.requireReplies("")
	require.Equal(t, &protocol.Blob{}, f.reader.listOutputs(protocol.OutputSend)[0].Blob)
}
