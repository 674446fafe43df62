package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/mabrook-studio/roomd/internal/wsdial"
)

const (
	// arrivalTimeout bounds the wait for the last broadcast of a phase.
	arrivalTimeout = time.Minute
	// receiverCount is the number of rooms to which each room sends.
	receiverCount = 8
)

// generator has one socket in each room, and checks every broadcast.
type generator struct {
	sockets   []*websocket.Conn
	startTime time.Time
	random    *rand.Rand

	mutex sync.Mutex
	// lastNumbers has the last [record.Number] of each pair of rooms.
	lastNumbers map[[2]uint32]uint64
	latencies   []time.Duration
	failure     error
}

func connectGenerator(ctx context.Context, gatewayURLs []string, roomCount int) (*generator, error) {
	g := &generator{startTime: time.Now(), random: rand.New(rand.NewPCG(rand.Uint64(), 0)), lastNumbers: map[[2]uint32]uint64{}}
	for index := range uint32(roomCount) {
		socket, _, err := wsdial.Dial(ctx, gatewayURLs[int(index)%len(gatewayURLs)]+"/rooms/"+formatAddress(index), nil)
		if err != nil {
			return nil, err
		}
		g.sockets = append(g.sockets, socket)
		go g.readBroadcasts(socket)
	}
	return g, nil
}

func (g *generator) readBroadcasts(socket *websocket.Conn) {
	for {
		_, data, readError := socket.Read(context.Background())
		received, err := decodeRecord(data)
		g.mutex.Lock()
		if err = errors.Join(readError, err); err == nil {
			err = g.recordBroadcast(received)
		}
		if g.failure == nil {
			g.failure = err
		}
		g.mutex.Unlock()
		if err != nil {
			return
		}
	}
}

func (g *generator) recordBroadcast(received record) error {
	g.latencies = append(g.latencies, time.Since(g.startTime)-time.Duration(received.DueTime))
	if received.Kind == kindEdit {
		return nil
	}
	pair := [2]uint32{received.Sender, received.Receiver}
	if g.lastNumbers[pair]++; received.Number != g.lastNumbers[pair] {
		return fmt.Errorf("room %d got message %d from room %d, expected %d", pair[1], received.Number, pair[0], g.lastNumbers[pair])
	}
	return nil
}

// drawRoom makes the first tenth of the rooms get about half of the frames.
func (g *generator) drawRoom() uint32 {
	fraction := g.random.Float64()
	return uint32(fraction * fraction * fraction * float64(len(g.sockets)))
}

// sendFrames sends rate frames per second at random times, whatever the latency is. Each asks for count edits or messages.
func (g *generator) sendFrames(ctx context.Context, kind recordKind, rate float64, count uint32, duration time.Duration) (total int, err error) {
	start := time.Since(g.startTime)
	for due := start; due < start+duration && err == nil; due += time.Duration(g.random.ExpFloat64() / rate * float64(time.Second)) {
		if delay := due - time.Since(g.startTime); delay > 0 {
			time.Sleep(delay)
		}
		sender := g.drawRoom()
		receiver := (sender + 1 + g.random.Uint32N(receiverCount)) % uint32(len(g.sockets))
		frame := record{DueTime: int64(due), Kind: kind, Sender: sender, Receiver: receiver, Count: count}
		err = g.sockets[sender].Write(ctx, websocket.MessageBinary, frame.encode())
		total += int(count)
	}
	return total, err
}

// startFanIn has senderCount new rooms, from the index firstSender on, each send a message to room 0.
func (g *generator) startFanIn(ctx context.Context, firstSender, senderCount uint32) error {
	const sendersPerFrame = 1000
	for offset := uint32(0); offset < senderCount; offset += sendersPerFrame {
		frame := record{
			DueTime: int64(time.Since(g.startTime)), Kind: kindFanOut, Sender: firstSender + offset, Count: min(sendersPerFrame, senderCount-offset),
		}
		if err := g.sockets[g.drawRoom()].Write(ctx, websocket.MessageBinary, frame.encode()); err != nil {
			return err
		}
	}
	return nil
}

// startCycle has the least busy room and a new one keep cycleMessageCount messages circulating for duration.
func (g *generator) startCycle(ctx context.Context, duration time.Duration) error {
	const cycleMessageCount = 5000
	frame := record{Kind: kindCycle, Receiver: math.MaxUint32, Count: cycleMessageCount, Number: uint64(time.Now().Add(duration).UnixNano())}
	return g.sockets[len(g.sockets)-1].Write(ctx, websocket.MessageBinary, frame.encode())
}

// takeLatencies waits for expectedCount broadcasts, and returns their latencies in ascending order.
func (g *generator) takeLatencies(expectedCount int) ([]time.Duration, error) {
	for deadline := time.Now().Add(arrivalTimeout); ; time.Sleep(10 * time.Millisecond) {
		g.mutex.Lock()
		latencies, failure := g.latencies, g.failure
		if len(latencies) == expectedCount {
			g.latencies = nil
		}
		g.mutex.Unlock()
		switch {
		case failure != nil:
			return nil, failure
		case len(latencies) == expectedCount:
			slices.Sort(latencies)
			return latencies, nil
		case len(latencies) > expectedCount || time.Now().After(deadline):
			return nil, fmt.Errorf("%d broadcasts arrived, expected %d", len(latencies), expectedCount)
		}
	}
}
