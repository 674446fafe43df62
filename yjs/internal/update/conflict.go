package update

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"sort"
)

// mapEntry is an item that may set a key of a map, or an XML attribute. Each of its operations is one value.
type mapEntry struct {
	Range
	// The first entry of a key has the encoded parent and key, and origin is that parent's ID, if it has one.
	// For any other, origin is the previous value of its key.
	parent []byte
	origin ID
}

// comparePosition returns zero for entries that were set concurrently, on the same state of their key.
func (e mapEntry) comparePosition(other mapEntry) int {
	if order := e.origin.compare(other.origin); order != 0 {
		return order
	}
	return bytes.Compare(e.parent, other.parent)
}

// sortEntries sorts by position, with the highest client first. No Yjs client writes two entries
// at one position, so it omits the later of such a pair, whose content then stays.
func sortEntries(entries []mapEntry) []mapEntry {
	slices.SortFunc(entries, func(a, b mapEntry) int {
		if order := a.comparePosition(b); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(b.Client, a.Client), cmp.Compare(a.Clock, b.Clock))
	})
	return slices.CompactFunc(entries, func(a, b mapEntry) bool { return a.Client == b.Client && a.comparePosition(b) == 0 })
}

// canBeMapEntry reports whether the header has the form that Yjs gives to a map entry.
func (it *item) canBeMapEntry() bool {
	switch {
	case it.flags&hasRightOrigin != 0:
		return false
	case it.flags&hasMapKey != 0:
		return true
	default: // Y.mergeUpdates drops hasMapKey from an entry that has an origin.
		return it.flags&hasOrigin != 0 && it.kind != kindString && it.kind != kindFormat && it.kind != kindEmbed
	}
}

// CanHaveMapEntry reports false only if the update sets no key of a map, and no XML attribute.
func (u Update) CanHaveMapEntry() bool {
	for it := range u.listHeaders {
		if it.canBeMapEntry() {
			return true
		}
	}
	return false
}

// FindConflictLosers returns the values that another value of their map key has replaced, and that are not among
// the document's deletions. Each client deletes the loser of a conflict itself, and sends no update for that.
//
// The entries of a key form a tree through their origins. Yjs orders the entries of one position by client ID,
// each followed by its subtree, and retains only the last (Item.integrate). Further entries never change
// that order, so a value that loses among some entries also loses among all of them.
//
// An entry counts only if a client can integrate it. If the document lacks an operation that a
// possible winner needs, isUndecided is set, and any later update can produce further losers.
func (u Update) FindConflictLosers() (losers []Range, isUndecided bool) {
	forest := u.buildEntryForest()
	possibleLosers := SubtractRanges(forest.listReplacedValues(), u.Deletions)
	if len(possibleLosers) == 0 {
		return nil, false
	}
	vector := u.computeIntegratedVector()
	isPending := func(entry mapEntry) bool { return entry.End() > vector[entry.Client] }
	forest = entryForest{slices.DeleteFunc(forest.roots, isPending), slices.DeleteFunc(forest.successors, isPending)}
	losers = SubtractRanges(forest.listReplacedValues(), u.Deletions)
	return losers, !slices.Equal(losers, possibleLosers)
}

// entryForest has one tree for each key of each map. Both lists come from sortEntries.
// A successor that no root leads to is no map entry, or has lost its map.
type entryForest struct{ roots, successors []mapEntry }

// buildEntryForest omits nearly all keys that were set only once, because an entry takes several times its encoded size.
func (u Update) buildEntryForest() (forest entryForest) {
	var itemCount uint64
	for _, run := range u.Runs {
		itemCount += run.itemCount
	}
	seed := maphash.MakeSeed()
	// contested has the hashes of the positions with several roots, and of the origins of successors.
	positions, contested := newHashFilter(itemCount), newHashFilter(itemCount)
	for it := range u.listHeaders {
		switch {
		case !it.canBeMapEntry():
		case it.flags&hasOrigin != 0:
			contested.addHash(maphash.Comparable(seed, it.origin))
			forest.successors = append(forest.successors, mapEntry{it.Range, it.parent, it.origin})
		default:
			position := maphash.Bytes(seed, it.parent)
			if positions.mayContainHash(position) {
				contested.addHash(position)
			}
			positions.addHash(position)
		}
	}
	for it := range u.listHeaders {
		if isRoot := it.canBeMapEntry() && it.flags&hasOrigin == 0; !isRoot {
			continue
		}
		if it.Length > 1 || contested.mayContainHash(maphash.Bytes(seed, it.parent)) || contested.mayContainHash(maphash.Comparable(seed, it.ID)) {
			parentID, _ := it.getParentID() // This nearly sorts the roots in advance.
			forest.roots = append(forest.roots, mapEntry{it.Range, it.parent, parentID})
		}
	}
	return entryForest{sortEntries(forest.roots), sortEntries(forest.successors)}
}

// listReplacedValues returns the operations of all trees, except the current value of each.
func (f entryForest) listReplacedValues() []Range {
	var values, currentValues []Range
	for index, root := range f.roots {
		isWinner := index == 0 || root.comparePosition(f.roots[index-1]) != 0
		if isWinner && root.Length == 1 && len(f.listSuccessors(root.Range)) == 0 {
			continue // Most keys are set once.
		}
		values = append(values, root.Range)
		if isWinner {
			currentValues = append(currentValues, f.findCurrentValue(root.Range))
		}
	}
	for next := 0; next < len(values); next++ {
		for _, successor := range f.listSuccessors(values[next]) {
			values = append(values, successor.Range)
		}
	}
	return SubtractRanges(mergeRanges(values), mergeRanges(currentValues))
}

// listSuccessors returns the entries whose origin is one of operations.
func (f entryForest) listSuccessors(operations Range) []mapEntry {
	findIndex := func(id ID) int {
		return sort.Search(len(f.successors), func(i int) bool { return f.successors[i].origin.compare(id) >= 0 })
	}
	return f.successors[findIndex(operations.ID):findIndex(operations.endID())]
}

// findCurrentValue follows the winner of each position from entry, and returns the last one's operation.
func (f entryForest) findCurrentValue(entry Range) Range {
	for {
		last, successors := ID{entry.Client, entry.End() - 1}, f.listSuccessors(entry)
		// Within an item, each operation is the origin of the next, which competes with the successors.
		index := slices.IndexFunc(successors, func(next mapEntry) bool { return next.origin == last || next.Client > entry.Client })
		if index < 0 {
			return Range{last, 1}
		}
		entry = successors[index].Range
	}
}

// computeIntegratedVector returns the state vector of a Y.Doc that has applied u. Yjs postpones an item
// whose parent or origin is missing or postponed, and with it all later items of its client.
func (u Update) computeIntegratedVector() StateVector {
	vector := u.ComputeStateVector()
	referencesByClient := map[uint64][]reference{}
	var uncheckedClients []uint64
	for r := range u.listReferences {
		if r.target.Client != r.source.Client {
			referencesByClient[r.target.Client] = append(referencesByClient[r.target.Client], r)
		}
	}
	for client, references := range referencesByClient {
		slices.SortFunc(references, func(a, b reference) int { return a.target.compare(b.target) })
		uncheckedClients = append(uncheckedClients, client)
	}
	for next := 0; next < len(uncheckedClients); next++ {
		client := uncheckedClients[next]
		references := referencesByClient[client]
		presentCount := sort.Search(len(references), func(i int) bool { return references[i].target.Clock >= vector[client] })
		referencesByClient[client] = references[:presentCount]
		for _, r := range references[presentCount:] {
			if r.source.Clock < vector[r.source.Client] {
				vector[r.source.Client] = r.source.Clock
				uncheckedClients = append(uncheckedClients, r.source.Client)
			}
		}
	}
	return vector
}
