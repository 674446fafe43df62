// Package cli implements the command line of every binary that calls roomd.Main.
//
// Flags are the only definition of a setting. Environment variables and the
// configuration file are applied to them before a command runs, so all three
// sources share names, parsing and validation.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
)

const (
	exitFailure = 1
	exitUsage   = 2
	// exitSignalBase plus a signal's number is the status by which shells report that signal.
	exitSignalBase = 128
)

// usageError is an error in a command's arguments or settings.
type usageError struct{ error }

func newUsageError(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Main runs the process's command line with the application that build makes of types, and exits.
// extraCommands are listed beside dev.
func Main[T any](build func(...T) (app.Application, error), types []T, extraCommands ...*cobra.Command) {
	application, err := build(types...)
	if err != nil {
		fmt.Fprintln(os.Stderr, "roomd.Main:", err)
		os.Exit(exitFailure)
	}
	os.Exit(Run(application, os.Args, os.Stdout, os.Stderr, extraCommands...))
}

// Run executes the command line args, which starts with the program's name, and
// returns the exit status.
func Run(application app.Application, args []string, stdout, stderr io.Writer, extraCommands ...*cobra.Command) int {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	defer handleSignals(cancel)()

	root, err := newRootCommand(filepath.Base(args[0]), application, extraCommands)
	if err != nil {
		fmt.Fprintln(stderr, "roomd.Flags:", err)
		return exitFailure
	}
	root.SetArgs(args[1:])
	root.SetOut(stdout)
	root.SetErr(stderr)
	addCompletionCommand(root)
	hasValidSettings := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := applySettings(command)
		if err == nil {
			err = validateFlagGroups(command) // Cobra would check them only after this hook.
		}
		hasValidSettings = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	defer flushLogQueue(command)
	if err == nil {
		return 0
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s: %s\n", command.CommandPath(), strings.TrimSpace(err.Error()))
	if !hasValidSettings || errors.As(err, &usageError{}) {
		fmt.Fprintf(command.ErrOrStderr(), "Run \"%s --help\" for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

func newRootCommand(name string, application app.Application, extraCommands []*cobra.Command) (*cobra.Command, error) {
	root := &cobra.Command{
		Use:           name,
		Short:         "Host stateful rooms with live WebSockets, and move them without closing a socket",
		Version:       getVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().String(configFlag, "", "YAML `file` with values for flags; each flag --some-name also reads ROOMD_SOME_NAME")
	root.SetFlagErrorFunc(describeFlagError)
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	dev, host := newDevCommand(application), newHostCommand(application)
	if Scripts != nil {
		extraCommands = append(extraCommands, newBundleCommand())
	}
	addGroup("Development", append(extraCommands, dev.Command)...)
	addGroup("Nodes", newGatewayCommand(), host, newStoreCommand(), newControllerCommand())
	addGroup("Administration",
		newCredentialsCommand(), newTokenCommand(), newKubernetesZoneCommand(), newInitCommand(), newStatusCommand(),
		newDrainCommand(), newUndrainCommand(), newMoveCommand(application), newInspectCommand(application),
		newIsolateCommand(application), newReleaseCommand(application), newDecommissionCommand(), newCheckStopCommand(),
		newConfirmDisksCommand(), newForceRecoverCommand(),
		newRebalanceCommand(), newRolloutCommand())
	addGroup("Rooms", newRoomCommands(application)...)
	addGroup("Backups", newBackupCommands(application)...)
	root.AddCommand(newVersionCommand())
	return root, addApplicationFlags(host, dev)
}

// addCompletionCommand adds Cobra's command, which keeps the output that root has at that time.
// Cobra checks the arguments only of a command that can run.
func addCompletionCommand(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil && !completion.Runnable() {
		completion.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
}

// requireArgs accepts exactly the positional arguments that the command's Use names.
func requireArgs(command *cobra.Command, args []string) error {
	names := strings.Fields(command.Use)[1:]
	switch {
	case len(args) < len(names):
		return fmt.Errorf("missing argument %s", names[len(args)])
	case len(args) > len(names):
		return fmt.Errorf("unexpected argument %q", args[len(names)])
	}
	return nil
}
