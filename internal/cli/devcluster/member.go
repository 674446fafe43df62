package devcluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// restartBackoff grows while a node exits within restartBackoff.Max of its start.
var restartBackoff = flow.Backoff{Min: 250 * time.Millisecond, Max: 4 * time.Second}

// member is a node with its supervision state. It is guarded by Cluster.mutex,
// which callers of this file's methods hold unless a comment says otherwise.
type member struct {
	Node
	// process is the latest execution, and nil before the first.
	process *process
	// isExitExpected is set when a method of Cluster ends process.
	isExitExpected bool
	restartDelay   time.Duration
}

func (c *Cluster) findMember(id string) (*member, error) {
	index := slices.IndexFunc(c.members, func(m *member) bool { return m.ID == id })
	if index < 0 {
		return nil, fmt.Errorf("the cluster has no node %q", id)
	}
	return c.members[index], nil
}

// addMember adds a node with the lowest unused index of role, without starting it.
func (c *Cluster) addMember(role protocol.Role) (*member, error) {
	for index := range portLayouts[role].maxNodeCount {
		node := c.describeNode(role, index)
		if slices.ContainsFunc(c.members, func(m *member) bool { return m.Address == node.Address }) {
			continue
		}
		if err := checkNodePortsFree(node); err != nil {
			return nil, err
		}
		if c.config.AdvertiseAddress != nil {
			node.AdvertiseAddress = c.config.AdvertiseAddress(node)
		}
		m := &member{Node: node}
		c.members = append(c.members, m)
		return m, nil
	}
	return nil, fmt.Errorf("the cluster already has the maximum of %d %ss", portLayouts[role].maxNodeCount, role)
}

func (c *Cluster) removeMember(id string) {
	c.members = slices.DeleteFunc(c.members, func(m *member) bool { return m.ID == id })
}

func (c *Cluster) describeNode(role protocol.Role, index int) Node {
	id := fmt.Sprintf("%s-%d", role, index)
	address := c.config.getNodeAddress(c.config.BasePort, role, index)
	node := Node{
		ID:                id,
		Role:              role,
		Address:           address,
		AdvertiseAddress:  address,
		MonitoringAddress: c.config.getNodeAddress(c.config.BasePort+monitoringPortOffset, role, index),
		LogFile:           filepath.Join(c.config.DataDirectory, logDirectoryName, id+".log"),
	}
	switch role {
	case protocol.RoleStore, protocol.RoleController:
		node.DataDirectory = filepath.Join(c.config.DataDirectory, id)
	case protocol.RoleGateway:
		node.URL = "ws://" + address
	}
	return node
}

// buildConnectionArgs returns the flags by which any command reaches the cluster.
func (m Manifest) buildConnectionArgs() []string {
	args := []string{"--controllers", strings.Join(m.ListControllerAddresses(), ",")}
	if m.CredentialsDirectory != "" {
		args = append(args, "--credentials-dir", m.CredentialsDirectory)
	}
	return args
}

// gatewayLoopCount is the number of event loops that the gateways divide among them.
const gatewayLoopCount = 4

func (c *Cluster) buildArgs(binary string, node Node) []string {
	args := []string{binary, string(node.Role), "--id", node.ID, "--listen", node.Address, "--monitoring-listen", node.MonitoringAddress}
	if node.AdvertiseAddress != node.Address {
		args = append(args, "--advertise", node.AdvertiseAddress)
	}
	args = append(args, c.buildManifest().buildConnectionArgs()...)
	if node.Role == protocol.RoleStore {
		args = append(args, "--data-dir", node.DataDirectory)
	}
	if node.Role == protocol.RoleGateway {
		// The default assumes a machine per gateway.
		args = append(args, "--loops", strconv.Itoa(max(gatewayLoopCount/c.config.GatewayCount, 1)))
		if !c.config.HasClientAccessSettings {
			args = append(args, "--allow-anonymous")
		}
	}
	if c.config.ExtraArgs != nil {
		args = append(args, c.config.ExtraArgs(node)...)
	}
	return args
}

func (c *Cluster) launchMember(m *member) error {
	if c.isStopped {
		return errors.New("the cluster has stopped")
	}
	if m.process != nil && !m.process.hasExited() {
		return fmt.Errorf("%s is already running as process %d", m.ID, m.PID)
	}
	p, err := startProcess(m.Node)
	if err != nil {
		return err
	}
	m.process, m.PID, m.isExitExpected = p, p.command.Process.Pid, false
	go c.superviseProcess(m, p)
	return c.publishManifest()
}

// superviseProcess reports an unexpected exit of p and restarts m. It takes the mutex itself.
func (c *Cluster) superviseProcess(m *member, p *process) {
	startTime := time.Now()
	<-p.exited
	needsRestart := func() bool { return m.process == p && !m.isExitExpected && !c.isStopped }

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !needsRestart() {
		return
	}
	c.config.Logger.Warn("node exited", "node", m.ID, "status", p.command.ProcessState.String(), "log", m.LogFile)
	if !c.config.RestartOnExit {
		return
	}
	if time.Since(startTime) > restartBackoff.Max {
		m.restartDelay = 0
	}
	m.restartDelay = restartBackoff.DoubleDelay(m.restartDelay)
	time.AfterFunc(m.restartDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !needsRestart() {
			return
		}
		if err := c.launchMember(m); err != nil {
			c.config.Logger.Error("node restart failed", "node", m.ID, "error", err)
			return
		}
		c.config.Logger.Info("node restarted", "node", m.ID, "pid", m.PID)
	})
}
