package yjs

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// A gateway relays awareness unchanged, and only up to roomd.MaxPresenceSize. If a socket's state is larger, or the sockets
// differ in their prefixes, the socket gets bridgedTag. The room then forwards its states, and keeps the last in its attachment.
const (
	bridgedTag = "yjs:b"
	// clientTagPrefix precedes the client ID of a socket's state.
	clientTagPrefix = "yjs:c"
	// provisionalTag marks a socket with claimProvisional. The room forwards and keeps its states, as with bridgedTag.
	provisionalTag = "yjs:p"
	// maxStoredStateSize leaves space for the other fields of an attachment.
	maxStoredStateSize = roomd.MaxAttachmentSize - 1<<10
)

// claim is the relation of a socket to the client ID of an entry that it has sent.
type claim uint8

const (
	claimNone claim = iota
	// claimProvisional is for an ID that a recently closed socket of the same subject had. The sender may be that client, which
	// has reconnected without a state, or an observer that repeats its last state and will also repeat its removal.
	// The claim ends with a removal or an entry with another free ID, and becomes final with an entry after echoTimeout.
	claimProvisional
	// claimFinal lasts until the socket closes.
	claimFinal
)

// joinAwareness gives a new client the states that no gateway has.
func (d *document) joinAwareness(object roomd.Object, joiner client) error {
	if err := joiner.markIfObserver(); err != nil {
		return err
	}
	sendStoredState := func(other client) error {
		if len(other.awareness) == 0 {
			return nil
		}
		return joiner.sendMessage(message.Awareness, other.awareness)
	}
	err := errors.Join(visitClients(object, bridgedTag, sendStoredState), visitClients(object, provisionalTag, sendStoredState))
	if err != nil || !d.sender.hasSeveralPrefixes() {
		return err
	}
	return visitClients(object, "", func(c client) error {
		tags, err := c.GetTags()
		if err != nil || c.phase == phaseOpen || slices.Contains(tags, bridgedTag) {
			return err
		}
		return c.bridgeAwareness(tags, slices.ContainsFunc(tags, isClientTag))
	})
}

// bridgeAwareness asks c for its state if mayHaveRelayed, because its gateway relays until this turn has committed.
func (c client) bridgeAwareness(tags []string, mayHaveRelayed bool) error {
	if err := errors.Join(c.SetTags(append(tags, bridgedTag)...), c.RelayPresence(roomd.PresenceRelay{})); err != nil || !mayHaveRelayed {
		return err
	}
	return c.Send(roomd.Binary(c.prefix.EncodeType(message.QueryAwareness)))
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
		switch result, err := d.claimClientID(object, &c, entry); {
		case err != nil:
			return err
		case result == claimFinal:
			return d.publishAwareness(object, c, entry)
		case result == claimProvisional && string(entry.State) == message.DepartedState:
			return errors.Join(c.setClaim(claimNone, ""), d.sender.broadcastAwareness(object, entry))
		case result == claimProvisional:
			return d.forwardAwareness(object, c, entry)
		}
	}
	return nil
}

// publishAwareness ignores an entry with a lower clock than the one that the room keeps for c, as the recipients would.
func (d *document) publishAwareness(object roomd.Object, c client, entry message.AwarenessEntry) error {
	if kept, err := c.decodeKeptAwareness(); err != nil || entry.Clock < kept.Clock {
		return err
	}
	tags, err := c.GetTags()
	switch {
	case err != nil || slices.Contains(tags, bridgedTag):
	case len(c.prefix.EncodeAwareness(entry)) > roomd.MaxPresenceSize:
		err = c.bridgeAwareness(tags, c.phase == phaseSynced)
	case c.isHocuspocus() && c.phase != phaseSynced:
		return c.keepHandshakeAwareness(entry)
	default:
		return c.relayAwareness(entry)
	}
	return errors.Join(err, d.forwardAwareness(object, c, entry))
}

// decodeKeptAwareness returns the entry in the attachment of c, or the zero value.
func (c client) decodeKeptAwareness() (message.AwarenessEntry, error) {
	if len(c.awareness) == 0 {
		return message.AwarenessEntry{}, nil
	}
	entries, err := message.DecodeAwareness(c.awareness)
	if err != nil {
		return message.AwarenessEntry{}, err
	}
	return entries[0], nil
}

// keepHandshakeAwareness publishes entry as presence, and leaves the client's later awareness messages to the room. Hocuspocus sends the
// states that it queued offline after newer ones, and before its SyncStep2. A gateway would keep the last, because it compares no clocks.
func (c client) keepHandshakeAwareness(entry message.AwarenessEntry) error {
	c.awareness = entry.Encode()
	relay := roomd.PresenceRelay{Tag: framingTags[c.framing], Echo: true, Initial: roomd.Binary(c.prefix.EncodeAwareness(entry))}
	return errors.Join(c.saveAttachment(), c.RelayPresence(relay))
}

// startAwarenessRelay follows the handshake of c. The caller must save the attachment.
func (c *client) startAwarenessRelay() error {
	tags, err := c.GetTags()
	switch {
	case err != nil || slices.Contains(tags, bridgedTag):
		return err
	case !slices.ContainsFunc(tags, isClientTag):
		return c.discardRepetitions()
	case len(c.awareness) == 0:
		return nil
	}
	entry, err := c.decodeKeptAwareness()
	if err != nil {
		return err
	}
	c.awareness = nil
	return c.relayAwareness(entry)
}

// discardRepetitions makes the gateway of c, which is in phaseSynced and has no claim, drop each entry with the client ID
// of another socket's presence. evaluateClaim would give such an entry claimNone. The first state of c still reaches the room.
func (c client) discardRepetitions() error {
	const entryCount = "\x01"
	pattern := []string{string(c.prefix.EncodeType(message.Awareness)), entryCount, ""} // The varints are the size and the client ID.
	return engine.Socket(c.Socket).DiscardRepetitions(pattern, framingTags[c.framing])
}

// forwardAwareness broadcasts entry, and keeps it in the attachment of c for later clients and for announceDeparture.
func (d *document) forwardAwareness(object roomd.Object, c client, entry message.AwarenessEntry) error {
	stored := entry
	if len(entry.State) > maxStoredStateSize {
		stored.State = []byte(message.DepartedState) // a new client waits for the next renewal
	}
	c.awareness = stored.Encode()
	return errors.Join(c.saveAttachment(), d.sender.broadcastAwareness(object, entry))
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

// announceDeparture removes the state that the room has kept for a closed socket.
func (d *document) announceDeparture(object roomd.Object, c client) error {
	if len(c.awareness) == 0 {
		return nil
	}
	entry, err := c.decodeKeptAwareness()
	if err != nil {
		return err
	}
	entry.State = []byte(message.DepartedState)
	return d.sender.broadcastAwareness(object, entry)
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

// claimClientID returns the socket's claim to the client ID of entry. Its first entry with a free ID determines its own.
// During the handshake a client sends only its own state, and its previous socket may still be
// open. Later, an ID that another socket has, or another subject just had, is a repetition.
// No socket gets the ID of another subject.
func (d *document) claimClientID(object roomd.Object, c *client, entry message.AwarenessEntry) (claim, error) {
	clientTag := clientTagPrefix + strconv.FormatUint(entry.Client, 10)
	tags, err := c.GetTags()
	if err != nil {
		return claimNone, err
	}
	hasID, isRemoval := slices.Contains(tags, clientTag), string(entry.State) == message.DepartedState
	hasFinalClaim := slices.ContainsFunc(tags, isClientTag) && !slices.Contains(tags, provisionalTag)
	switch {
	case hasID && hasFinalClaim:
		return claimFinal, nil
	case !hasID && (hasFinalClaim || isRemoval):
		return claimNone, nil
	}
	result, err := d.evaluateClaim(object, *c, clientTag)
	switch {
	case err != nil || result == claimNone && !hasID:
		return claimNone, err
	case result != claimNone && isRemoval: // A removal may be a repetition at any time, so it makes no claim final.
		return claimProvisional, nil
	}
	return result, c.setClaim(result, clientTag)
}

// evaluateClaim returns the claim to clientTag that the other open and recently closed sockets leave to c.
func (d *document) evaluateClaim(object roomd.Object, c client, clientTag string) (claim, error) {
	for holder, err := range object.ListSockets(clientTag) {
		if err != nil || holder.ID() != c.ID() && (c.phase == phaseSynced || holder.Subject() != c.Subject()) {
			return claimNone, err
		}
	}
	if c.phase != phaseSynced {
		return claimFinal, nil
	}
	switch owner, err := d.departures.findFormerOwner(object, clientTag, c.Subject()); {
	case err != nil || owner == formerOwnerOtherSubject:
		return claimNone, err
	case owner == formerOwnerSameSubject:
		return claimProvisional, nil
	}
	return claimFinal, nil
}

// setClaim replaces the previous claim of c, which must not be final, and discards the state that was kept for it.
func (c *client) setClaim(next claim, clientTag string) error {
	tags, err := c.GetTags()
	if err != nil {
		return err
	}
	wasProvisional := slices.Contains(tags, provisionalTag)
	tags = slices.DeleteFunc(tags, func(tag string) bool { return tag == observerTag || tag == provisionalTag || isClientTag(tag) })
	switch next {
	case claimNone:
		tags = append(tags, observerTag)
		err = c.discardRepetitions()
	case claimProvisional:
		tags = append(tags, clientTag, provisionalTag)
		if !wasProvisional { // A repetition of the owner's new state must reach the room, because it ends the claim.
			err = c.RelayPresence(roomd.PresenceRelay{})
		}
	case claimFinal:
		tags = append(tags, clientTag)
	}
	if len(c.awareness) > 0 {
		c.awareness = nil
		err = errors.Join(err, c.saveAttachment())
	}
	return errors.Join(err, c.SetTags(tags...))
}

func isClientTag(tag string) bool { return strings.HasPrefix(tag, clientTagPrefix) }
