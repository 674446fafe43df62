package roomisolation

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const redialDelay = 250 * time.Millisecond

// Reporter is a monitor's side of the links to the controllers. It must be used only on its loop.
type Reporter struct {
	endpoint    *link.Endpoint
	controllers []*controllerLink
	evidence    protocol.CrashEvidence
}

type controllerLink struct {
	link   *link.Link
	redial env.Timer
}

// StartReporter keeps a link to each of config.Controllers.
func StartReporter(loop env.Loop, config node.Config) *Reporter {
	r := &Reporter{endpoint: link.NewEndpoint(loop, protocol.Identity{Node: config.ID, Role: protocol.RoleMonitor}, config.LinkTLS, config.Logger)}
	for _, address := range config.Controllers {
		controller := &controllerLink{}
		controller.redial = loop.AfterFunc(0, func() {
			controller.link = r.endpoint.Dial(address, 0, protocol.ClassControl, controller)
			controller.link.Send(&r.evidence)
		})
		r.controllers = append(r.controllers, controller)
	}
	return r
}

// IsConnecting reports whether a link has neither been accepted by its controller nor failed.
func (r *Reporter) IsConnecting() bool {
	return slices.ContainsFunc(r.controllers, func(c *controllerLink) bool {
		return c.link == nil || !c.link.IsEstablished() && !c.link.IsClosed()
	})
}

// SetEvidence sends evidence to the controllers, unless they already have it.
func (r *Reporter) SetEvidence(evidence protocol.CrashEvidence) {
	if evidence.Host == r.evidence.Host && evidence.RefutedCause == r.evidence.RefutedCause &&
		slices.Equal(evidence.Rooms, r.evidence.Rooms) && slices.Equal(evidence.RecentRooms, r.evidence.RecentRooms) {
		return
	}
	r.evidence = evidence
	for _, controller := range r.controllers {
		if controller.link != nil {
			controller.link.Send(&r.evidence)
		}
	}
}

// Close makes the latest evidence final.
func (r *Reporter) Close() { r.endpoint.Close() }

func (*controllerLink) OnMessage(*link.Link, protocol.Message) {}

func (c *controllerLink) OnClose(*link.Link, error) { c.redial.Reset(redialDelay) }
