package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// stalledQuery is a session that has sent frames to a host which sends only the first chunk of a blob.
type stalledQuery struct {
	*cluster
	client     *client
	attachment *attachment
	nextHost   *scriptedHost
}

const stalledReplySize = 1 << 20

func startStalledQuery(t *testing.T, config Config, frames ...string) stalledQuery {
	c := startCluster(t, config)
	q := stalledQuery{c, c.openSession(""), c.host.getLastAttachment(), c.addHost()}
	c.host.isHolding = true
	c.host.servesOnlyFirstChunks = true
	q.nextHost.isHolding = true
	q.client.messages = nil
	q.client.sendText(frames...)
	c.RunFor(settleTime)
	return q
}

// newReply returns the reply to the query at eventIndex.
func (a *attachment) newReply(eventIndex int, payload string) protocol.Output {
	reply := newSend(a.getSocket(eventIndex), payload)
	reply.EventSeq = a.firstSeq + uint64(eventIndex)
	if len(payload) > protocol.MaxInlineSendSize {
		a.host.blobs[reply.EventSeq] = reply.Payload
		reply.Blob = &protocol.Blob{Host: a.host.Incarnation, Address: a.host.Address, ID: reply.EventSeq, Size: uint64(len(payload))}
		reply.Payload = nil
	}
	return reply
}

func (a *attachment) newLargeReply(eventIndex int) protocol.Output {
	return a.newReply(eventIndex, strings.Repeat("x", stalledReplySize))
}

func (q stalledQuery) removeHost() *attachment {
	q.RunFor(settleTime)
	q.controller.RemoveMember(q.host.ID)
	q.RunFor(settleTime)
	return q.nextHost.getLastAttachment()
}

func TestQueriesWithALostBlobRunAgainInOrder(t *testing.T) {
	q := startStalledQuery(t, Config{}, "medit", "mlarge", "msmall")
	a := q.attachment
	a.commitEvents(newSend(a.getSocket(1), "saved"), a.newReply(2, "old header"), a.newLargeReply(2), newBroadcast("update"), a.newReply(3, "old small"))
	q.RunFor(settleTime)
	q.client.sendText("mlater")
	next := q.removeHost()
	assert.Equal(t, []string{"msaved", "mupdate", "e2"}, q.client.messages)
	require.Equal(t, []string{"large", "small", "later"}, next.describeEvents())
	for index, event := range next.events {
		assert.Equal(t, index < 2, event.IsVolatile, "the session counts each frame once")
	}

	next.commitEvents(next.newReply(0, "new large"), next.newReply(1, "new small"))
	q.RunFor(settleTime)
	assert.Equal(t, []string{"mnew large", "mnew small", "a4"}, q.client.messages[3:])
}

func TestRepetitionWaitsForTheAnswerToALaterFrame(t *testing.T) {
	for _, isQuery := range []bool{true, false} {
		q := startStalledQuery(t, Config{}, "mlarge", "mlater")
		q.attachment.committedCount++
		q.attachment.sendOutputs(q.attachment.newLargeReply(1))
		next := q.removeHost()
		require.Equal(t, []string{"later"}, next.describeEvents())
		if isQuery {
			next.commitEvents(next.newReply(0, "too early"))
			q.RunFor(settleTime)
			assert.Equal(t, []string{"later", "large", "later"}, next.describeEvents())
			assert.Equal(t, []string{"e2"}, q.client.messages)
		} else {
			next.commitEvents(newSend(next.getSocket(0), "saved"))
			q.RunFor(protocol.HandoffDeadline)
			assert.Equal(t, closePayloadLost.reason, q.client.reason)
			assert.Equal(t, []string{"later", "close 1013"}, next.describeEvents())
			assert.Empty(t, q.client.messages)
		}
	}
}

func TestCloseDoesNotAcknowledgeARepeatedQuery(t *testing.T) {
	q := startStalledQuery(t, Config{}, "mlarge")
	q.attachment.commitEvents(q.attachment.newLargeReply(1))
	next := q.removeHost()
	next.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: next.getSocket(0), Code: protocol.CloseNormal, FrameCount: 1})
	q.expectClose(q.client, protocol.CloseTryAgainLater, closePayloadLost.reason)
	assert.NotContains(t, q.client.messages, "a1")
}

func TestRepeatedQueryKeepsItsDeadline(t *testing.T) {
	q := startStalledQuery(t, Config{}, "mlarge")
	q.RunFor(protocol.HandoffDeadline / 2)
	q.attachment.commitEvents(q.attachment.newLargeReply(1))
	require.Equal(t, []string{"large"}, q.removeHost().describeEvents())
	q.RunFor(protocol.HandoffDeadline/2 - 3*settleTime)
	assert.Equal(t, closeHandoffTimeout.reason, q.client.reason)
}

func TestQueryIsRepeatedOnlyOnce(t *testing.T) {
	q := startStalledQuery(t, Config{}, "mlarge")
	for eventIndex := 1; eventIndex <= 2; eventIndex++ {
		q.attachment.commitEvents(q.attachment.newLargeReply(eventIndex))
		clear(q.host.blobs)
		q.RunFor(settleTime)
	}
	assert.Equal(t, []string{"open", "large", "large", "close 1013"}, q.attachment.describeEvents())
}

func TestReplyIsStreamedWithoutTheTimeOrMemoryToPrefetchIt(t *testing.T) {
	for socketOutputLimit, isPrefetched := range map[int]bool{stalledReplySize: true, stalledReplySize - 1: false} {
		q := startStalledQuery(t, Config{SocketOutputLimit: socketOutputLimit}, "mlarge")
		s := q.getStream(testRoom).sockets.sockets[0]
		q.attachment.commitEvents(q.attachment.newLargeReply(1))
		q.RunFor(protocol.HandoffDeadline / 2)
		assert.Equal(t, isPrefetched, s.fragmentOffset == 0)
		q.client.sendText("mlater")
		q.RunFor(protocol.HandoffDeadline / 2)
		assert.NotZero(t, s.fragmentOffset)
		assert.Equal(t, []string{"open", "large", "later"}, q.attachment.describeEvents())
	}
}

func TestWaitForALargeReplyCountsFromItsRequest(t *testing.T) {
	const replyDelay = 1600 * time.Millisecond
	startLateReply := func() stalledQuery {
		q := startStalledQuery(t, Config{}, "mlarge")
		q.host.ignoresBlobReads = true
		q.repeatConfirmation(q.attachment, replyDelay, q.Now)
		q.attachment.commitEvents(q.attachment.newLargeReply(1))
		return q
	}

	q := startLateReply()
	q.removeHost()
	q.RunFor(protocol.HandoffDeadline - replyDelay - 3*settleTime)
	assert.Equal(t, closePayloadLost.reason, q.client.reason)

	// A wait that precedes the owner's last confirmation began as a stall, like that of an unanswered frame.
	q = startLateReply()
	confirmedTime := q.Now()
	q.repeatConfirmation(q.attachment, protocol.HandoffDeadline, func() env.Instant { return confirmedTime })
	assert.Equal(t, closeStalled.reason, q.client.reason)
}

func TestNoPositionFollowsALostReplyUntilItsRepetitionIsAnswered(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding, c.host.servesOnlyFirstChunks = true, true
	q := stalledQuery{c, c.openSession(""), c.host.getLastAttachment(), c.addHost()}
	q.nextHost.isHolding = true
	a := q.attachment
	a.committedCount++
	a.sendOutputs(protocol.Output{Kind: protocol.OutputAccept, Socket: a.getSocket(0), CanReplay: true})
	q.RunFor(settleTime)
	require.Equal(t, []string{"c1-1"}, q.client.messages[1:])
	q.client.messages = nil
	q.client.sendText("mlarge")
	q.RunFor(settleTime)
	a.commitEvents(a.newLargeReply(1), newBroadcast("update"))
	next := q.removeHost()
	assert.Equal(t, []string{"mupdate", "e2"}, q.client.messages)

	next.commitEvents(next.newReply(0, "reply"))
	q.RunFor(settleTime)
	assert.Equal(t, []string{"mreply", "a1", "c2-4"}, q.client.messages[2:])
}
