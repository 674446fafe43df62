// Package yjs is a room type that stores a Yjs document, for unmodified y-websocket and
// Hocuspocus clients.
//
//	func main() { roomd.Main(yjs.NewType(yjs.Options{})) }
//
// A page then connects with
//
//	new WebsocketProvider("ws://GATEWAY/rooms/yjs", "notes", doc)
//
// A document can also be a child of another room: see [NewChildType].
package yjs

import (
	"cmp"
	"errors"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// Close codes. y-websocket does not reconnect after any of them.
const (
	CloseMalformed = 4400
	CloseForbidden = 4403
	CloseUnordered = 4409 // the client's copy may be stale, or the only one of lost edits; keep it
	CloseStale     = 4410 // the client's copy is from before a deletion or a restore
	CloseTooLarge  = 4413
)

const (
	// MaxValueSize bounds one indivisible value in a document, such as an image. Text is divisible.
	MaxValueSize = docstore.MaxRunSize
	// MaxApplySize bounds an update for [ApplyUpdate], or what the document lacks of a whole copy. One from a socket may be larger.
	MaxApplySize = docstore.MaxAppendSize
	// MaxMessageSize bounds a message, which can hold a document of 64 MiB.
	MaxMessageSize = 65 << 20
)

// ErrMalformed is wrapped by the error for data that is not a valid Yjs update or message.
var ErrMalformed = errors.New("yjs: malformed data")

// Options configures a type. The zero value is valid.
type Options struct {
	// Name is the [roomd.Type.Name]. The default is "yjs".
	Name string

	// Authorize decides on a socket or an HTTP request that the gateway has accepted, and again on each new token of a socket.
	// By default, the claim "role" decides: "viewer" has ReadOnly, "editor" ReadWrite, "admin" Admin, and any other
	// value NoAccess. A client without that claim has ReadWrite.
	Authorize func(document roomd.Object, request *roomd.Request) Access

	// OnStateless handles the sendStateless of a Hocuspocus client that has access. By default, such messages are ignored.
	OnStateless func(document roomd.Object, sender roomd.Socket, access Access, payload string) error

	// OnUpdate runs in the turn that stores an update, so its writes commit with that. An error fails the turn. update is in the
	// format of Y.applyUpdate, and may repeat content that the document has. author is zero unless a socket sent it and is still open.
	// A call of [ApplyUpdate] on the same document runs OnUpdate again.
	//
	// The application shares the document's storage. These keys are reserved: "m", whose change fails the turn; "e" followed
	// by a socket ID; "x" followed by a subject; those that start with "yjs:"; and those that start with "b" or "l" and end with a byte below 8.
	OnUpdate func(document roomd.Object, author roomd.Socket, update []byte) error

	// KeepDeleted retains deleted content, which Y.snapshot needs. It corresponds to gc: false.
	KeepDeleted bool
}

// NewType returns the type of a room that is one document.
func NewType(options Options) *roomd.Type {
	root := NewChildType(options)
	root.RefusalCode = CloseForbidden
	root.MaxMessageSize = MaxMessageSize
	root.AcceptsTokenMessage = true
	root.AcceptsIDMessage = true
	return root
}

// NewChildType returns the type of a child that is one document, for [roomd.Type.ChildTypes].
// Only a root type can set RefusalCode, MaxMessageSize and AcceptsTokenMessage, as [NewType] does.
func NewChildType(options Options) *roomd.Type {
	if options.Authorize == nil {
		options.Authorize = authorizeByRole
	}
	documentType := &roomd.Type{
		Name:      cmp.Or(options.Name, "yjs"),
		New:       func(object roomd.Object) (roomd.Handler, error) { return newDocument(object, options) },
		Departure: encodeDeparture,
		OnToken:   applyToken,
	}
	documentType.Internal.NeedsDeletionRecords = true
	documentType.Internal.HasSubjectTags = true
	documentType.Internal.SpeaksHocuspocus = true
	if !options.KeepDeleted {
		documentType.HasDeletedData = docstore.HasGarbage
	}
	return documentType
}

// readUpdateTimeout exceeds jobTimeout, because a caller that fails its turn discards the work so far.
const readUpdateTimeout = 3500 * time.Millisecond

// ReadUpdate returns the whole document of object, in the format of Y.encodeStateAsUpdate.
// If omitting the deleted content of millions of items would exceed the turn timeout, it fails, and can be called again later.
func ReadUpdate(object roomd.Object) ([]byte, error) {
	d, err := roomd.GetInstance[*document](object)
	if err != nil {
		return nil, err
	}
	content, err := d.readCopy(object, readUpdateTimeout)
	if err != nil {
		return nil, err
	}
	return content.Encode(), nil
}

// ApplyUpdate stores a Yjs update in the document of object, and sends it to the clients.
// After an error other than [ErrMalformed], the caller must fail the turn.
func ApplyUpdate(object roomd.Object, data []byte) error {
	d, err := roomd.GetInstance[*document](object)
	if err != nil {
		return err
	}
	changes, err := d.prepareImport(object, data)
	if err != nil || changes.IsEmpty() {
		return err
	}
	if err = d.appendWithoutCompaction(object, roomd.Socket{}, changes); errors.Is(err, ErrMalformed) {
		// The update is already written, so the caller must not take this for an error that it may ignore.
		return errors.New("yjs: OnUpdate failed: " + err.Error())
	}
	return err
}

// SendStateless sends payload to the onStateless callback of socket, if that is a Hocuspocus client that has joined its document.
func SendStateless(socket roomd.Socket, payload string) error {
	c, err := loadClient(socket)
	if err != nil || !c.isHocuspocus() {
		return err
	}
	return c.sendMessage(message.Stateless, []byte(payload))
}

// BroadcastStateless is like [SendStateless], for every socket of the document of object.
func BroadcastStateless(object roomd.Object, payload string) error {
	d, err := roomd.GetInstance[*document](object)
	if err != nil {
		return err
	}
	return d.sender.broadcastMessage(object, framingHocuspocus, roomd.Socket{}, message.Stateless, []byte(payload))
}
