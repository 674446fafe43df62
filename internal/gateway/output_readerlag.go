package gateway

import (
	"hash/crc32"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A socket lags once its queued output exceeds 1/lagDivisor of Config.SocketOutputLimit. The
// rest of the limit is for the output of the events that all gateways have already sent.
const lagDivisor = 8

// hashClient identifies the client of request by its subject and its address, since either can be shared by many users.
func hashClient(request *protocol.Request) uint32 {
	address := getClientAddress(request).As16()
	return max(1, crc32.ChecksumIEEE(append(address[:], request.Subject...)))
}

// updateLag must follow each flush of the socket, after which only a blocked one has queued output.
func (s *socket) updateLag() {
	st := s.stream
	if isLagging := s.getQueuedBytes() > st.worker.config.SocketOutputLimit/lagDivisor; isLagging != s.isLagging {
		s.isLagging = isLagging
		if isLagging {
			st.laggingCount++
			st.clientDigest.AddLaggingSockets(s.clientHash, 1)
		} else {
			st.laggingCount--
			st.clientDigest.AddLaggingSockets(s.clientHash, -1)
		}
		st.hasLagChanged = true
		st.queueSend()
	}
}
