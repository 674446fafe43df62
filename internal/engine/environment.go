package engine

// Environment is the interpreter in which all instances of a room live, if they are not Go values. Other rooms may share it.
//
// Invariant: a room has an environment only while it has the instances that were constructed in it, and holds it for
// each whole transaction. If the environment is lost, the room therefore discards all of its instances between two
// transactions, and the next one constructs them in the same order as after a hibernation.
//
// For example, another room's script exceeds its memory limit, which closes the interpreter. The next open of this
// room finds that in BeginTransaction, so New runs before the socket's record exists, and not within OnOpen.
type Environment interface {
	// OnDiscard follows the last transaction.
	Discarder
	// BeginTransaction precedes each transaction but the one that creates the environment. If it fails, the instances are lost.
	// suspend calls blocking work without holding a worker. hasTimers says that losing the instances would end timers.
	BeginTransaction(hasTimers bool, suspend func(work func())) error
	// EndTransaction gets the IDs of the timers that the transaction has ended, or set and rolled back.
	EndTransaction(endedTimerIDs []int)
	// SetLoading brackets each wait of the transaction for a page.
	SetLoading(isLoading bool)
	// RunTimer calls the callback of a timer of owner's instance.
	RunTimer(owner, root Object, id int) error
	// GetMemorySize is called between transactions.
	GetMemorySize() int
}

// GetEnvironment returns the room's result of [TypeOptions.NewEnvironment]. It must be called during a turn.
func (o Object) GetEnvironment() Environment {
	r := o.state.room
	if r.environment == nil {
		r.environment = r.definition.NewEnvironment(r.config.ID)
		r.discards.addInstance(nil, r.environment)
	}
	return r.environment
}

// enterEnvironment precedes a transaction.
func (r *room) enterEnvironment() {
	if r.environment == nil {
		return
	}
	timerCount := r.timers.countTimers()
	if err := r.environment.BeginTransaction(timerCount > 0, r.config.SuspendDuring); err != nil {
		if timerCount > 0 {
			r.newLogger().Error("the room's timers have ended; constructing their instances again", "timer_count", timerCount, "error", err)
		}
		r.discardDecodedState()
	}
}

// leaveEnvironment follows the commit or the rollback of a transaction's timers, and precedes any discard.
func (r *room) leaveEnvironment() {
	if r.environment != nil {
		r.environment.EndTransaction(r.timers.listEndedIDs(r.turn.timerChanges))
	}
}
