package hocuspocus

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// maxPrefixSize is the part of a message that must have its address, also if that is compressed.
	maxPrefixSize = 2 * MaxAddressSize
	// maxInflatedSize bounds what is inflated of a prefix.
	maxInflatedSize = 4 * maxPrefixSize

	// maxUnreadBytes is how far a connection reads ahead of its documents, so that a slow one does not delay the others.
	maxUnreadBytes = 1 << 20
	// stallTimeout is how long one document may keep a shared connection from reading.
	stallTimeout = 2 * time.Second
	maxReadSize  = 64 << 10
	minReadSize  = 4 << 10

	// A connection may run rateBurst ahead of Limits.MaxFrameRate. Opening a document counts as openCost,
	// and the time spent in inflation counts inflationCostFactor times.
	rateBurst           = time.Second
	openCost            = 2 * time.Millisecond
	inflationCostFactor = 5
)

// inputState is the state of the frames from the client.
type inputState struct {
	// heldBytes start a frame whose header or prefix is incomplete.
	heldBytes []byte
	// remainingSize is what the current frame lacks.
	remainingSize uint64
	// target gets the current message.
	target destination
	// start is nil unless the frames of the current message are still too short to select its target.
	start *messageStart
	// unreadBytes is the sum over the routes.
	unreadBytes   int
	rateDebtUntil env.Instant
	// Each timer is nil unless it is a reason for the pause.
	stallTimer, rateTimer env.Timer
	isInMessage           bool
	isPaused, hasEnded    bool
}

// messageStart is the first frame of a message, with the unmasked payloads of the fragments so far.
type messageStart struct {
	header  ws.Header
	payload []byte
}

// GetReadLimit implements [env.ReadLimiter].
func (c *Connection) GetReadLimit() int {
	if c.limits.isExhausted() {
		return minReadSize
	}
	return maxReadSize
}

func (l *Limits) isExhausted() bool { return l.unreadBytes.Load() >= l.MaxUnreadBytes }

// OnData implements [env.ConnHandler].
func (c *Connection) OnData(data []byte) {
	in := &c.input
	if in.heldBytes != nil {
		data, in.heldBytes = append(in.heldBytes, data...), nil
	}
	// data[:size] belongs to in.target, so that consecutive frames of a document are delivered together.
	size := 0
	deliverFrames := func() {
		c.sendToTarget(data[:size])
		data, size = data[size:], 0
	}
	for size < len(data) && !c.isClosed && c.clientClose == nil {
		if in.remainingSize > 0 {
			count := min(in.remainingSize, uint64(len(data)-size))
			size, in.remainingSize = size+int(count), in.remainingSize-count
			continue
		}
		header, headerSize := websocket.ParseHeader(data[size:])
		if headerSize > 0 && !c.checkHeader(header) {
			break
		}
		prefixSize := int(min(header.Length, maxPrefixSize))
		if headerSize == 0 || len(data)-size < headerSize+prefixSize {
			in.heldBytes = bytes.Clone(data[size:])
			break
		}
		c.chargeRate(time.Second / time.Duration(c.limits.MaxFrameRate))
		if header.OpCode.IsControl() {
			deliverFrames()
			c.handleControlFrame(data[:headerSize+prefixSize])
			data = data[headerSize+prefixSize:]
			continue
		}
		in.isInMessage = !header.Fin
		prefix := data[size+headerSize:][:prefixSize]
		isContinuation := header.OpCode == websocket.OpContinuation
		switch {
		case in.start != nil || !isContinuation && !header.Fin && prefixSize < maxPrefixSize:
			deliverFrames()
			if isConsumed := c.collectFragment(header, prefix); isConsumed {
				data = data[headerSize+prefixSize:]
				continue
			}
		case !isContinuation:
			ws.Cipher(prefix, header.Mask, 0)
			original, isInflated := c.inflatePrefix(header, prefix)
			if address, body := CutField(original); isInflated || !c.isTargetOf(address, body) {
				deliverFrames()
			}
			messageSize := header.Length
			if header.Rsv != 0 {
				messageSize = int64(len(original))
			}
			in.target = c.selectDestination(original, messageSize)
			if isInflated { // The socket need not inflate it again.
				c.sendToTarget(websocket.AppendMaskedFrame(make([]byte, 0, websocket.MaxHeaderSize+len(original)), header.OpCode, true, 0, original))
				data = data[headerSize+prefixSize:]
				continue
			}
			ws.Cipher(prefix, header.Mask, 0)
		}
		in.remainingSize = uint64(headerSize) + uint64(header.Length)
	}
	deliverFrames()
	c.updateReadPause()
}

// collectFragment adds a fragment, whose payload starts with the masked prefix, to the start of its message. Once that has the address
// or is all of the message, the target gets the earlier fragments as one frame, and the caller must forward this one.
func (c *Connection) collectFragment(header ws.Header, prefix []byte) (isConsumed bool) {
	in := &c.input
	if in.start == nil {
		in.start = &messageStart{header: header}
	}
	start, earlierSize := in.start, len(in.start.payload)
	start.payload = append(start.payload, prefix...)
	ws.Cipher(start.payload[earlierSize:], header.Mask, 0)
	if !header.Fin && len(start.payload) < maxPrefixSize {
		return true
	}
	original, _ := c.inflatePrefix(start.header, start.payload)
	in.start, in.target = nil, c.selectDestination(original, int64(len(original)))
	frame := websocket.AppendMaskedFrame(nil, start.header.OpCode, false, 0, start.payload[:earlierSize])
	frame[0] |= start.header.Rsv << 4
	c.sendToTarget(frame)
	return false
}

// isTargetOf reports whether selectDestination would return the current target for a message.
func (c *Connection) isTargetOf(address, body []byte) bool {
	r := c.input.target.route
	return r != nil && !r.isDetached() && !r.hasEnded && body != nil && string(address) == r.provider.address
}

func (c *Connection) sendToTarget(data []byte) {
	if target := c.input.target; target.buffer == nil {
		c.sendInput(target.route, data)
	} else if len(data) > 0 && !c.isClosed {
		c.holdFrames(target.buffer, data)
	}
}

// checkHeader closes the connection if header violates the framing. The sockets check everything else.
func (c *Connection) checkHeader(header ws.Header) (isValid bool) {
	state := ws.StateServerSide
	if c.input.isInMessage {
		state = state.Set(ws.StateFragmented)
	}
	if !header.OpCode.IsControl() && header.OpCode != websocket.OpContinuation {
		header.Rsv = 0
	}
	err := ws.CheckHeader(header, state)
	if header.Length < 0 {
		err = ws.ErrHeaderLengthMSB
	}
	if err != nil {
		c.closeWithStatus(protocol.CloseProtocolError, err.Error())
	}
	return err == nil
}

// inflatePrefix returns the first bytes of a message, and whether they are all of one that was compressed.
func (c *Connection) inflatePrefix(header ws.Header, prefix []byte) (original []byte, isInflated bool) {
	if !c.allowsCompression || header.Rsv != ws.Rsv(true, false, false) {
		return prefix, false
	}
	startTime := c.loop.Now()
	compressed := websocket.Message{Opcode: header.OpCode, Payload: prefix, IsCompressed: true}
	message, _, err := compressed.Inflate(websocket.InflateLimits{MaxSize: maxInflatedSize, MaxRetainedSize: maxInflatedSize})
	c.chargeRate(inflationCostFactor * c.loop.Now().Sub(startTime))
	return message.Payload, err == nil && header.Fin && header.Length == int64(len(prefix))
}

func (c *Connection) handleControlFrame(frame []byte) {
	decoder := websocket.NewServerDecoder(0)
	message, _, err := decoder.Decode(bytes.Clone(frame))
	switch {
	case err != nil:
		c.closeWithStatus(err.Code, err.Reason)
	case message.Opcode == websocket.OpPing:
		c.writePong(message.Payload)
	case message.Opcode == websocket.OpPong:
		c.output.isPingOutstanding = false
		for _, r := range slices.Clone(c.routes) {
			if r.awaitsPong || !c.isShared() {
				r.awaitsPong = false
				c.sendInput(r, bytes.Clone(frame))
			}
		}
	default:
		c.clientClose = append([]byte{}, message.Payload...)
		for _, r := range slices.Clone(c.routes) {
			c.sendInput(r, bytes.Clone(frame))
		}
		c.answerClientClose()
	}
}

// sendInput accepts a nil route. The document's handler may modify data.
func (c *Connection) sendInput(r *route, data []byte) {
	if r == nil || r.hasEnded || len(data) == 0 {
		return
	}
	p := &r.pipe
	if p.isLocal() && len(p.unread) == 0 {
		if data = p.deliverInput(data); len(data) == 0 || p.isClosed {
			return
		}
	}
	r.unreadBytes += len(data)
	c.input.unreadBytes += len(data)
	c.limits.unreadBytes.Add(int64(len(data)))
	if p.isLocal() {
		p.unread = append(p.unread, data...)
		return
	}
	copied := bytes.Clone(data)
	p.loop.Post(func() { p.receiveInput(copied) })
}

// releaseInput stops counting size bytes of r against the connection. The pipe does that for Limits.
func (c *Connection) releaseInput(r *route, size int) {
	size = min(size, r.unreadBytes) // endRoute has released all
	r.unreadBytes -= size
	c.input.unreadBytes -= size
	c.updateReadPause()
}

func (c *Connection) chargeRate(cost time.Duration) {
	c.input.rateDebtUntil = max(c.input.rateDebtUntil, c.loop.Now()).Add(cost)
}

func (c *Connection) updateReadPause() {
	if c.isClosed {
		return
	}
	in := &c.input
	if debt := in.rateDebtUntil.Sub(c.loop.Now()); debt > rateBurst && in.rateTimer == nil {
		in.rateTimer = c.loop.AfterFunc(debt-rateBurst, func() {
			in.rateTimer = nil
			c.updateReadPause()
		})
	}
	isFull := in.unreadBytes >= maxUnreadBytes || in.unreadBytes > 0 && c.limits.isExhausted()
	if !isFull {
		stopTimer(&in.stallTimer)
	} else if in.stallTimer == nil && c.isShared() {
		in.stallTimer = c.loop.AfterFunc(stallTimeout, c.abortSlowestRoute)
	}
	if isPaused := isFull || in.rateTimer != nil || in.hasEnded; isPaused != in.isPaused {
		in.isPaused = isPaused
		c.conn.SetReadPaused(isPaused)
	}
}

// abortSlowestRoute ends the document with the most unread input.
func (c *Connection) abortSlowestRoute() {
	c.input.stallTimer = nil
	r := slices.MaxFunc(c.routes, func(a, b *route) int { return cmp.Compare(a.unreadBytes, b.unreadBytes) })
	r.pipe.loop.Post(r.pipe.handleAbort)
	c.endRoute(r)
}
