package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
)

const resultExtension = ".result.json"

func addStartTimeFlag(command *cobra.Command) *int64 {
	seconds := command.Flags().Int64("start-at", 0, "Unix time in `seconds`, the same on every machine (required)")
	cobra.CheckErr(command.MarkFlagRequired("start-at"))
	return seconds
}

func (l *launcher) newBenchCommand() *cobra.Command {
	command := l.newLocalCommand("bench --start-at TIME [-- BENCH_FLAG...]", `Start this machine's "roomd bench" generators`)
	command.Args = cobra.ArbitraryArgs
	startSeconds := addStartTimeFlag(command)
	cutZone := command.Flags().String("cut-zone", "", "measure separately the sockets with neither end in this `zone`")
	command.RunE = func(_ *cobra.Command, benchArgs []string) error {
		generators := l.inventory.listByRole(roleGenerator)
		return runConcurrently(l.listLocalProcesses(roleGenerator), func(p process) error {
			// The result of an earlier run must not be merged into this one.
			resultPath := l.getOutputPath(p, resultExtension)
			if err := os.RemoveAll(resultPath); err != nil {
				return err
			}
			args := []string{
				"bench", "--gateways=" + l.inventory.formatGateways(), "--start-at=" + strconv.FormatInt(*startSeconds, 10),
				"--count=" + strconv.Itoa(len(generators)), "--index=" + strconv.Itoa(slices.Index(generators, p)), "--result=" + resultPath,
			}
			if *cutZone != "" && p.machine.zone != *cutZone {
				args = append(args, "--unaffected-gateways="+l.inventory.formatGatewaysOutside(*cutZone))
			}
			return l.startProcess(p, slices.Concat(args, l.inventory.Flags[roleGenerator], benchArgs))
		})
	}
	return command
}

func (l *launcher) newWaitCommand() *cobra.Command {
	return l.newProcessCommand("wait", "Wait until the generators have written their results", []string{roleGenerator}, func(ctx context.Context, p process) error {
		if err := l.waitForExit(ctx, p); err != nil {
			return err
		}
		if _, err := os.Stat(l.getOutputPath(p, resultExtension)); err != nil {
			return fmt.Errorf("the generator wrote no result; its log ends with: %s", l.readLogTail(p))
		}
		return nil
	})
}
