package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// reorderDelay is the wait after which an event overtakes other senders' excess, and the least time between two reorderings.
	reorderDelay = 2 * flow.TargetDelay
	// maxReorderInterval bounds how far a slow recall postpones the next one.
	maxReorderInterval = 2 * time.Second
	// A reordering decodes backlogs up to maxPromotedFrames per socket, and maxPromotedEvents in all.
	maxPromotedFrames = 128
	maxPromotedEvents = 4096
	// maxClosesPerRound bounds the closes that precede a waiting edit.
	maxClosesPerRound = 4
)

// reordering keeps one sender's events from delaying the others, whatever their turns cost.
//
// The cost of an event is unknown until it has run, so no limit on the events in flight bounds their time. The stream
// reacts to actual waits instead. A sender's first maxUnsentFrames uncommitted events are its share, and the rest is its excess.
// If a share has waited for reorderDelay behind an excess, the stream takes back what the host has not begun, and sorts
// its unsent events round-robin. The invariants are that each socket's events keep their order, and those of [protocol.Recall].
//
// Suppose that A has 256 frames of 1 s in flight when B sends an edit. After 200 ms the stream recalls them. The host
// answers once A's first turn has ended, and returns the other 255. B's edit is sent next.
type reordering struct {
	// nextTime is when the order is checked again, or while isRecalling, when the recall was sent.
	nextTime               env.Instant
	canRecall, isRecalling bool
}

func (st *stream) reorderIfUnfair(now env.Instant) {
	state := &st.reordering
	if len(st.events) <= maxUnsentFrames || st.state != streamAttached || st.finalSeq != 0 || state.isRecalling || now < state.nextTime {
		return
	}
	state.nextTime = now.Add(reorderDelay)
	hasWaited := func(event retainedEvent) bool {
		return event.Kind != protocol.EventClose && now.Sub(event.acceptance.getTimeOr(0)) >= reorderDelay
	}
	if !slices.ContainsFunc(st.events, hasWaited) {
		return
	}
	fixedCount, rounds := st.countFixedEvents(), computeRounds(st.events)
	lastIndex := len(st.events) - 1
	for lastIndex >= fixedCount && (rounds[lastIndex] > 0 || !hasWaited(st.events[lastIndex])) {
		lastIndex--
	}
	switch offset := slices.IndexFunc(rounds[fixedCount:max(fixedCount, lastIndex)], func(round int) bool { return round > 0 }); {
	case offset < 0:
	case st.events[fixedCount+offset].wasSent:
		state.isRecalling, state.nextTime = true, now
		st.host.link.Send(&protocol.Recall{Stream: st.id, AfterSeq: st.watermark + uint64(fixedCount)})
	default:
		st.sortUnsentEvents(0)
	}
}

// pinSentEvents precedes the end of an attempt. A host that has not answered the attach may acquire the room later, and run its copies then.
// One that has is fenced by the next owner, but the presence values of its uncommitted turns keep their numbers as versions.
func (st *stream) pinSentEvents() {
	for index := 0; index < len(st.events) && st.events[index].wasSent; index++ {
		if st.state != streamAttached || st.watermark+uint64(index) < st.acks.presenceVersion {
			st.events[index].isPinned = true
		}
	}
}

// countFixedEvents returns how many events must keep their numbers. A large event is not worth a second transfer.
func (st *stream) countFixedEvents() (count int) {
	for index := 0; index < len(st.events) && st.events[index].wasSent; index++ {
		if event := &st.events[index]; !st.reordering.canRecall || event.isPinned || event.IsLarge() {
			count = index + 1
		}
	}
	return count
}

// computeRounds returns the round in which each event should run, which is 0 for a sender's share. A round
// has as many requests, and as many opens, as there are sockets with frames. It has as many closes as there are open ones among those,
// up to maxClosesPerRound.
func computeRounds(events []retainedEvent) []int {
	type senderState struct{ eventCount, round int }
	senders := map[*socket]senderState{}
	for index := range events {
		if events[index].Kind == protocol.EventFrame {
			senders[events[index].socket] = senderState{}
		}
	}
	openSenderCount := 0
	for s := range senders {
		if s.state == socketOpen {
			openSenderCount++
		}
	}
	closeWeight, closeCount := min(max(1, openSenderCount), maxClosesPerRound), 0
	weight, openCount, requestCount := max(1, len(senders)), 0, 0
	getRound := func(index int) int { return max(0, index+1-maxUnsentFrames) }
	rounds := make([]int, len(events))
	for index := range events {
		event := &events[index]
		if event.socket == nil {
			rounds[index] = getRound(requestCount / weight)
			requestCount++
			continue
		}
		sender := senders[event.socket]
		sender.round = max(sender.round, getRound(sender.eventCount))
		sender.eventCount++
		if event.Kind == protocol.EventOpen {
			sender.round = max(sender.round, openCount/weight)
			openCount++
		}
		if event.isUnawaitedClose() {
			sender.round = max(sender.round, getRound(closeCount/closeWeight))
			closeCount++
		}
		senders[event.socket], rounds[index] = sender, sender.round
	}
	return rounds
}

// isUnawaitedClose is false for the close that precedes a repeated open, and for one that decides the outcome of a deferred frame.
func (e *retainedEvent) isUnawaitedClose() bool {
	return e.Kind == protocol.EventClose && e.Socket == e.socket.id && !e.socket.hasDeferredFrame
}

// handleRecalled leaves the other senders more time than the recall has taken, which also keeps recalls rare on a slow link.
func (st *stream) handleRecalled(message *protocol.Recalled) {
	state, now := &st.reordering, st.worker.loop.Now()
	if !state.isRecalling {
		return
	}
	state.isRecalling = false
	state.nextTime = now.Add(min(max(2*now.Sub(state.nextTime), reorderDelay), maxReorderInterval))
	if message.FirstSeq > st.watermark {
		st.unsendEvents(int(min(message.FirstSeq-st.watermark-1, uint64(len(st.events)))), now)
	}
	st.sortUnsentEvents(message.RunningSocket)
	st.queueSend()
}

// unsendEvents undoes the sending of the events from firstIndex on, in any attempt. Their deadlines keep running.
func (st *stream) unsendEvents(firstIndex int, now env.Instant) {
	for index := firstIndex; index < len(st.events) && st.events[index].wasSent; index++ {
		event := &st.events[index]
		event.wasSent = false
		if index < st.sentCount {
			st.sentBytes -= event.Size()
			st.host.addSentBytes(st, -event.Size())
			st.host.window.RecordAnswer(event.batch, now)
		}
		switch event.Kind {
		case protocol.EventFrame:
			event.socket.unsentFrameCount++
		case protocol.EventRequest:
			st.unsentRequestCount++
		}
	}
	st.sentCount = min(st.sentCount, firstIndex)
}

// sortUnsentEvents orders the unsent events by round. If runningSocket has an excess, all its events go last: a turn
// that a recall has met is probably a long one, and equal numbers of turns would leave the others little of the room's time.
func (st *stream) sortUnsentEvents(runningSocket protocol.SocketID) {
	st.promoteBacklogs(runningSocket)
	firstIndex := st.sentCount
	for firstIndex < len(st.events) && st.events[firstIndex].wasSent {
		firstIndex++
	}
	rounds, unsent := computeRounds(st.events)[firstIndex:], st.events[firstIndex:]
	var demoted *socket
	order := make([]int, len(unsent))
	for index := range unsent {
		order[index] = index
		if event := &unsent[index]; event.Socket == runningSocket && event.Kind == protocol.EventFrame && rounds[index] > 0 {
			demoted = event.socket
		}
	}
	for index := range unsent {
		if demoted != nil && unsent[index].socket == demoted {
			rounds[index] = math.MaxInt
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(rounds[a], rounds[b]), cmp.Compare(a, b)) })

	original := slices.Clone(unsent)
	for index, originalIndex := range order {
		unsent[index] = original[originalIndex]
	}
	st.renumberRelayedValues(firstIndex, order)
}

// promoteBacklogs lets the other sockets catch up while a sender has more unsent events than the queue admits, because
// each frame that they decode later joins the queue behind those. A long backlog is that of another fast sender.
func (st *stream) promoteBacklogs(runningSocket protocol.SocketID) {
	var sockets []*socket
	hasExcess := false
	closeCount := 0
	isVisited := map[*socket]bool{}
	for index := st.sentCount; index < len(st.events); index++ {
		if st.events[index].isUnawaitedClose() {
			closeCount++
		} else if s := st.events[index].socket; s != nil && !isVisited[s] {
			isVisited[s] = true
			hasExcess = hasExcess || s.unsentFrameCount > maxUnsentFrames
			if s.id != runningSocket && s.backlog != nil && s.backlog.size < st.worker.config.SocketInputLimit/4 {
				sockets = append(sockets, s)
			}
		}
	}
	hasExcess = hasExcess || closeCount > maxUnsentFrames*min(len(isVisited), maxClosesPerRound)
	if len(sockets) == 0 || !hasExcess && int(st.unsentRequestCount) <= maxUnsentFrames*len(isVisited) {
		return
	}
	frameLimit := int32(min(maxPromotedFrames, maxPromotedEvents/len(isVisited)))
	for _, s := range sockets {
		s.decodeBacklog(func(s *socket) bool { return s.unsentFrameCount < frameLimit && st.worker.input.GetFreeBytes() > 0 })
	}
}

// renumberRelayedValues keeps each socket's relayed value between the same events of that socket.
// The event at firstIndex+index was at firstIndex+order[index].
func (st *stream) renumberRelayedValues(firstIndex int, order []int) {
	firstSeq := st.watermark + uint64(firstIndex) + 1
	newSeqs := map[*socket]uint64{}
	for index, originalIndex := range order {
		s := st.events[firstIndex+index].socket
		if s == nil || s.relayedSeq < firstSeq {
			continue
		}
		newSeqs[s] = max(newSeqs[s], firstSeq-1)
		if firstSeq+uint64(originalIndex) <= s.relayedSeq {
			newSeqs[s] = firstSeq + uint64(index)
		}
	}
	for s, seq := range newSeqs {
		s.relayedSeq = seq
	}
}
