package yjs

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
)

// echoTimeout bounds how late a provider repeats a state that it has received. It reconnects if its connection stalls for longer.
const echoTimeout = 30 * time.Second

// departures remembers who had the client IDs of recently closed sockets. y-websocket repeats the states that
// it receives, and one that arrives after its owner's close would otherwise look like the first state of its sender.
type departures struct {
	byClientTag map[string]departure
	pruneTime   time.Time
}

type departure struct {
	subject    string
	expiryTime time.Time
}

func (d *departures) recordClose(socket roomd.Socket, now time.Time) error {
	tags, err := socket.GetTags()
	index := slices.IndexFunc(tags, isClientTag)
	if index < 0 {
		return err
	}
	if !now.Before(d.pruneTime) {
		unexpired := map[string]departure{}
		for clientTag, entry := range d.byClientTag {
			if now.Before(entry.expiryTime) {
				unexpired[clientTag] = entry
			}
		}
		*d = departures{byClientTag: unexpired, pruneTime: now.Add(echoTimeout)}
	}
	d.byClientTag[tags[index]] = departure{subject: socket.Subject(), expiryTime: now.Add(echoTimeout)}
	return nil
}

// isOfOtherSubject reports whether a socket that had clientTag, and not subject, has closed within echoTimeout.
func (d *departures) isOfOtherSubject(clientTag, subject string, now time.Time) bool {
	entry := d.byClientTag[clientTag]
	return now.Before(entry.expiryTime) && entry.subject != subject
}
