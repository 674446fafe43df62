package mirror

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A generation of a history ends at either limit. A larger write is neither retained nor copied.
const (
	maxGenerationSize = 64 << 10
	generationTime    = protocol.HandoffDeadline
)

// history has the last bytes of a link's output. previous and current are consecutive, and end at endOffset.
type history struct {
	previous, current []byte
	endOffset         uint64
	currentStart      env.Instant
}

func (h *history) appendWrite(data []byte, now env.Instant) {
	h.endOffset += uint64(len(data))
	if len(data) > maxGenerationSize {
		h.previous, h.current = h.previous[:0], h.current[:0]
		return
	}
	if len(h.current)+len(data) > maxGenerationSize || now.Sub(h.currentStart) >= generationTime {
		h.previous, h.current, h.currentStart = h.current, h.previous[:0], now
		if cap(h.current) > 4*len(h.previous) { // The link no longer needs the buffer of its last burst.
			h.current = nil
		}
	}
	h.current = append(h.current, data...)
}

func (h *history) getStartOffset() uint64 {
	return h.endOffset - uint64(len(h.previous)+len(h.current))
}

func (h *history) containsOffset(offset uint64) bool {
	return h.getStartOffset() <= offset && offset <= h.endOffset
}

// readFrom returns the bytes from offset to the end. The history must contain offset.
func (h *history) readFrom(offset uint64) []byte {
	index := int(offset - h.getStartOffset())
	if index >= len(h.previous) {
		return h.current[index-len(h.previous):]
	}
	return slices.Concat(h.previous[index:], h.current)
}
