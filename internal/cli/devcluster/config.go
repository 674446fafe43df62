package devcluster

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// DefaultControllerCount gives the active controller one standby.
const DefaultControllerCount = 2

// Config describes a cluster. Start from [NewConfig].
type Config struct {
	// Binary is the path of an executable that calls roomd.Main.
	Binary string
	// IsBinaryTemporary makes the nodes run a copy of Binary in the data directory,
	// so that their command lines still work after Binary has been deleted.
	IsBinaryTemporary bool
	// DataDirectory holds the manifest, the logs, and the data of the stores and controllers.
	DataDirectory string
	// BasePort is the first of the [PortCount] ports that the cluster may use.
	BasePort int

	StoreCount, HostCount, GatewayCount, ControllerCount int
	// ShardCount applies to a new cluster. Zero means the default of "roomd init".
	ShardCount int

	// RestartOnExit restarts a node that exits, unless a method of [Cluster] ended it.
	RestartOnExit bool
	// CredentialsDirectory, if set, makes every link use TLS.
	CredentialsDirectory string
	// HasClientAccessSettings omits the gateways' --allow-anonymous, which would make the tokens of a key optional.
	HasClientAccessSettings bool
	// PrepareDirectory, if set, runs once the launcher has DataDirectory to itself, before any node starts.
	PrepareDirectory func() error
	// ExtraArgs, if set, returns flags to append to a node's command line.
	ExtraArgs func(Node) []string
	// AdvertiseAddress, if set, returns the address by which other nodes reach
	// the node's Address, such as that of a proxy.
	AdvertiseAddress func(Node) string
	// Logger receives exits and restarts.
	Logger *slog.Logger
}

// NewConfig returns the default configuration.
func NewConfig(binary, dataDirectory string, basePort int) Config {
	return Config{
		Binary:          binary,
		DataDirectory:   dataDirectory,
		BasePort:        basePort,
		StoreCount:      3,
		HostCount:       3,
		GatewayCount:    2,
		ControllerCount: DefaultControllerCount,
		Logger:          slog.New(slog.DiscardHandler),
	}
}

// Roles lists the roles in the order in which their nodes start.
var Roles = []protocol.Role{protocol.RoleController, protocol.RoleStore, protocol.RoleHost, protocol.RoleGateway}

func (c *Config) getNodeCount(role protocol.Role) int {
	return map[protocol.Role]int{
		protocol.RoleController: c.ControllerCount,
		protocol.RoleStore:      c.StoreCount,
		protocol.RoleHost:       c.HostCount,
		protocol.RoleGateway:    c.GatewayCount,
	}[role]
}

// Validate checks the settings. Its errors name them as the flags of "roomd dev".
func (c *Config) Validate() error {
	if c.DataDirectory == "" {
		return errors.New("--data-dir is empty; expected a directory path")
	}
	if c.BasePort < 1 || c.BasePort > maxBasePort {
		return fmt.Errorf("--base-port is %d; expected 1 to %d", c.BasePort, maxBasePort)
	}
	for _, role := range Roles {
		if count, limit := c.getNodeCount(role), portLayouts[role].maxNodeCount; count < 1 || count > limit {
			return fmt.Errorf("--%ss is %d; expected 1 to %d", role, count, limit)
		}
	}
	return nil
}
