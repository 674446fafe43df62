package gateway

import "github.com/mabrook-studio/roomd/internal/env"

// An overloaded loop reads a socket only once per round, so input can wait in the kernel for over a second.
// Its deadlines include that wait. They omit a wait for the socket's or the room's limits, which is backpressure.

// getArrivalTime returns when the input of the current read arrived. A suspension of the process does not count against it.
func (s *socket) getArrivalTime(now env.Instant) env.Instant {
	inputTime := env.GetInputTime(s.conn)
	if inputTime == 0 {
		return now
	}
	return now.Add(-s.stream.worker.suspension.MeasureRunTime(inputTime, now))
}

// trackArrivals precedes each read. It keeps the arrival times of as much input as the socket's limit admits.
func (s *socket) trackArrivals() {
	if s.isUnreadInputDeferred {
		s.forgetArrivals()
	} else {
		env.SetInputHorizon(s.conn, s.stream.worker.config.SocketInputLimit-s.inputBytes)
	}
}

// forgetArrivals follows backpressure, after whose end the unread input counts as arriving.
func (s *socket) forgetArrivals() { env.SetInputHorizon(s.conn, 0) }
