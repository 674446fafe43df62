package reactor

import (
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/arrival"
)

// currentRead is the read that a loop is making. Its conn is nil between reads.
type currentRead struct {
	conn                 *conn
	readyTime, inputTime env.Instant
	horizon              int
}

func (c *conn) beginRead() {
	readyTime := c.loop.ready.queueTimes[c.fd]
	c.loop.read = currentRead{conn: c, readyTime: readyTime, inputTime: readyTime}
	if c.arrivals != nil {
		c.loop.read.inputTime = c.arrivals.GetInputTime(readyTime)
	}
}

// GetInputTime implements [env.InputTimer].
func (c *conn) GetInputTime() env.Instant {
	if c.loop.read.conn != c {
		return 0
	}
	return c.loop.read.inputTime
}

// SetInputHorizon implements [env.InputTimer].
func (c *conn) SetInputHorizon(size int) {
	read := &c.loop.read
	if read.conn != c {
		return
	}
	read.horizon = size
	if c.arrivals != nil {
		c.arrivals.LimitMarks(size)
		read.inputTime = c.arrivals.GetInputTime(read.readyTime)
	}
}

// recordRead follows a read of size bytes, out of at most limit. Only one that can have left input costs a system call.
func (c *conn) recordRead(size, limit int) {
	read := &c.loop.read
	if read.horizon <= 0 || size < min(limit, arrival.MinWindowSize) {
		c.arrivals = nil
		return
	}
	if c.arrivals == nil {
		c.arrivals = new(arrival.History)
	}
	unreadSize, _ := unix.IoctlGetInt(c.fd, unreadSizeRequest) // After an error, the next read reports it.
	c.arrivals.RecordRead(arrival.Read{ReadyTime: read.readyTime, Time: c.loop.Now(), Size: size, UnreadSize: unreadSize}, read.horizon)
	if c.arrivals.IsEmpty() {
		c.arrivals = nil
	}
}
