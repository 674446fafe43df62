package yjs

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// A gateway relays awareness unchanged, and only up to roomd.MaxPresenceSize. If a socket's state is larger, or the sockets
// differ in their prefixes, the socket gets bridgedTag. The room then forwards its states, and keeps the last in its attachment.
const (
	bridgedTag = "yjs:b"
	// clientTagPrefix precedes the client ID of a socket's state.
	clientTagPrefix = "yjs:c"
	// maxStoredStateSize leaves space for the other fields of an attachment.
	maxStoredStateSize = roomd.MaxAttachmentSize - 1<<10
)

// joinAwareness gives a new client the states that no gateway has.
func (d *document) joinAwareness(object roomd.Object, joiner client) error {
	if err := joiner.markIfObserver(); err != nil {
		return err
	}
	err := visitClients(object, bridgedTag, func(other client) error {
		if len(other.awareness) == 0 {
			return nil
		}
		return joiner.sendMessage(message.Awareness, other.awareness)
	})
	if err != nil || !d.sender.hasSeveralPrefixes() {
		return err
	}
	return visitClients(object, "", func(c client) error {
		tags, err := c.GetTags()
		if err != nil || c.phase == phaseOpen || slices.Contains(tags, bridgedTag) {
			return err
		}
		if err := c.bridgeAwareness(tags); err != nil || !slices.ContainsFunc(tags, isClientTag) {
			return err
		}
		return c.Send(roomd.Binary(c.prefix.EncodeType(message.QueryAwareness)))
	})
}

func (c client) bridgeAwareness(tags []string) error {
	return errors.Join(c.SetTags(append(tags, bridgedTag)...), c.RelayPresence(roomd.PresenceRelay{}))
}

// receiveAwareness publishes the client's own state. y-websocket also repeats the states of others.
func (d *document) receiveAwareness(object roomd.Object, c client, payload []byte) error {
	entries, err := message.DecodeAwareness(payload)
	if errors.Is(err, message.ErrAwarenessTooLarge) {
		return roomd.Refuse(CloseTooLarge, err.Error())
	} else if err != nil {
		return wrapMalformed(err)
	}
	for _, entry := range entries {
		if isOwn, err := d.claimClientID(object, c, entry); err != nil {
			return err
		} else if isOwn {
			return d.publishAwareness(object, c, entry)
		}
	}
	return nil
}

func (d *document) publishAwareness(object roomd.Object, c client, entry message.AwarenessEntry) error {
	tags, err := c.GetTags()
	if err == nil && !slices.Contains(tags, bridgedTag) {
		if len(c.prefix.EncodeAwareness(entry)) <= roomd.MaxPresenceSize {
			return c.relayAwareness(entry)
		}
		err = c.bridgeAwareness(tags)
	}
	stored := entry
	if len(entry.State) > maxStoredStateSize {
		stored.State = []byte(message.DepartedState) // a new client waits for the next renewal
	}
	c.awareness = stored.Encode()
	return errors.Join(err, c.saveAttachment(), d.sender.broadcastAwareness(object, entry))
}

// relayAwareness publishes entry, and leaves the client's later awareness messages to its gateway.
func (c client) relayAwareness(entry message.AwarenessEntry) error {
	header := string(c.prefix.EncodeType(message.Awareness))
	return c.RelayPresence(roomd.PresenceRelay{
		Match:        roomd.FramePattern{header, string(message.EncodeAwarenessStart(entry.Client)), "", ""}, // the clock and the state's size follow
		EndsWithJSON: true,                                                                                   // A provider throws an exception on a malformed message, which ends a Node.js process.
		Discard:      roomd.FramePattern{header},
		Tag:          framingTags[c.framing],
		Echo:         true, // A client reconnects after 30 seconds without a message.
		Initial:      roomd.Binary(c.prefix.EncodeAwareness(entry)),
	})
}

// announceDeparture removes the state of a closed socket with bridgedTag.
func (d *document) announceDeparture(object roomd.Object, c client) error {
	if len(c.awareness) == 0 {
		return nil
	}
	entries, err := message.DecodeAwareness(c.awareness)
	if err != nil {
		return err
	}
	entries[0].State = []byte(message.DepartedState)
	return d.sender.broadcastAwareness(object, entries[0])
}

// encodeDeparture implements [roomd.Type.Departure]. It has no socket to tell it the protocol.
func encodeDeparture(last roomd.Frame) (roomd.Frame, error) {
	prefix := message.DetectPrefix(last.Data)
	messageType, payload, _ := prefix.Decode(last.Data)
	if entries, err := message.DecodeAwareness(payload); err == nil && messageType == message.Awareness && len(entries) == 1 {
		entries[0].State = []byte(message.DepartedState)
		return roomd.Binary(prefix.EncodeAwareness(entries[0])), nil
	}
	return roomd.Frame{}, nil
}

// claimClientID reports whether entry has the socket's client ID, which its first entry determines.
// During the handshake a client sends only its own state, and its previous socket may still be
// open. Later, an ID that another socket has, or another subject just had, is a repetition.
// No socket gets the ID of another subject.
func (d *document) claimClientID(object roomd.Object, c client, entry message.AwarenessEntry) (bool, error) {
	clientTag := clientTagPrefix + strconv.FormatUint(entry.Client, 10)
	tags, err := c.GetTags()
	if err != nil || slices.ContainsFunc(tags, isClientTag) || string(entry.State) == message.DepartedState {
		return slices.Contains(tags, clientTag), err
	}
	if c.phase == phaseSynced {
		if isRepetition, err := d.departures.isOfOtherSubject(object, clientTag, c.Subject()); isRepetition || err != nil {
			return false, err
		}
	}
	for holder, err := range object.ListSockets(clientTag) {
		if err != nil || c.phase == phaseSynced || holder.Subject() != c.Subject() {
			return false, err
		}
	}
	tags = slices.DeleteFunc(tags, func(tag string) bool { return tag == observerTag })
	return true, c.SetTags(append(tags, clientTag)...)
}

func isClientTag(tag string) bool { return strings.HasPrefix(tag, clientTagPrefix) }
