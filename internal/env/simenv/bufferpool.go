package simenv

import "math/bits"

// maxFreeBytes bounds the free buffers of each size class.
const maxFreeBytes = 2 << 20

// bufferPool reuses the buffers of writes and reads. Size class n has capacity 1<<n.
type bufferPool struct {
	freeBuffers [bits.UintSize][][]byte
}

// takeBuffer returns an empty buffer with a capacity of at least size, which must be positive.
func (p *bufferPool) takeBuffer(size int) []byte {
	class := bits.Len(uint(size - 1))
	free := p.freeBuffers[class]
	if len(free) > 0 {
		p.freeBuffers[class] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if 1<<class > maxFreeBytes {
		return make([]byte, 0, size) // releaseBuffer will not keep it
	}
	return make([]byte, 0, 1<<class)
}

// releaseBuffer accepts a result of takeBuffer that nothing references any more.
func (p *bufferPool) releaseBuffer(buffer []byte) {
	class := bits.Len(uint(cap(buffer) - 1))
	if (len(p.freeBuffers[class])+1)<<class <= maxFreeBytes {
		p.freeBuffers[class] = append(p.freeBuffers[class], buffer[:0])
	}
}

// dropFirst removes the first element of a queue. A queue that becomes empty keeps its capacity.
func dropFirst[T any](queue []T) []T {
	clear(queue[:1])
	if len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}
