// Package faultfile injects disk and clock faults into a real node, without root.
//
// A node that was started with the hidden flag --fault-file polls that local file,
// and applies its settings to its file system and its wall clock. Nothing on the
// network can enable a fault, and a node without the flag runs none of this code.
package faultfile

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// Flag is the name of the node flag that has the file's path.
const Flag = "fault-file"

const pollInterval = 20 * time.Millisecond

// Settings is the content of a fault file. The zero value, or a missing file, injects nothing.
type Settings struct {
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration `json:"clock_offset_ns,omitempty"`
	// SyncDelay is added to every sync. Lowering it also shortens the syncs in progress.
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// IsDiskFull reports no free space, and fails each operation that needs some with ENOSPC.
	IsDiskFull bool `json:"disk_full,omitempty"`
	// FreeBytes, unless it is zero, is reported as the free space. No operation fails.
	FreeBytes uint64 `json:"free_bytes,omitempty"`
	// NoSpacePrefix fails those operations only for the files whose name starts with
	// it, as if another program had filled the disk at that moment.
	NoSpacePrefix string `json:"no_space_prefix,omitempty"`
	// UnreadableSuffix fails reads of the files whose name ends with it, with EIO.
	UnreadableSuffix string `json:"unreadable_suffix,omitempty"`
}

// Write replaces the file at path atomically. It does not sync, which would delay the fault.
func Write(path string, settings Settings) error {
	content, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Injector applies the latest settings of one file.
type Injector struct{ settings atomic.Pointer[Settings] }

// Watch returns an injector that follows the file at path until the process exits.
func Watch(path string, logger *slog.Logger) *Injector {
	injector := &Injector{}
	injector.loadSettings(path, logger)
	go func() {
		for range time.Tick(pollInterval) {
			injector.loadSettings(path, logger)
		}
	}()
	return injector
}

func (i *Injector) loadSettings(path string, logger *slog.Logger) {
	var settings Settings
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &settings)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot read the fault file", "path", path, "error", err)
	}
	i.settings.Store(&settings)
}

// WrapLoop returns loop with the injected clock offset.
func (i *Injector) WrapLoop(loop env.Loop) env.Loop { return &faultyLoop{loop, i} }

type faultyLoop struct {
	env.Loop
	injector *Injector
}

func (l *faultyLoop) WallTime() time.Time {
	return l.Loop.WallTime().Add(l.injector.settings.Load().ClockOffset)
}
