package gateway

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The benchmarks measure the gateway's own work. They exclude system calls and the memory of connections.

type discardingConn struct{ env.Conn }

func (discardingConn) Write([]byte)               {}
func (discardingConn) Buffered() int              { return 0 }
func (discardingConn) SetReadPaused(bool)         {}
func (discardingConn) SetHandler(env.ConnHandler) {}

func flushRoom(st *stream) {
	for hasMore := true; hasMore; {
		_, hasMore = st.VisitSocket()
	}
}

// addIdleRooms adds attached rooms with accepted sockets to w, without involving a host.
func addIdleRooms(w *worker, roomCount, socketCount int) {
	conn := new(discardingConn)
	for index := range socketCount {
		st := w.openStream(protocol.RoomID(fmt.Sprint("board/", index%roomCount)))
		st.state, st.previousOwner = streamAttached, 1
		st.addSocket(conn, &protocol.Request{}).subscribeToBroadcasts()
		st.advanceWatermark(st.watermark+1, st.worker.loop.Now())
		w.attachQueuedStreams()
		flushRoom(st)
		w.tickStreams()
	}
}

func measureHeapBytes() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// BenchmarkIdleSockets times the only periodic step of a loop with 450,000 idle sockets on
// simulated connections, and a garbage collection of them. With -cpu 1, that is its CPU time.
func BenchmarkIdleSockets(b *testing.B) {
	const socketCount = 450_000
	w := startCluster(b, Config{}).gateway.workers[0]
	initialBytes := measureHeapBytes()
	addIdleRooms(w, 100_000, socketCount)
	usedBytes := measureHeapBytes() - initialBytes
	for b.Loop() {
		w.sweepSockets()
	}
	b.ReportMetric(float64(usedBytes)/socketCount, "B/socket")
	start := time.Now()
	runtime.GC()
	b.ReportMetric(time.Since(start).Seconds()*1000, "ms/collection")
}

// BenchmarkEdit times an edit from its frame to the writes of its acknowledgment and broadcast.
func BenchmarkEdit(b *testing.B) {
	for _, shape := range []struct{ roomCount, socketCount, editsPerFlush int }{{2000, 10_000, 1}, {1, 5000, 1}, {1, 5000, 8}} {
		b.Run(fmt.Sprintf("%+v", shape), func(b *testing.B) {
			w := startCluster(b, Config{}).gateway.workers[0]
			addIdleRooms(w, shape.roomCount, shape.socketCount)
			input, payload := encodeFrames(128, 1), make([]byte, 160)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				s := w.sockets.getNextSocket()
				st, key := s.stream, protocol.SocketKey{Gateway: w.incarnation, ID: s.id}
				s.OnData(input)
				st.handleOutputs(&protocol.Outputs{Watermark: st.watermark + 1, Outputs: []protocol.Output{
					{Seq: st.acks.outputSeq + 1, Kind: protocol.OutputSend, Socket: key, Payload: payload[:48]},
					{Seq: st.acks.outputSeq + 2, Kind: protocol.OutputBroadcast, Socket: key, Payload: payload},
				}})
				if index%shape.editsPerFlush == 0 {
					flushRoom(st)
				}
			}
		})
	}
}
