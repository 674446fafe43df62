package replication

// readyQueue runs processReady once per group after the current batch of events.
type readyQueue struct {
	// deferCallback runs its argument after the current batch of events.
	deferCallback func(func())
	groups        []*group
	// processCallback is processGroups, whose method value would otherwise be allocated for each batch.
	processCallback func()
}

func (q *readyQueue) addGroup(g *group) {
	if g.isScheduled {
		return
	}
	g.isScheduled = true
	q.groups = append(q.groups, g)
	if len(q.groups) == 1 {
		q.deferCallback(q.processCallback)
	}
}

func (q *readyQueue) processGroups() {
	for index := 0; index < len(q.groups); index++ { //nolint:intrange // processing may add groups
		g := q.groups[index]
		g.processReady()
		g.isScheduled = false
	}
	clear(q.groups)
	q.groups = q.groups[:0]
}
