package cpusupply

// ReadCounters reports nothing on macOS, so CPU time never counts as scarce.
func ReadCounters() Counters { return Counters{} }
