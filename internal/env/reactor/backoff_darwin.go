package reactor

// limitBackoff has no effect, because macOS has no socket option for it.
func limitBackoff(int) {}

func limitBackoffAfterClose(int) {}
