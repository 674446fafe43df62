package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// ReaderQuery asks a gateway for a [ReaderSurvey]. A host sends it only while most of a room's sockets lag. Release 0.5.0 does not answer.
type ReaderQuery struct {
	StreamHeader
}

func (*ReaderQuery) Type() MessageType { return TypeReaderQuery }

// ReaderSurvey tells a host whether slowing a room's senders would help its lagging sockets, and whom else that would affect.
type ReaderSurvey struct {
	Stream StreamID
	// ReadingCount is the number of lagging sockets that still read their output.
	ReadingCount uint32
	// CurrentClients has the hashes of two different clients whose sockets of the stream all keep up. A missing one is zero.
	CurrentClients [2]uint32
}

func (*ReaderSurvey) Type() MessageType { return TypeReaderSurvey }

func (m *ReaderSurvey) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Stream)
	wire.Uint(c, &m.ReadingCount)
	wire.Uint(c, &m.CurrentClients[0])
	wire.Uint(c, &m.CurrentClients[1])
}

// AddCurrentClient ignores clientHash if it is zero or listed, or if CurrentClients is full.
func (m *ReaderSurvey) AddCurrentClient(clientHash uint32) {
	switch clients := &m.CurrentClients; {
	case clients[0] == 0:
		clients[0] = clientHash
	case clients[1] == 0 && clients[0] != clientHash:
		clients[1] = clientHash
	}
}
