package evidence

func getThreadID() int { return 0 }

// isThreadBlockedInCall is false, because a thread's state needs a call of Mach.
func isThreadBlockedInCall(int) bool { return false }
