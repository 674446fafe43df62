package chaos

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	readBufferSize = 16 << 10
	// maxQueuedSegments bounds what one direction holds before TCP pushes back on the sender.
	maxQueuedSegments = 1024
	// slowByteInterval is below the time after which a link is overdue. A message of 60 bytes lasts for takeoverTimeout.
	slowByteInterval = 50 * time.Millisecond
)

// proxy listens on the address that a node advertises.
type proxy struct {
	network  *network
	node     devcluster.Node
	address  string
	listener net.Listener
}

func (p *proxy) startListening() error {
	listener, err := net.Listen("tcp", p.address)
	if err != nil {
		return fmt.Errorf("start the proxy of %s: %w", p.node.ID, err)
	}
	p.listener = listener
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go p.network.proxyLink(conn.(*net.TCPConn), p.node)
		}
	}()
	return nil
}

// stopListening leaves the existing links open.
func (p *proxy) stopListening() { p.listener.Close() }

func (n *network) proxyLink(dialer *net.TCPConn, node devcluster.Node) {
	defer dialer.Close()
	var handshake bytes.Buffer
	dialerID, err := readDialerID(io.TeeReader(dialer, &handshake))
	if err != nil {
		return
	}
	upstream, err := net.Dial("tcp", node.Address)
	if err != nil {
		_ = dialer.SetLinger(0) // A reset is the closest to a refusal.
		return
	}
	defer upstream.Close()
	var directions sync.WaitGroup
	directions.Go(func() {
		n.forwardStream(route{dialerID, node.ID}, io.MultiReader(&handshake, dialer), upstream.(*net.TCPConn))
	})
	directions.Go(func() { n.forwardStream(route{node.ID, dialerID}, upstream, dialer) })
	directions.Wait()
}

// readDialerID reads source up to the end of its Hello, or a little further.
func readDialerID(source io.Reader) (string, error) {
	var decoder link.Decoder
	var hello *protocol.Hello
	for buffer := make([]byte, readBufferSize); hello == nil; {
		size, err := source.Read(buffer)
		if err == nil {
			err = decoder.Feed(buffer[:size], func(message protocol.Message) bool {
				hello, _ = message.(*protocol.Hello)
				return false
			})
		}
		if err != nil {
			return "", err
		}
	}
	return string(cmp.Or(hello.Relay, hello.Sender.Node)), nil
}

// segment is a sequence of whole messages.
type segment struct {
	data     []byte
	sendTime time.Time
	// released is nil unless the segment is one message that is held until then.
	released <-chan struct{}
}

// forwardStream copies source to destination, and then its end, as the faults on r allow.
func (n *network) forwardStream(r route, source io.Reader, destination *net.TCPConn) {
	segments := make(chan segment, maxQueuedSegments)
	go n.readSegments(r, bufio.NewReaderSize(source, readBufferSize), segments)
	for s := range segments {
		n.waitForDelivery(r, s.sendTime)
		if s.released != nil {
			s.data = writeSlowly(destination, s.data, s.released)
		}
		_, _ = destination.Write(s.data) // The opposite direction reports a failure, once its route allows.
	}
	n.waitForDelivery(r, time.Now())
	_ = destination.CloseWrite()
}

// writeSlowly writes single bytes of message, but never its last, and returns the rest once released is closed.
// The receiver would replace a silent link by a relayed one, or close it, and so never read the message.
func writeSlowly(destination io.Writer, message []byte, released <-chan struct{}) (rest []byte) {
	for ; len(message) > 1; message = message[1:] {
		select {
		case <-released:
			return message
		case <-time.After(slowByteInterval):
			_, _ = destination.Write(message[:1])
		}
	}
	<-released
	return message
}

func (n *network) readSegments(r route, source *bufio.Reader, segments chan<- segment) {
	defer close(segments)
	var decoder link.Decoder
	var data []byte
	flushData := func() {
		if len(data) > 0 {
			segments <- segment{data: data, sendTime: time.Now()}
		}
		data = nil
	}
	defer flushData()
	for {
		encoded, err := readMessage(source, flushData)
		if err != nil {
			return
		}
		var hasFired bool
		var released <-chan struct{}
		// The receiver gets the same bytes, so it reports any decoding error.
		_ = decoder.Feed(encoded, func(message protocol.Message) bool {
			hasFired, released = n.observeMessage(r, message)
			return true
		})
		if released != nil {
			flushData()
			segments <- segment{encoded, time.Now(), released}
			_, _ = io.Copy(io.Discard, source)
			return
		}
		if hasFired {
			time.Sleep(triggerDelay)
		}
		data = append(data, encoded...)
	}
}

// readMessage returns the next message with its header. It calls beforeWait if source has not buffered all of it.
func readMessage(source *bufio.Reader, beforeWait func()) ([]byte, error) {
	const headerSize = 5 // the body's length in 4 bytes, and the type
	if source.Buffered() < headerSize {
		beforeWait()
	}
	header, err := source.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	message := make([]byte, headerSize+min(binary.LittleEndian.Uint32(header), protocol.MaxMessageSize))
	if source.Buffered() < len(message) {
		beforeWait()
	}
	_, err = io.ReadFull(source, message)
	return message, err
}
