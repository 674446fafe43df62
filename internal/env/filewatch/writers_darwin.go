package filewatch

// writerTracker reports no writer, because macOS has no event for the close of a file that was written.
type writerTracker struct{}

func newWriterTracker() (*writerTracker, error) { return &writerTracker{}, nil }

func (*writerTracker) trackFile(string) {}

func (*writerTracker) getWriteState(string) writeState { return writeState{} }

func (*writerTracker) close() {}
