package probe

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	mailboxCount           = 8
	messageCommandInterval = 25 * time.Millisecond
	logReadInterval        = 500 * time.Millisecond
)

// MessageClient has rooms of proberoom.MailboxType send each other messages, and verifies their logs. Call its methods on its loop.
type MessageClient struct {
	loop             env.Loop
	gatewayAddresses []string
	commandTimer     env.Timer
	commandCount     int
	// mustBeSent says for each message whether its turn was acknowledged or rolled back. It omits those whose outcome is unknown.
	mustBeSent map[string]bool

	isFinishing, isDone bool
	// logs is the last complete reading, and verdict the result of the last one that equaled its predecessor.
	logs    map[string][]MessageRecord
	verdict error
}

// StartMessages begins the load against the gateways at gatewayAddresses, each a host:port.
func StartMessages(loop env.Loop, gatewayAddresses []string) *MessageClient {
	c := &MessageClient{loop: loop, gatewayAddresses: gatewayAddresses, mustBeSent: map[string]bool{}}
	c.commandTimer = env.Repeat(loop, messageCommandInterval, c.sendCommand)
	return c
}

func getMailbox(index int) string { return fmt.Sprint("mailbox/", index) }

// drawMailbox prefers the low indexes, so that some channels pipeline while some rooms hibernate.
func (c *MessageClient) drawMailbox() string {
	return getMailbox(c.loop.Rand().IntN(1 + c.loop.Rand().IntN(mailboxCount)))
}

func (c *MessageClient) drawMessage(id string) Message {
	random := c.loop.Rand()
	message := Message{ID: id}
	for range 1 + random.IntN(2) {
		address := c.drawMailbox()
		if percentile := random.IntN(100); percentile < 3 {
			address += "/missing"
		} else if percentile < 20 {
			address += "/" + MailboxChild
		}
		message.Route = append(message.Route, address)
	}
	if random.IntN(200) == 0 {
		message.FailureCount = 1
	}
	return message
}

func (c *MessageClient) sendCommand() {
	c.commandCount++
	command := MessageCommand{Fails: c.loop.Rand().IntN(50) == 0}
	for index := range 1 + c.loop.Rand().IntN(4) {
		command.Messages = append(command.Messages, c.drawMessage(fmt.Sprint(c.commandCount, ".", index)))
	}
	body, _ := json.Marshal(command) // Its fields always encode.
	RequestJSON(c.loop, c.gatewayAddresses, http.MethodPost, "/rooms/"+c.drawMailbox(), body, func(_ []MessageRecord, err error) {
		for _, message := range command.Messages {
			if err == nil || command.Fails {
				c.mustBeSent[message.ID] = !command.Fails
			}
		}
	})
}

// Finish ends the load and declares that the cluster is healthy from now on. Further calls have no effect.
func (c *MessageClient) Finish() {
	if !c.isFinishing {
		c.isFinishing, c.verdict = true, errors.New("the logs of the mailboxes could not be read, or kept changing")
		c.commandTimer.Stop()
		c.loop.AfterFunc(requestTimeout, func() { c.readLogs(map[string][]MessageRecord{}) })
	}
}

// readLogs completes logs. Logs only grow, so two equal readings show all rooms at one time.
func (c *MessageClient) readLogs(logs map[string][]MessageRecord) {
	if len(logs) == mailboxCount {
		if maps.EqualFunc(logs, c.logs, slices.Equal) {
			c.verdict = errors.Join(c.checkCommands(), CheckMessageLogs(logs))
			c.isDone = !errors.Is(c.verdict, ErrMessageMissing)
		}
		if c.logs = logs; !c.isDone {
			c.loop.AfterFunc(logReadInterval, func() { c.readLogs(map[string][]MessageRecord{}) })
		}
		return
	}
	room := getMailbox(len(logs))
	RequestJSON(c.loop, c.gatewayAddresses, http.MethodGet, "/rooms/"+room, nil, func(log []MessageRecord, err error) {
		if err != nil {
			c.loop.AfterFunc(logReadInterval, func() { c.readLogs(logs) })
			return
		}
		logs[room] = log
		c.readLogs(logs)
	})
}

// checkCommands compares the logs with the responses.
func (c *MessageClient) checkCommands() error {
	isSent := map[string]bool{}
	for _, log := range c.logs {
		for _, record := range log {
			isSent[record.ID] = isSent[record.ID] || record.Kind == MessageSent
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.mustBeSent)) {
		if isSent[id] != c.mustBeSent[id] {
			return fmt.Errorf("message %s: being sent is %t, but its turn's commit is %t", id, isSent[id], c.mustBeSent[id])
		}
	}
	return nil
}

// IsDone reports whether all checks have ended after [MessageClient.Finish].
func (c *MessageClient) IsDone() bool { return c.isDone }

// Verify returns the violations. After [MessageClient.Finish], a message without an outcome is one.
func (c *MessageClient) Verify() error { return c.verdict }

// CountMessages returns how many messages were verified.
func (c *MessageClient) CountMessages() (count int) {
	for _, log := range c.logs {
		for _, record := range log {
			if record.Kind == MessageSent {
				count++
			}
		}
	}
	return count
}
