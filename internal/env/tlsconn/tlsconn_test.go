package tlsconn

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/filewatch"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
)

const alertRecord, applicationRecord = 21, 23

// testPeer is the client, the handler and the environment of an established TLS 1.2
// connection. It encrypts its own records, because crypto/tls cannot send a warning alert.
type testPeer struct {
	env.Conn
	env.ConnHandler
	env.Loop
	server            *Conn
	aead              cipher.AEAD
	noncePrefix       []byte
	sequence          uint64
	records, received []byte
}

func (*testPeer) SetReadPaused(bool) {}
func (*testPeer) Defer(func())       {}

func (p *testPeer) OnData(data []byte) {
	p.received = append(p.received, data...)
	p.server.SetReadPaused(true)
}

// recordingConn keeps what is written to it.
type recordingConn struct {
	net.Conn
	written []byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.written = append(c.written, data...)
	return c.Conn.Write(data)
}

func connectPeer(t *testing.T) *testPeer {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "tls.crt"), filepath.Join(t.TempDir(), "tls.key")
	authorities, err := credentials.CreateLoopbackServer(certificatePath, keyPath)
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	config, err := credentials.WatchServer(filewatch.NewWatcher(t.Context(), logger), certificatePath, keyPath, logger)
	require.NoError(t, err)
	clientPipe, serverPipe := net.Pipe()
	serverSide, keyLog, p := &recordingConn{Conn: serverPipe}, new(bytes.Buffer), new(testPeer)
	p.server = &Conn{loop: p, raw: p, handler: p, session: tls.Server(serverSide, config), isEstablished: true}
	clientResult := make(chan error)
	go func() {
		clientResult <- tls.Client(clientPipe, &tls.Config{
			RootCAs: authorities, ServerName: "127.0.0.1", KeyLogWriter: keyLog,
			MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256},
		}).Handshake()
	}()
	require.NoError(t, p.server.session.Handshake())
	require.NoError(t, <-clientResult)
	serverSide.Conn = &p.server.transport

	var clientRandom, masterSecret []byte
	_, err = fmt.Fscanf(keyLog, "CLIENT_RANDOM %x %x", &clientRandom, &masterSecret)
	require.NoError(t, err)
	serverRandom := serverSide.written[11:43]
	keyBlock := expandSecret(masterSecret, slices.Concat([]byte("key expansion"), serverRandom, clientRandom))
	block, err := aes.NewCipher(keyBlock[:16])
	require.NoError(t, err)
	p.aead, err = cipher.NewGCM(block)
	require.NoError(t, err)
	p.noncePrefix = keyBlock[32:36]
	return p
}

// expandSecret returns 64 bytes of P_SHA256, as in RFC 5246 section 5.
func expandSecret(secret, seed []byte) []byte {
	computeMAC := func(parts ...[]byte) []byte {
		mac := hmac.New(sha256.New, secret)
		mac.Write(slices.Concat(parts...))
		return mac.Sum(nil)
	}
	first := computeMAC(seed)
	return append(computeMAC(first, seed), computeMAC(computeMAC(first), seed)...)
}

func (p *testPeer) appendRecord(contentType byte, content []byte) {
	encodeHeader := func(size int) []byte { return binary.BigEndian.AppendUint16([]byte{contentType, 3, 3}, uint16(size)) }
	p.sequence++
	sequence := binary.BigEndian.AppendUint64(nil, p.sequence)
	sealed := p.aead.Seal(nil, slices.Concat(p.noncePrefix, sequence), content, slices.Concat(sequence, encodeHeader(len(content))))
	p.records = slices.Concat(p.records, encodeHeader(len(sequence)+len(sealed)), sequence, sealed)
}

// After a warning alert, crypto/tls can decrypt the next record ahead of its Read.
func TestPausedConnectionGetsNoPlaintextOfAnother(t *testing.T) {
	paused, other := connectPeer(t), connectPeer(t)
	sentSize := 0
	for index, size := range append(slices.Repeat([]int{maxRecordSize}, 7), maxRecordSize-4000, 1000) {
		if index == 8 {
			paused.appendRecord(alertRecord, []byte{1, 100}) // warning: no_renegotiation
		}
		paused.appendRecord(applicationRecord, bytes.Repeat([]byte("a"), size))
		other.appendRecord(applicationRecord, bytes.Repeat([]byte("b"), maxRecordSize))
		sentSize += size
	}
	paused.server.TransportHandler().OnData(paused.records)
	clear(paused.records) // the loop reuses its read buffer
	other.server.TransportHandler().OnData(other.records)
	paused.server.SetReadPaused(false)
	paused.server.decryptRecords()
	require.Equal(t, sentSize, bytes.Count(paused.received, []byte("a")))
}

func (p *testPeer) deliverRecords(chunkSize int) {
	for chunk := range slices.Chunk(p.records, chunkSize) {
		p.server.SetReadPaused(false)
		p.server.TransportHandler().OnData(chunk)
	}
	p.records = nil
}

func TestRecordsArriveInChunksOfAnySize(t *testing.T) {
	p := connectPeer(t)
	var expected []byte
	for _, chunkSize := range []int{1, 7, 577, 1448, 20_000} {
		for _, size := range []int{maxRecordSize, 1, 600, maxRecordSize, 3000} {
			content := bytes.Repeat([]byte{byte(p.sequence)}, size)
			p.appendRecord(applicationRecord, content)
			expected = append(expected, content...)
		}
		p.deliverRecords(chunkSize)
		require.Equal(t, expected, p.received, "chunks of %d bytes", chunkSize)
	}
}

func measureLiveHeap() int {
	runtime.GC()
	runtime.GC() // empties the pools
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// This also fails if a release of Go changes the buffers of tls.Conn.
func TestLargeRecordLeavesNoBuffer(t *testing.T) {
	peers := make([]*testPeer, 32)
	for index := range peers {
		peers[index] = connectPeer(t)
	}
	initialBytes := measureLiveHeap()
	for _, p := range peers {
		p.appendRecord(applicationRecord, make([]byte, maxRecordSize))
		p.deliverRecords(1448)
		require.Len(t, p.received, maxRecordSize)
		p.received = nil
	}
	require.Less(t, (measureLiveHeap()-initialBytes)/len(peers), maxRetainedBufferSize)
	runtime.KeepAlive(peers)
}

func TestRetainedBuffersLastUntilTheirRelease(t *testing.T) {
	peers := make([]*testPeer, 32)
	for index := range peers {
		peers[index] = connectPeer(t)
		peers[index].server.RetainBuffers()
	}
	initialBytes := measureLiveHeap()
	for _, p := range peers {
		p.appendRecord(applicationRecord, make([]byte, maxRecordSize))
		p.deliverRecords(1448)
		p.received = nil
	}
	require.Greater(t, (measureLiveHeap()-initialBytes)/len(peers), maxRecordSize)
	for _, p := range peers {
		p.server.ReleaseBuffers()
	}
	require.Less(t, (measureLiveHeap()-initialBytes)/len(peers), maxRetainedBufferSize)
	runtime.KeepAlive(peers)
}

// closingPeer is a testPeer whose connection can close.
type closingPeer struct {
	*testPeer
	closeError error
}

func (*closingPeer) Write([]byte)        {}
func (*closingPeer) Close()              {}
func (*closingPeer) Abort()              {}
func (p *closingPeer) OnClose(err error) { p.closeError = err }

func TestEndOfInputWaitsWhileReadingIsPaused(t *testing.T) {
	p := &closingPeer{testPeer: connectPeer(t)}
	p.server.raw, p.server.handler = p, p
	p.appendRecord(applicationRecord, []byte("request"))
	p.appendRecord(alertRecord, []byte{1, 0}) // warning: close_notify
	p.server.TransportHandler().OnData(p.records)
	require.NoError(t, p.closeError)
	p.server.SetReadPaused(false)
	p.server.decryptRecords()
	require.ErrorIs(t, p.closeError, io.EOF)
}
