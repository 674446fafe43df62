package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// duplicateSignalWindow is the time within which two signals count as one. Wrappers
// such as timeout(1) signal both the process and its group.
const duplicateSignalWindow = 100 * time.Millisecond

// handleSignals calls cancel at the first SIGINT or SIGTERM, and exits at the second.
func handleSignals(cancel context.CancelCauseFunc) (stop func()) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		if first, ok := <-signals; ok {
			cancel(fmt.Errorf("received signal: %s", first))
		}
		firstTime := time.Now()
		for next := range signals {
			if time.Since(firstTime) > duplicateSignalWindow {
				os.Exit(exitSignalBase + int(next.(syscall.Signal)))
			}
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}

// discardSignal keeps a signal from ending this process. [signal.Ignore] would also
// cancel the application's own handler, and the programs that it starts would inherit that.
func discardSignal(discarded syscall.Signal) { signal.Notify(make(chan os.Signal, 1), discarded) }

// handleHangups calls onHangup at each SIGHUP, unless the process was started with that signal ignored, as by nohup(1).
func handleHangups(onHangup func()) {
	if signal.Ignored(syscall.SIGHUP) {
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			onHangup()
		}
	}()
}

// logHangups keeps a node running after SIGHUP, by which supervisors and log rotation request a reload.
func logHangups(logger *slog.Logger) {
	handleHangups(func() {
		logger.Info("ignoring SIGHUP: certificates and keys reload when their files change, and other settings need a restart")
	})
}
