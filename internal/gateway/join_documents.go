package gateway

import (
	"net/netip"
	"net/url"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// upgradeRecord is the smallest form of a valid upgrade request from which it can be authorized again.
type upgradeRecord struct {
	head          string
	clientAddress netip.AddrPort
}

// newHTTPConn returns the state after the request's head was parsed.
func (u *upgradeRecord) newHTTPConn(w *worker) *httpConn {
	c := &httpConn{worker: w, clientAddress: u.clientAddress}
	c.record = u
	c.request, _, _ = httpwire.ParseHead([]byte(u.head), 0)
	return c
}

// ensureRecord requires that c is an upgrade.
func (c *httpConn) ensureRecord() *upgradeRecord {
	if c.record == nil {
		c.record = &upgradeRecord{string(c.head), c.clientAddress}
	}
	return c.record
}

// setRoomPath replaces the path /rooms/TYPE of the request.
func (c *httpConn) setRoomPath(roomType, id string) {
	target := c.request.URL
	target.Path, target.RawPath = "/rooms/"+roomType+"/"+id, "/rooms/"+url.PathEscape(roomType)+"/"+url.PathEscape(id)
}

// documentServer admits each document of a Hocuspocus connection as if it had sent that connection's upgrade request itself.
type documentServer struct {
	gateway  *Gateway
	record   *upgradeRecord
	roomType string
}

// serveDocuments passes the connection to a [hocuspocus.Connection], on the loop of its first document.
func (c *httpConn) serveDocuments(firstAddress string) {
	g, input := c.worker.gateway, c.input
	server := &documentServer{g, c.ensureRecord(), c.room.Type()}
	options := hocuspocus.Options{Server: server, Limits: &g.documentLimits, FirstAddress: firstAddress, AllowsCompression: c.hasCompression()}
	c.state = httpClosed
	c.endHandshake()
	c.setEarlyInputBytes(0)
	c.timer.Stop()
	loop := server.SelectLoop(firstAddress)
	if loop == c.worker.loop {
		connection := hocuspocus.NewConnection(loop, c.conn, options)
		c.conn.SetHandler(connection)
		connection.OnData(input)
		return
	}
	c.conn.SetReadPaused(true) // Later input must follow that of c.
	c.conn.MoveTo(loop, func(conn env.Conn) env.ConnHandler {
		connection := hocuspocus.NewConnection(loop, conn, options)
		loop.Defer(func() {
			conn.SetReadPaused(false)
			connection.OnData(input)
		})
		return connection
	})
}

func (s *documentServer) selectWorker(address string) *worker {
	return s.gateway.selectWorker(protocol.RoomID(s.roomType + "/" + hocuspocus.ParseName(address)))
}

// SelectLoop implements [hocuspocus.Server].
func (s *documentServer) SelectLoop(address string) env.Loop { return s.selectWorker(address).loop }

// AcceptDocument implements [hocuspocus.Server].
func (s *documentServer) AcceptDocument(address string, conn env.Conn) env.ConnHandler {
	w := s.selectWorker(address)
	c := s.record.newHTTPConn(w)
	c.bindToWorker(w, conn)
	c.room, c.isUpgrade = protocol.RoomID(s.roomType+"/"), true
	c.settings = w.getTypeSettings(c.room)
	c.negotiateCompression()
	c.state, c.decoder = httpWaiting, newEarlyDecoder(c.window)
	w.loop.Defer(func() { // A refusal must follow the installation of the handler.
		switch {
		case c.state == httpClosed:
		case hocuspocus.IsValidAddress(address):
			c.routeToAddress(address)
		default:
			c.rejectMissingID()
		}
	})
	return c
}
