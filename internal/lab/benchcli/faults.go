package benchcli

import (
	"fmt"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/env/faultfile"
)

// diskDelays keeps the sync delay in a fault file at the sum of the active slow-disk events. It is safe for concurrent use.
type diskDelays struct {
	mutex sync.Mutex
	sum   time.Duration
}

// addDelay begins an event, or ends one if delay is negative.
func (d *diskDelays) addDelay(faultFilePath string, delay time.Duration) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sum += delay
	return faultfile.Write(faultFilePath, faultfile.Settings{SyncDelay: d.sum})
}

// faultKind is the state in which a fault keeps its node.
type faultKind string

const (
	faultPaused faultKind = "paused"
	faultDown   faultKind = "down"
)

type nodeFaultKey struct {
	node string
	kind faultKind
}

// nodeFault counts the events that keep one node paused, or down. It is safe for concurrent use.
//
// Invariant: an event succeeds only if the node was in that state for its whole duration. Suppose that a pause of 1 s
// falls within one of 10 s. Only the end of the longer one resumes the node. If a restart falls within it, the pause fails.
type nodeFault struct {
	key        nodeFaultKey
	getPID     func() int // of the node's latest process
	mutex      sync.Mutex
	eventCount int
}

// addEvent precedes the signal of an event. The event's end calls removeEvent with the result.
func (f *nodeFault) addEvent() (pid int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.eventCount++
	return f.getPID()
}

// removeEvent calls restoreNode unless another event remains.
func (f *nodeFault) removeEvent(pid int, restoreNode func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.eventCount--
	if f.getPID() != pid {
		return fmt.Errorf("%s was restarted while this event was to keep it %s", f.key.node, f.key.kind)
	}
	if f.eventCount > 0 {
		return nil
	}
	return restoreNode()
}
