package reactor

// helper is a second loop, which runs one piece of blocking work at a time.
//
// A store syncs its log hundreds of times per second. A new goroutine for each sync wakes two threads,
// both of which then spin, whereas a post to an active loop wakes one. Work never waits for the helper:
// if a sync stalls, later work gets goroutines of its own.
type helper struct {
	loop   *Loop // nil in a helper
	isBusy bool
}

// Go implements [env.Loop].
func (l *Loop) Go(work, done func()) {
	if !l.helper.tryAcquire() {
		go func() {
			work()
			l.Post(done)
		}()
		return
	}
	l.helper.loop.Post(func() {
		work()
		l.Post(func() {
			l.helper.isBusy = false
			done()
		})
	})
}

func (h *helper) tryAcquire() bool {
	if h.loop == nil || h.isBusy {
		return false
	}
	h.isBusy = true
	return true
}

// stopLoop does not wait for work in progress.
func (h *helper) stopLoop() {
	if h.loop != nil {
		go h.loop.Stop()
	}
}
