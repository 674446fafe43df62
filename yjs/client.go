package yjs

import (
	"cmp"
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// phase is how far a socket's handshake has progressed.
type phase uint8

const (
	phaseOpen   phase = iota
	phaseJoined       // it has sent its state vector or is assumed to be current, and receives updates
	phaseSynced       // it has also answered the server's state vector
)

// requirement is the message without which a socket's earlyUpdates are refused.
type requirement uint8

const (
	requiresNothing    requirement = iota
	requiresSyncStep1              // they may be from a stale copy
	requiresSyncStep2              // one was too large to hold, and that message repeats it
	requiresPageVector             // like requiresSyncStep1, from the open on, because the client is a browser
	requiresAnswer                 // those before the SyncStep2 may be from a stale predecessor: see deferral.go
)

// client is a socket with its decoded attachment.
type client struct {
	roomd.Socket
	access Access
	phase  phase
	// framing and prefix are stored from the first token, update or state vector on.
	framing framing
	prefix  message.Prefix
	// awareness is the payload of the newest awareness message of a socket with bridgedTag or provisionalTag, or in a Hocuspocus handshake.
	awareness []byte
	// hasSentToken says that a further message.Token is a renewal.
	hasSentToken bool
	// isTokenLate says that the gateway has not verified even the first message.Token.
	isTokenLate bool
	requirement requirement
	// awaitsSyncStep2 says that a Hocuspocus provider has sent its first state vector, and not yet answered the document's.
	awaitsSyncStep2 bool
	// awaitsBatch says that the editor has answered with changes, and that its next update may have begun before that first vector.
	awaitsBatch bool
	// aheadVector has the entries of that first vector that exceeded the document's, up to maxAheadEntries.
	aheadVector update.StateVector
	// hadMarker says that the first vector had the document's marker.
	hadMarker bool
	// ambiguousCount is the number of updates with countingUnknown.
	ambiguousCount uint64
	// deferredCount is the number of acknowledgments that wait for the storing of the SyncStep2.
	deferredCount uint64
	resync        resyncState
	// counting describes the update of the current frame. It is not stored.
	counting counting
}

func loadClient(socket roomd.Socket) (client, error) {
	attachment, err := socket.GetAttachment()
	reader := lib0.Reader{Data: attachment, Err: err}
	c := client{
		Socket: socket, access: Access(reader.ReadUint8()), phase: phase(reader.ReadUint8()), framing: framing(reader.ReadUint8()),
		prefix: message.Prefix(reader.ReadBytes()), awareness: reader.ReadBytes(),
	}
	if len(reader.Data) > 0 {
		c.hasSentToken = reader.ReadUint8() != 0
	} else {
		c.hasSentToken = c.phase != phaseOpen // The first version of attachments lacks the field.
	}
	if len(reader.Data) > 0 {
		c.requirement = requirement(reader.ReadUint8())
		c.awaitsSyncStep2 = reader.ReadUint8() != 0
		c.ambiguousCount = reader.ReadUint()
	}
	if len(reader.Data) > 0 {
		c.resync = resyncState(reader.ReadUint8())
	}
	c.isTokenLate = len(reader.Data) > 0 && reader.ReadUint8() != 0
	if len(reader.Data) > 0 {
		c.aheadVector, err = update.DecodeStateVector(reader.ReadBytes())
		c.awaitsBatch = !c.awaitsSyncStep2
		c.hadMarker = len(reader.Data) > 0 && reader.ReadUint8() != 0
	}
	if len(reader.Data) > 0 {
		c.deferredCount, c.awaitsBatch = reader.ReadUint(), reader.ReadUint8() != 0
	}
	return c, cmp.Or(reader.Err, err)
}

// visitClients calls visit for each socket with tag, until one call fails.
func visitClients(object roomd.Object, tag string, visit func(client) error) error {
	for socket, err := range object.ListSockets(tag) {
		c, loadError := loadClient(socket)
		if err = errors.Join(err, loadError); err == nil {
			err = visit(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c client) saveAttachment() error {
	attachment := lib0.AppendBytes([]byte{byte(c.access), byte(c.phase), byte(c.framing)}, string(c.prefix))
	attachment = append(lib0.AppendBytes(attachment, c.awareness), encodeFlag(c.hasSentToken), byte(c.requirement), encodeFlag(c.awaitsSyncStep2))
	attachment = lib0.AppendUints(attachment, c.ambiguousCount, uint64(c.resync), uint64(encodeFlag(c.isTokenLate)))
	if c.awaitsSyncStep2 || c.awaitsBatch || c.deferredCount > 0 {
		attachment = append(lib0.AppendBytes(attachment, c.aheadVector.Encode()), encodeFlag(c.hadMarker))
	}
	if c.deferredCount > 0 {
		attachment = append(lib0.AppendUints(attachment, c.deferredCount), encodeFlag(c.awaitsBatch))
	}
	return c.SetAttachment(attachment)
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

// addTag keeps the socket's other tags, which the application may have set.
func (c client) addTag(tag string) error {
	tags, err := c.GetTags()
	if err != nil || slices.Contains(tags, tag) {
		return err
	}
	return c.SetTags(append(tags, tag)...)
}

func (c client) setPhase(next phase) error {
	c.phase = next
	return c.saveAttachment()
}

func (c client) isHocuspocus() bool { return c.framing != framingYWebsocket }

func (c client) awaitsToken() bool { return c.isHocuspocus() && !c.hasSentToken }

func (c client) sendMessage(messageType message.Type, payload []byte) error {
	return c.Send(roomd.Binary(c.prefix.Encode(messageType, payload)))
}

func (c client) sendParts(messageType message.Type, payload []roomd.Part) error {
	return c.SendParts(c.addHeader(messageType, payload)...)
}

func (c client) addHeader(messageType message.Type, payload []roomd.Part) []roomd.Part {
	size := 0
	for _, part := range payload {
		size += part.Len()
	}
	header := roomd.BinaryPart(c.prefix.EncodeHeader(messageType, size))
	return append([]roomd.Part{header}, payload...)
}

// sendStatus answers an update. y-websocket has no such message.
func (c client) sendStatus(status message.Type) error {
	if !c.isHocuspocus() {
		return nil
	}
	if status == message.UpdateRejected {
		if err := c.addTag(rejectedTag); err != nil {
			return err
		}
	}
	return c.Send(roomd.Binary(c.prefix.EncodeType(status)))
}

func (c client) sendAcknowledgments(count uint64) error {
	for range count {
		if err := c.sendStatus(message.UpdateStored); err != nil {
			return err
		}
	}
	return nil
}

// requestMissing asks the client for what content lacks, and for the operations of the client of limit from its clock on.
func (c client) requestMissing(content update.Update, limit update.ID) error {
	return c.sendMessage(message.SyncStep1, content.EncodeStateVector(limit))
}

// denyAccess closes the socket that sent the current event.
func (c client) denyAccess(code int, reason error) error {
	if !c.isHocuspocus() {
		return roomd.Refuse(code, reason.Error())
	}
	return c.closeWithDenial(code, reason)
}

// closeWithDenial closes the socket. Hocuspocus ignores close codes, so it first gets a message.
func (c client) closeWithDenial(code int, reason error) error {
	if c.isHocuspocus() {
		if err := c.sendMessage(message.PermissionDenied, []byte(reason.Error())); err != nil {
			return err
		}
	}
	return c.Close(code, reason.Error())
}
