package cli

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// getDefaultAddress returns the address of a role's first node in the default dev cluster.
func getDefaultAddress(role protocol.Role) string {
	return devcluster.GetAddress(defaultBasePort, role, 0)
}

// normalizeAddress validates HOST:PORT and returns its canonical spelling. An IPv6 host
// may lack its brackets, because a template such as "$(POD_IP):8120" produces none.
func normalizeAddress(flagName, address string) (string, error) {
	host, portText, splitErr := net.SplitHostPort(address)
	if index := strings.LastIndexByte(address, ':'); splitErr != nil && index >= 0 {
		host, portText = address[:index], address[index+1:]
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host, splitErr = ip.String(), nil
	}
	if port, err := strconv.ParseUint(portText, 10, 16); splitErr != nil || err != nil || port == 0 {
		return "", newUsageError("--%s: invalid address %q: expected HOST:PORT with a port from 1 to 65535", flagName, address)
	}
	return net.JoinHostPort(host, portText), nil
}

// normalizeMonitoringAddress binds a port without a host to loopback.
func normalizeMonitoringAddress(address string) (string, error) {
	address, err := normalizeAddress("monitoring-listen", address)
	if strings.HasPrefix(address, ":") {
		address = "127.0.0.1" + address
	}
	return address, err
}

// normalizeControllers validates addresses and removes spaces and duplicates.
func normalizeControllers(addresses []string) ([]string, error) {
	if len(addresses) == 0 {
		return nil, newUsageError("--controllers is empty; expected the address of every controller")
	}
	var normalized []string
	for _, address := range addresses {
		address, err := normalizeAddress("controllers", strings.TrimSpace(address))
		if err != nil {
			return nil, err
		}
		if !slices.Contains(normalized, address) {
			normalized = append(normalized, address)
		}
	}
	return normalized, nil
}

// isLoopback resolves no name, because the answer could change after the check.
func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func isWildcard(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}
