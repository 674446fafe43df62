// Package probe verifies the object model from outside a cluster, under faults.
//
// The room type in package proberoom logs every handler call in the same turn, and
// broadcasts it. The [Client] works in overlapping rounds, each in a new room. A
// round sends random commands over plain sockets, roomd.v1 sessions and HTTP, and
// then reads the log. The log must be possible according to the [Model], agree with
// all that was sent and received, and eventually hold every close event, alarm and
// task outcome. The round ends by deleting the room, or by leaving it an alarm that
// must fire without any client.
package probe

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	roundInterval     = 3 * time.Second
	maxViolationCount = 5
)

// Client is the workload and its checker. Call its methods on its loop.
type Client struct {
	loop             env.Loop
	gatewayAddresses []string
	roundTimer       env.Timer
	rounds           []*round // the unfinished ones
	isFinishing      bool
	eventCounts      map[Kind]int
	violations       []error

	expiredSessionCount, confirmedCloseCount int
}

// Start begins the load against the gateways at gatewayAddresses, each a host:port.
func Start(loop env.Loop, gatewayAddresses []string) *Client {
	c := &Client{loop: loop, gatewayAddresses: gatewayAddresses, eventCounts: map[Kind]int{}}
	c.startRound()
	c.roundTimer = env.Repeat(loop, roundInterval, c.startRound)
	return c
}

// Finish ends the load and declares that the cluster is healthy from now on. The
// remaining checks take about 15 seconds. Further calls have no effect.
func (c *Client) Finish() {
	c.isFinishing = true
	c.roundTimer.Stop()
}

// IsDone reports whether all checks have ended after [Client.Finish].
func (c *Client) IsDone() bool { return c.isFinishing && len(c.rounds) == 0 }

// GetEventCounts returns how many events of each kind were verified.
func (c *Client) GetEventCounts() map[Kind]int { return maps.Clone(c.eventCounts) }

// GetConfirmedCloseCount returns how many Close frames the gateways have echoed.
func (c *Client) GetConfirmedCloseCount() int { return c.confirmedCloseCount }

// Verify returns the violations. After [Client.Finish], an unfinished round is one.
func (c *Client) Verify() error {
	err := errors.Join(c.violations...)
	if c.expiredSessionCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d sessions of the probe could not resume", c.expiredSessionCount))
	}
	if c.isFinishing && len(c.rounds) > 0 {
		r := c.rounds[0]
		err = errors.Join(err, fmt.Errorf("%s is unfinished, with %d active clients", r.path, r.activeCount), r.retryCause)
	}
	return err
}

func (c *Client) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.loop.Rand().Int64N(int64(limit)))
}

func drawOption[T any](c *Client, options ...T) T { return options[c.loop.Rand().IntN(len(options))] }

// checkPrefix returns an error unless actual is a prefix of expected.
func checkPrefix[T comparable](description string, actual, expected []T) error {
	for index, element := range actual {
		if index == len(expected) || element != expected[index] {
			return fmt.Errorf("%s at index %d is %+v, expected %+v", description, index, element, expected[index:min(index+1, len(expected))])
		}
	}
	return nil
}
