package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// selectionDelay lets every machine evaluate --active-controller before the job causes a takeover.
const selectionDelay = time.Second

func (l *launcher) isActiveController(p process) bool {
	metrics, err := l.fetchMonitoringPath(p, "/metrics")
	return err == nil && parseSeries(metrics)[activeControllerSeries] == 1
}

func (l *launcher) listLocalProcesses(roles ...string) []process {
	return slices.DeleteFunc(slices.Clone(l.inventory.processes), func(p process) bool {
		return p.machine.index != l.machineIndex || !slices.Contains(roles, p.role)
	})
}

// runConcurrently runs job for every process, whether or not it fails for another.
func runConcurrently(processes []process, job func(process) error) error {
	failures := make([]error, len(processes))
	var group sync.WaitGroup
	for index, p := range processes {
		group.Go(func() {
			if err := job(p); err != nil {
				failures[index] = fmt.Errorf("%s: %w", p.getID(), err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// newProcessCommand returns a command that runs job for the local processes that its flags select.
func (l *launcher) newProcessCommand(use, description string, defaultRoles []string, job func(context.Context, process) error) *cobra.Command {
	command := l.newLocalCommand(use, description)
	roles := command.Flags().StringSlice("role", defaultRoles, "select only these `roles`")
	ids := command.Flags().StringSlice("id", nil, "select only these `IDs`, such as host-12-0")
	onlyActiveController := command.Flags().Bool("active-controller", false, "select only the controller that is active")
	timeout := command.Flags().Duration("timeout", time.Minute, "longest time to wait")
	command.RunE = func(*cobra.Command, []string) error {
		for _, role := range *roles {
			if !slices.Contains(defaultRoles, role) {
				return fmt.Errorf("--role is %q; expected one of %s", role, strings.Join(defaultRoles, ", "))
			}
		}
		for _, id := range *ids {
			if !slices.ContainsFunc(l.inventory.processes, func(p process) bool { return p.getID() == id }) {
				return fmt.Errorf("--id is %q; expected the ROLE-MACHINE-SLOT of a process in %s", id, l.inventoryPath)
			}
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		selected := slices.DeleteFunc(l.listLocalProcesses(*roles...), func(p process) bool {
			return len(*ids) > 0 && !slices.Contains(*ids, p.getID())
		})
		if *onlyActiveController {
			selected = slices.DeleteFunc(selected, func(p process) bool { return !l.isActiveController(p) })
			time.Sleep(selectionDelay)
		}
		return runConcurrently(selected, func(p process) error { return job(ctx, p) })
	}
	return command
}

func (l *launcher) newStartCommand() *cobra.Command {
	var waits bool
	command := l.newProcessCommand("start", "Start the nodes that are not running", nodeRoles, func(ctx context.Context, p process) error {
		if err := l.startNode(p); err != nil || !waits {
			return err
		}
		return l.waitUntilReady(ctx, p)
	})
	command.Flags().BoolVar(&waits, "wait", false, `wait until the nodes are ready, which requires "roomd init"`)
	return command
}

func (l *launcher) newCheckCommand() *cobra.Command {
	return l.newProcessCommand("check", "Wait until the nodes are ready, or report why they are not", nodeRoles, l.waitUntilReady)
}

func (l *launcher) newStopCommand() *cobra.Command {
	var kills bool
	command := l.newProcessCommand("stop", "Send SIGTERM to processes and wait until they exit", allRoles, func(ctx context.Context, p process) error {
		if kills {
			return l.stopProcess(ctx, p, syscall.SIGKILL)
		}
		return l.stopProcess(ctx, p, syscall.SIGTERM)
	})
	command.Flags().BoolVar(&kills, "kill", false, "send SIGKILL, which skips the handover")
	return command
}

func (l *launcher) newSignalCommand() *cobra.Command {
	var signal syscall.Signal
	command := l.newProcessCommand("signal NAME", "Send a signal, such as STOP or CONT, to processes", allRoles, func(_ context.Context, p process) error {
		return l.sendSignal(p, signal)
	})
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error {
		signal = unix.SignalNum("SIG" + strings.TrimPrefix(args[0], "SIG"))
		if signal == 0 {
			return fmt.Errorf("NAME is %q; expected a signal such as TERM, KILL, STOP or CONT", args[0])
		}
		return nil
	})
	return command
}

// startNode has no effect if p is running.
func (l *launcher) startNode(p process) error {
	if pid, err := l.findPID(p); pid != 0 || err != nil {
		return err
	}
	v := l.inventory
	args := []string{
		p.role, "--id=" + p.getID(), "--zone=" + p.machine.zone, "--machine=" + formatMachineID(p.machine.index),
		"--listen=" + v.formatAddress(p, cmp.Or(v.Listen, p.machine.address), 0),
		"--advertise=" + v.getAddress(p), "--monitoring-listen=" + v.getMonitoringAddress(p),
	}
	if p.role == roleStore {
		args = append(args, "--data-dir="+filepath.Join(l.dataDirectory, p.getID()))
	}
	return l.startProcess(p, slices.Concat(args, v.buildConnectionArgs(), v.Flags[p.role]))
}
