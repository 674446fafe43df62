package loadgen

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

const (
	// A client sends nothing while its connection buffers more than maxBufferedSize.
	// It tries again after each reply, and every blockedRetryInterval.
	maxBufferedSize      = 64 << 10
	blockedRetryInterval = 100 * time.Millisecond

	preloadValueSize = 16 << 10
	preloadWindow    = 8
	// maxAppendSize keeps appends, which are never overwritten, from dominating the state.
	maxAppendSize = 256
)

// sender is the part of a client that decides what to send, and when.
type sender struct {
	random *rand.Rand
	// nextFrameTime is when the next frame is scheduled, or never. It stays in the
	// past while the client cannot send, so a backlog takes no memory.
	nextFrameTime time.Duration
	// isBlocked says that the cluster, not the generator, has delayed that frame.
	isBlocked       bool
	unansweredCount int
	cursorFields    []byte
	lastCursor      uint64
	unloadedSize    int
	auditStart      time.Duration
}

// scheduleNextFrame advances nextFrameTime along a Poisson process. With bursts or rate steps
// it draws at the peak rate, and thins out the arrivals at other times.
func (c *client) scheduleNextFrame() {
	plan, class := &c.room.plan, c.room.plan.Class
	rate := plan.EditRate * (1 + class.CursorsPerEdit + class.GetsPerEdit) / float64(plan.SocketCount-plan.SlowReaderCount)
	bursts := class.Bursts
	if bursts.Period > 0 {
		rate *= bursts.Factor / (1 + (bursts.Factor-1)*bursts.Duration.Seconds()/bursts.Period.Seconds())
	}
	for {
		gap := c.random.ExpFloat64() / rate * float64(time.Second)
		if gap >= float64(c.worker.loadEnd-c.nextFrameTime) {
			c.nextFrameTime = never
			return
		}
		c.nextFrameTime += time.Duration(gap)
		progress := float64(c.nextFrameTime-c.worker.measurementStart) / float64(c.worker.loadEnd-c.worker.measurementStart)
		if share := class.GetRateShare(progress); share < 1 && c.random.Float64() >= share {
			continue
		}
		if bursts.Period == 0 {
			return
		}
		phase := time.Duration((plan.Seed>>1 + uint64(c.worker.loadEnd-c.nextFrameTime)) % uint64(bursts.Period))
		if phase < bursts.Duration || c.random.Float64()*bursts.Factor < 1 {
			return
		}
	}
}

func (c *client) canSend(window int) bool {
	return c.hasJoined() && c.unansweredCount < window && c.socket.Conn().Buffered() <= maxBufferedSize
}

// sendDueFrames continues the setup, sends the frames whose time has come, and sets the timer for the next.
func (c *client) sendDueFrames() {
	previousUnansweredCount := c.unansweredCount
	if !c.isSetUp {
		c.continueSetup()
	}
	now := c.worker.getTime()
	for c.nextFrameTime <= now && c.isSetUp && c.canSend(c.room.plan.Class.MaxUnanswered) {
		if !c.isBlocked && c.worker.getInterval(c.nextFrameTime) != nil {
			c.worker.result.GeneratorLateness.Add(now - c.nextFrameTime)
		}
		c.sendScheduledFrame()
		c.scheduleNextFrame()
	}
	if c.hasJoined() {
		c.socket.Flush() // with a write per frame, a client that is far behind would stop reading
	}
	if socket, isWhiteboard := c.socket.(*whiteboardSocket); isWhiteboard && c.unansweredCount > previousUnansweredCount {
		// The last request's record can have the current time.
		c.path.recordRequestWrite(requestWrite{c.worker.getTime() + 1, socket.GetWriteOffset()}, c.unansweredCount)
	}
	delay := c.nextFrameTime - now
	c.isBlocked = delay <= 0
	if c.isBlocked {
		delay = blockedRetryInterval
	}
	switch {
	case c.nextFrameTime == never:
	case c.sendTimer == nil:
		c.sendTimer = c.worker.loop.AfterFunc(delay, c.sendDueFrames)
	default:
		c.sendTimer.Reset(delay)
	}
}

// continueSetup preloads the room's state, and completes the setup once that is acknowledged.
func (c *client) continueSetup() {
	for c.unloadedSize > 0 && c.canSend(preloadWindow) {
		size := min(c.unloadedSize, preloadValueSize)
		c.sendEdit(history.Change{Op: history.OpPut, Object: c.drawObject(), Key: "p" + strconv.Itoa(c.unloadedSize)}, size)
		c.unloadedSize -= size
	}
	if c.hasJoined() && c.unloadedSize == 0 && c.unansweredCount == 0 {
		c.isSetUp = true
		c.worker.completeSetup(c)
	}
}

func (c *client) drawFrameKind() history.Kind {
	class := c.room.plan.Class
	switch choice := c.random.Float64() * (1 + class.CursorsPerEdit + class.GetsPerEdit); {
	case choice < 1:
		return history.KindSendEdit
	case choice < 1+class.CursorsPerEdit:
		return history.KindSendCursor
	}
	return history.KindSendGet
}

func (c *client) sendScheduledFrame() {
	switch class := c.room.plan.Class; c.drawFrameKind() {
	case history.KindSendCursor:
		// The value is the scheduled time, from which a receiver computes the latency.
		c.lastCursor = max(c.lastCursor+1, uint64(c.nextFrameTime))
		c.sendFrame(&history.Record{Kind: history.KindSendCursor, ID: c.lastCursor}, c.cursorFields)
	case history.KindSendGet:
		c.sendGet(class.Children[c.random.IntN(len(class.Children))])
	default:
		c.sendEdit(c.drawEdit())
	}
}

func (c *client) drawObject() string {
	if class := c.room.plan.Class; c.random.Float64() < class.ChildShare {
		return class.Children[c.random.IntN(len(class.Children))]
	}
	return ""
}

func (c *client) drawEdit() (change history.Change, valueSize int) {
	class := c.room.plan.Class
	object, key := c.drawObject(), "k"+strconv.Itoa(c.random.IntN(class.KeyCount))
	valueSize = class.EditSize.DrawInt(c.random)
	deletion := history.Change{Op: history.OpDelete, Object: object, Key: key}
	switch choice := c.random.Float64(); {
	case choice < class.AppendShare:
		return history.Change{Op: history.OpAppend, Object: object}, min(valueSize, maxAppendSize)
	case choice < class.AppendShare+class.DeleteShare && c.room.canDelete(c, deletion):
		return deletion, 0
	}
	return history.Change{Op: history.OpPut, Object: object, Key: key}, valueSize
}

func (c *client) sendEdit(change history.Change, valueSize int) {
	record := history.Record{Kind: history.KindSendEdit, ID: c.room.requestCount.Add(1), Change: change}
	var value []byte
	if w := c.worker; change.Op != history.OpDelete {
		appendValue := appendValue
		if c.room.plan.Class.HasShapeValues {
			appendValue = workload.AppendShapes
		}
		w.valueBuffer = appendValue(w.valueBuffer[:0], record.ID, max(valueSize, workload.MinEditSize), w.loop.Rand())
		value, record.Value = w.valueBuffer, history.ComputeDigest(w.valueBuffer)
		record.Size = int32(len(value))
	}
	c.unansweredCount++
	c.sendFrame(&record, value)
}

// appendValue appends a JSON string of size bytes to an empty buffer: id makes
// it unique, and random characters keep the stores from compressing it.
func appendValue(buffer []byte, id uint64, size int, random *rand.Rand) []byte {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	buffer = append(strconv.AppendUint(append(buffer, '"'), id, 36), '.')
	for len(buffer) < size {
		var characters [10]byte
		bits := random.Uint64()
		for index := range characters {
			characters[index] = alphabet[bits>>(6*index)%64]
		}
		buffer = append(buffer, characters[:]...)
	}
	return append(buffer[:size-1], '"')
}

func (c *client) sendGet(object string) {
	c.unansweredCount++
	c.sendFrame(&history.Record{Kind: history.KindSendGet, ID: c.room.requestCount.Add(1), Change: history.Change{Object: object}}, nil)
}

func (c *client) sendFrame(record *history.Record, value []byte) {
	c.observeRecord(record)
	c.socket.Send(record, value)
}

// abandonSchedule counts the edits that are still unsent after the load as undelivered.
func (c *client) abandonSchedule() {
	for ; c.nextFrameTime != never; c.scheduleNextFrame() {
		if c.drawFrameKind() == history.KindSendEdit {
			c.room.countUnsentEdit(c.worker, c.nextFrameTime)
		}
	}
}

// beginAudit reads back every object of the room, on this socket and on any later one.
func (c *client) beginAudit() {
	c.auditStart = c.worker.getTime()
	if c.hasJoined() {
		c.sendAudit()
	}
}

func (c *client) sendAudit() {
	c.sendGet("")
	if class := c.room.plan.Class; class.ChildShare > 0 {
		for _, child := range class.Children {
			c.sendGet(child)
		}
	}
	c.socket.Flush()
}

func (c *client) isAuditComplete() bool { return c.hasJoined() && c.unansweredCount <= 0 }
