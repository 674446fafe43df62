package gateway

import "sync"

// subjectLimiter counts the sockets of each token subject. All workers share it.
type subjectLimiter struct {
	mutex  sync.Mutex
	usages map[string]*subjectUsage
}

type subjectUsage struct {
	subject     string
	socketCount uint
}

// addSocket counts a socket, unless subject has limit of them. usage is nil if no limit applies.
func (l *subjectLimiter) addSocket(subject string, limit uint) (usage *subjectUsage, isAdmitted bool) {
	if subject == "" || limit == 0 {
		return nil, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.usages == nil {
		l.usages = map[string]*subjectUsage{}
	}
	usage = l.usages[subject]
	if usage == nil {
		usage = &subjectUsage{subject: subject}
		l.usages[subject] = usage
	}
	if usage.socketCount >= limit {
		return nil, false
	}
	usage.socketCount++
	return usage, true
}

func (l *subjectLimiter) removeSocket(usage *subjectUsage) {
	if usage == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage.socketCount--
	if usage.socketCount == 0 {
		delete(l.usages, usage.subject)
	}
}
