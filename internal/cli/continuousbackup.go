package cli

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/store/backup"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

const (
	defaultBackupRetention   = 7 * 24 * time.Hour
	continuousReportInterval = time.Minute
)

// continuousBackup has the settings of "backup --continuous", and reports its progress.
type continuousBackup struct {
	*backupCommand
	isSelected        bool
	retention         time.Duration
	monitoringAddress string

	// mutex also guards the printer.
	mutex      sync.Mutex
	progress   backup.Progress
	reportTime time.Time
}

func newClusterBackupCommand(overwriteUsage string) *cobra.Command {
	b := &continuousBackup{retention: defaultBackupRetention}
	b.backupCommand = newBackupCommand("backup PATH", "Write every room to a file, or continuously to a directory", overwriteUsage, func(c *backupCommand, args []string) error {
		switch {
		case b.isSelected:
			return b.runBackup(args[0])
		case isOnCommandLine(c.Flag("retention")) || isOnCommandLine(c.Flag("monitoring-listen")):
			return newUsageError("--retention and --monitoring-listen need --continuous")
		default:
			return runBackup(c, args)
		}
	})
	flags := b.Flags()
	flags.BoolVar(&b.isSelected, "continuous", false, "keep adding the rooms' changes to the directory PATH until interrupted")
	flags.Var(newDurationValue(&b.retention), "retention", "how far back a continuous backup can be restored")
	flags.StringVar(&b.monitoringAddress, "monitoring-listen", "", "`address` at which a continuous backup serves /metrics; \":PORT\" binds to loopback (default off)")
	// A node on the same machine listens on the shared setting.
	b.Flag("monitoring-listen").Annotations = map[string][]string{unsharedAnnotation: {"true"}}
	b.MarkFlagsMutuallyExclusive("continuous", "overwrite")
	return b.Command
}

func (b *continuousBackup) runBackup(path string) error {
	if b.retention <= 0 {
		return newUsageError("invalid --retention %s: expected a positive duration", b.retention)
	}
	target, err := parseBackupPath(b.Context(), path, b.timeout)
	if err != nil {
		return err
	}
	directory := target.GetDirectory()
	if err := b.retryDuringOutage(target.CheckDirectoryOutput); err != nil {
		return err
	}
	err = b.retryDuringOutage(func() (err error) {
		b.progress, err = backup.ReadProgress(directory)
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if b.monitoringAddress != "" {
		address, err := normalizeMonitoringAddress(b.monitoringAddress)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("--monitoring-listen: %w", err)
		}
		defer listener.Close()
		startMonitoringServer(listener, b.newMetricsHandler())
	}
	client, err := b.connectClient()
	if err != nil {
		return err
	}
	defer client.Close()
	options := backup.ContinuousOptions{Retention: b.retention, OnSave: b.reportProgress, OnFailure: b.reportFailure}
	if err := b.retryDuringOutage(func() error { return client.WriteContinuously(b.Context(), directory, options) }); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// retryDuringOutage lets the backup's start wait for its bucket, as a running backup does.
func (b *continuousBackup) retryDuringOutage(run func() error) error {
	for {
		err := run()
		if !errors.Is(err, location.ErrOutage) || b.Context().Err() != nil {
			return err
		}
		b.reportFailure(err)
	}
}

func (b *continuousBackup) getProgress() backup.Progress {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.progress
}

func (b *continuousBackup) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	addGauge := func(name, help string, getValue func(backup.Progress) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(b.getProgress()) })
	}
	addGauge("roomd_backup_lag_seconds", "Age of the oldest edit that the continuous backup may lack.",
		func(progress backup.Progress) float64 { return time.Since(progress.EndTime).Seconds() })
	addGauge("roomd_backup_size_bytes", "Size of the continuous backup.",
		func(progress backup.Progress) float64 { return float64(progress.ByteCount) })
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}

func (b *continuousBackup) reportProgress(progress backup.Progress) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.progress = progress
	size := humanize.IBytes(uint64(progress.ByteCount))
	if progress.CopiedShardCount < progress.ShardCount {
		b.printProgress("Copied %d of %d shards, in %s.", progress.CopiedShardCount, progress.ShardCount, size)
	} else if time.Since(b.reportTime) >= continuousReportInterval {
		b.reportTime = time.Now()
		if len(progress.OmittedRooms) > 0 {
			b.printProgress("The backup omits these rooms until their restore has finished or is aborted: %q.", progress.OmittedRooms)
		} else {
			b.printProgress("The backup is complete up to %s, in %s.", progress.EndTime.UTC().Format(time.RFC3339), size)
		}
	}
}

func (b *continuousBackup) reportFailure(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.printProgress("Continuing after an error: %v.", err)
}
