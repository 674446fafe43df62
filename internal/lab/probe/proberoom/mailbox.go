package proberoom

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
)

// MailboxType is the room type of [probe.MessageClient]. A POST runs a [probe.MessageCommand], and a GET returns the room's log.
var MailboxType = &roomd.Type{
	Name:       "mailbox",
	ChildTypes: []*roomd.Type{{Name: "child", New: func(roomd.Object) (roomd.Handler, error) { return mailbox{}, nil }}},
	New: func(object roomd.Object) (roomd.Handler, error) {
		_, err := object.EnsureChild("child", probe.MailboxChild)
		return mailbox{}, err
	},
}

type mailbox struct{ roomd.BaseHandler }

var errRequestedFailure = errors.New("the client has asked the handler to fail")

func (mailbox) OnRequest(object roomd.Object, request *roomd.Request) (roomd.Response, error) {
	records := []json.RawMessage{}
	if request.Method == http.MethodPost {
		if err := runMessageCommand(object, request.Body); err != nil {
			return roomd.Response{}, err
		}
	} else {
		for entry, err := range object.Storage().List(roomd.Range{Prefix: "log/"}) {
			if err != nil {
				return roomd.Response{}, err
			}
			records = append(records, entry.Value)
		}
	}
	body, err := json.Marshal(records)
	return roomd.Response{Body: body}, err
}

func runMessageCommand(object roomd.Object, body []byte) error {
	var command probe.MessageCommand
	if err := json.Unmarshal(body, &command); err != nil {
		return err
	}
	for _, message := range command.Messages {
		if err := sendMessage(object, message); err != nil {
			return err
		}
	}
	if command.Fails {
		return errRequestedFailure
	}
	return nil
}

func sendMessage(object roomd.Object, message probe.Message) error {
	data, err := json.Marshal(message)
	return errors.Join(err, object.SendMessage(message.Route[0], data), logMessage(object, probe.MessageSent, message.Route[0], message.ID))
}

func (mailbox) OnMessage(object roomd.Object, received roomd.Message) error {
	var message probe.Message
	if err := json.Unmarshal(received.Data, &message); err != nil {
		return err
	}
	if err := logMessage(object, probe.MessageReceived, received.Sender, message.ID); err != nil {
		return err
	}
	if len(message.Route) > 1 {
		if err := sendMessage(object, probe.Message{ID: message.ID + "+", Route: message.Route[1:]}); err != nil {
			return err
		}
	}
	if received.RetryCount < message.FailureCount {
		return errRequestedFailure
	}
	return nil
}

func (mailbox) OnMessageFailure(object roomd.Object, failure roomd.MessageFailure) error {
	var message probe.Message
	kind := probe.MessageUnconfirmed
	if errors.Is(failure.Err, roomd.ErrMessageRejected) {
		kind = probe.MessageRejected
	}
	return errors.Join(json.Unmarshal(failure.Data, &message), logMessage(object, kind, failure.Address, message.ID))
}

// logMessage appends to the log of the root.
func logMessage(object roomd.Object, kind probe.MessageRecordKind, peer, id string) error {
	if parent, err := object.GetParent(); err == nil {
		object = parent
	}
	var count int
	if value, err := object.Storage().Get("count"); err != nil {
		return err
	} else if value != nil {
		if err := json.Unmarshal(value, &count); err != nil {
			return err
		}
	}
	record, err := json.Marshal(probe.MessageRecord{Kind: kind, Peer: peer, ID: id})
	return errors.Join(err,
		object.Storage().Put(fmt.Sprintf("log/%09d", count), record),
		object.Storage().Put("count", fmt.Append(nil, count+1)))
}
