package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup"
)

// maxListedReceivers bounds the rows of pendingMessages.
const maxListedReceivers = 20

// pendingMessages summarizes the messages that a room has sent, and whose outcome it has not stored.
type pendingMessages struct {
	Count int `json:"count"`
	Bytes int `json:"bytes"`
	// Receivers lists the first of ReceiverCount rooms.
	Receivers     []receiverBacklog `json:"receivers"`
	ReceiverCount int               `json:"receiver_count"`
	// Error says why the summary is incomplete.
	Error string `json:"error,omitempty"`

	lastReceiver protocol.RoomID
}

// receiverBacklog describes the messages for one room by the oldest, for which the others wait.
type receiverBacklog struct {
	Count          int       `json:"count"`
	OldestAddress  string    `json:"oldest_address"`
	OldestSendTime time.Time `json:"oldest_send_time"`
}

func readPendingMessages(c *adminCommand, application app.Application, room protocol.RoomID) *pendingMessages {
	summary := new(pendingMessages)
	_, err := callStores(c, func(client *backup.Client) (struct{}, error) {
		inspector, isInspector := application.(app.Inspector)
		if !isInspector {
			return struct{}{}, errors.ErrUnsupported
		}
		decoder := inspector.NewEntryDecoder(room.Type())
		return struct{}{}, client.ReadPrefix(c.Context(), room, app.PendingMessageKeyPrefix, func(entries []protocol.Entry) error {
			for _, entry := range entries {
				decoded, err := decoder.DecodeEntry(entry)
				if err != nil {
					return err
				}
				summary.addMessage(decoded.(app.StoredMessage))
			}
			return nil
		})
	})
	if err != nil {
		summary.Error = err.Error()
	}
	return summary
}

// addMessage relies on the order of the keys, which is by receiver and then by age.
func (p *pendingMessages) addMessage(message app.StoredMessage) {
	p.Count++
	p.Bytes += message.Size
	if message.Receiver != p.lastReceiver {
		p.lastReceiver = message.Receiver
		if p.ReceiverCount++; p.ReceiverCount <= maxListedReceivers {
			address := protocol.FormatAddress(message.Receiver, message.ReceiverPath)
			p.Receivers = append(p.Receivers, receiverBacklog{OldestAddress: address, OldestSendTime: message.SendTime})
		}
	}
	if p.ReceiverCount <= maxListedReceivers {
		p.Receivers[p.ReceiverCount-1].Count++
	}
}

// writeRows writes nothing if p is nil.
func (p *pendingMessages) writeRows(w io.Writer) {
	if p == nil {
		return
	}
	writeRow(w, "pending_messages", fmt.Sprintf("count %d, bytes %d, receiving rooms %d", p.Count, p.Bytes, p.ReceiverCount))
	for _, receiver := range p.Receivers {
		writeRow(w, "pending_messages.to",
			fmt.Sprintf("%s: %d, since %s", receiver.OldestAddress, receiver.Count, receiver.OldestSendTime.Format(time.RFC3339)))
	}
	if p.Error != "" {
		writeRow(w, "pending_messages.error", p.Error)
	}
}
