package loadgen

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// whiteboardDialect speaks the whiteboard's JSON frames over plain WebSockets or roomd.v1.
type whiteboardDialect struct {
	loop        env.Loop
	authorities *x509.CertPool
	buffer      []byte
	// recentFrames is a direct-mapped cache. The sockets of a room receive the same
	// bytes, so a broadcast is decoded once and only hashed for the other sockets.
	// It must span the backlog of a busy room, or falling behind multiplies the cost of a frame.
	recentFrames [16384]*decodedFrame
}

type decodedFrame struct {
	hash   uint64
	record history.Record
}

// NewWhiteboardDialect returns the dialect of roomd's whiteboard. The query of a
// gateway URL, such as a token, is passed on with every dial.
func NewWhiteboardDialect(loop env.Loop, authorities *x509.CertPool) Dialect {
	return &whiteboardDialect{loop: loop, authorities: authorities}
}

func (d *whiteboardDialect) Dial(gateway *url.URL, room string, handler SocketHandler) Socket {
	return d.dialSession(gateway, room, clientSettings{}, handler)
}

// clientSettings says how a socket behaves. The zero value is a plain WebSocket whose pauses are not checked.
type clientSettings struct {
	// session is begun or resumed, unless it is nil.
	session *session
	// router is set with session.
	router transferRouter
	// getTime is set if the socket's pauses are checked. The socket then times
	// the transfer of each frame, and records the end of each handoff.
	getTime func() time.Duration
	// omitsEcho replaces the echo of an epoch message by a query for the arrival of the next request.
	omitsEcho bool
	// offersCompression offers permessage-deflate on each connection.
	offersCompression bool
	// resumer is nil unless the client can resume with a replay.
	resumer resumer
}

func (d *whiteboardDialect) dialSession(gateway *url.URL, room string, settings clientSettings, handler SocketHandler) Socket {
	s := &whiteboardSocket{dialect: d, room: room, clientSettings: settings, handler: handler}
	s.Client = s.dialConnection(gateway, "", s)
	return s
}

// dialConnection takes the ticket of a transfer, or an empty one.
func (s *whiteboardSocket) dialConnection(gateway *url.URL, ticket string, handler websocket.ClientHandler) *websocket.Client {
	d, session, getTime := s.dialect, s.session, s.getTime
	target := url.URL{Path: strings.TrimSuffix(gateway.Path, "/") + "/rooms/" + string(workload.GetRoomID(s.room)), RawQuery: gateway.RawQuery}
	options := websocket.DialOptions{Address: gateway.Host, GetTime: getTime, OffersCompression: s.offersCompression}
	if session != nil {
		parameters := subprotocol.Parameters{Ticket: ticket, CanReplay: s.resumer != nil}
		if suspended := s.findSuspendedSocket(); suspended != nil {
			parameters.Cursor = suspended.cursor
		}
		options.Subprotocol, target.RawQuery = subprotocol.Name, session.extendQuery(target.RawQuery, parameters)
	}
	options.Target = target.RequestURI()
	if gateway.Scheme == "wss" {
		options.TLS = &tls.Config{ServerName: gateway.Hostname(), RootCAs: d.authorities}
	}
	if getTime != nil && (session == nil || s.omitsEcho) {
		options.Header = http.Header{subprotocol.TraceHeader: {"1"}}
		options.OnUnsolicitedPong = s.handleTrace
	}
	return websocket.Dial(d.loop, options, handler)
}

type whiteboardSocket struct {
	*websocket.Client
	dialect *whiteboardDialect
	room    string
	clientSettings
	resend resendBuffer
	cursor subprotocol.Cursor
	// replayWelcome is set from a welcome until its replay.
	replayWelcome *subprotocol.Welcome
	transfer      *transfer     // nil unless one is in progress
	handler       SocketHandler // nil after Close
	// unechoedEpoch is that of the last epoch message, or zero once a frame has followed it.
	unechoedEpoch uint64
}

// queueEpochEcho does what the Go and TypeScript clients do before a frame.
func (s *whiteboardSocket) queueEpochEcho() {
	switch {
	case s.unechoedEpoch == 0:
	case s.session != nil:
		s.Queue(subprotocol.EncodeEpochEcho(s.unechoedEpoch), false)
	default:
		s.QueuePong(subprotocol.Message{Kind: subprotocol.KindEpoch, Number: s.unechoedEpoch}.Append(nil))
	}
	s.unechoedEpoch = 0
}

func (s *whiteboardSocket) Send(record *history.Record, value []byte) {
	if !s.omitsEcho {
		s.queueEpochEcho()
	}
	buffer := s.dialect.buffer[:0]
	if s.session != nil {
		buffer = append(buffer, byte(s.session.numberFrame(record.Kind)))
	}
	s.dialect.buffer = appendCommand(buffer, record, value)
	s.Queue(s.dialect.buffer, false)
	if s.session != nil {
		s.resend.addFrame(s.dialect.buffer, s.session)
	}
	if s.unechoedEpoch != 0 && record.Kind != history.KindSendCursor {
		s.QueuePong(subprotocol.ArrivalTrace{ID: record.ID}.Encode())
		s.unechoedEpoch = 0
	}
}

func (s *whiteboardSocket) Close() {
	s.handler = nil
	s.Client.Close(protocol.CloseNormal, "")
	s.abandonTransfer(func(conn *websocket.Client) { conn.Close(protocol.CloseNormal, "") })
}

func (s *whiteboardSocket) Abort() {
	s.handler = nil
	s.Client.Abort()
	s.abandonTransfer((*websocket.Client).Abort)
}

func (s *whiteboardSocket) reportRecord(record *history.Record) {
	if s.handler != nil {
		s.handler.OnFrame(record)
	}
}

// reportError ignores a nil err.
func (s *whiteboardSocket) reportError(err error) {
	if err != nil {
		s.reportRecord(&history.Record{Kind: history.KindError, Detail: err.Error()})
	}
}

func (*whiteboardSocket) OnOpen() {}

func (s *whiteboardSocket) OnMessage(payload []byte, isBinary bool) {
	if s.session == nil {
		s.handleFrame(payload)
		return
	}
	message, err := subprotocol.Decode(payload, isBinary)
	s.cursor.RecordMessage(&message)
	switch {
	case s.handler == nil:
	case message.Kind == subprotocol.KindWelcome:
		s.reportError(s.handleWelcome(message))
	case message.Kind == subprotocol.KindData && s.replayWelcome != nil:
		s.reportError(s.handleReplay(message.Payload))
	case message.Kind == subprotocol.KindData, message.Kind == subprotocol.KindVolatile:
		s.handleFrame(message.Payload)
	case message.Kind == subprotocol.KindPosition:
	case message.Kind == subprotocol.KindEpoch:
		s.recordHandoffEnd(message)
	case message.Kind == subprotocol.KindTransfer:
		s.ensureTransfer().handleRequest(message.Transfer)
	case message.Kind == subprotocol.KindEnd:
		s.ensureTransfer().handleEnd(message.Payload)
	default:
		s.reportError(errors.Join(err, s.session.verifyMessage(message)))
		s.resend.dropAcknowledged(s.session)
	}
}

func (s *whiteboardSocket) handleTrace(payload []byte) {
	if message, err := subprotocol.Decode(payload, false); err == nil && message.Kind == subprotocol.KindEpoch {
		s.recordHandoffEnd(message)
	} else if trace, isTrace := subprotocol.DecodeArrivalTrace(payload); isTrace && s.handler != nil {
		s.handler.OnFrame(&history.Record{Kind: history.KindArrival, ID: trace.ID, Epoch: protocol.Epoch(trace.Epoch), Age: trace.HandoffAge})
	}
}

func (s *whiteboardSocket) recordHandoffEnd(message subprotocol.Message) {
	s.unechoedEpoch = message.Number
	if s.handler != nil {
		s.handler.OnFrame(&history.Record{Kind: history.KindHandoffEnd, Epoch: protocol.Epoch(message.Number)})
	}
}

func (s *whiteboardSocket) handleFrame(payload []byte) {
	hash := xxhash.Sum64(payload)
	slot := &s.dialect.recentFrames[hash%uint64(len(s.dialect.recentFrames))]
	if *slot == nil {
		*slot = &decodedFrame{}
	}
	frame := *slot
	if frame.hash != hash {
		*frame = decodedFrame{hash, decodeFrame(payload)}
	}
	if s.session != nil {
		s.session.countReply(&frame.record)
	}
	if s.handler != nil && frame.record.Kind != 0 {
		frame.record.TransferDuration, frame.record.MaxTransferGap = s.GetTransfer()
		s.handler.OnFrame(&frame.record)
	}
	if frame.record.Kind == history.KindSnapshot {
		*frame = decodedFrame{} // large, and never repeated
	}
}

func (s *whiteboardSocket) OnClose(code protocol.CloseCode, reason string, err error) {
	s.abandonTransfer((*websocket.Client).Abort)
	if handler := s.handler; handler != nil {
		s.handler = nil
		handler.OnClose(describeClose(code, reason, err))
	}
}

// describeClose converts the arguments of [websocket.ClientHandler.OnClose] to those of [SocketHandler.OnClose].
func describeClose(code protocol.CloseCode, reason string, err error) (protocol.CloseCode, string, time.Duration) {
	if err != nil {
		reason = err.Error()
	}
	retrySeconds := 0
	if refusal, ok := errors.AsType[*websocket.RefusalError](err); ok {
		retrySeconds, _ = strconv.Atoi(refusal.Header.Get("Retry-After"))
		if refusal.Header.Get(protocol.UnreadyHeader) != "" {
			reason = reasonUnready
		}
		switch refusal.StatusCode {
		case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound:
			code = protocol.ClosePolicyViolation
		}
	} else if violation, ok := errors.AsType[*websocket.Error](err); ok {
		code = violation.Code
	}
	return code, reason, time.Duration(retrySeconds) * time.Second
}

// appendCommand encodes a frame. Object paths and keys need no escaping.
func appendCommand(buffer []byte, record *history.Record, value []byte) []byte {
	if record.Kind == history.KindSendCursor {
		buffer = append(buffer, `{"op":"cursor","value":`...)
		return append(append(strconv.AppendUint(buffer, record.ID, 10), value...), '}')
	}
	op := string(record.Op)
	if record.Kind == history.KindSendGet {
		op = "get"
	}
	buffer = appendStrings(buffer, `{"op":"`, op, `","id":`)
	buffer = strconv.AppendUint(buffer, record.ID, 10)
	buffer = appendStrings(buffer, `,"object":"`, record.Object, `"`)
	if record.Key != "" {
		buffer = appendStrings(buffer, `,"key":"`, record.Key, `"`)
	}
	if value != nil {
		buffer = append(append(buffer, `,"value":`...), value...)
	}
	return append(buffer, '}')
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

var frameKinds = map[string]history.Kind{
	"snapshot": history.KindSnapshot,
	"ack":      history.KindAck,
	"update":   history.KindUpdate,
	"cursor":   history.KindCursor,
	"leave":    history.KindLeave,
	"error":    history.KindError,
}

// decodeFrame decodes a frame of the whiteboard. An unknown type gives kind zero.
func decodeFrame(payload []byte) history.Record {
	record := history.Record{Kind: history.KindError}
	var value gjson.Result
	// The results alias payload, so every string that is kept is cloned.
	gjson.Parse(unsafe.String(unsafe.SliceData(payload), len(payload))).ForEach(func(name, field gjson.Result) bool {
		switch name.Str {
		case "type":
			record.Kind = frameKinds[field.Str]
		case "id":
			record.ID = field.Uint()
		case "version":
			record.Version = field.Uint()
		case "epoch":
			record.Epoch = protocol.Epoch(field.Uint())
		case "op":
			record.Op = history.Op(strings.Clone(field.Str))
		case "object":
			record.Object = strings.Clone(field.Str)
		case "key":
			record.Key = strings.Clone(field.Str)
		case "socket":
			record.Peer = strings.Clone(field.Str)
		case "value":
			value = field
		case "entries":
			record.Entries = decodeEntries(field)
		}
		return true
	})
	switch {
	case record.Kind == history.KindError:
		record.Detail = fmt.Sprintf("%.200s", payload)
	case record.Kind == history.KindCursor:
		record.ID = value.Uint()
	case value.Exists() && record.Op != history.OpDelete:
		record.Value = computeDigest(value)
	}
	return record
}

func computeDigest(value gjson.Result) history.Digest {
	return history.ComputeDigest(unsafe.Slice(unsafe.StringData(value.Raw), len(value.Raw)))
}
