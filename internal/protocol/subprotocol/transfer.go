package subprotocol

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A transfer moves a session's socket to a second connection while the first is open.
//
//	client                                    old gateway, new gateway
//	                                      <-- KindTransfer, on the old connection
//	upgrade with Parameters.Ticket        --> the room commits the rebind as output N
//	                                      <-- the output before N and KindEnd, on the old connection
//	                                      <-- Welcome.Transferred and the output after N, on the new one
//	KindSwitch, on the new connection     -->
//	its messages above Welcome.Committed  -->
//
// The invariant is that a client switches only if it has both KindEnd and that welcome. It has then missed no output.
// In every other case it keeps the old connection, or resumes the session once that has ended.

// The query parameters of an upgrade, apart from [SessionParameter].
const (
	// AttemptParameter has [Parameters.Attempt].
	AttemptParameter = "roomd_attempt"
	// FeaturesParameter lists what the client supports, with commas in between. A gateway ignores unknown features.
	FeaturesParameter = "roomd_features"
	// TransferParameter has [Parameters.Ticket].
	TransferParameter = "roomd_transfer"

	// FeatureTransfer says that the client handles [KindTransfer].
	FeatureTransfer = "transfer"
	// FeatureRefresh says that the client answers [KindToken].
	FeatureRefresh = "refresh"
)

const (
	// SwitchTimeout is how long a client waits for the welcome after [KindEnd]. The reverse wait has no limit
	// but that on the old connection's silence, because KindEnd follows all of that connection's output.
	SwitchTimeout = 2 * time.Second
	// TransferUpgradeTimeout is how long a client waits for the upgrade of a transfer's connection, before it tries again.
	TransferUpgradeTimeout = 3 * time.Second
	// MinTransferBackoff and MaxTransferBackoff bound the delay between the attempts of a transfer.
	MinTransferBackoff = 50 * time.Millisecond
	MaxTransferBackoff = time.Second

	// maxAttempt is the largest integer that JavaScript can count to.
	maxAttempt = 1<<53 - 1
)

// TransferRequest asks a client to move its session to another gateway.
type TransferRequest struct {
	// Ticket identifies the connection to replace. It is opaque to the client, and no secret.
	Ticket string `json:"ticket"`
	// TimeoutMilliseconds is how long the client may begin attempts. The gateway may close the socket afterwards.
	TimeoutMilliseconds int64 `json:"timeout_ms"`
}

// GetTimeout returns TimeoutMilliseconds as a duration.
func (r *TransferRequest) GetTimeout() time.Duration {
	return time.Duration(r.TimeoutMilliseconds) * time.Millisecond
}

// EncodeSwitch returns the message of [KindSwitch] for the Payload of [KindEnd]. It omits one that the gateway would refuse.
func EncodeSwitch(endPayload []byte, welcome *Welcome) []byte {
	if len(endPayload) > welcome.MaxFrameSize {
		endPayload = nil
	}
	return Message{Kind: KindSwitch, Payload: endPayload}.Append(nil)
}

// Parameters are the parts of an upgrade's query that belong to the subprotocol.
type Parameters struct {
	// Session is the ID of the session to resume or transfer, or empty.
	Session string
	// Attempt numbers a client's connections from 1, or is zero. A room refuses one below the last that it has accepted.
	Attempt uint64
	// CanTransfer is [FeatureTransfer]. It requires Attempt.
	CanTransfer bool
	// Ticket is that of a [TransferRequest], or empty. It requires Session and CanTransfer.
	Ticket string
	// CanReplay is [FeatureReplay]. It requires CanTransfer.
	CanReplay bool
	// Cursor is a result of [Cursor.Encode]. Unless empty, it requires Session and CanReplay, and excludes Ticket.
	Cursor string
	// CanRefreshToken is [FeatureRefresh]. It requires CanTransfer.
	CanRefreshToken bool
}

// AddToQuery sets the parameters that are not zero.
func (p Parameters) AddToQuery(query url.Values) {
	if p.Session != "" {
		query.Set(SessionParameter, p.Session)
	}
	if p.Attempt != 0 {
		query.Set(AttemptParameter, strconv.FormatUint(p.Attempt, 10))
	}
	if p.CanReplay {
		query.Set(FeaturesParameter, FeatureTransfer+","+FeatureReplay)
	} else if p.CanTransfer {
		query.Set(FeaturesParameter, FeatureTransfer)
	}
	if p.CanRefreshToken {
		query.Set(FeaturesParameter, query.Get(FeaturesParameter)+","+FeatureRefresh)
	}
	if p.Cursor != "" {
		query.Set(CursorParameter, p.Cursor)
	}
	if p.Ticket != "" {
		query.Set(TransferParameter, p.Ticket)
	}
}

// CutParameters removes the parameters from rawQuery, whose other fields keep their order and encoding.
func CutParameters(rawQuery string) (p Parameters, remainingQuery string, err error) {
	query := url.Values{}
	remainingFields := slices.DeleteFunc(strings.Split(rawQuery, "&"), func(field string) bool {
		escapedName, escapedValue, _ := strings.Cut(field, "=")
		name, _ := url.QueryUnescape(escapedName) // An invalid escape gives an empty name or value.
		value, _ := url.QueryUnescape(escapedValue)
		query.Add(name, value)
		return slices.Contains([]string{SessionParameter, AttemptParameter, FeaturesParameter, TransferParameter, CursorParameter}, name)
	})
	p, err = parseParameters(query)
	return p, strings.Join(remainingFields, "&"), err
}

func parseParameters(query url.Values) (Parameters, error) {
	features := strings.Split(query.Get(FeaturesParameter), ",")
	p := Parameters{
		Cursor:      query.Get(CursorParameter),
		Session:     query.Get(SessionParameter),
		Ticket:      query.Get(TransferParameter),
		CanTransfer: slices.Contains(features, FeatureTransfer),
	}
	p.CanReplay = p.CanTransfer && slices.Contains(features, FeatureReplay)
	p.CanRefreshToken = p.CanTransfer && slices.Contains(features, FeatureRefresh)
	if query.Has(SessionParameter) {
		if err := CheckSessionID(p.Session); err != nil {
			return Parameters{}, err
		}
	}
	if query.Has(AttemptParameter) || p.CanTransfer {
		attempt, err := strconv.ParseUint(query.Get(AttemptParameter), 10, 64)
		if err != nil || attempt == 0 || attempt > maxAttempt {
			return Parameters{}, fmt.Errorf("the parameter %s must be an integer from 1 to 2^53-1", AttemptParameter)
		}
		p.Attempt = attempt
	}
	if query.Has(TransferParameter) && (p.Ticket == "" || p.Session == "" || !p.CanTransfer) {
		return Parameters{}, fmt.Errorf("the parameter %s requires a ticket, %s and %s=%s",
			TransferParameter, SessionParameter, FeaturesParameter, FeatureTransfer)
	}
	if query.Has(CursorParameter) && (p.Cursor == "" || p.Session == "" || !p.CanReplay || p.Ticket != "") {
		return Parameters{}, fmt.Errorf("the parameter %s requires a cursor, %s and %s=%s,%s, and excludes %s",
			CursorParameter, SessionParameter, FeaturesParameter, FeatureTransfer, FeatureReplay, TransferParameter)
	}
	return p, nil
}
