package gateway

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// isolationTimeout is how long a gateway stays ready without an answer from any controller or host.
	isolationTimeout = 8 * time.Second
	// hostProbeDelay is the silence after which the probes begin. It exceeds the longest interval between heartbeats.
	hostProbeDelay    = 2 * time.Second
	hostProbeInterval = 250 * time.Millisecond
)

var errIsolated = fmt.Errorf("the gateway has reached neither a controller nor a host for %v", isolationTimeout)

// contactMonitor detects that a gateway is cut off from the whole cluster.
//
// Rooms keep working without controllers, so their silence alone must not take every gateway out of
// the load balancer. The workers' links alone cannot tell the two cases apart, because idle ones are neither
// checked often nor redialed. While nothing answers, the monitor therefore dials random hosts.
type contactMonitor struct {
	agent    *membership.Agent
	endpoint *link.Endpoint
	ticker   env.Timer
	// probes are the links that wait for their handshake. They carry no message.
	probes         []*link.Link
	hostAnswerTime env.Instant
	// hasHostMessage is set by the workers. A gateway with traffic needs no probes, which would burden a saturated network.
	hasHostMessage atomic.Bool
}

func (m *contactMonitor) startProbing(agent *membership.Agent, endpoint *link.Endpoint) {
	m.agent, m.endpoint = agent, endpoint
	m.ticker = env.Repeat(endpoint.Loop(), hostProbeInterval, m.probeHosts)
}

// recordHostMessage may be called on any loop. It rarely writes, so the loops do not contend for the flag.
func (m *contactMonitor) recordHostMessage() {
	if !m.hasHostMessage.Load() {
		m.hasHostMessage.Store(true)
	}
}

func (m *contactMonitor) getSilence() time.Duration {
	return m.endpoint.Loop().Now().Sub(max(m.agent.GetLastAnswerTime(), m.hostAnswerTime))
}

func (m *contactMonitor) checkContact() error {
	if m.getSilence() > isolationTimeout {
		return errIsolated
	}
	return nil
}

func (m *contactMonitor) probeHosts() {
	if m.hasHostMessage.Swap(false) || slices.ContainsFunc(m.probes, (*link.Link).IsEstablished) {
		m.hostAnswerTime = m.endpoint.Loop().Now()
	}
	if m.getSilence() < hostProbeDelay || m.agent.View() == nil {
		for _, probe := range m.probes {
			probe.Close()
		}
	} else if hosts := m.agent.View().ListMembers(protocol.RoleHost); len(hosts) > 0 {
		host := hosts[m.endpoint.Loop().Rand().IntN(len(hosts))]
		m.probes = append(m.probes, m.endpoint.Dial(host.Address, host.Incarnation, protocol.ClassBulk, m))
	}
	m.probes = slices.DeleteFunc(m.probes, (*link.Link).IsClosed)
}

// OnMessage implements link.Handler.
func (*contactMonitor) OnMessage(*link.Link, protocol.Message) {}

// OnClose implements link.Handler.
func (*contactMonitor) OnClose(*link.Link, error) {}
