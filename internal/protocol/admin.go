package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// Messages on a control link from [RoleAdmin] to a controller. The link carries
// the controller's greeting, then at most one request and its reply.
const (
	TypeAdminGreeting MessageType = 160 + iota
	TypeAdminRequest
	TypeAdminReply
)

func init() {
	registerMessage[AdminGreeting]()
	registerMessage[AdminRequest]()
	registerMessage[AdminReply]()
}

// AdminGreeting lets a client choose among the controllers.
type AdminGreeting struct {
	// StandbyReason says why the controller is not active. It is empty if it is.
	StandbyReason string
	// Cluster is that of the controller's view. It is zero without a view.
	Cluster ClusterID
}

func (*AdminGreeting) Type() MessageType { return TypeAdminGreeting }

func (m *AdminGreeting) VisitFields(c *wire.Codec) {
	wire.String(c, &m.StandbyReason)
	if c.HasMore() {
		wire.Fixed64(c, &m.Cluster)
	}
}

// AdminRequest calls a method of package admin. Body is JSON.
type AdminRequest struct {
	// CallID is random, and the same in every retry.
	CallID uint32
	Method string
	Body   []byte
}

func (*AdminRequest) Type() MessageType { return TypeAdminRequest }

func (m *AdminRequest) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.CallID)
	wire.String(c, &m.Method)
	wire.Bytes(c, &m.Body)
}

// AdminReply carries either an error or a JSON result.
type AdminReply struct {
	Error string
	// IsRetryable says that Error describes a condition that may pass.
	IsRetryable bool
	Body        []byte
}

func (*AdminReply) Type() MessageType { return TypeAdminReply }

func (m *AdminReply) VisitFields(c *wire.Codec) {
	wire.String(c, &m.Error)
	wire.Bool(c, &m.IsRetryable)
	wire.Bytes(c, &m.Body)
}
