package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/filewatch"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	defaultAdminTimeout  = 10 * time.Second
	progressPollInterval = 250 * time.Millisecond
)

// adminCommand is a command that sends requests to the controllers.
type adminCommand struct {
	*cobra.Command
	*printer
	client               admin.Client
	dataDirectory        string
	credentialsDirectory string
	timeout              time.Duration
}

func newAdminCommand(use, description string, run func(c *adminCommand, args []string) error) *adminCommand {
	c := &adminCommand{timeout: defaultAdminTimeout}
	c.Command = &cobra.Command{Use: use, Short: description, Args: requireArgs}
	c.RunE = func(_ *cobra.Command, args []string) error {
		if err := c.configureClient(); err != nil {
			return err
		}
		loop, err := reactor.Start()
		if err != nil {
			return err
		}
		defer loop.Stop()
		c.client.Loop = loop
		return run(c, args)
	}
	c.printer = addOutputFlags(c.Command)
	flags := c.Flags()
	flags.StringSliceVar(&c.client.Controllers, "controllers", nil, "`addresses` of the cluster's controllers (default those of the dev cluster)")
	flags.StringVar(&c.dataDirectory, "data-dir", defaultDevDirectory, "data `directory` of a dev cluster, instead of --controllers")
	addCredentialsFlag(flags, &c.credentialsDirectory)
	flags.Var(newDurationValue(&c.timeout), "timeout", "time limit for each request; 0 means none")
	return c
}

func (c *adminCommand) configureClient() (err error) {
	controllers, dataDirectory := c.Flag("controllers"), c.Flag("data-dir")
	if isOnCommandLine(controllers) && isOnCommandLine(dataDirectory) {
		return newUsageError("--controllers and --data-dir both select a cluster; pass only one")
	}
	if !controllers.Changed || isOnCommandLine(dataDirectory) {
		if err := c.selectDevCluster(); err != nil {
			return err
		}
	}
	if c.client.Controllers, err = normalizeControllers(c.client.Controllers); err != nil {
		return err
	}
	c.client.LinkTLS, err = watchLinkTLS(filewatch.NewWatcher(c.Context(), slog.New(slog.DiscardHandler)), c.credentialsDirectory, c.client.Controllers)
	return err
}

func (c *adminCommand) selectDevCluster() error {
	manifest, err := devcluster.ReadManifest(c.dataDirectory)
	switch {
	case err == nil:
		c.client.Controllers = manifest.ListControllerAddresses()
		c.client.Cluster = manifest.GetClusterID()
		c.credentialsDirectory = cmp.Or(c.credentialsDirectory, manifest.CredentialsDirectory)
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("--data-dir: %w", err)
	case c.Flag("data-dir").Changed:
		return fmt.Errorf("--data-dir: no dev cluster is running in %s, which has no %s", c.dataDirectory, devcluster.ManifestName)
	default: // The default cluster was started in another working directory.
		for index := range devcluster.DefaultControllerCount {
			c.client.Controllers = append(c.client.Controllers, devcluster.GetAddress(defaultBasePort, protocol.RoleController, index))
		}
	}
	return nil
}

func callMethod[Request, Result any](c *adminCommand, method admin.Method[Request, Result], request Request) (Result, error) {
	ctx, cancel := withOptionalTimeout(c.Context(), "timeout", c.timeout)
	defer cancel()
	return admin.Call(ctx, &c.client, method, request)
}

// pollUntilComplete calls step until it reports completion or fails.
func pollUntilComplete(step func() (isComplete bool, err error)) error {
	for {
		if isComplete, err := step(); isComplete || err != nil {
			return err
		}
		time.Sleep(progressPollInterval)
	}
}
