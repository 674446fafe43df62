package gateway

import (
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// answerArrivalQuery tells a traced socket how long after the last handoff its earlier frames had arrived. It gives no
// answer during a handoff, or if backpressure has postponed the start of their time limit.
func (s *socket) answerArrivalQuery(payload []byte, accepted acceptance) {
	st := s.stream
	if !s.tracesEpochs || accepted.isDeferred || st.handoff.Phase != deadline.HandoffEnded {
		return
	}
	if trace, isTrace := subprotocol.DecodeArrivalTrace(payload); isTrace {
		trace.Epoch, trace.HandoffAge = uint64(st.announcedEpoch), st.worker.loop.Now().Sub(st.handoff.TransitStart)
		s.queueFrame(websocket.OpPong, trace.Encode())
	}
}
