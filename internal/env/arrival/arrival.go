// Package arrival keeps the arrival times of the input that the reads of one connection have left in the kernel. It does no I/O.
package arrival

import (
	"math"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// MinWindowSize is the amount of waiting input from which TCP's receive window may be closed. Linux begins with 64 KiB.
	MinWindowSize = 48 << 10
	// maxRoundTrip is how soon after a read the input follows that a closed window has held back.
	maxRoundTrip = 100 * time.Millisecond
)

// History gives each read the time from which its first byte has waited. The zero value is empty.
//
// Its invariant is that marks ascend in both end and time. Its times are early rather than late, by up to one read.
//
// Suppose that 40 KiB arrive at 0 s, and that an overloaded loop reads 16 KiB at 0.5 s, 1 s and 1.5 s. All three reads get the time 0 s.
// If 100 KiB had been waiting, the peer may hold more, so the later reads get that time too, until the input ends or passes the horizon.
type History struct {
	marks []mark
	// drainTime is that of the last read if it emptied the kernel's buffer, and otherwise zero.
	drainTime env.Instant
}

// mark says that the next end bytes have waited since time, except for those that an earlier mark covers.
type mark struct {
	end  int
	time env.Instant
}

// Read describes one read of a connection.
type Read struct {
	// ReadyTime is when the poller reported the input, and Time is that of the read.
	ReadyTime, Time env.Instant
	// UnreadSize is what the read has left in the kernel.
	Size, UnreadSize int
}

// IsEmpty reports whether h equals the zero value in effect.
func (h *History) IsEmpty() bool { return len(h.marks) == 0 }

// GetInputTime returns the time of the next byte, which the poller has reported at readyTime.
func (h *History) GetInputTime(readyTime env.Instant) env.Instant {
	if !h.continuesAt(readyTime) {
		return readyTime
	}
	return h.marks[0].time
}

func (h *History) continuesAt(readyTime env.Instant) bool {
	return !h.IsEmpty() && (h.drainTime == 0 || readyTime.Sub(h.drainTime) <= maxRoundTrip)
}

// LimitMarks forgets the times of all but the next horizon bytes.
func (h *History) LimitMarks(horizon int) {
	for index := range h.marks {
		if horizon <= 0 {
			h.marks = nil
			return
		}
		if h.marks[index].end >= horizon {
			h.marks[index].end = horizon
			h.marks = h.marks[:index+1]
			return
		}
	}
}

// RecordRead keeps the times of at most horizon bytes, counted from the first one of read.
func (h *History) RecordRead(read Read, horizon int) {
	end := read.Size + read.UnreadSize
	if end >= MinWindowSize {
		end = math.MaxInt
	}
	if !h.continuesAt(read.ReadyTime) || end == read.Size {
		h.marks = nil
	}
	if h.IsEmpty() || h.marks[len(h.marks)-1].end < min(end, horizon) {
		h.marks = append(h.marks, mark{end, read.ReadyTime})
	}
	h.LimitMarks(horizon)
	for len(h.marks) > 0 && h.marks[0].end <= read.Size {
		h.marks = h.marks[1:]
	}
	for index := range h.marks {
		h.marks[index].end -= read.Size
	}
	h.drainTime = 0
	if read.UnreadSize == 0 {
		h.drainTime = read.Time
	}
}
