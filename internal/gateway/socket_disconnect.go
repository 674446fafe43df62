package gateway

import (
	"net/netip"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// The end of a socket's input is the last item of its backlog. Until the room has taken that backlog, the socket stays in
// socketOpen, so its input has the same memory charge and the same round-robin share as that of a connected client.
//
// Suppose that a client sends 20,000 small frames and disconnects. As events, they would use several times their size,
// and the gateway would read no socket of the room. Instead, each frame that leaves admits the next, and the close event follows the last.
// A client whose connection is lost awaits no outcome, so its frames expire at most protocol.StallTimeout after the loss.
// It needs no output either, so its socket downloads no blob and is never a slow reader.

var closeConnectionLost = closure{code: protocol.CloseAbnormal, cause: causeConnectionLost}

// lostConn replaces the connection of a socket that has a backlog at OnClose. It discards all output.
type lostConn struct{}

func (lostConn) Write([]byte)                                    {}
func (lostConn) Buffered() int                                   { return 0 }
func (lostConn) IsConnecting() bool                              { return false }
func (lostConn) SetReadPaused(bool)                              {}
func (lostConn) SetHandler(env.ConnHandler)                      {}
func (lostConn) MoveTo(env.Loop, func(env.Conn) env.ConnHandler) {}
func (lostConn) RemoteAddr() netip.AddrPort                      { return netip.AddrPort{} }
func (lostConn) Close()                                          {}
func (lostConn) Abort()                                          {}

func (s *socket) isDisconnected() bool {
	_, isLost := s.conn.(lostConn)
	return isLost
}

// detachConn lets the backlog outlive the connection. Afterwards lastActive is the time of the loss.
func (s *socket) detachConn() {
	s.conn = lostConn{}
	s.lastActive = s.stream.worker.loop.Now()
	if s.download != nil {
		s.download.becomeStreaming()
	}
	s.fragmentOffset = 0
	s.compression = socketCompression{}
	s.removeUnicasts(func(u *unicast) bool { return u.isData })
	s.setBacklogBytes(0)
	s.markDirty()
}

// hasCloseFrameInBacklog scans the whole backlog.
func (s *socket) hasCloseFrameInBacklog() (isFound bool) {
	scanner := s.decoder.NewFrameScanner()
	for _, chunk := range s.backlog.chunks {
		scanner.ScanData(chunk.data, func(opcode websocket.Opcode, _ []byte) { isFound = isFound || opcode == websocket.OpClose })
	}
	return isFound
}
