package history

import "fmt"

// implyEdits records that the room has applied the edits of sender up to number, in unobserved versions unless they are settled.
func (r *Room) implyEdits(sender *socket, number uint64) {
	if number > sender.settledEditCount {
		r.state.impliedEditCount += number - sender.settledEditCount
		sender.settledEditCount = number
	}
}

// findFirstUnappliedEdits returns the number of each socket's first put with an unknown outcome that snapshot cannot contain.
// The model in target must not have adopted the snapshot yet.
func (r *Room) findFirstUnappliedEdits(snapshot *Record, target *object) map[*socket]uint64 {
	numbers := map[*socket]uint64{}
	for change, edit := range r.unversioned {
		actual, known := snapshot.Entries[change.Key], target.entries[change.Key]
		if change.Op != OpPut || change.Object != snapshot.Object || change.Value == actual || edit.isInSnapshot {
			continue
		}
		writer := r.unversioned[Change{OpPut, change.Object, change.Key, actual}]
		if actual == 0 {
			writer = r.unversioned[Change{OpDelete, change.Object, change.Key, 0}]
		}
		// The put would have replaced a value that is older than it, or that its socket wrote before it.
		hasOlderValue := writer == nil && actual == known.value && max(known.version, target.snapshotVersion) <= edit.floor
		hasEarlierEdit := writer != nil && actual != known.value && writer.sender == edit.sender && writer.number < edit.number
		if first := numbers[edit.sender]; (hasOlderValue || hasEarlierEdit) && (first == 0 || edit.number < first) {
			numbers[edit.sender] = edit.number
		}
	}
	return numbers
}

// checkAppliedPrefixes checks that a prefix of each socket's edits can fill the unobserved versions up to snapshot.
func (r *Room) checkAppliedPrefixes(snapshot *Record, firstUnapplied map[*socket]uint64) {
	var candidateCount uint64
	hasGap := false
	for _, edit := range r.unversioned {
		if first := firstUnapplied[edit.sender]; first == 0 || edit.number < first {
			candidateCount++
		} else if edit.number <= edit.sender.settledEditCount {
			hasGap = true
		}
	}
	if count := r.state.unobservedCount; hasGap || count < r.state.impliedEditCount || count > candidateCount {
		r.reportViolation(Delivery, "edit-order",
			fmt.Sprintf("no prefixes of the sockets' edits explain the snapshot of version %d, of which %d versions are unobserved", snapshot.Version, count), snapshot)
	}
}
