package update

import (
	"slices"
	"sort"
)

// Garbage is what the garbage collection of Yjs would remove from a document. Both lists are sorted.
type Garbage struct {
	// Deleted operations lose their content. They retain their position, to which others can refer.
	Deleted []Range
	// Orphaned operations are inside a deleted shared type. They also lose their position and map key.
	Orphaned []Range
}

// IsEmpty reports whether there is nothing to remove.
func (g Garbage) IsEmpty() bool { return len(g.Deleted) == 0 && len(g.Orphaned) == 0 }

// ListRanges returns the union of both lists.
func (g Garbage) ListRanges() []Range { return mergeRanges(slices.Concat(g.Deleted, g.Orphaned)) }

// FindGarbage returns the garbage that the update still contains. It reads the header of every item.
//
// It applies the rule with which Yjs integrates an item (Item.getMissing): an item is an orphan if
// its parent is deleted, or if its parent or an origin is an orphan. That needs no document order.
func (u Update) FindGarbage() Garbage {
	garbage, _ := u.findGarbage(nil)
	return garbage
}

// findGarbage also returns the collected operations of u. otherCollected has those in the rest of its document.
func (u Update) findGarbage(otherCollected []Range) (garbage Garbage, collected []Range) {
	deletions := u.Deletions
	for it := range u.listHeaders {
		deletions = skipRangesBefore(deletions, it.ID)
		switch parent, hasParent := it.getParentID(); {
		case it.kind == kindCollected:
			collected = appendRange(collected, it.Range)
		case hasParent && containsRange(u.Deletions, Range{parent, 1}):
			garbage.Orphaned = appendRange(garbage.Orphaned, it.Range)
		case it.kind != kindDeleted:
			garbage.Deleted = appendIntersection(garbage.Deleted, deletions, it.Range)
		}
	}
	dependents := u.findDependents(slices.Concat(otherCollected, collected, garbage.Orphaned))
	garbage.Orphaned = mergeRanges(append(garbage.Orphaned, dependents...))
	return garbage, collected
}

func (u Update) listHeaders(yield func(*item) bool) {
	for _, run := range u.Runs {
		for it := range run.listHeaders {
			if !yield(it) {
				return
			}
		}
	}
}

func appendIntersection(result, ranges []Range, operations Range) []Range {
	for operations.Length > 0 {
		length, isContained := measureOverlap(ranges, operations)
		if isContained {
			result = appendRange(result, Range{operations.ID, length})
		}
		operations.Clock += length
		operations.Length -= length
	}
	return result
}

// reference records that the item with the operations source has target as its parent or one of its origins.
type reference struct {
	target ID
	source Range
}

func (u Update) listReferences(yield func(reference) bool) {
	for it := range u.listHeaders {
		if it.flags&hasOrigin != 0 && !yield(reference{it.origin, it.Range}) {
			return
		}
		if it.flags&hasRightOrigin != 0 && !yield(reference{it.rightOrigin, it.Range}) {
			return
		}
		if parent, hasParent := it.getParentID(); hasParent && !yield(reference{parent, it.Range}) {
			return
		}
	}
}

// findDependents returns, in any order, the items from which a chain of references leads to one of orphans.
func (u Update) findDependents(orphans []Range) (dependents []Range) {
	if len(orphans) == 0 {
		return nil
	}
	orphans = mergeRanges(orphans)
	referenceCount := 0
	for r := range u.listReferences {
		referenceCount++
		if containsRange(orphans, Range{r.target, 1}) {
			dependents = appendRange(dependents, r.source)
		}
	}
	if len(dependents) == 0 {
		return nil // This is the usual case, which needs no index.
	}

	references := slices.AppendSeq(make([]reference, 0, referenceCount), u.listReferences)
	slices.SortFunc(references, func(a, b reference) int { return a.target.compare(b.target) })
	isVisited := make([]bool, len(references))
	for next := 0; next < len(dependents); next++ {
		dependent := dependents[next]
		index := sort.Search(len(references), func(i int) bool { return references[i].target.compare(dependent.ID) >= 0 })
		for ; index < len(references) && references[index].target.compare(dependent.endID()) < 0; index++ {
			if !isVisited[index] {
				isVisited[index] = true
				dependents = append(dependents, references[index].source)
			}
		}
	}
	return dependents
}

// HasDeletedType reports whether the update contains a shared type together with its deletion.
func (u Update) HasDeletedType() bool {
	for _, run := range u.Runs {
		if !overlapsRange(u.Deletions, run.Range) {
			continue
		}
		for it := range run.listHeaders {
			if it.kind == kindType && containsRange(u.Deletions, it.Range) {
				return true
			}
		}
	}
	return false
}

// RemoveGarbage returns the update without garbage, which may be that of a whole document of which
// u is a part. Orphans count as deleted in the result. Runs without garbage are not copied.
func (u Update) RemoveGarbage(garbage Garbage) Update {
	if garbage.IsEmpty() {
		return u
	}
	runs := make([]Run, 0, len(u.Runs))
	var orphaned []Range
	for _, run := range u.Runs {
		if !overlapsRange(garbage.Deleted, run.Range) && !overlapsRange(garbage.Orphaned, run.Range) {
			runs = append(runs, run)
			continue
		}
		var builder runBuilder
		builder.addRunWithout(run, garbage)
		runs = append(runs, builder.finishRuns()...)
		orphaned = appendIntersection(orphaned, garbage.Orphaned, run.Range)
	}
	if len(orphaned) == 0 {
		return Update{runs, u.Deletions}
	}
	return Update{runs, mergeRanges(slices.Concat(u.Deletions, orphaned))}
}

func (b *runBuilder) addRunWithout(run Run, garbage Garbage) {
	for it := range run.listItems {
		for it.Length > 0 {
			garbage.Deleted = skipRangesBefore(garbage.Deleted, it.ID)
			length, isOrphaned := measureOverlap(garbage.Orphaned, it.Range)
			length, isDeleted := measureOverlap(garbage.Deleted, Range{it.ID, length})
			part := it.cutPrefix(length)
			if isOrphaned {
				part = item{Range: part.Range, kind: kindCollected}
			} else if isDeleted && part.kind != kindCollected {
				part.kind = kindDeleted
				part.content = nil
			}
			b.addItem(part)
		}
	}
}
