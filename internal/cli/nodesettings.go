package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/pflag"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var nodeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// nodeSettings holds the flags that every role has.
type nodeSettings struct {
	role                 protocol.Role
	config               *node.Config
	credentialsDirectory string
	zoneFile             string
	monitoringAddress    string
	logLevel             slog.Level
	logFormat            string
	// extendBuildID, unless it is nil, adds to the executable's ID whatever else the node runs.
	extendBuildID func(string) string
	// watcher reloads the node's certificates and keys. watchCredentials sets it.
	watcher *filewatch.Watcher
}

func (s *nodeSettings) addFlags(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.StringVar((*string)(&s.config.ID), "id", "", "`name` of this node, unique in the cluster (default ROLE-HOSTNAME-PORT)")
	flags.StringVar(&s.config.ListenAddress, "listen", getDefaultAddress(s.role), "`address` to listen on")
	flags.StringVar(&s.config.AdvertiseAddress, "advertise", "", "`address` by which others reach this node (default --listen)")
	flags.StringSliceVar(&s.config.Controllers, "controllers", []string{getDefaultAddress(protocol.RoleController)}, "advertised `addresses` of all controllers")
	addCredentialsFlag(flags, &s.credentialsDirectory)
	flags.StringVar(&s.config.Zone, "zone", "", "`name` of this node's failure domain, such as an availability zone")
	flags.StringVar(&s.zoneFile, "zone-file", "", "`file` that holds the zone, if --zone is not set")
	flags.StringVar(&s.config.Machine, "machine", "", "`name` of this node's machine (default HOSTNAME)")
	flags.StringVar(&s.monitoringAddress, "monitoring-listen", "", "`address` for /metrics, /healthz, /readyz and /debug/pprof/; \":PORT\" binds to loopback (default off)")
	flags.TextVar(&s.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	s.logFormat = "text"
	flags.Var(newChoiceValue(&s.logFormat, "text", "json"), "log-format", "`format` of the log: text or json")
}

// completeConfig validates the settings and fills in the rest of config, except for its credentials.
func (s *nodeSettings) completeConfig(logOutput io.Writer) error {
	if err := s.resolveAddresses(); err != nil {
		return err
	}
	if err := s.resolveIdentity(); err != nil {
		return err
	}
	s.config.Logger = s.newLogger(logOutput)
	return nil
}

// watchCredentials loads the link credentials into config, and reloads them until ctx ends. It follows completeConfig.
func (s *nodeSettings) watchCredentials(ctx context.Context, logger *slog.Logger) (err error) {
	config := s.config
	s.watcher = filewatch.NewWatcher(ctx, logger)
	config.GetReloadError = s.watcher.GetError
	addresses := append([]string{config.ListenAddress, config.AdvertiseAddress}, config.Controllers...)
	config.LinkTLS, err = watchLinkTLS(s.watcher, s.credentialsDirectory, addresses)
	return err
}

func (s *nodeSettings) resolveAddresses() (err error) {
	config := s.config
	if config.ListenAddress, err = normalizeAddress("listen", config.ListenAddress); err != nil {
		return err
	}
	if config.AdvertiseAddress, err = normalizeAddress("advertise", cmp.Or(config.AdvertiseAddress, config.ListenAddress)); err != nil {
		return err
	}
	// No node dials a gateway.
	if s.role != protocol.RoleGateway && isWildcard(config.AdvertiseAddress) {
		return newUsageError("other nodes cannot dial %q; set --advertise to this node's address", config.AdvertiseAddress)
	}
	if s.monitoringAddress != "" {
		if s.monitoringAddress, err = normalizeMonitoringAddress(s.monitoringAddress); err != nil {
			return err
		}
	}
	config.Controllers, err = normalizeControllers(config.Controllers)
	return err
}

func (s *nodeSettings) resolveID() error {
	config := s.config
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(config.ListenAddress)
	config.ID = cmp.Or(config.ID, protocol.NodeID(fmt.Sprintf("%s-%s-%s", s.role, hostname, port)))
	if !nodeIDPattern.MatchString(string(config.ID)) {
		return newUsageError(`--id: invalid value %q: expected up to 128 letters, digits, ".", "_" and "-", starting with a letter or digit`, config.ID)
	}
	config.Machine = cmp.Or(config.Machine, hostname)
	return nil
}

func (s *nodeSettings) resolveIdentity() (err error) {
	if err := s.resolveID(); err != nil {
		return err
	}
	config := s.config
	if config.Zone == "" && s.zoneFile != "" {
		zone, err := os.ReadFile(s.zoneFile)
		if err != nil {
			return newUsageError("--zone-file: %w", err)
		}
		config.Zone = strings.TrimSpace(string(zone))
	}
	if config.Build, err = computeBuildID(); s.extendBuildID != nil {
		config.Build = s.extendBuildID(config.Build)
	}
	return err
}

func (s *nodeSettings) newLogger(output io.Writer) *slog.Logger {
	return slog.New(s.newLogHandler(output)).With("node", s.config.ID)
}

func (s *nodeSettings) newLogHandler(output io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: s.logLevel}
	if s.logFormat == "json" {
		return slog.NewJSONHandler(output, options)
	}
	return slog.NewTextHandler(output, options)
}
