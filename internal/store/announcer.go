package store

import (
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// announcer tells every client of each leadership that the store gains, so that none has to poll for it.
//
// Suppose that a zone fails with a third of the leaders. If 200 hosts asked the other replicas every 40 ms, those packets would
// outnumber the takeover's. A host that had no command for a shard would also send its first acquisitions to the lost leader.
type announcer struct {
	store *Store
	links slicesx.OrderedSet[*link.Link]
	// shards has the leaderships that the current iteration of the loop has gained.
	shards []protocol.ShardID
}

func (a *announcer) announceLeadership(shard protocol.ShardID) {
	if len(a.shards) == 0 {
		a.store.loop.Defer(a.sendReport)
	}
	a.shards = append(a.shards, shard)
}

func (a *announcer) sendReport() {
	report := a.store.buildLeaderReport(a.shards)
	a.shards = nil
	for _, l := range a.links.Items {
		l.Send(report)
	}
}
