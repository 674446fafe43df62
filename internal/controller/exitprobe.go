package controller

import (
	"errors"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
)

const probeTimeout = 500 * time.Millisecond

// exitProbe tests with a TCP connection whether a disconnected peer still listens.
// A firewall can refuse a connection too, so the process counts as gone only if other nodes cannot connect either.
type exitProbe struct {
	// isRefused says that the refusal has been confirmed.
	isRefused bool
	endpoint  *link.Endpoint
	address   string
	conn      env.Conn
	startTime env.Instant
	// cancelConfirmation is nil until conn has been refused.
	cancelConfirmation func()
}

// dialIfDue starts a connection, unless one was refused or is younger than probeTimeout.
func (p *exitProbe) dialIfDue(endpoint *link.Endpoint, address string) {
	loop := endpoint.Loop()
	isIdle := p.conn == nil && p.cancelConfirmation == nil
	if !p.isRefused && (isIdle || loop.Now().Sub(p.startTime) >= probeTimeout) {
		p.resetProbe()
		p.endpoint = endpoint
		p.address = address
		p.conn, p.startTime = loop.Dial(address, p), loop.Now()
	}
}

func (p *exitProbe) resetProbe() {
	if p.conn != nil {
		p.conn.Abort()
	}
	if p.cancelConfirmation != nil {
		p.cancelConfirmation()
	}
	*p = exitProbe{}
}

func (*exitProbe) OnData([]byte) {}

func (*exitProbe) OnDrained() {}

func (p *exitProbe) OnClose(err error) {
	p.conn = nil
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.cancelConfirmation = p.endpoint.ConfirmUnreachable(p.address, func() { p.isRefused = true })
	}
}
