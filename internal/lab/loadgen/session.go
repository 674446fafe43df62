package loadgen

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// session verifies the counts of a roomd.v1 session across its sockets. Unlike an SDK
// it resends nothing on a new socket, because a history ties each frame to one socket.
type session struct {
	id string // empty before the first welcome
	// The whiteboard answers each numbered frame once.
	sentCount, answeredCount, acknowledgedCount uint64
	attemptCount                                uint64
}

// extendQuery begins an attempt, and completes its parameters.
func (s *session) extendQuery(query string, attempt subprotocol.Parameters) string {
	s.attemptCount++
	parameters := url.Values{}
	attempt.Session, attempt.Attempt, attempt.CanTransfer = s.id, s.attemptCount, true
	attempt.AddToQuery(parameters)
	return strings.TrimPrefix(query+"&"+parameters.Encode(), "&")
}

// numberFrame returns the envelope kind of the next frame.
func (s *session) numberFrame(kind history.Kind) subprotocol.Kind {
	if kind == history.KindSendCursor {
		return subprotocol.KindVolatile
	}
	s.sentCount++
	return subprotocol.KindData
}

func (s *session) countReply(record *history.Record) {
	if record.Kind == history.KindAck || record.Kind == history.KindSnapshot && record.ID != 0 {
		s.answeredCount++
	}
}

func (s *session) verifyMessage(message subprotocol.Message) (err error) {
	switch welcome := message.Welcome; message.Kind {
	case subprotocol.KindWelcome:
		if !welcome.Resumed {
			*s = session{attemptCount: s.attemptCount}
		} else if welcome.Session != s.id {
			return fmt.Errorf("the welcome resumes session %q; expected %q", welcome.Session, s.id)
		}
		err = checkCount("welcome", welcome.Committed, s.answeredCount, s.sentCount)
		*s = session{welcome.Session, welcome.Committed, welcome.Committed, welcome.Committed, s.attemptCount}
	case subprotocol.KindAck:
		err = checkCount("acknowledgment", message.Number, s.acknowledgedCount, s.answeredCount)
		s.acknowledgedCount = message.Number
	}
	return err
}

// verifyTransfer takes the welcome at a switch, or after a replay. The client then has the answer to each committed frame.
func (s *session) verifyTransfer(welcome *subprotocol.Welcome) error {
	if !welcome.Resumed || welcome.Session != s.id {
		return fmt.Errorf("the welcome transfers session %q; expected %q", welcome.Session, s.id)
	}
	s.acknowledgedCount = s.answeredCount
	return checkCount("transfer", welcome.Committed, s.answeredCount, s.answeredCount)
}

func checkCount(messageName string, count, minimum, maximum uint64) error {
	if count < minimum || count > maximum {
		return fmt.Errorf("the session's %s counts %d frames; expected %d to %d", messageName, count, minimum, maximum)
	}
	return nil
}
