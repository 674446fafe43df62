package cli

import (
	"io"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/cli/logqueue"
)

// getStandardError replaces os.Stderr for log lines and child processes.
var getStandardError = sync.OnceValue(func() *os.File { return logqueue.GuardDescriptor(os.Stderr) })

// startLogQueue makes command independent of the readers of its output: its standard error becomes a queue, and
// a write to a closed pipe fails instead of ending the process. Only commands that serve use it. The others
// should block and end with their reader, as in "roomd list | head".
func startLogQueue(command *cobra.Command, newLogger func(io.Writer) *slog.Logger) *logqueue.Writer {
	discardSignal(syscall.SIGPIPE)
	output := command.ErrOrStderr()
	if output == os.Stderr {
		output = getStandardError()
	}
	queue := logqueue.NewWriter(output, newLogger)
	command.SetErr(queue)
	return queue
}

// flushLogQueue has no effect on a command that has not called startLogQueue.
func flushLogQueue(command *cobra.Command) {
	if queue, isQueue := command.ErrOrStderr().(*logqueue.Writer); isQueue {
		queue.Flush()
	}
}

func registerLogMetrics(registry prometheus.Registerer, queue *logqueue.Writer) {
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "roomd_node_dropped_log_lines_total", Help: "Log lines that were lost because standard error was blocked or failed.",
	}, func() float64 { return float64(queue.GetDroppedCount()) })
}
