package period

import (
	"math"
	"math/bits"
)

const (
	sampleSize = 1024
	// A source with more than maxSlowEventCount events in a window is faster than a cursor at 60 Hz. It is probably
	// a program that sends as soon as it has a reply, which exceeds that rate even with a period.
	maxSlowEventCount = 35
	// A source is steady from minSteadyAge windows after its first event. That is later than a join and its lazy commit.
	minSteadyAge = 2
	// A source leaves the sample after maxIdleCount windows without an event.
	maxIdleCount = 8
)

// sourceCounter counts and classifies the rooms or clients that have events.
type sourceCounter struct {
	// active has one bit per hash value, for the current window. A collision undercounts, which matters little at minSourceCount.
	active [4]uint64
	// An element of sample describes one source, which keeps it until it has been idle. Sources that collide with it are not sampled.
	sample [sampleSize]sampledSource
}

type sampledSource struct {
	tag uint16 // zero if the element is free
	// eventCount is that of the current window. The other two are numbers of windows.
	eventCount, age, idleCount uint8
}

// sourceCounts has lower bounds for the numbers of sources with an event in one window. No fast source counts as steady.
type sourceCounts struct {
	active, fast, steady int
}

func (c *sourceCounter) countEvent(id uint64) {
	c.active[id/64%uint64(len(c.active))] |= 1 << (id % 64)
	source, tag := &c.sample[id%sampleSize], uint16(id/sampleSize%math.MaxUint16)+1
	if source.tag == 0 {
		source.tag = tag
	}
	if source.tag == tag && source.eventCount <= maxSlowEventCount {
		source.eventCount++
	}
}

// endWindow takes the number of windows that have passed, which is above one if the loop did not wake.
func (c *sourceCounter) endWindow(windowCount int) (counts sourceCounts) {
	for _, word := range c.active {
		counts.active += bits.OnesCount64(word)
	}
	clear(c.active[:])
	for index := range c.sample {
		source := &c.sample[index]
		if source.eventCount > maxSlowEventCount {
			counts.fast++
		} else if source.eventCount > 0 && source.age >= minSteadyAge {
			counts.steady++
		}
		source.endWindow(windowCount)
	}
	return counts
}

func (s *sampledSource) endWindow(windowCount int) {
	idleCount := windowCount
	if s.eventCount == 0 {
		idleCount += int(s.idleCount)
	}
	if s.tag == 0 || idleCount > maxIdleCount {
		*s = sampledSource{}
	} else {
		*s = sampledSource{tag: s.tag, age: min(s.age+1, minSteadyAge), idleCount: uint8(idleCount)}
	}
}
