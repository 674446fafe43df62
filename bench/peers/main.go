// Command peers measures roomd and comparable systems alternately, on the same cores,
// with the same load generator and checks. run.sh installs the systems and starts it.
//
// Each step starts new servers on new data. docs/performance.md has the results, and
// what each system guarantees.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"
)

var (
	serverCPUs       = flag.String("server-cpus", "0-3", "the CPU `list` that all processes of a system share")
	roundCount       = flag.Int("rounds", 3, "how many times each figure is measured")
	stepDuration     = flag.Duration("duration", 30*time.Second, "how long each rate is measured")
	systemNames      = flag.String("systems", joinNames(allSystems), "the systems to compare")
	measurementNames = flag.String("measurements", joinNames(allMeasurements), "the figures to measure")
	baselinePath     = flag.String("baseline", "roomd", "the roomd `executable` of the system \"baseline\", such as an earlier release")
	fixedRate        = flag.Float64("rate", 0, "try only this many edits/s instead of searching")
	stealShare       = flag.Float64("steal", 0, "the `share` of their CPU time that the servers lose in bursts during the load")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	debug.SetGCPercent(300) // the generator's collections would show as latency
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := compareSystems(ctx, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func compareSystems(ctx context.Context, output io.Writer) error {
	if !(*stealShare >= 0 && *stealShare < 1) {
		return fmt.Errorf("-steal is %v, expected at least 0 and below 1", *stealShare)
	}
	systems, err := selectByName("-systems", *systemNames, allSystems)
	if err != nil {
		return err
	}
	measurements, err := selectByName("-measurements", *measurementNames, allMeasurements)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for _, m := range measurements {
		figures := make([][]string, len(systems))
		for range *roundCount {
			for index, s := range systems {
				figure, err := m.measure(ctx, s)
				if err != nil {
					return fmt.Errorf("%s of %s: %w", m, s, err)
				}
				figures[index] = append(figures[index], fmt.Sprintf(m.format, figure))
			}
		}
		fmt.Fprintf(table, "%s, by round\n", m.title)
		for index, s := range systems {
			fmt.Fprintf(table, "\t%s\t%s\n", s, strings.Join(figures[index], "\t"))
		}
	}
	return nil
}

func joinNames[T fmt.Stringer](items []T) string {
	var names []string
	for _, item := range items {
		names = append(names, item.String())
	}
	return strings.Join(names, ",")
}

func selectByName[T fmt.Stringer](flagName, names string, items []T) (selected []T, err error) {
	for name := range strings.SplitSeq(names, ",") {
		index := slices.IndexFunc(items, func(item T) bool { return item.String() == name })
		if index < 0 {
			return nil, fmt.Errorf("%s has %q, expected any of %s", flagName, name, joinNames(items))
		}
		selected = append(selected, items[index])
	}
	return selected, nil
}
