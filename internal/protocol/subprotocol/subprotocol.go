// Package subprotocol encodes the envelope of the WebSocket subprotocol roomd.v1,
// which adds acknowledgments, epochs, resume, transfers and replays. docs/protocol.md specifies it.
//
// The first byte of a message is its [Kind]. Application data follows that byte
// unchanged, in a text or a binary message, and is numbered implicitly. Every
// other kind is a text message.
package subprotocol

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
)

const (
	// Name is the value of Sec-WebSocket-Protocol.
	Name = "roomd.v1"
	// SessionParameter is the query parameter that names the session to resume.
	SessionParameter = "roomd_session"

	sessionIDLength = 32
)

// Kind is the type of a message.
type Kind byte

const (
	// KindData carries Payload to or from the room.
	KindData Kind = 'm'
	// KindVolatile carries Payload to the room without a number, so it is neither acknowledged nor resent.
	// From a gateway it carries a presence value, if the welcome has a Connection.
	KindVolatile Kind = 'v'
	// KindWelcome is the server's answer to the upgrade: Welcome.
	KindWelcome Kind = 'w'
	// KindAck says that the session's frames up to Number have committed.
	KindAck Kind = 'a'
	// KindEpoch says that a handoff has ended, and that later messages come from the owner with epoch Number.
	KindEpoch Kind = 'e'
	// KindPing asks the gateway for a KindPong. Browsers cannot send or see WebSocket pings. Its Payload is empty, except in [EncodeEpochEcho].
	KindPing Kind = 'p'
	// KindPong answers KindPing.
	KindPong Kind = 'q'
	// KindTransfer asks a client with [FeatureTransfer] to move to another gateway: Transfer.
	KindTransfer Kind = 't'
	// KindEnd is the last message of a connection whose socket has moved to another. All earlier output precedes it.
	// Its Payload is opaque to the client, and says which presence values the client has.
	KindEnd Kind = 'x'
	// KindSwitch is a client's first message on the connection to which its socket has moved, with the Payload of [KindEnd].
	KindSwitch Kind = 's'
	// KindPosition has, as an opaque Payload, the position in the room's output that the preceding messages have reached.
	KindPosition Kind = 'c'
	// KindToken from a gateway asks for a new token. From a client, its Payload is that token. Both need [Welcome.RefreshesToken].
	KindToken Kind = 'r'
)

// Welcome tells a client where its session stands.
type Welcome struct {
	Session string `json:"session"`
	// Resumed is false for a new session, also if the requested one has expired.
	Resumed bool `json:"resumed"`
	// Committed is the number of the session's frames that have committed. No
	// further frame of an earlier socket ever will.
	Committed uint64 `json:"committed"`
	Epoch     uint64 `json:"epoch"`
	// MaxFrameSize is the largest payload that the gateway accepts.
	MaxFrameSize int `json:"max_frame_size"`
	// Transferred says that this connection continues the socket of [Parameters.Ticket], after its [KindEnd].
	Transferred bool `json:"transferred,omitempty"`
	// Connection, unless empty, says that the socket outlives this connection, and begins its [Cursor].
	Connection string `json:"connection,omitempty"`
	// Replayed says that this connection continues the socket of [Parameters.Cursor]. The next message is for [DecodeReplay].
	Replayed bool `json:"replayed,omitempty"`
	// RefreshesToken says that the gateway accepts [KindToken], and closes the socket when its last token expires.
	RefreshesToken bool `json:"refreshes_token,omitempty"`
	// UnixMilli is the gateway's time, if RefreshesToken is set. A request for a token can wait behind a download, so a client
	// sends one unasked when this clock reaches the claim "exp" of its last.
	UnixMilli int64 `json:"time_ms,omitempty"`
}

// Message is a decoded envelope. Kind says which fields are used.
type Message struct {
	Kind     Kind
	Payload  []byte
	Number   uint64
	Welcome  *Welcome
	Transfer *TransferRequest
}

// Append appends the encoding of m.
func (m Message) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(m.Kind))
	switch m.Kind {
	case KindAck, KindEpoch:
		return strconv.AppendUint(buffer, m.Number, 10)
	case KindWelcome:
		encoded, _ := json.Marshal(m.Welcome) // its fields always encode
		return append(buffer, encoded...)
	case KindTransfer:
		encoded, _ := json.Marshal(m.Transfer)
		return append(buffer, encoded...)
	default:
		return append(buffer, m.Payload...)
	}
}

// EncodeEpochEcho returns the ping that a client sends before its first data after the message of [KindEpoch] for epoch.
// It shows that the handoff did not delay that data. To a gateway that does not know the echo, it is an ordinary ping.
func EncodeEpochEcho(epoch uint64) []byte {
	return Message{Kind: KindEpoch, Number: epoch}.Append([]byte{byte(KindPing)})
}

// Decode parses a WebSocket message. Payload aliases data. An unknown kind is
// not an error, because clients must ignore it.
func Decode(data []byte, isBinary bool) (m Message, err error) {
	if len(data) == 0 {
		return m, errors.New(Name + ": empty message")
	}
	m.Kind = Kind(data[0])
	switch body := data[1:]; {
	case isBinary && m.Kind != KindData && m.Kind != KindVolatile:
		err = errors.New("expected a text message")
	case m.Kind == KindAck || m.Kind == KindEpoch:
		m.Number, err = strconv.ParseUint(string(body), 10, 64)
	case m.Kind == KindWelcome:
		m.Welcome = new(Welcome)
		err = json.Unmarshal(body, m.Welcome)
	case m.Kind == KindTransfer:
		m.Transfer = new(TransferRequest)
		err = json.Unmarshal(body, m.Transfer)
	default:
		m.Payload = body
	}
	if err != nil {
		return Message{}, fmt.Errorf("%s: invalid message of kind %q: %w", Name, m.Kind, err)
	}
	return m, nil
}

// NewSessionID draws a session ID of 128 bits.
func NewSessionID(random *rand.Rand) string {
	return fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
}

// CheckSessionID validates the form of id. Its error omits id, which is a secret.
func CheckSessionID(id string) error {
	if _, err := hex.DecodeString(id); err != nil || len(id) != sessionIDLength {
		return fmt.Errorf("the parameter %s must be %d hexadecimal digits", SessionParameter, sessionIDLength)
	}
	return nil
}

// TraceHeader, with any value in the upgrade of a plain socket, requests the messages of [KindEpoch]
// as the payloads of unsolicited pongs. A checker needs them to tell a handoff from a slow owner.
// The client's echo of such a message is the same pong. On any socket, the header also enables [ArrivalTrace].
const TraceHeader = "Roomd-Trace-Epochs"
