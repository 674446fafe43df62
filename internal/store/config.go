package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// The values that a [Config] takes for its zero fields.
const (
	DefaultCacheBytes         = 128 << 20
	DefaultCheckpointBytes    = 32 << 20
	DefaultCheckpointInterval = 30 * time.Second
	DefaultDiskReserveBytes   = 512 << 20
	DefaultActivationRate     = 1000
	DefaultPruneInterval      = 10 * time.Minute
)

// Config configures a [Store]. Zero tuning values mean defaults.
type Config struct {
	node.Config
	// FS holds DataDir. Nil means the operating system's file system.
	FS vfs.FS
	// DataDir is created if it is missing.
	DataDir string
	// Memory outlives the process. Nil means the operating system's shared memory.
	Memory continuity.Memory
	// StateDirectory, in FS, has the evidence that must outlive a reboot and must not be restored with DataDir. It may be empty.
	StateDirectory string

	// CacheBytes bounds the cache of room headers, and separately the cache of stored blocks.
	CacheBytes int
	// CheckpointBytes is the memory of recent changes that starts a checkpoint.
	CheckpointBytes int
	// CheckpointInterval is the longest time before a change starts a checkpoint.
	CheckpointInterval time.Duration
	// PurgeInterval separates the removals of deleted values from all files. The default is 24 hours.
	PurgeInterval time.Duration
	// LogSegmentBytes is the size at which the log starts another file.
	LogSegmentBytes int
	// DiskReserveBytes is the free space below which the store refuses writes. The
	// default is at most a quarter of the file system.
	DiskReserveBytes int
	// ActivationRate bounds the rooms per second that the store asks hosts to activate.
	ActivationRate int
	// PruneInterval is how long a room that stores nothing has no owner before it is removed, with its closed sessions.
	PruneInterval time.Duration
}

func (c *Config) validate() error {
	if c.DataDir == "" {
		return errors.New("store: DataDir is empty")
	}
	return errors.Join(
		checkNotNegative("CacheBytes", c.CacheBytes),
		checkNotNegative("CheckpointBytes", c.CheckpointBytes),
		checkNotNegative("CheckpointInterval", c.CheckpointInterval),
		checkNotNegative("PurgeInterval", c.PurgeInterval),
		checkNotNegative("LogSegmentBytes", c.LogSegmentBytes),
		checkNotNegative("DiskReserveBytes", c.DiskReserveBytes),
		checkNotNegative("ActivationRate", c.ActivationRate),
		checkNotNegative("PruneInterval", c.PruneInterval),
	)
}

func checkNotNegative[T int | time.Duration](name string, value T) error {
	if value < 0 {
		return fmt.Errorf("store: %s is %v, but must not be negative", name, value)
	}
	return nil
}

func (c *Config) setDefaults() {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.CacheBytes = cmp.Or(c.CacheBytes, DefaultCacheBytes)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, DefaultCheckpointBytes)
	c.CheckpointInterval = cmp.Or(c.CheckpointInterval, DefaultCheckpointInterval)
	c.PurgeInterval = cmp.Or(c.PurgeInterval, 24*time.Hour)
	c.ActivationRate = cmp.Or(c.ActivationRate, DefaultActivationRate)
	c.PruneInterval = cmp.Or(c.PruneInterval, DefaultPruneInterval)
}
