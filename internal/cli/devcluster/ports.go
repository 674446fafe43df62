package devcluster

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// PortCount is the size of a cluster's port range. The lower half has the ports
// for links and clients, and the upper half the same nodes' monitoring ports.
const PortCount = 200

const (
	monitoringPortOffset  = PortCount / 2
	maxBasePort           = 1<<16 - PortCount
	hostAndStorePortCount = 55
	maxNodeCount          = 1000
	pagePortOffset        = 44

	// Reserved ranges end below the ephemeral ports, which start at 16384 on some systems.
	// No outgoing connection then takes the port of a node while it restarts.
	firstReservablePort = 2100
	reservablePortLimit = 16384
	// They also avoid the default ports of "roomd dev" and of the roles.
	firstDefaultPort = 8000
	defaultPortLimit = 8300
)

// portLayouts makes a port depend only on the node's ID, so a node keeps its
// address when the node counts change. Hosts and stores grow toward each other.
var portLayouts = map[protocol.Role]struct{ offset, step, portCount, maxNodeCount int }{
	protocol.RoleGateway:    {offset: 0, step: 1, portCount: 40, maxNodeCount: maxNodeCount},
	protocol.RoleController: {offset: 40, step: 1, portCount: 4, maxNodeCount: 4},
	protocol.RoleHost:       {offset: 45, step: 1, portCount: hostAndStorePortCount, maxNodeCount: maxNodeCount},
	protocol.RoleStore:      {offset: 99, step: -1, portCount: hostAndStorePortCount, maxNodeCount: maxNodeCount},
}

// GetAddress returns the listen address of a role's node number index in a small cluster.
func GetAddress(basePort int, role protocol.Role, index int) string {
	return formatLoopbackAddress(getPort(basePort, role, index))
}

func getPort(basePort int, role protocol.Role, index int) int {
	layout := portLayouts[role]
	return basePort + layout.offset + index%layout.portCount*layout.step
}

// getNodeAddress is [GetAddress] for a cluster of any size. A node whose port on 127.0.0.1 belongs to
// another node uses the same port on another loopback address.
func (c *Config) getNodeAddress(basePort int, role protocol.Role, index int) string {
	portCount := portLayouts[role].portCount
	if index < portCount && (role != protocol.RoleHost || index+c.StoreCount < portCount) {
		return GetAddress(basePort, role, index)
	}
	return fmt.Sprintf("127.0.%d.%d:%d", 1+slices.Index(Roles, role), 1+index/portCount, getPort(basePort, role, index))
}

// GetPageAddress returns the address at which "roomd dev" serves web pages. No node uses it.
func GetPageAddress(basePort int) string { return formatLoopbackAddress(basePort + pagePortOffset) }

func formatLoopbackAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// ReservePorts finds [PortCount] consecutive free ports. No other caller, in any
// process, gets them until release is called or the process ends: the lock is a
// listener on the port before the range.
func ReservePorts() (basePort int, release func(), err error) {
	for _, lockPort := range listLockPorts() {
		lock, err := net.Listen("tcp", formatLoopbackAddress(lockPort))
		if err != nil {
			continue
		}
		if isRangeFree(lockPort + 1) {
			return lockPort + 1, func() { lock.Close() }, nil
		}
		lock.Close()
	}
	return 0, nil, fmt.Errorf("no %d consecutive ports are free between %d and %d", PortCount, firstReservablePort, reservablePortLimit)
}

// listLockPorts returns the port before each range that [ReservePorts] can reserve.
func listLockPorts() (ports []int) {
	for port := firstReservablePort; port+PortCount < reservablePortLimit; port += PortCount + 1 {
		if port+PortCount < firstDefaultPort || port >= defaultPortLimit {
			ports = append(ports, port)
		}
	}
	return ports
}

func isRangeFree(basePort int) bool {
	for offset := range PortCount {
		if CheckAddressFree(formatLoopbackAddress(basePort+offset)) != nil {
			return false
		}
	}
	return true
}

// CheckAddressFree returns an error if a listener could not bind address, an IPv4 address and port.
func CheckAddressFree(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	// A child that any goroutine forks meanwhile would hold the socket until its exec.
	// net.Listen cannot be called under this lock, because on macOS it takes the lock too.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	return os.NewSyscallError("bind "+address, errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())}),
		syscall.Close(socket),
	))
}

func checkNodePortsFree(node Node) error {
	for _, address := range []string{node.Address, node.MonitoringAddress} {
		if err := CheckAddressFree(address); err != nil {
			return fmt.Errorf("%s cannot start: %w; free the port or choose another --base-port", node.ID, err)
		}
	}
	return nil
}
