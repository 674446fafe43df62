package subprotocol

import (
	"fmt"
	"time"
)

const arrivalTraceFormat = "t%d %d %d"

// ArrivalTrace is the payload of an unsolicited pong on a socket with [TraceHeader]. A checker sends one behind a frame,
// with only an ID. The gateway completes and returns it, so that the checker learns which time limit that frame has.
type ArrivalTrace struct {
	ID uint64
	// The handoff to Epoch had ended HandoffAge before the gateway read the trace.
	Epoch      uint64
	HandoffAge time.Duration
}

// Encode returns the payload of the pong.
func (t ArrivalTrace) Encode() []byte {
	return fmt.Appendf(nil, arrivalTraceFormat, t.ID, t.Epoch, int64(t.HandoffAge))
}

// DecodeArrivalTrace reverses [ArrivalTrace.Encode].
func DecodeArrivalTrace(payload []byte) (t ArrivalTrace, isTrace bool) {
	_, err := fmt.Sscanf(string(payload), arrivalTraceFormat, &t.ID, &t.Epoch, &t.HandoffAge)
	return t, err == nil
}
