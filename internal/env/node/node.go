// Package node defines what the four roles have in common, so that the command
// line and the simulator start and stop them in the same way.
package node

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Config is the part of a role's configuration that every role has.
type Config struct {
	ID protocol.NodeID
	// ListenAddress is where the node accepts links, or for a gateway, clients.
	ListenAddress string
	// AdvertiseAddress is the address by which others reach ListenAddress.
	AdvertiseAddress string
	// Controllers lists the advertised addresses of all controllers.
	Controllers []string
	// Zone and Machine are the node's failure domains.
	Zone, Machine string
	// Build identifies the executable.
	Build string
	// LinkTLS returns the current configuration that authenticates both ends of a new link. Nil means plaintext.
	LinkTLS func() *tls.Config
	// GetReloadError returns the reason why the node does not use the content of its certificate or key files. It may be nil.
	GetReloadError func() error
	// DisablesRelaying leaves partial partitions to evictions and elections, which close sockets. Only tests
	// set it: to reach those fallbacks with a simple cut, and for the comparison in journal/relaying.md.
	DisablesRelaying bool
	Logger           *slog.Logger
	// MeasureCPU is the result of [NewCPUMeter], or nil if the node does not have its process to itself.
	MeasureCPU func() uint32
	// Metrics receives the role's collectors. It may be nil.
	Metrics prometheus.Registerer
}

// DescribeReloadError returns the text of GetReloadError's result, or "" if there is no error.
func (c *Config) DescribeReloadError() string {
	if c.GetReloadError != nil {
		if err := c.GetReloadError(); err != nil {
			return err.Error()
		}
	}
	return ""
}

// ApplyDefault replaces a zero value of the setting name with defaultValue, and refuses a negative one.
func ApplyDefault[T int | time.Duration](name string, value *T, defaultValue T) error {
	if *value < 0 {
		return fmt.Errorf("%s is %v, expected a positive value, or zero for the default", name, *value)
	}
	*value = cmp.Or(*value, defaultValue)
	return nil
}

// Node is a running role. Its methods must be called on the role's first loop.
type Node interface {
	// CheckReady returns nil if the node serves, or else the reason why it does not.
	CheckReady() error
	// Shutdown hands the node's work to others, releases its resources and calls done.
	Shutdown(done func(error))
}

// StopGuard is a [Node] that can tell whether the cluster stays available without it.
type StopGuard interface {
	// RequestStop returns nil if Shutdown must follow, or else the reason why the node is
	// still needed. The node then keeps serving, and the caller repeats the request.
	RequestStop() error
}
