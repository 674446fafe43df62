package probe

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// MailboxChild is the only child of each room of proberoom.MailboxType.
const MailboxChild = "child"

// Message is what such rooms send each other.
type Message struct {
	ID string
	// Route has the receiver's address, and then those to which the message is forwarded, under its ID and a "+" per hop.
	Route []string
	// FailureCount is how often the first receiver's handler fails, after it has logged and forwarded the message.
	FailureCount int `json:",omitempty"`
}

// MessageCommand has a room send Messages in one turn, which is then rolled back if Fails is set.
type MessageCommand struct {
	Messages []Message
	Fails    bool `json:",omitempty"`
}

// MessageRecordKind is what a room has done with a message.
type MessageRecordKind string

// The values of [MessageRecordKind]. The last two are failure reports.
const (
	MessageSent        MessageRecordKind = "sent"
	MessageReceived    MessageRecordKind = "received"
	MessageRejected    MessageRecordKind = "rejected"
	MessageUnconfirmed MessageRecordKind = "unconfirmed"
)

// MessageRecord is an element of a room's log, which commits with the turn that it describes.
type MessageRecord struct {
	Kind MessageRecordKind
	// Peer is the address of the other end.
	Peer string
	ID   string
}

// ErrMessageMissing is wrapped by the error for a message without an outcome, which may still be under way.
var ErrMessageMissing = errors.New("a message has no outcome")

// splitAddress returns "TYPE/ID" and the path.
func splitAddress(address string) (room, path string) {
	roomType, rest, _ := strings.Cut(address, "/")
	id, path, _ := strings.Cut(rest, "/")
	return roomType + "/" + id, path
}

// CheckMessageLogs takes the logs of all rooms, by "TYPE/ID", from a time at which none changed. It knows nothing of the runtime:
// each room must have received what each other has sent to it, once and in order, except for the
// messages to a missing child. Those must have been reported to their sender as rejected, once and in order.
func CheckMessageLogs(logs map[string][]MessageRecord) error {
	expected, actual := map[string][]string{}, map[string][]string{}
	describe := func(kind MessageRecordKind, sender, receiver string) string {
		return fmt.Sprintf("the %s message from %s to %s", kind, sender, receiver)
	}
	for room, log := range logs {
		for _, record := range log {
			peer, path := splitAddress(record.Peer)
			lists, description := actual, describe(record.Kind, room, peer)
			switch {
			case record.Kind == MessageSent && (path == "" || path == MailboxChild):
				lists, description = expected, describe(MessageReceived, room, peer)
			case record.Kind == MessageSent:
				lists, description = expected, describe(MessageRejected, room, peer)
			case record.Kind == MessageReceived:
				description = describe(MessageReceived, peer, room)
			}
			lists[description] = append(lists[description], record.ID)
		}
	}
	for _, description := range slices.Sorted(maps.Keys(actual)) {
		if err := checkPrefix(description, actual[description], expected[description]); err != nil {
			return fmt.Errorf("messages were duplicated, lost or reordered: %w", err)
		}
	}
	for _, description := range slices.Sorted(maps.Keys(expected)) {
		if missing := expected[description][len(actual[description]):]; len(missing) > 0 {
			return fmt.Errorf("%w: %s with ID %s, and %d more", ErrMessageMissing, description, missing[0], len(missing)-1)
		}
	}
	return nil
}
