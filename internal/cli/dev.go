package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	defaultDevDirectory = ".roomd"
	defaultBasePort     = 8080
	defaultStartTimeout = 2 * time.Minute
	parentPollInterval  = 100 * time.Millisecond
)

type devCommand struct {
	*cobra.Command
	application       app.Application
	config            devcluster.Config
	isRestartDisabled bool
	startTimeout      time.Duration
	roleFlags         map[protocol.Role]*[]string
	applicationArgs   []string // for hosts
	script            scriptFile
}

func newDevCommand(application app.Application) *devCommand {
	c := &devCommand{
		application:  application,
		config:       devcluster.NewConfig("", defaultDevDirectory, defaultBasePort),
		startTimeout: defaultStartTimeout,
		roleFlags:    map[protocol.Role]*[]string{},
	}
	c.Command = &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process per node, until Ctrl-C",
		Args:  requireArgs,
		RunE:  func(*cobra.Command, []string) error { return c.runCluster(c.Context()) },
	}
	flags, config := c.Flags(), &c.config
	flags.SortFlags = false
	flags.StringVar(&config.DataDirectory, "data-dir", config.DataDirectory, "`directory` for the data, the logs and cluster.json")
	flags.Var(newCountValue(&config.BasePort), "base-port", fmt.Sprintf("first `port` of the %d that the cluster may use", devcluster.PortCount))
	flags.Var(newCountValue(&config.StoreCount), "stores", "number of stores")
	flags.Var(newCountValue(&config.HostCount), "hosts", "number of hosts")
	flags.Var(newCountValue(&config.GatewayCount), "gateways", "number of gateways")
	flags.Var(newCountValue(&config.ControllerCount), "controllers", "number of controllers")
	flags.Lookup("controllers").Annotations = map[string][]string{unsharedAnnotation: {"true"}}
	flags.Var(newCountValue(&config.ShardCount), "shards", "number of shards in a new cluster (default that of init)")
	flags.BoolVar(&c.isRestartDisabled, "no-restart", false, "leave a node that exits down")
	flags.Var(newDurationValue(&c.startTimeout), "start-timeout", "time limit for all nodes to become ready")
	c.script.addFlag(c.Command)
	addCredentialsFlag(flags, &config.CredentialsDirectory)
	for _, role := range devcluster.Roles {
		c.roleFlags[role] = flags.StringArray(string(role)+"-flag", nil, fmt.Sprintf("extra `flag` for every %s, such as --log-level=debug; repeatable", role))
	}
	return c
}

func (c *devCommand) runCluster(ctx context.Context) error {
	if err := c.completeConfig(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handleHangups(cancel) // The terminal has closed.
	// "go run" deletes the executable when it exits, and exits on SIGTERM without forwarding it.
	if parentPID := os.Getppid(); isGoCommand(parentPID) {
		c.config.IsBinaryTemporary = true
		go cancelWhenParentExits(ctx, parentPID, cancel)
	}

	startContext, cancelStart := withOptionalTimeout(ctx, "start-timeout", c.startTimeout)
	defer cancelStart()
	cluster, err := devcluster.Start(startContext, c.config)
	if err != nil {
		if ctx.Err() != nil {
			return nil // Ctrl-C during the start is an ordinary stop.
		}
		return err
	}
	defer cluster.Stop()
	pageURLs, err := c.servePages(ctx, cluster)
	if err != nil {
		return err
	}
	c.printSummary(c.OutOrStdout(), cluster.GetManifest(), pageURLs)
	stopWatching, err := c.watchDevScript(ctx, cluster)
	if err != nil {
		return err
	}
	defer stopWatching()
	<-ctx.Done()
	return nil
}

func (c *devCommand) completeConfig() (err error) {
	if err := c.config.Validate(); err != nil {
		return usageError{err}
	}
	var sharedFlags []string
	if path := getConfigPath(c.Command); path != "" {
		if path, err = filepath.Abs(path); err != nil {
			return err
		}
		sharedFlags = []string{"--" + configFlag, path}
	}
	hostFlags := c.roleFlags[protocol.RoleHost]
	scriptFlags, err := c.loadDevScript()
	if err != nil {
		return err
	}
	*hostFlags = slices.Concat(*hostFlags, c.applicationArgs, scriptFlags)
	c.config.ExtraArgs = func(node devcluster.Node) []string {
		var directoryFlags []string
		if node.Role == protocol.RoleController { // devcluster also runs release 0.5.0, which would refuse the flag.
			directoryFlags = []string{"--data-dir", node.DataDirectory}
		}
		return slices.Concat(directoryFlags, sharedFlags, *c.roleFlags[node.Role])
	}
	c.config.HasClientAccessSettings = hasClientAccessSettings(c.Root(), slices.Concat(sharedFlags, *c.roleFlags[protocol.RoleGateway]))
	c.config.RestartOnExit = !c.isRestartDisabled
	newLogger := func(output io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(output, nil)) }
	c.config.Logger = newLogger(startLogQueue(c.Command, newLogger))
	c.config.Binary, err = os.Executable()
	return err
}

func (c *devCommand) printSummary(w io.Writer, manifest devcluster.Manifest, pageURLs []string) {
	fmt.Fprintf(w, "The cluster is serving with %d nodes. Ctrl-C stops it.\n\n", len(manifest.Nodes))
	for _, roomType := range c.application.RoomTypes() {
		fmt.Fprintf(w, "  %s/rooms/%s/demo\n", manifest.ListGatewayURLs()[0], roomType.Name)
	}
	for _, url := range pageURLs {
		fmt.Fprintf(w, "\nOpen %s in a browser.\n", url)
	}
	fmt.Fprintf(w, "\nThe status page is at http://%s/\n", manifest.ListNodes(protocol.RoleController)[0].MonitoringAddress)
	fmt.Fprintf(w, "%s lists the nodes, their addresses and their logs.\n", filepath.Join(c.config.DataDirectory, devcluster.ManifestName))
}

func isGoCommand(pid int) bool {
	name, _ := (&process.Process{Pid: int32(pid)}).Name()
	return name == "go"
}

func cancelWhenParentExits(ctx context.Context, parentPID int, cancel context.CancelFunc) {
	for os.Getppid() == parentPID && ctx.Err() == nil {
		time.Sleep(parentPollInterval)
	}
	cancel()
}
