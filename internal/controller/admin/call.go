package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// greetingTimeout is how long an attempt waits for an active controller's greeting.
	greetingTimeout = time.Second
	retryInterval   = 100 * time.Millisecond
)

// call is one request in progress. Each attempt dials every controller and sends
// the request to only one, so a paused controller neither delays it nor runs it later.
type call struct {
	client        *Client
	endpoint      *link.Endpoint
	request       protocol.AdminRequest
	allowsStandby bool
	// checkReply returns the reason for which the request must be repeated, or nil.
	checkReply func(body []byte) error
	done       func(body []byte, err error) // nil once finished

	timer      env.Timer
	candidates []*candidate
	chosen     *candidate
	waitReason string
}

// candidate is the link to one controller during an attempt.
type candidate struct {
	call      *call
	address   string
	link      *link.Link
	isStandby bool
	// isForeign says that the controller belongs to another cluster than Client.Cluster.
	isForeign bool
	// reason says why the controller is not the active one. It is empty until that is known.
	reason string
}

func (c *call) dialControllers() {
	if len(c.client.Controllers) == 0 {
		c.deliverResult(nil, errors.New("the list of controller addresses is empty"))
		return
	}
	for _, address := range c.client.Controllers {
		controller := &candidate{call: c, address: address}
		controller.link = c.endpoint.Dial(address, 0, protocol.ClassControl, controller)
		c.candidates = append(c.candidates, controller)
	}
	c.timer = c.client.Loop.AfterFunc(greetingTimeout, c.proceedWithoutActive)
}

func (c *call) proceedWithoutActive() {
	index := slices.IndexFunc(c.candidates, func(controller *candidate) bool { return controller.isStandby })
	if index < 0 {
		index = slices.IndexFunc(c.candidates, func(controller *candidate) bool { return controller.isForeign })
	}
	isSilent := func(controller *candidate) bool { return controller.reason == "" }
	switch controller := c.candidates[max(index, 0)]; {
	case controller.isForeign && !slices.ContainsFunc(c.candidates, isSilent):
		c.deliverResult(nil, errors.New(controller.reason))
	case controller.isStandby && c.allowsStandby:
		c.sendRequest(controller)
	case controller.reason == "":
		c.scheduleRetry(fmt.Sprintf("controller %s does not answer", controller.address))
	default:
		c.scheduleRetry(controller.reason)
	}
}

func (c *call) sendRequest(controller *candidate) {
	c.timer.Stop()
	c.chosen = controller
	controller.link.Send(&c.request)
}

func (c *call) scheduleRetry(reason string) {
	for _, controller := range c.candidates {
		controller.link.Close()
	}
	if reason != c.waitReason && c.client.OnWait != nil {
		c.client.OnWait(reason)
	}
	c.candidates, c.chosen, c.waitReason = nil, nil, reason
	c.timer.Stop()
	c.timer = c.client.Loop.AfterFunc(retryInterval, c.dialControllers)
}

func (c *call) cancelRequest(cause error) {
	if c.waitReason == "" {
		c.waitReason = fmt.Sprintf("request %q has no reply", c.request.Method)
	}
	c.deliverResult(nil, fmt.Errorf("%s: %w", c.waitReason, cause))
}

func (c *call) deliverResult(body []byte, err error) {
	if done := c.done; done != nil {
		c.done = nil
		c.timer.Stop()
		c.endpoint.Close()
		done(body, err)
	}
}

func (c *candidate) OnMessage(_ *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.AdminGreeting:
		c.handleGreeting(message)
	case *protocol.AdminReply:
		switch {
		case message.IsRetryable:
			c.call.scheduleRetry(message.Error)
		case message.Error != "":
			c.call.deliverResult(nil, errors.New(message.Error))
		default:
			c.call.handleResult(message.Body)
		}
	}
}

func (c *call) handleResult(body []byte) {
	if err := c.checkReply(body); err != nil {
		c.scheduleRetry(err.Error())
	} else {
		c.deliverResult(body, nil)
	}
}

func (c *candidate) handleGreeting(greeting *protocol.AdminGreeting) {
	cluster := greeting.Cluster
	expected, actual := c.call.client.Cluster, fmt.Sprintf("%016x", cluster)
	switch {
	case expected != "" && cluster == 0:
		c.markUnusable(fmt.Sprintf("controller %s has not joined cluster %s: %s", c.address, expected, greeting.StandbyReason))
	case expected != "" && actual != expected:
		c.isForeign = true
		c.markUnusable(fmt.Sprintf("controller %s belongs to cluster %s, and not to the selected cluster %s", c.address, actual, expected))
	case greeting.StandbyReason != "":
		c.isStandby = true
		c.markUnusable(fmt.Sprintf("controller %s is not active: %s", c.address, greeting.StandbyReason))
	case c.call.chosen == nil:
		c.call.sendRequest(c)
	}
}

func (c *candidate) OnClose(_ *link.Link, err error) {
	c.isStandby, c.isForeign = false, false
	c.markUnusable(fmt.Sprintf("cannot reach controller %s: %v", c.address, err))
}

func (c *candidate) markUnusable(reason string) {
	c.reason = reason
	isUndecided := func(other *candidate) bool { return other.reason == "" }
	switch {
	case c.call.chosen == c:
		c.call.scheduleRetry(reason)
	case c.call.chosen == nil && !slices.ContainsFunc(c.call.candidates, isUndecided):
		c.call.proceedWithoutActive()
	}
}
