package reactor

import "github.com/mabrook-studio/roomd/internal/env"

// SetPriority implements [env.SetPriority].
func (c *conn) SetPriority(priority env.Priority) {
	if c.state != stateOpen {
		return
	}
	c.loop.priorityConns.Add(c)
	c.class = classLink
	switch priority {
	case env.PriorityPrompt:
		c.makePrompt()
	case env.PriorityControl:
		c.class = classControl
		prioritizePackets(c.fd)
	case env.PriorityLink:
	}
}

// queueEvents takes a result of the poller. That reports descriptors round-robin, so it would reach
// a link only once per pass over all ready clients. After a full batch, every link therefore counts as ready.
func (l *Loop) queueEvents(events []readiness) {
	l.ready.pollTime = l.iterationStart
	for _, event := range events {
		l.ready.addEvent(event, l.getClass(event.fd))
	}
	l.hasBacklog = len(events) >= maxEventsPerWait-1 // one may have been the wake-up
	if l.hasBacklog {
		for _, c := range l.priorityConns.Items {
			l.ready.addEvent(readiness{c.fd, readyConditions{isReadable: true, isWritable: true}}, c.class)
		}
	}
}

func (l *Loop) getClass(fd int) readyClass {
	if c, isConn := l.pollables[fd].(*conn); isConn {
		return c.class
	}
	return classDefault
}
