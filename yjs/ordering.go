package yjs

import (
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A copy can have a marker of this address that the document lacks. Either a deletion or a restore has ended that lifetime,
// or a forced recovery has lost it, and the clients have the only copies. The room's records tell which, by positions.
//
// Invariant: a copy is stale only if stored state proves that its lifetime has ended, and is accepted only if the room
// would have a record of that end. Any other copy is refused with [CloseUnordered], and its client keeps it.
// [markerEvidence.decideVerdict] is that rule, for markers of every format.
//
// For example, a marker has epoch 5 and deletion count 1. After a forced recovery, the room has a deletion with the same
// position, which therefore preceded the marker, so the copy is accepted. A deletion after the recovery has a higher epoch.
//
// The document stores a lost marker in an adopted form, which is two operations longer. That form is ordinary content.
// The client also gets the document's new marker, so a later deletion or restore makes its copy stale.
// A recovery can also lose the deletion or the restore between two lifetimes. The document keeps the one that it has, or adopts first.

// adoptedMarkerExcess distinguishes an adopted marker from a stale and a retired one.
const adoptedMarkerExcess = 2

// verdict is the result of ordering a marker. Of a copy's markers, the one with the highest verdict decides.
type verdict uint8

const (
	verdictAccepted verdict = iota
	verdictStale
	// verdictUnordered outranks verdictStale, because the copy may be the only one of that lifetime.
	verdictUnordered
)

var (
	errStale     = errors.New("yjs: the document was deleted or restored; discard the local copy")
	errUnordered = errors.New("yjs: the local copy may be from before a deletion or a restore; keep it, and POST it to merge it")
)

// refuseCopy closes the socket whose current frame has shown a copy that is not accepted.
func (c client) refuseCopy(result verdict) error {
	if result == verdictUnordered {
		return c.denyAccess(CloseUnordered, errUnordered)
	}
	return c.denyAccess(CloseStale, errStale)
}

// documentPast is what the room has stored about the earlier lifetimes of a document.
type documentPast struct {
	protocol.RoomHistory
	record     protocol.LifetimeRecord
	rootEpoch  protocol.Epoch
	clusterTag uint64
	// hasLegacyMarkers says that the cluster can have issued markers without a position.
	hasLegacyMarkers bool
	// hasKnownDeletion is the result of [engine.Object.HasKnownDeletion].
	hasKnownDeletion bool
	// hasOtherAdoption says that the document has adopted a marker that the examined copy lacks.
	hasOtherAdoption bool
}

func (m *marker) readPast(object roomd.Object) (past documentPast) {
	_, past.RoomHistory = engine.Object(object).DescribeRoom()
	past.record, past.rootEpoch = engine.Object(object).FindLifetimeRecord()
	format, _ := object.StoredFormat() // It fails only for a stale handle.
	past.clusterTag = getClusterTag(object)
	past.hasLegacyMarkers = past.Cluster.PredatesFormat6() || format < int(protocol.Format6)
	past.hasKnownDeletion = engine.Object(object).HasKnownDeletion()
	if m.origin == originRestore { // Releases up to 0.4.0 record no restore.
		past.record.Deletion = past.record.Deletion.Merge(m.position)
	}
	return past
}

// markerEvidence is what a room's stored state shows about a marker that its document lacks.
type markerEvidence struct {
	// hasRecordedEnd says that a recorded deletion or restore of the document follows the marker.
	hasRecordedEnd bool
	// mayBeForeign says that the marker can be from a history that this cluster does not continue: that of another cluster,
	// or that before the restore of a whole backup, which may have lacked the document.
	mayBeForeign bool
	// isLost says that the marker can be absent only because a forced recovery has lost it, or because of an end that has a record.
	isLost bool
	// mayHavePrunedEnd says that a deletion of a child follows the marker, and that pruning has dropped the path of that child.
	mayHavePrunedEnd bool
	// wasStored says that no recovery can have lost the marker, so an end that has left no record has removed it.
	wasStored bool
	// conflictsWithContent says that the document has another lifetime, from which a lost deletion or restore can separate the marker.
	conflictsWithContent bool
}

func (e markerEvidence) decideVerdict() verdict {
	switch {
	case e.hasRecordedEnd:
		return verdictStale
	case e.mayBeForeign, e.isLost && e.conflictsWithContent:
		return verdictUnordered
	case e.isLost && !e.mayHavePrunedEnd:
		return verdictAccepted
	case e.wasStored:
		return verdictStale
	}
	return verdictUnordered
}

// examinePosition returns the evidence on a marker from position, in the cluster with clusterTag.
func (p *documentPast) examinePosition(position protocol.RoomPosition, clusterTag uint64) markerEvidence {
	provenance, deletion := &p.Provenance, p.record.Deletion
	isOwn := clusterTag == p.clusterTag
	// A deletion that was stored before the first forced recovery shows that all earlier markers were stored too.
	precedesChildDeletion := position.Precedes(p.record.ChildDeletion)
	isLost := provenance.RecordedEpoch != 0 && position.Epoch >= provenance.RecordedEpoch && !precedesChildDeletion
	return markerEvidence{
		hasRecordedEnd:   position.Precedes(deletion) && (isOwn || !deletion.Epoch.IsCounted()), // Clusters share only the clock.
		mayBeForeign:     !isOwn || position.Epoch < provenance.ClusterRestoreEpoch,
		isLost:           isLost,
		mayHavePrunedEnd: position.Precedes(provenance.Pruned.LastDeletion),
		wasStored:        !isLost && (precedesChildDeletion || position.Epoch < p.rootEpoch),
	}
}

// orderMarker returns the verdict on the marker with client and length, which the document lacks, in a copy with vector.
func (m *marker) orderMarker(past *documentPast, vector update.StateVector, client, length uint64) verdict {
	if position, clusterTag, isFound := decodePosition(vector, client); isFound {
		evidence := past.examinePosition(position, clusterTag)
		continuesOwnMarker := vector[m.Client] == m.Length+adoptedMarkerExcess
		evidence.conflictsWithContent = past.hasOtherAdoption || m.Client != 0 && m.position.Precedes(position) && !continuesOwnMarker
		return evidence.decideVerdict()
	}
	return m.examineLegacyMarker(past, length, vector[getTimestampClient(client)]).decideVerdict()
}

// orderVector returns the verdict on a copy with vector.
func (d *document) orderVector(object roomd.Object, vector update.StateVector) (verdict, error) {
	m, markers := &d.marker, update.StateVector{}
	for client, clock := range vector {
		if m.isStale(client, clock) && !m.isFromNamesake(vector, client) {
			markers[client] = clock
		}
	}
	result := verdictAccepted
	if m.lacksSubstitute(vector) {
		result = verdictUnordered
	}
	if len(markers) == 0 {
		return result, nil
	}
	past := m.readPast(object)
	if ownResult := m.orderMarkers(&past, vector, markers); ownResult != verdictAccepted {
		return ownResult, nil
	}
	content, err := d.readContent(object)
	past.hasOtherAdoption = slices.ContainsFunc(content.Runs, func(run update.Run) bool {
		return m.hasAddressLength(run.End()-adoptedMarkerExcess) && vector[run.Client] == 0
	})
	return max(result, m.orderMarkers(&past, vector, markers)), err
}

// orderUpdate returns the verdict on the copy that has sent u, which has passed adoptLostMarkers.
func (d *document) orderUpdate(object roomd.Object, u update.Update) (verdict, error) {
	markers := d.marker.findStaleMarkers(u)
	if len(markers) == 0 {
		return verdictAccepted, nil
	}
	// If the document has a marker in its retired form, the client has got its position from there, and so does not send that.
	content, err := d.readContent(object)
	vector := computeEndClocks(u)
	for _, run := range content.Runs {
		if run.End() >= minRootTagLength && markers[run.Client] == 0 {
			vector[run.Client] = max(vector[run.Client], run.End())
		}
	}
	// A remaining marker is in a retired form, which only a stale copy can have changed, or it was not lost.
	return max(d.marker.orderMarkers(new(d.marker.readPast(object)), vector, markers), verdictStale), err
}

func (m *marker) orderMarkers(past *documentPast, vector, markers update.StateVector) (result verdict) {
	for client, length := range markers {
		result = max(result, m.orderMarker(past, vector, client, length))
	}
	return result
}

// computeEndClocks returns the end of each client's last run or deletion in u. An answer to a state vector can omit
// the runs of a marker and of its position, but it has all deletions of its copy, which include both.
func computeEndClocks(u update.Update) update.StateVector {
	endClocks := update.StateVector{}
	for _, run := range u.Runs {
		endClocks[run.Client] = max(endClocks[run.Client], run.End())
	}
	for _, deletion := range u.Deletions {
		endClocks[deletion.Client] = max(endClocks[deletion.Client], deletion.End())
	}
	return endClocks
}

// adoptLostMarkers returns u with each lost marker in its adopted form.
func (m *marker) adoptLostMarkers(object roomd.Object, u update.Update) update.Update {
	if len(m.findStaleMarkers(u)) == 0 {
		return u
	}
	past, vector, adoptedEnds := m.readPast(object), computeEndClocks(u), update.StateVector{}
	var adopted []update.Update
	for client, clock := range vector {
		if m.isStale(client, clock) && m.orderMarker(&past, vector, client, clock) == verdictAccepted {
			adoptedEnds[client] = clock + adoptedMarkerExcess
			adopted = append(adopted, newCollectedUpdate(update.Range{ID: update.ID{Client: client}, Length: adoptedEnds[client]}))
		}
	}
	if len(adopted) == 0 {
		return u
	}
	u.Runs = slices.DeleteFunc(slices.Clone(u.Runs), func(run update.Run) bool { return adoptedEnds[run.Client] != 0 })
	return update.Merge(append(adopted, u)...)
}
