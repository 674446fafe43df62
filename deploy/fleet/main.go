// Fleet runs roomd on a set of machines that an inventory file describes.
//
// Every machine has the same inventory and is told its own index. An invocation
// does one job on the local machine and exits; ssh or any other tool can run it
// everywhere. Machines coordinate through the times in the flags and the cluster's status.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"
)

// launcher holds the flags that all jobs share.
type launcher struct {
	inventoryPath, binary          string
	dataDirectory, outputDirectory string
	machineIndex                   int
	inventory                      *inventory
	timetablePath                  string
	variables                      map[string]string
}

func main() {
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	l := &launcher{}
	root := &cobra.Command{Use: "fleet", Short: "Run this machine's part of a roomd fleet", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	flags := root.PersistentFlags()
	flags.StringVar(&l.inventoryPath, "inventory", "inventory.yaml", "inventory `file`")
	flags.IntVar(&l.machineIndex, "machine", -1, "`index` of this machine in the inventory")
	flags.StringVar(&l.binary, "binary", "bin/roomd", "`path` of the roomd executable")
	flags.StringVar(&l.dataDirectory, "data-dir", ".roomd/fleet/data", "`directory` of the data of the stores and controllers")
	flags.StringVar(&l.outputDirectory, "output-dir", ".roomd/fleet/output", "`directory` of logs, PID files, results and snapshots")
	flags.StringVar(&l.timetablePath, "timetable", "timetable.yaml", "timetable `file`")
	flags.StringToStringVar(&l.variables, "set", nil, "`NAME=VALUE` pairs that override the timetable's variables")
	root.AddCommand(
		l.newRunCommand(), l.newFaultsCommand(), l.newPackCommand(), l.newReportCommand(), l.newCheckNetworkCommand(),
		l.newStartCommand(), l.newStopCommand(), l.newSignalCommand(), l.newCheckCommand(),
		l.newBenchCommand(), l.newWaitCommand(), l.newRollingRestartCommand(),
		l.newPrintCommand(), l.newAdminCommand(), l.newSnapshotCommand(), l.newProbeCommand(), newSummarizeCommand(),
	)
	return root
}

func (l *launcher) loadInventory(*cobra.Command, []string) (err error) {
	l.inventory, err = readInventory(l.inventoryPath)
	return err
}

// newLocalCommand returns a command that requires --machine.
func (l *launcher) newLocalCommand(use, description string) *cobra.Command {
	return &cobra.Command{Use: use, Short: description, Args: cobra.NoArgs, PreRunE: func(command *cobra.Command, args []string) error {
		if err := l.loadInventory(command, args); err != nil {
			return err
		}
		if !slices.ContainsFunc(l.inventory.Groups, func(g group) bool { return g.Machines.contains(l.machineIndex) }) {
			return fmt.Errorf("--machine is %d; expected the index of a machine in %s", l.machineIndex, l.inventoryPath)
		}
		return nil
	}}
}

func (l *launcher) newPrintCommand() *cobra.Command {
	return &cobra.Command{
		Use: "print controllers|gateways", Short: "Print the controllers' addresses or the gateways' URLs",
		ValidArgs: []string{"controllers", "gateways"}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		PreRunE: l.loadInventory,
		Run: func(command *cobra.Command, args []string) {
			lists := map[string]string{"controllers": l.inventory.formatControllers(), "gateways": l.inventory.formatGateways()}
			fmt.Fprintln(command.OutOrStdout(), lists[args[0]])
		},
	}
}

func (l *launcher) newAdminCommand() *cobra.Command {
	return &cobra.Command{
		Use: "admin -- COMMAND...", Short: "Run a roomd administration command against the fleet",
		Args: cobra.MinimumNArgs(1), PreRunE: l.loadInventory,
		RunE: func(command *cobra.Command, args []string) error {
			child := exec.Command(l.binary, slices.Concat(args, l.inventory.buildConnectionArgs())...)
			child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
			return child.Run()
		},
	}
}
