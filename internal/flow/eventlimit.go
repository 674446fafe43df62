package flow

import "time"

const (
	// InitialEventLimit is how many events of unknown cost a sender may have in flight.
	InitialEventLimit = 8
	// eventLimitGrowth is the largest ratio of an EventLimit to the events that were in flight at the last answer.
	eventLimitGrowth = 4
)

// EventLimit bounds one sender's unanswered events. A sent event can be neither overtaken nor withdrawn, and its cost
// is unknown until it has run. A [Credit] cannot bound that work: it follows a queue, and never falls below one event per period.
//
// The limit therefore starts small, and grows only with answers that arrive while the receiver has no standing queue. It falls
// to its initial value while the lowest credit is too high, and no further, or the receiver would be idle during each commit.
// It also falls while it is unused, because cheap events say nothing about later ones.
//
// For example, a burst of 300 cheap events leaves as batches of 8, 32, 128 and 132. If each takes 40 ms, about 16
// are in flight when the credit arrives. The others wait at the sender, where other clients' events can overtake them.
//
// The zero value is InitialEventLimit.
type EventLimit struct {
	offset int32 // from InitialEventLimit
}

// GetLimit returns how many events may be in flight.
func (l *EventLimit) GetLimit() int { return InitialEventLimit + int(l.offset) }

// RecordAnswer notes that one message has answered answeredCount of inFlightCount events, with creditInterval from [Credit.GetInterval].
func (l *EventLimit) RecordAnswer(answeredCount, inFlightCount int, creditInterval time.Duration) {
	limit := l.GetLimit()
	switch {
	case creditInterval == 0:
		limit = max(limit+answeredCount, eventLimitGrowth*answeredCount)
	case creditInterval >= TargetDelay:
		limit = max(limit-answeredCount, InitialEventLimit)
	}
	limit = min(limit, max(eventLimitGrowth*inFlightCount, InitialEventLimit))
	l.offset = int32(limit - InitialEventLimit)
}
