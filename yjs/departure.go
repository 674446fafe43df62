package yjs

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
)

const (
	// echoTimeout bounds how late a provider repeats a state that it has received. It reconnects if its connection stalls for longer.
	echoTimeout = 30 * time.Second
	// observerTag marks a socket that receives awareness and has no client ID.
	observerTag = "yjs:o"
	// departureKeyPrefix precedes a client tag, an expiry time in Unix milliseconds and a hash of the subject,
	// with a slash between each two. The key has no value, so low disks accept it.
	departureKeyPrefix = "yjs:departed:"
	// maxPrunedDepartures bounds the keys that one close deletes.
	maxPrunedDepartures = 64
)

// departures remembers who had the client IDs of recently closed sockets. y-websocket repeats the states that
// it receives, and one that arrives after its owner's close would otherwise look like the first state of its sender.
//
// The records are stored, because the room can move between the close and the repetition. Only
// an observer can take an ID that way, so a document without observers stores none.
type departures struct {
	pruneTime time.Time
}

func (d *departures) recordClose(object roomd.Object, socket roomd.Socket) error {
	tags, err := socket.GetTags()
	if err != nil {
		return err
	}
	isObserved, err := hasObserver(object)
	if err != nil {
		return err
	}
	if !isObserved || !object.Now().Before(d.pruneTime) {
		if err := d.pruneRecords(object, isObserved); err != nil {
			return err
		}
	}
	index := slices.IndexFunc(tags, isClientTag)
	if index < 0 || !isObserved {
		return nil
	}
	key := fmt.Sprintf("%s%s/%d/%s", departureKeyPrefix, tags[index], object.Now().Add(echoTimeout).UnixMilli(), hashSubject(socket.Subject()))
	if err := object.Storage().Put(key, nil); !errors.Is(err, roomd.ErrLimitExceeded) {
		return err
	}
	return nil // A full room must still handle the close.
}

// pruneRecords deletes the expired records, or all unless isObserved. The next close continues if it leaves any.
func (d *departures) pruneRecords(object roomd.Object, isObserved bool) error {
	var keys []string
	for entry, err := range object.Storage().List(roomd.Range{Prefix: departureKeyPrefix}) {
		if err != nil {
			return err
		}
		if expiryTime, _ := parseDepartureKey(entry.Key); !isObserved || !object.Now().Before(expiryTime) {
			keys = append(keys, entry.Key)
		}
		if len(keys) == maxPrunedDepartures {
			break
		}
	}
	if len(keys) < maxPrunedDepartures {
		d.pruneTime = object.Now().Add(echoTimeout)
	}
	for _, key := range keys {
		if err := object.Storage().Delete(key); err != nil {
			return err
		}
	}
	return nil
}

// formerOwner says whose sockets had a client ID and have closed within echoTimeout.
type formerOwner uint8

const (
	formerOwnerNone formerOwner = iota
	formerOwnerSameSubject
	formerOwnerOtherSubject
)

// findFormerOwner compares subject with those of the recently closed sockets that had clientTag.
func (*departures) findFormerOwner(object roomd.Object, clientTag, subject string) (formerOwner, error) {
	owner := formerOwnerNone
	for entry, err := range object.Storage().List(roomd.Range{Prefix: departureKeyPrefix + clientTag + "/"}) {
		if err != nil {
			return formerOwnerNone, err
		}
		if expiryTime, subjectHash := parseDepartureKey(entry.Key); object.Now().Before(expiryTime) {
			if subjectHash != hashSubject(subject) {
				return formerOwnerOtherSubject, nil
			}
			owner = formerOwnerSameSubject
		}
	}
	return owner, nil
}

// parseDepartureKey returns a time in the past for a malformed key.
func parseDepartureKey(key string) (expiryTime time.Time, subjectHash string) {
	_, fields, _ := strings.Cut(key, "/")
	encodedTime, subjectHash, _ := strings.Cut(fields, "/")
	unixMilli, _ := strconv.ParseInt(encodedTime, 10, 64)
	return time.UnixMilli(unixMilli), subjectHash
}

func hashSubject(subject string) string {
	hash := sha256.Sum256([]byte(subject))
	return hex.EncodeToString(hash[:12])
}

func hasObserver(object roomd.Object) (bool, error) {
	for _, tag := range []string{observerTag, provisionalTag} {
		for _, err := range object.ListSockets(tag) {
			return err == nil, err
		}
	}
	return false, nil
}

// markIfObserver follows the join of c. setClaim removes the tag.
func (c client) markIfObserver() error {
	tags, err := c.GetTags()
	if err != nil || slices.ContainsFunc(tags, isClientTag) {
		return err
	}
	return c.addTag(observerTag)
}
