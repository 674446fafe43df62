package replication

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// Config configures a [Node]. Zero tuning values mean defaults.
type Config struct {
	// Endpoint dials the other stores, and supplies the loop and the node's ID.
	Endpoint *link.Endpoint
	// AdvertiseAddress is where this node accepts links. Its peers prefer it to their view's.
	AdvertiseAddress string
	// FS and Directory locate the log. The directory is created if it is missing.
	FS        vfs.FS
	Directory string
	// Memory lets the next process prove that the log is complete. It may be nil.
	Memory continuity.Memory
	// Witnesses are the addresses of all controllers. Their answers go to [Node.OnAttestation].
	// A quorum that restarts without proof waits for a majority of them.
	Witnesses []string
	// OnGrowth, unless it is nil, receives a commit of each shard that has grown from a sole voter on this node below
	// [protocol.Format6], and then nil once the controllers have synced those. The caller stores its last argument
	// apart from the disk, and passes that to the next process as KnownCommits.
	OnGrowth     func(protocol.CommitPositions)
	KnownCommits protocol.CommitPositions

	StateMachine StateMachine
	// VerifyState, unless it is nil, reads all stored state, passes any corruption to [Node.SetStateCorrupt], and then calls done.
	VerifyState func(done func())
	// Positions lists the durable position of each shard in StateMachine. If the
	// state machine has lost its data, the list is empty and the peers restore it.
	Positions []Position

	Logger  *slog.Logger
	Metrics prometheus.Registerer

	// SegmentSize is the size in bytes at which the log starts another file. The default is 8 MiB.
	SegmentSize int
	// CheckpointBytes is the amount of log in bytes that triggers a checkpoint. Up to eight times
	// that amount is kept in memory for replicas that lag. The default is 64 MiB.
	CheckpointBytes int
}

func (c *Config) applyDefaults() error {
	if c.SegmentSize < 0 || c.CheckpointBytes < 0 {
		return fmt.Errorf("replication: SegmentSize (%d) and CheckpointBytes (%d) must not be negative", c.SegmentSize, c.CheckpointBytes)
	}
	if c.OnGrowth == nil {
		c.OnGrowth = func(protocol.CommitPositions) {}
	}
	if c.VerifyState == nil {
		c.VerifyState = func(done func()) { done() }
	}
	c.SegmentSize = cmp.Or(c.SegmentSize, 8<<20)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, 64<<20)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	return nil
}

// tick is the node's unit of time. Counting ticks, unlike reading the clock, does not
// make a process that was itself paused blame its peers or its disk.
type tick int64

func (t tick) toDuration() time.Duration { return time.Duration(t) * tickInterval }

const (
	tickInterval = 50 * time.Millisecond
	// firstTick is late enough that every timeout since tick zero has expired.
	firstTick tick = 1 << 20

	// resendInterval is how long a reply may take before a heartbeat, a query, a campaign or a dial is repeated.
	resendInterval tick = 3
	// peerTimeout is how long a peer may be silent or lag before the others proceed without it.
	peerTimeout tick = 8
	// quorumTimeout is the silence of a quorum after which a leader steps down.
	quorumTimeout tick = 10
	// retryInterval follows a failed checkpoint, deletion or leadership transfer.
	retryInterval tick = 20
	// stallTimeout is the duration of one log write at which the disk counts as stalled.
	stallTimeout tick = 20
	// progressTimeout is the duration of one log write at which the store no longer counts toward the quorum that a corrupt
	// peer needs for its repair. It is below the time for which that peer must be redundant.
	progressTimeout = 4 * stallTimeout
	// maxSampleAge is how long after its query a report counts toward the redundancy of a corrupt store.
	maxSampleAge tick = 40
	// checkpointInterval bounds how long the log keeps records that changed no state.
	checkpointInterval tick = 1200
	// snapshotTimeout bounds the wait for one reply of a snapshot's receiver, and the delay of the next attempt.
	snapshotTimeout tick = 1200

	// transferTimeout lets the target catch up, and then campaign.
	transferTimeout = 2 * resendInterval
	// sharingTimeout replaces transferTimeout between two stores that are out of service.
	sharingTimeout = 3 * retryInterval
	// handoverTimeout allows three attempts to transfer a leadership.
	handoverTimeout = 3 * retryInterval
)

// Limits on memory. Sizes are in bytes.
const (
	maxAppendSize       = 1 << 20  // per message, unless one entry is larger
	maxInflightMessages = 256      // per follower
	maxInflightBytes    = 8 << 20  // per follower
	maxUncommittedBytes = 32 << 20 // per shard
	maxProposalCount    = 1 << 16  // per shard
	maxReadCount        = 1 << 16  // per shard
	maxLinkBacklog      = 32 << 20 // per peer
	maxUnsyncedBytes    = 64 << 20
	// maxCheckpointBacklog is how far the log may grow beyond Config.CheckpointBytes.
	maxCheckpointBacklog = 256 << 20

	// retainedCheckpointCount is the multiple of Config.CheckpointBytes that is kept for replicas
	// that lag. After a short partition they would otherwise all need snapshots at once.
	retainedCheckpointCount = 8

	maxSnapshotCount        = 4 // in each direction
	maxSnapshotCountPerPeer = 2
)
