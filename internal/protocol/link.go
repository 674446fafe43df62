package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// Messages that package link exchanges on its own behalf.
const (
	TypeHello MessageType = 1 + iota
	TypeRefusal
	TypeKeepalive
	TypeProbe
)

func init() {
	registerMessage[Hello]()
	registerMessage[Refusal]()
	registerMessage[Keepalive]()
	registerMessage[Probe]()
}

// LinkClass separates traffic onto different connections, so that a large
// transfer delays neither edits nor heartbeats.
type LinkClass uint8

// The link classes.
const (
	ClassControl       LinkClass = iota // heartbeats, views and administration
	ClassData                           // edits and whatever they wait for
	ClassBulk                           // blobs, large loads, cache copies and snapshots
	ClassHandshakeTest                  // only the handshake, after which the listener closes
	ClassConnectTest                    // the same, but a relay answers once it has a TCP connection to the destination
)

// Identity says which process is at one end of a link.
type Identity struct {
	Cluster     ClusterID
	Node        NodeID
	Role        Role
	Incarnation Incarnation
}

// Hello is the first message in each direction. The dialer sends further
// messages without waiting for the listener's Hello.
type Hello struct {
	MinVersion, MaxVersion uint32
	Class                  LinkClass
	Sender                 Identity
	// Expected is the incarnation that the dialer intends to reach, or zero for any.
	Expected Incarnation
	// Destination, unless it is empty, asks the listener to forward the link to the node at that address.
	Destination string
	// Relay is the node that forwarded the dialer's Hello. The answer repeats it.
	Relay NodeID
	// ExpectedNode is the node that the dialer intends to reach, or empty for any. Builds
	// without the field ignore it, so the dialer also checks the answer.
	ExpectedNode NodeID
	// LatestFormat is the newest format that the sender reads. It is zero before release 0.5.0.
	LatestFormat Format
}

func (*Hello) Type() MessageType { return TypeHello }

func (m *Hello) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.MinVersion)
	wire.Uint(c, &m.MaxVersion)
	wire.Uint(c, &m.Class)
	wire.Fixed64(c, &m.Sender.Cluster)
	wire.String(c, &m.Sender.Node)
	wire.String(c, &m.Sender.Role)
	wire.Fixed64(c, &m.Sender.Incarnation)
	wire.Fixed64(c, &m.Expected)
	if c.HasMore() {
		wire.String(c, &m.Destination)
		wire.String(c, &m.Relay)
	}
	if c.HasMore() {
		wire.String(c, &m.ExpectedNode)
	}
	m.LatestFormat.VisitTrailingField(c)
}

// Refusal answers an unacceptable Hello, and is the last message of the link.
type Refusal struct {
	Reason string
}

func (*Refusal) Type() MessageType { return TypeRefusal }

func (m *Refusal) VisitFields(c *wire.Codec) { wire.String(c, &m.Reason) }

// Keepalive is sent on an otherwise idle link, so that silence implies failure.
type Keepalive struct {
	// IsRelaxed says that the sender now tolerates a long silence on this link.
	IsRelaxed bool
}

func (*Keepalive) Type() MessageType { return TypeKeepalive }

func (m *Keepalive) VisitFields(c *wire.Codec) {
	if c.HasMore() {
		wire.Bool(c, &m.IsRelaxed)
	}
}
