package history

import (
	"fmt"
	"maps"
	"slices"
)

// state is the model of a room at its settled version.
type state struct {
	objects map[string]*object
	// unobservedCount counts the versions that no socket saw, and lastUnobserved is the latest.
	unobservedCount, lastUnobserved uint64
	// impliedEditCount counts the edits that must be unobserved versions, because a
	// snapshot shows them, or because they precede an applied edit of their socket.
	// inferredEditCount counts only the former.
	impliedEditCount, inferredEditCount uint64
	// These are the turns with the highest epoch before the snapshots of the settled
	// version, and including them. Snapshots of one version have no known order.
	turnBeforeSnapshots, latestTurn Record
}

// object is the model of the root or a child.
type object struct {
	entries map[string]write
	// unkeyed has the version of each appended value whose generated key no socket has seen.
	unkeyed map[Digest]uint64
	// snapshotVersion is the version of the latest checked snapshot.
	snapshotVersion uint64
}

// write is the latest known change of a key. After a delete, value is zero.
type write struct {
	value   Digest
	version uint64
}

func (s *state) getObject(path string) *object {
	if s.objects[path] == nil {
		s.objects[path] = &object{entries: map[string]write{}, unkeyed: map[Digest]uint64{}}
	}
	return s.objects[path]
}

// applyVersion advances the model by entry, which has just become the settled version.
func (r *Room) applyVersion(entry *version) {
	if turn := &entry.first; entry.edit == nil {
		r.state.unobservedCount++
		r.state.lastUnobserved = r.settledVersion
	} else {
		r.checkTurnEpoch(&r.state.latestTurn, turn)
		if target := r.state.getObject(turn.Object); turn.Op == OpAppend && turn.Key == "" {
			target.unkeyed[turn.Value] = turn.Version
		} else {
			target.entries[turn.Key] = write{turn.Value, turn.Version}
		}
	}
	r.state.turnBeforeSnapshots = r.state.latestTurn
}

// checkTurnEpoch checks that epochs do not decrease in version order.
func (r *Room) checkTurnEpoch(earlier, turn *Record) {
	if turn.Object != "" && max(earlier.Epoch, turn.Epoch) > r.epochStarts[0].epoch {
		r.addEvidence(CoOwnership)
	}
	r.checkEpochOrder(earlier, turn, true)
	if turn.Epoch >= r.state.latestTurn.Epoch {
		r.state.latestTurn = turn.withoutEntries()
	}
	r.addEvidence(Durability)
}

// addSnapshot checks snapshot as soon as the model has reached its version.
func (r *Room) addSnapshot(snapshot *Record) {
	if snapshot.Version == r.settledVersion {
		r.checkSnapshot(snapshot)
		return
	}
	entry := r.getVersion(snapshot.Version)
	entry.snapshots = append(entry.snapshots, *snapshot)
}

// checkSnapshot compares a snapshot of the settled version with the model, and
// adopts the differences that unknown outcomes explain.
func (r *Room) checkSnapshot(snapshot *Record) {
	if r.hasFailed {
		return
	}
	r.checkTurnEpoch(&r.state.turnBeforeSnapshots, snapshot)
	target := r.state.getObject(snapshot.Object)
	var firstUnapplied map[*socket]uint64
	if r.state.lastUnobserved > target.snapshotVersion {
		firstUnapplied = r.findFirstUnappliedEdits(snapshot, target)
	}
	for _, key := range target.findDifferences(snapshot.Entries) {
		actual, expected := snapshot.Entries[key], target.entries[key]
		if _, isAppended := target.unkeyed[actual]; isAppended && expected.value == 0 {
			delete(target.unkeyed, actual)
		} else if max(expected.version, target.snapshotVersion) >= r.state.lastUnobserved || !r.inferEdit(snapshot.Object, key, actual) {
			r.reportViolation(Durability, "snapshot-content",
				fmt.Sprintf("key %q of object %q has value %d, expected value %d of version %d (0 is no value)",
					key, snapshot.Object, actual, expected.value, expected.version), snapshot)
			return
		}
		target.entries[key] = write{actual, snapshot.Version}
	}
	if len(target.unkeyed) > 0 {
		r.reportViolation(Durability, "snapshot-content",
			fmt.Sprintf("object %q lacks the append of version %d", snapshot.Object, slices.Min(slices.Collect(maps.Values(target.unkeyed)))), snapshot)
	}
	if firstUnapplied != nil {
		r.checkAppliedPrefixes(snapshot, firstUnapplied)
	}
	target.snapshotVersion = snapshot.Version
}

// findDifferences returns the sorted keys whose value in entries is not the model's.
func (o *object) findDifferences(entries map[string]Digest) (keys []string) {
	for key, value := range entries {
		if o.entries[key].value != value {
			keys = append(keys, key)
		}
	}
	for key, expected := range o.entries {
		switch {
		case entries[key] != 0:
		case expected.value != 0:
			keys = append(keys, key)
		default:
			delete(o.entries, key) // snapshotVersion replaces the tombstone
		}
	}
	slices.Sort(keys)
	return keys
}

// inferEdit reports whether an edit with an unknown outcome can have set key to value.
func (r *Room) inferEdit(path, key string, value Digest) bool {
	candidates := []Change{{OpPut, path, key, value}, {OpAppend, path, "", value}, {OpDelete, path, key, value}}
	for _, change := range candidates {
		if edit := r.unversioned[change]; edit != nil && !edit.isInSnapshot && edit.floor < r.state.lastUnobserved {
			edit.isInSnapshot = true
			r.implyEdits(edit.sender, edit.number)
			r.state.inferredEditCount++
			return r.state.inferredEditCount <= r.state.unobservedCount
		}
	}
	return false
}
