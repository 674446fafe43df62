package wal

// BeginErasure makes later batches go to new files, since a recycled file keeps the rest of its old contents.
// It first waits for the records appended so far, which must not reach those files.
func (l *Log) BeginErasure(done func()) {
	l.AfterSync(func() {
		l.runErasureStep(func(w *segmentWriter) error {
			w.erasureCount++
			w.closeFile()
			return nil
		}, func(error) { done() })
	})
}

// EndErasure deletes the released files, and then allows recycling again.
func (l *Log) EndErasure(done func(error)) {
	firstNeeded := l.firstNeeded
	l.runErasureStep(func(w *segmentWriter) error {
		defer func() { w.erasureCount-- }()
		return w.removeUnusedSegments(firstNeeded)
	}, done)
}

func (l *Log) runErasureStep(step func(*segmentWriter) error, done func(error)) {
	var err error
	l.loop.Go(func() {
		l.writer.mutex.Lock()
		defer l.writer.mutex.Unlock()
		if !l.writer.isClosed {
			err = step(l.writer)
		}
	}, func() {
		if !l.isClosed {
			done(err)
		}
	})
}
