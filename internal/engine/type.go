package engine

import (
	"io/fs"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Type is the counterpart of roomd.Type, which documents it.
type Type struct {
	Name              string
	New               func(object Object) (Handler, error)
	Migrate           func(object Object, fromSchema uint32) error
	MigrateStep       StepFunc
	RevertStep        StepFunc
	Tasks             map[string]TaskFunc
	Departure         func(last Frame) (Frame, error)
	OnToken           func(object Object, socket Socket, request *Request) error
	OpenSendsSnapshot bool
	HasDeletedData    func(entries []Entry) (bool, error)
	TypeOptions
	ChildTypes          []*Type
	Schema              uint32
	AutoResponses       map[string]string
	Subprotocols        []string
	RefusalCode         int
	AcceptsTokenMessage bool
	AcceptsIDMessage    bool
	MaxMessageSize      int
	MaxStorageSize      int64
	ResumeGracePeriod   time.Duration
	DevPage             fs.FS
}

// Handler is the counterpart of roomd.Handler, which documents it.
type Handler interface {
	// GetInstance returns the application's own value, which the other methods call.
	GetInstance() any
	OnOpen(object Object, socket Socket, request *Request) error
	OnFrame(object Object, socket Socket, frame Frame) error
	OnClose(object Object, socket Socket, status CloseStatus) error
	OnChildOpen(object Object, name string, request *Request) error
	OnRequest(object Object, request *Request) (Response, error)
	OnAlarm(object Object, alarm Alarm) error
	OnTaskOutput(object Object, output TaskOutput) error
	OnTaskResult(object Object, result TaskResult) error
	// The remaining methods also report whether the application's value has that method.
	OnMessage(object Object, message Message) (hasMethod bool, err error)
	OnMessageFailure(object Object, failure MessageFailure) (hasMethod bool, err error)
	OnCopyResult(object Object, result CopyResult) (hasMethod bool, err error)
}

// TypeOptions holds the settings of a [Type] that only the packages of this module use.
type TypeOptions struct {
	// HasSubjectTags says that the type's sockets can have their subject as a stored tag: see subject_tag.go.
	HasSubjectTags bool
	// NeedsDeletionRecords makes the rooms that can have an object of the type record their deletions: see deletion_record.go.
	NeedsDeletionRecords bool
	// SpeaksHocuspocus lets gateways refresh the tokens of Hocuspocus providers, and divide a connection among documents. It needs OnToken.
	SpeaksHocuspocus bool
	// NewEnvironment is set for a root type whose instances, and those of its children, call [Object.GetEnvironment].
	NewEnvironment func(protocol.RoomID) Environment
}
