package host

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/host/movetrace"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Config configures a host. A zero tuning value selects that of [DefaultConfig].
type Config struct {
	node.Config
	// Application provides the room types.
	Application app.Application

	// IdleTimeout is how long a room stays in memory without an event. It then
	// hibernates, or is released if it has no sockets.
	IdleTimeout time.Duration
	// TurnTimeout is how long a turn may compute or block without finishing or loading. Waiting for a CPU does not count.
	TurnTimeout time.Duration
	// ShutdownTimeout is how long Shutdown waits while no room leaves, for example
	// because there is no other host.
	ShutdownTimeout time.Duration
	// TaskDrainTimeout is how long, from its start, a drain or a rollout lets running tasks finish before it moves their rooms.
	TaskDrainTimeout time.Duration
	// PresenceDelay is how long presence waits to share a write to a gateway, even after a pause and without CPU pressure.
	// It saves packets between nodes. It is zero by default, because it delays the first value that
	// others see of a cursor. Set it where the network limits packets; see journal/presence-delay.md.
	PresenceDelay time.Duration

	// MaxRooms bounds the owned rooms, hibernated ones included.
	MaxRooms int
	// MaxCacheBytes bounds the cached state of all rooms. Above it, the least
	// recently used rooms hibernate.
	MaxCacheBytes int
	// MaxOutboxBytes bounds the output that one room keeps in memory for gateways that have
	// not acknowledged it. The store keeps more: see spill. The default is also the maximum.
	MaxOutboxBytes int
	// MaxBlobBytes bounds the large sends that gateways have not read yet.
	MaxBlobBytes int

	// MoveRate is the most moves per second that a drain or shedding starts.
	MoveRate int
	// IsCanary makes the host take only the rooms that a rollout assigns to its build, until that rollout has finished.
	IsCanary bool

	// MeasureUsage returns the process's use of resources since the previous call. It
	// runs off the loop, once per second. If it is nil, the host is never asked to shed.
	MeasureUsage func() Usage
	// RequestExit is called once if the process should be replaced, because code that
	// timed out is still running. The receiver should call Shutdown and exit with an
	// error. It may be nil.
	RequestExit func(reason error)
	// SetIsolatedRooms tells Application which rooms must not run in this process, and
	// whether each is confirmed. It may be nil.
	SetIsolatedRooms func(isConfirmed map[protocol.RoomID]bool)
	// SetRecentSuspects precedes each call of SetIsolatedRooms. It names the rooms with
	// [protocol.EvidenceRecentTurn]. It may be nil.
	SetRecentSuspects func(isRecentSuspect map[protocol.RoomID]bool)
	// RecordHeartbeat shows the host's monitor that the loop runs, and under which incarnation. It may be nil.
	RecordHeartbeat func(protocol.Incarnation)
	// TraceMove receives the times at which rooms stop and resume. It must not block, and may be nil.
	TraceMove func(movetrace.Record)
}

// maxOutboxBytes keeps the reply to an OpAcquire, which also holds the outputs of
// the commits that were in flight, below protocol.MaxMessageSize.
const maxOutboxBytes = 8 << 20

// DefaultConfig returns the default of every tuning value.
func DefaultConfig() Config {
	return Config{
		IdleTimeout:      10 * time.Second,
		TurnTimeout:      5 * time.Second,
		ShutdownTimeout:  25 * time.Second,
		TaskDrainTimeout: time.Minute,
		MaxRooms:         1_000_000,
		MaxCacheBytes:    2 << 30,
		MaxOutboxBytes:   maxOutboxBytes,
		MaxBlobBytes:     1 << 30,
		MoveRate:         6000,
	}
}

func (c *Config) applyDefaults() error {
	defaults := DefaultConfig()
	c.Logger = cmp.Or(c.Logger, slog.Default())
	switch {
	case c.Application == nil:
		return errors.New("host: Application is nil")
	case c.PresenceDelay < 0 || c.PresenceDelay > protocol.MaxPresenceDelay:
		return fmt.Errorf("host: PresenceDelay is %v; expected 0 to %v", c.PresenceDelay, protocol.MaxPresenceDelay)
	case c.MaxOutboxBytes > maxOutboxBytes:
		return fmt.Errorf("host: MaxOutboxBytes is %d, above the maximum of %d", c.MaxOutboxBytes, maxOutboxBytes)
	}
	return errors.Join(
		node.ApplyDefault("IdleTimeout", &c.IdleTimeout, defaults.IdleTimeout),
		node.ApplyDefault("TurnTimeout", &c.TurnTimeout, defaults.TurnTimeout),
		node.ApplyDefault("ShutdownTimeout", &c.ShutdownTimeout, defaults.ShutdownTimeout),
		node.ApplyDefault("TaskDrainTimeout", &c.TaskDrainTimeout, defaults.TaskDrainTimeout),
		node.ApplyDefault("MaxRooms", &c.MaxRooms, defaults.MaxRooms),
		node.ApplyDefault("MaxCacheBytes", &c.MaxCacheBytes, defaults.MaxCacheBytes),
		node.ApplyDefault("MaxOutboxBytes", &c.MaxOutboxBytes, defaults.MaxOutboxBytes),
		node.ApplyDefault("MaxBlobBytes", &c.MaxBlobBytes, defaults.MaxBlobBytes),
		node.ApplyDefault("MoveRate", &c.MoveRate, defaults.MoveRate),
	)
}
