package cli

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/gcpacer"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/gateway"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/host/movetrace"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// coresPerGatewayLoop keeps the default loop count low: each loop has its own link
// to every host, so more loops make smaller batches.
const coresPerGatewayLoop = 4

func newGatewayCommand() *cobra.Command {
	config := gateway.DefaultConfig()
	c := newNodeCommand(protocol.RoleGateway, "Run a gateway, which holds the clients' sockets", &config.Config)
	var access clientAccessSettings
	access.addFlags(c.Command)
	c.start = func(loops []env.Loop) (node.Node, error) {
		if err := access.completeConfig(c.Context(), c.settings.watcher, &config); err != nil {
			return nil, err
		}
		if c.handover.owner != nil {
			config.Listen = c.handover.listenForClients
		}
		return gateway.Start(loops, config)
	}
	c.loopCount = max(runtime.GOMAXPROCS(0)/coresPerGatewayLoop, 1)
	c.gcLimits = gcpacer.CompactLimits
	flags := c.Flags()
	flags.Var(newCountValue(&c.loopCount), "loops", "number of event loops, each of which uses up to one core")
	flags.BoolVar(&c.batchesSends, "io-uring", true, "batch socket writes through io_uring, where Linux permits it")
	flags.Var(newSizeValue(&config.MaxFrameSize), "max-frame-size", "largest message or HTTP body from a client, unless its room type sets MaxMessageSize")
	flags.Var(newCountValue(&config.MaxFrameRate), "max-frame-rate", "frames per second above which a socket is read more slowly")
	flags.Var(newCountValue(&config.MaxSockets), "max-sockets", "most client connections (default 90% of the descriptor limit)")
	flags.Var(newCountValue(&config.MaxRoomSockets), "max-room-sockets", "most sockets of one room on this gateway")
	flags.Var(newCountValue(&config.MaxAddressSockets), "max-address-sockets",
		"most sockets of one room on this gateway from one address or IPv6 /64 (default a quarter of --max-room-sockets, for public addresses only)")
	flags.UintVar(&config.MaxSubjectSockets, "max-subject-sockets", 0, "most sockets of one token subject on this gateway; 0 means unlimited")
	flags.Var(newCountValue(&config.MaxJoinRate), "max-join-rate", "most upgrades per second")
	flags.Var(newCountValue(&config.MaxPendingJoins), "max-pending-joins", "most upgrades whose open event has not committed")
	flags.Var(newCountValue(&config.MaxHandshakeRate), "max-handshake-rate", "most TLS handshakes per second")
	flags.Var(newCountValue(&config.MaxPendingHandshakes), "max-pending-handshakes", "connections without a complete request header above which the oldest is reset")
	flags.Var(newSizeValue(&config.SocketInputLimit), "socket-input-limit", "uncommitted input of one socket at which reading stops")
	flags.Var(newSizeValue(&config.RoomInputLimit), "room-input-limit", "uncommitted input of one room at which reading stops; its gateways get equal shares")
	flags.Var(newSizeValue(&config.InputLimit), "input-limit", "total uncommitted input at which reading stops")
	flags.Var(newSizeValue(&config.RoomReassemblyLimit), "room-reassembly-limit", "partial messages of one room at which reading stops")
	flags.Var(newSizeValue(&config.ReassemblyLimit), "reassembly-limit", "total partial messages at which reading stops")
	flags.Var(newSizeValue(&config.LargeMessageLimit), "large-message-limit", "total messages above --max-frame-size, partial or uncommitted, at which further ones wait")
	flags.Var(newSizeValue(&config.SocketOutputLimit), "socket-output-limit", "queued output of one socket at which it is closed")
	flags.Var(newSizeValue(&config.RoomOutputLimit), "room-output-limit", "queued output of one room at which slow readers are closed")
	flags.Var(newSizeValue(&config.OutputLimit), "output-limit", "total queued output at which slow readers are closed")
	flags.Var(newDurationValue(&config.HandshakeTimeout), "handshake-timeout", "time limit for the PROXY header, the TLS handshake and a request header together")
	flags.Var(newDurationValue(&config.KeepAliveTimeout), "keep-alive-timeout", "time after which an idle HTTP connection closes; keep it above the idle timeout of any proxy")
	flags.Var(newDurationValue(&config.PeerTimeout), "peer-timeout", "silence after which a client is closed; it is pinged after half of it")
	flags.Var(newDurationValue(&config.DrainDuration), "drain-duration",
		"time over which SIGTERM spreads the closes of sockets (default 1s per 1,000 sockets, at most 15s), "+
			"or for which a gateway keeps its sockets after a handover (default 10m)")
	flags.StringVar(&c.handover.directory, "handover-dir", "",
		"private `directory` through which a new gateway process on this machine takes over the listeners of the running one (default off)")
	flags.BoolVar(&config.Compression, "compression", false,
		"accept offers of permessage-deflate; unsafe if a message mixes secrets with other users' text")
	flags.Var(newDurationValue(&config.FanoutDelay), "fanout-delay", "time for which a busy room's output may wait, so that its packets delay other rooms less; at most 1s")
	return c.Command
}

func newHostCommand(application app.Application) *cobra.Command {
	config := host.DefaultConfig()
	c := newNodeCommand(protocol.RoleHost, "Run a host, which executes rooms", &config.Config)
	c.gcLimits = gcpacer.ThroughputLimits
	config.Application = application
	config.RequestExit = func(reason error) { c.exitRequests <- reason }
	processes := addHostProcesses(c, &config)
	c.start = func(loops []env.Loop) (node.Node, error) { return processes.startHost(loops[0]) }
	flags := c.Flags()
	flags.Var(newDurationValue(&config.IdleTimeout), "idle-timeout", "time without an event after which a room leaves memory")
	flags.Var(newDurationValue(&config.TurnTimeout), "turn-timeout", "time limit for one handler")
	flags.Var(newDurationValue(&config.ShutdownTimeout), "shutdown-timeout", "time without progress after which the drain of SIGTERM fails")
	flags.DurationVar(&config.PresenceDelay, "presence-delay", 0,
		"time for which any presence may wait to share a packet to a gateway, at most 50ms; that of a moving cursor waits up to 30ms even at 0")
	flags.Var(newDurationValue(&config.TaskDrainTimeout), "task-drain-timeout", "longest time for which a drain or a rollout lets running tasks finish")
	flags.Var(newCountValue(&config.MaxRooms), "max-rooms", "most rooms, including hibernated ones")
	flags.Var(newSizeValue(&config.MaxOutboxBytes), "max-outbox-bytes", "output that one room keeps in memory for gateways that are behind; the store keeps four times as much")
	flags.Var(newCountValue(&config.MoveRate), "move-rate", "most moves per second")
	flags.BoolVar(&config.IsCanary, "canary", false, "take only the rooms that \"rollout start\" assigns to this build, until \"rollout finish\"")
	addMoveTraceFlag(c.Command, &config)
	return c.Command
}

// addMoveTraceFlag adds the hidden flag with which "bench" finds the edits that met a move.
func addMoveTraceFlag(command *cobra.Command, config *host.Config) {
	path := command.Flags().String(movetrace.Flag, "", "local `file` to which the times of moves are appended")
	command.Flag(movetrace.Flag).Hidden = true
	runHost := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if *path == "" {
			return runHost(command, args)
		}
		trace, err := movetrace.NewWriter(*path)
		if err != nil {
			return fmt.Errorf("--%s: %w", movetrace.Flag, err)
		}
		config.TraceMove = trace.AddRecord
		return errors.Join(runHost(command, args), trace.Flush())
	}
}

func newStoreCommand() *cobra.Command {
	config := store.Config{
		CacheBytes:         store.DefaultCacheBytes,
		CheckpointBytes:    store.DefaultCheckpointBytes,
		CheckpointInterval: store.DefaultCheckpointInterval,
		ActivationRate:     store.DefaultActivationRate,
		PruneInterval:      store.DefaultPruneInterval,
	}
	c := newNodeCommand(protocol.RoleStore, "Run a store, which replicates room state on disk", &config.Config)
	c.start = func(loops []env.Loop) (node.Node, error) {
		if config.DataDir == "" {
			return nil, newUsageError("--data-dir is required")
		}
		if c.faults != nil {
			config.FS = c.faults.WrapFS(vfs.Default)
		}
		config.StateDirectory = store.FindStateDirectory()
		return store.Start(loops[0], config)
	}
	flags := c.Flags()
	flags.StringVar(&config.DataDir, "data-dir", "", "`directory` of this store's data (required)")
	flags.Var(newSizeValue(&config.CacheBytes), "cache-bytes", "size of the room header cache, and of the block cache")
	flags.Var(newSizeValue(&config.CheckpointBytes), "checkpoint-bytes", "memory of recent changes that starts a checkpoint")
	flags.Var(newDurationValue(&config.CheckpointInterval), "checkpoint-interval", "longest time from a change to a checkpoint")
	flags.Var(newSizeValue(&config.DiskReserveBytes), "disk-reserve-bytes",
		"free space below which writes other than deletes are refused (default "+formatSize(store.DefaultDiskReserveBytes)+", or a quarter of a small disk)")
	flags.Var(newCountValue(&config.ActivationRate), "activation-rate", "most rooms per second that alarms and lost hosts activate")
	flags.Var(newDurationValue(&config.PruneInterval), "prune-interval", "least time for which a room that stores nothing is kept, with its closed sessions")
	return c.Command
}

func newControllerCommand() *cobra.Command {
	config := controller.DefaultConfig()
	c := newNodeCommand(protocol.RoleController, "Run a controller, which tracks membership and places shards", &config.Config)
	c.start = func(loops []env.Loop) (_ node.Node, err error) {
		if config.DataDir == "" {
			if config.DataDir, err = findControllerDirectory(&config.Config); err != nil {
				return nil, err
			}
		}
		return controller.Start(loops[0], config)
	}
	flags := c.Flags()
	flags.StringVar(&config.DataDir, "data-dir", "",
		"`directory` of this controller's record (default one in $XDG_STATE_HOME/roomd for this ID, address and working directory)")
	flags.Var(newDurationValue(&config.HostTimeout), "host-timeout", "silence after which a host's rooms go to other hosts")
	flags.Var(newDurationValue(&config.GatewayTimeout), "gateway-timeout", "silence after which a gateway's sockets count as closed")
	flags.Var(newDurationValue(&config.StoreReplaceDelay), "store-replace-delay", "silence after which a store's replicas are rebuilt elsewhere")
	flags.BoolVar(&config.DisableLoadShedding, "disable-load-shedding", false, "never move rooms to balance load")
	return c.Command
}
