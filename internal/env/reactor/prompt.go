package reactor

import "github.com/mabrook-studio/roomd/internal/env/period"

// Prompt connections have [env.PriorityPrompt]. Their input is read during a pause, as often as [period.Schedule] allows.
//
// The invariant is that promptPoller watches exactly the open prompt connections, with the same interest as the loop's
// main poller. Both are level-triggered, so input that one of them has not reported remains ready in the other.

// makePrompt does nothing on a loop without a period, or if the kernel refuses. The input of c then waits for a poll.
func (c *conn) makePrompt() {
	if p := c.loop.polls.promptPoller; p != nil && !c.isPrompt {
		c.isPrompt = p.addDescriptor(c.fd, c.registered) == nil
	}
}

// applyInterest passes c.registered to the pollers that watch c.
func (c *conn) applyInterest() error {
	if err := c.loop.poller.setInterest(c.fd, c.registered); err != nil || !c.isPrompt {
		return err
	}
	return c.loop.polls.promptPoller.setInterest(c.fd, c.registered)
}

func (l *Loop) isPromptDescriptor(fd int) bool {
	c, isConn := l.pollables[fd].(*conn)
	return isConn && c.isPrompt
}

// classifyInput takes a result of the main poller.
func (l *Loop) classifyInput(events []readiness) period.Input {
	input := period.InputNone
	for _, event := range events {
		if !l.isPromptDescriptor(event.fd) {
			return period.InputOrdinary
		}
		input = period.InputPrompt
	}
	return input
}
