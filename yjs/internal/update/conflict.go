package update

import (
	"slices"
	"sort"
)

// mapPosition is where an entry of a map was inserted: after the previous entry of its key, or else
// under the encoded parent and key. Entries with the same position were set concurrently.
type mapPosition struct {
	origin ID
	parent string
}

// HasMapEntry reports whether the update sets a key of a map, or an XML attribute.
func (u Update) HasMapEntry() bool {
	for it := range u.listHeaders {
		if it.flags&hasMapKey != 0 {
			return true
		}
	}
	return false
}

// FindConflictLosers returns the operations of a document that lost to a concurrent entry of the same
// map key, and are not among its deletions. Each client deletes them itself, and sends no update for that.
//
// Yjs orders the entries of one position by client ID, each followed by those that replaced it,
// and retains only the last (Item.integrate). While the document lacks an operation that another
// needs, clients may be unable to integrate the winner. It then reports only that a conflict isUndecided.
func (u Update) FindConflictLosers() (losers []Range, isUndecided bool) {
	for _, entries := range u.groupMapEntries() {
		winner := slices.MaxFunc(entries, func(a, b Range) int { return a.compare(b.ID) })
		for _, entry := range entries {
			if entry.Client < winner.Client {
				losers = append(losers, entry)
			}
		}
	}
	if len(losers) == 0 || !u.isComplete() {
		return nil, len(losers) > 0
	}
	losers = mergeRanges(losers)
	losers = mergeRanges(append(losers, u.findDependents(losers)...))
	return slices.DeleteFunc(losers, func(loser Range) bool { return containsRange(u.Deletions, loser) }), false
}

// groupMapEntries returns nil if an entry has a right origin, which would change the order. Yjs writes none.
func (u Update) groupMapEntries() map[mapPosition][]Range {
	groups := map[mapPosition][]Range{}
	var origins []ID
	for it := range u.listHeaders {
		if it.flags&hasMapKey != 0 && it.flags&hasOrigin != 0 {
			origins = append(origins, it.origin)
		}
	}
	slices.SortFunc(origins, ID.compare)
	origins = slices.Compact(origins)
	for it := range u.listHeaders {
		// Y.mergeUpdates drops hasMapKey from an entry that has an origin.
		_, followsEntry := slices.BinarySearchFunc(origins, it.origin, ID.compare)
		if it.flags&hasMapKey != 0 || it.flags&hasOrigin != 0 && followsEntry {
			if it.flags&hasRightOrigin != 0 {
				return nil
			}
			position := mapPosition{it.origin, string(it.parent)}
			groups[position] = append(groups[position], it.Range)
		}
		// Within an item, each operation is the origin of the next.
		index := sort.Search(len(origins), func(i int) bool { return origins[i].compare(it.ID) >= 0 })
		for _, origin := range origins[index:] {
			next := ID{origin.Client, origin.Clock + 1}
			if next.compare(it.endID()) >= 0 {
				break
			}
			position := mapPosition{origin: origin}
			groups[position] = append(groups[position], Range{next, it.End() - next.Clock})
		}
	}
	return groups
}

// isComplete reports whether the clocks have no gap, and every parent and origin is present.
func (u Update) isComplete() bool {
	vector := u.ComputeStateVector()
	for r := range u.listReferences {
		if r.target.Clock >= vector[r.target.Client] {
			return false
		}
	}
	return !slices.ContainsFunc(u.Runs, func(run Run) bool { return run.End() > vector[run.Client] })
}
