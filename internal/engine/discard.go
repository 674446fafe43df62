package engine

import "sync"

// Discarder is the counterpart of roomd.Discarder, which documents it.
type Discarder interface {
	OnDiscard()
}

// discardTracker calls each OnDiscard of a room once no turn can use its instance.
// It is safe for concurrent use, because a host closes a room without waiting for its turn.
type discardTracker struct {
	room *room // of which it reads only config

	mutex              sync.Mutex
	live               map[*objectState]Discarder // the key nil has the room's Environment
	discarded          []Discarder
	isInTurn, isClosed bool
}

func (t *discardTracker) addInstance(object *objectState, instance Discarder) {
	t.applyChange(func() {
		if t.live == nil {
			t.live = map[*objectState]Discarder{}
		}
		t.live[object] = instance
	})
}

func (t *discardTracker) discardInstance(object *objectState) {
	t.applyChange(func() {
		if instance := t.live[object]; instance != nil {
			t.discarded = append(t.discarded, instance)
			delete(t.live, object)
		}
	})
}

// beginTurn reports false after close, which has discarded the instances. A batch that was queued before can still start.
func (t *discardTracker) beginTurn() (mayRun bool) {
	t.applyChange(func() { t.isInTurn, mayRun = !t.isClosed, !t.isClosed })
	return mayRun
}

func (t *discardTracker) discardAll() { t.applyChange(t.markAllDiscarded) }
func (t *discardTracker) endTurn()    { t.applyChange(func() { t.isInTurn = false }) }
func (t *discardTracker) close()      { t.applyChange(func() { t.isClosed = true }) }

func (t *discardTracker) markAllDiscarded() {
	for _, instance := range t.live {
		t.discarded = append(t.discarded, instance)
	}
	t.live = nil
}

// applyChange runs change under the mutex, and then starts the calls that are due.
func (t *discardTracker) applyChange(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	if t.isInTurn {
		return
	}
	if t.isClosed {
		t.markAllDiscarded()
	}
	for _, instance := range t.discarded {
		t.room.config.RunInBackground(func() {
			if err := callOnDiscard(instance); err != nil {
				t.room.newLogger().Error("OnDiscard failed", "error", err)
			}
		})
	}
	t.discarded = nil
}

func callOnDiscard(instance Discarder) (err error) {
	defer recoverPanic(&err)
	instance.OnDiscard()
	return nil
}
