package update

import (
	"slices"
	"sort"
)

// Document is a whole document without garbage. The zero value is empty.
//
// Since it has none, new garbage must be in a change, be deleted by one, or depend on one. A keystroke or the
// deletion of a value therefore needs only the runs that it touches. If a change deletes or adds to a deleted
// shared type, as when a user types in a paragraph that another has removed, every item is searched.
type Document struct {
	Update
	// collected has the operations of kindCollected. An item that refers to one is an orphan.
	collected []Range
}

// NewDocument returns u without its garbage, and that garbage. It reads the header of every item.
func NewDocument(u Update) (Document, Garbage) {
	garbage, collected := u.findGarbage()
	return Document{u.RemoveGarbage(garbage), mergeRanges(append(collected, garbage.Orphaned...))}, garbage
}

// AddChanges is like NewDocument, for the union of d and changes.
func (d Document) AddChanges(changes Update) (Document, Garbage) {
	changes = Update{subtractRuns(changes.Runs, d.Runs), subtractRanges(changes.Deletions, d.Deletions)}
	next := Document{Merge(d.Update, changes), d.collected}
	if next.canAddOrphans(changes) || !next.hasOnlyValues(changes.Deletions) {
		return NewDocument(next.Update)
	}
	deleted := slices.Clone(changes.Deletions)
	for _, run := range changes.Runs {
		deleted = append(deleted, appendIntersection(nil, d.Deletions, run.Range)...)
	}
	garbage := Garbage{Deleted: mergeRanges(deleted)}
	next.Update = next.RemoveGarbage(garbage)
	return next, garbage
}

// canAddOrphans reports whether an item of changes is an orphan, or is collected so that others can be.
func (d Document) canAddOrphans(changes Update) bool {
	for it := range changes.listHeaders {
		if parent, hasParent := it.getParentID(); it.kind == kindCollected || hasParent && containsRange(d.Deletions, Range{parent, 1}) {
			return true
		}
	}
	for r := range changes.listReferences {
		if containsRange(d.collected, Range{r.target, 1}) {
			return true
		}
	}
	return false
}

// hasOnlyValues reports whether d has the content of all operations of ranges, and none is a shared type.
func (d Document) hasOnlyValues(ranges []Range) bool {
	var values []Range
	for remaining, runs := ranges, d.Runs; len(remaining) > 0; runs = runs[1:] {
		runs = runs[sort.Search(len(runs), func(i int) bool { return runs[i].endID().compare(remaining[0].ID) > 0 }):]
		if len(runs) == 0 {
			break
		}
		for it := range runs[0].listHeaders {
			if it.kind != kindType && it.kind != kindDeleted && it.kind != kindCollected {
				values = appendRange(values, it.Range)
			}
		}
		remaining = skipRangesBefore(remaining, runs[0].endID())
	}
	return len(subtractRanges(ranges, values)) == 0
}

// HasDeletedOperation reports whether d has deleted or collected any operation that u adds.
func (d Document) HasDeletedOperation(u Update) bool {
	return slices.ContainsFunc(u.Runs, func(run Run) bool {
		return overlapsRange(d.Deletions, run.Range) || overlapsRange(d.collected, run.Range)
	})
}

// CanDeleteLocally reports whether changes only deletes, and only values that u has. That makes no garbage elsewhere.
func (u Update) CanDeleteLocally(changes Update) bool {
	return len(changes.Runs) == 0 && Document{Update: u}.hasOnlyValues(changes.Deletions)
}
