package devcluster

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"syscall"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// PortCount is the size of a cluster's port range. The lower half has the ports
// for links and clients, and the upper half the same nodes' monitoring ports.
const PortCount = 200

const (
	monitoringPortOffset = PortCount / 2
	maxBasePort          = 1<<16 - PortCount
	maxHostsAndStores    = 55
	pagePortOffset       = 44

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
var portLayouts = map[protocol.Role]struct{ offset, step, capacity int }{
	protocol.RoleGateway:    {offset: 0, step: 1, capacity: 40},
	protocol.RoleController: {offset: 40, step: 1, capacity: 4},
	protocol.RoleHost:       {offset: 45, step: 1, capacity: maxHostsAndStores},
	protocol.RoleStore:      {offset: 99, step: -1, capacity: maxHostsAndStores},
}

// GetAddress returns the listen address of a role's node number index.
func GetAddress(basePort int, role protocol.Role, index int) string {
	layout := portLayouts[role]
	return formatLoopbackAddress(basePort + layout.offset + index*layout.step)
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
