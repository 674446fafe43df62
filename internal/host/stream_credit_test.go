package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// endlessEndApplication has streams whose ends never finish. Each of their turns takes closeDuration.
type endlessEndApplication struct {
	*testApplication
	closeDuration time.Duration
}

func (a endlessEndApplication) NewRoom(config app.RoomConfig) app.Room {
	return endlessEndRoom{Room: a.testApplication.NewRoom(config), application: a}
}

type endlessEndRoom struct {
	app.Room
	application endlessEndApplication
}

func (r endlessEndRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	if event.Kind != app.EventStreamEnd {
		return r.Room.RunTurn(event, effects)
	}
	r.application.process.UseCPU(r.application.closeDuration)
	// The simulator cannot interrupt a batch, so the size of this write ends it.
	effects.Writes = append(effects.Writes, protocol.Write{Key: []byte("padding"), Value: make([]byte, 256<<10)})
	effects.Repeat = true
	return nil
}

func TestCreditDuringAStreamEndFollowsOnlyTheLoadOfSenders(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		closeDuration time.Duration
		hasJoins      bool
	}{
		"with joins behind the end": {closeDuration: 20 * time.Millisecond, hasJoins: true},
		"with long closes":          {closeDuration: 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			h := c.addHost(Config{})
			h.config.Application = endlessEndApplication{testApplication: h.application, closeDuration: test.closeDuration}
			editor, endingGateway := c.addGateway().join(testRoom, h), c.addGateway()
			endingGateway.join(testRoom, h).commit("compute 20")
			// A gateway's next stream ends the previous one.
			nextStream := endingGateway.newStream(testRoom)
			if test.hasJoins {
				for range 7 {
					nextStream.openSocket(1)
				}
			} else {
				nextStream.events = nil
			}
			nextStream.attachTo(h)
			sendFrames := func(frame string, duration time.Duration) (maxIntervalMilliseconds uint32) {
				const period = 20 * time.Millisecond
				for range duration / period {
					editor.send(frame)
					c.RunFor(period)
					maxIntervalMilliseconds = max(maxIntervalMilliseconds, editor.eventIntervalMilliseconds)
				}
				return maxIntervalMilliseconds
			}

			require.Zero(t, sendFrames("add", 12*time.Second), "the interval while only the end loads the room")
			require.GreaterOrEqual(t, sendFrames("compute 40", 3*time.Second), uint32(40), "the interval during an overload")
			sendFrames("add", 30*time.Second)
			require.Zero(t, editor.eventIntervalMilliseconds, "the interval after the overload")
			require.Zero(t, nextStream.watermark, "the end must still be running")
		})
	}
}

// timedInputApplication has inputs whose turns take the duration of their kind.
type timedInputApplication struct {
	*testApplication
	durations map[protocol.EventKind]time.Duration
}

func (a timedInputApplication) NewRoom(config app.RoomConfig) app.Room {
	return timedInputRoom{Room: a.testApplication.NewRoom(config), application: a}
}

type timedInputRoom struct {
	app.Room
	application timedInputApplication
}

func (r timedInputRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	err := r.Room.RunTurn(event, effects)
	if event.Kind == app.EventInput {
		duration := r.application.durations[event.Input.Kind]
		r.application.process.UseCPU(duration)
	}
	return err
}

func TestCreditExcludesOnlyTheTurnsOfCloseEvents(t *testing.T) {
	const millisecond = time.Millisecond
	closeEvent := protocol.Event{Kind: protocol.EventClose, Socket: 2}
	openEvent := protocol.Event{Kind: protocol.EventOpen, Socket: 2, Request: &protocol.Request{}}
	frameEvent := protocol.Event{Kind: protocol.EventFrame, Socket: 1, Payload: []byte("add")}
	for name, test := range map[string]struct {
		// One gateway repeats events, and keeps inFlightCount of them unanswered.
		events          []protocol.Event
		inFlightCount   int
		durations       map[protocol.EventKind]time.Duration
		isLimitExpected bool
	}{
		"slow closes": {
			events: []protocol.Event{closeEvent}, inFlightCount: 16,
			durations: map[protocol.EventKind]time.Duration{protocol.EventClose: 20 * millisecond},
		},
		"long closes": {
			events: []protocol.Event{closeEvent}, inFlightCount: 8,
			durations: map[protocol.EventKind]time.Duration{protocol.EventClose: 150 * millisecond},
		},
		"an overload with a close in every batch": {
			events: []protocol.Event{closeEvent, frameEvent}, inFlightCount: protocol.StreamWindowEvents, isLimitExpected: true,
			durations: map[protocol.EventKind]time.Duration{protocol.EventClose: millisecond, protocol.EventFrame: 2 * millisecond},
		},
		"an overload by joins between slow closes": {
			events: []protocol.Event{openEvent, closeEvent}, inFlightCount: 64, isLimitExpected: true,
			durations: map[protocol.EventKind]time.Duration{protocol.EventClose: 20 * millisecond, protocol.EventOpen: 10 * millisecond},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			h := c.addHost(Config{})
			h.config.Application = timedInputApplication{testApplication: h.application, durations: test.durations}
			editor, closingStream := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
			var maxIntervalMilliseconds uint32
			for range 400 {
				for len(closingStream.events)-int(closingStream.watermark) < test.inFlightCount {
					closingStream.events = append(closingStream.events, test.events...)
				}
				closingStream.flush()
				editor.send("add")
				c.RunFor(20 * millisecond)
				maxIntervalMilliseconds = max(maxIntervalMilliseconds, closingStream.eventIntervalMilliseconds)
				require.Zero(t, editor.eventIntervalMilliseconds, "the interval of the other gateway")
			}
			require.Greater(t, closingStream.watermark, uint64(2*test.inFlightCount))
			require.Equal(t, test.isLimitExpected, maxIntervalMilliseconds > 0, "the interval reached %d ms", maxIntervalMilliseconds)
		})
	}
}
