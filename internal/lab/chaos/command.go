package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/lab/history"
)

const (
	minDuration = warmupDuration + cooldownDuration + time.Second
	// maxDuration bounds the checker's memory, which grows with the history.
	maxDuration = time.Hour
)

type settings struct {
	seed        uint64
	duration    time.Duration
	profileName string
	faultNames  []string
	historyPath string
	isJSON      bool
}

// NewCommand returns the command "chaos".
func NewCommand() *cobra.Command {
	var s settings
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a temporary cluster under load, and verify each promise",
		Long: `Inject faults into a temporary local cluster under load, and verify each promise.

Profiles:
  combined  up to four faults at once, of every kind and on every role
  single    one fault at a time on a host, store or controller; no socket may close
  lasting   one partial partition or slow disk at a time, for 12s; no socket may close
  takeover  a host is killed, and its last output arrives after that of the new owners
  outage    hosts and controllers fail together; no open socket may pause for over 2.5s

The cluster must recover after each round of faults. A failed run keeps its logs,
data and history, and exits with status 1.`,
		Example: `  roomd chaos
  roomd chaos --profile single --duration 5m
  roomd chaos --seed 7 --faults kill,old-disk --history history.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if s.seed == 0 {
				s.seed = 1 + uint64(rand.Uint32())
			}
			return s.runCommand(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Uint64Var(&s.seed, "seed", 0, "`number` that determines the faults and the load (default random)")
	flags.DurationVar(&s.duration, "duration", time.Minute, "length of the load")
	flags.StringVar(&s.profileName, "profile", "combined", "`name` of the profile: combined, single, lasting, gateway-deploy, reconnect, takeover or outage")
	flags.StringSliceVar(&s.faultNames, "faults", nil, "use only these `kinds` of the profile's faults: "+formatKinds(faultKinds))
	flags.StringVar(&s.historyPath, "history", "", "write the history to this `file`, for \"roomd check\"")
	flags.BoolVar(&s.isJSON, "json", false, "print JSON instead of tables")
	return command
}

func (s *settings) runCommand(ctx context.Context, stdout, stderr io.Writer) error {
	if s.duration < minDuration || s.duration > maxDuration {
		return fmt.Errorf("--duration is %v, expected %v to %v", s.duration, minDuration, maxDuration)
	}
	p, err := resolveProfile(s.profileName, s.faultNames)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "roomd-chaos-")
	if err != nil {
		return err
	}
	r := &run{seed: s.seed, duration: s.duration, profile: p, progress: stderr, result: result{Seed: s.seed, Profile: s.profileName}}
	if err = s.executeWithHistory(ctx, r, directory); err == nil {
		err = s.writeResult(stdout, &r.result)
	}
	if hasLogs := r.cluster != nil; err != nil && hasLogs && ctx.Err() == nil {
		return fmt.Errorf("%w\nseed %d failed; its logs and data remain in %s", err, s.seed, directory)
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func (s *settings) executeWithHistory(ctx context.Context, r *run, directory string) error {
	binary, err := os.Executable()
	if err := errors.Join(err, os.Setenv(probeVariable, "1")); err != nil {
		return err
	}
	file, err := os.Create(cmp.Or(s.historyPath, filepath.Join(directory, "history.jsonl")))
	if err != nil {
		return fmt.Errorf("--history: %w", err)
	}
	r.historyWriter = history.NewWriter(file)
	fmt.Fprintf(r.progress, "seed %d: starting a cluster in %s\n", s.seed, directory)
	return errors.Join(r.executeRounds(ctx, binary, directory), r.historyWriter.Flush(), file.Close())
}

// writeResult returns the run's failures along with any of its own.
func (s *settings) writeResult(output io.Writer, r *result) (err error) {
	if s.isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(r)
	} else {
		_, err = io.WriteString(output, r.String())
	}
	if len(r.Failures) > 0 {
		err = errors.Join(err, errors.New(strings.Join(r.Failures, "\n")))
	}
	return err
}
