package gateway

// Each socket is in two rings, and stores its index in each.
const (
	workerRing = iota
	roomRing
	ringCount
)

// socketRing is a set of sockets that is visited round-robin, a few at a time.
type socketRing struct {
	sockets   []*socket
	nextIndex int32
	kind      uint8
}

func (r *socketRing) Len() int { return len(r.sockets) }

func (r *socketRing) addSocket(s *socket) {
	s.ringIndexes[r.kind] = int32(len(r.sockets))
	r.sockets = append(r.sockets, s)
}

// removeSocket keeps every other socket on its side of nextIndex, so that none misses a round.
func (r *socketRing) removeSocket(s *socket) {
	index := s.ringIndexes[r.kind]
	if index < r.nextIndex {
		r.nextIndex--
		r.swapSockets(index, r.nextIndex)
		index = r.nextIndex
	}
	last := len(r.sockets) - 1
	r.swapSockets(index, int32(last))
	r.sockets[last] = nil
	r.sockets = r.sockets[:last]
}

func (r *socketRing) swapSockets(i, j int32) {
	r.sockets[i], r.sockets[j] = r.sockets[j], r.sockets[i]
	r.sockets[i].ringIndexes[r.kind], r.sockets[j].ringIndexes[r.kind] = i, j
}

// getNextSocket advances the round. The ring must not be empty.
func (r *socketRing) getNextSocket() *socket {
	if int(r.nextIndex) == len(r.sockets) {
		r.nextIndex = 0
	}
	r.nextIndex++
	return r.sockets[r.nextIndex-1]
}
