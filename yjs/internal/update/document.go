package update

import (
	"slices"
	"sort"
)

// maxSelectionRounds bounds how often a search extends its selection of runs, before it takes all of them.
const maxSelectionRounds = 4

// Document is a whole document without garbage.
//
// Since it has none, new garbage must be in a change, be deleted by one, or depend on one. A keystroke or the
// deletion of a value therefore needs only the runs that it touches. If a change deletes a shared type or adds
// to a deleted one, as when a user types in a paragraph that another has removed, the runs that may refer to it
// are searched too, and then those that may refer to the orphans in them.
type Document struct {
	Update
	// If isSearched is set, collected has the operations of kindCollected. An item that refers to one is an orphan.
	isSearched bool
	collected  []Range
}

// NewDocument returns u without its garbage, and that garbage. It reads the header of every item.
func NewDocument(u Update) (Document, Garbage) {
	garbage, collected := u.findGarbage(nil)
	return Document{Update: u}.removeGarbage(garbage, collected), garbage
}

func (d Document) removeGarbage(garbage Garbage, collected []Range) Document {
	return Document{d.RemoveGarbage(garbage), true, mergeRanges(slices.Concat(d.collected, collected, garbage.Orphaned))}
}

// AddChanges is like NewDocument, for the union of d and changes.
func (d Document) AddChanges(changes Update) (Document, Garbage) {
	changes = Update{subtractRuns(changes.Runs, d.Runs), SubtractRanges(changes.Deletions, d.Deletions)}
	next := d
	next.Update = Merge(d.Update, changes)
	switch {
	case !d.isSearched:
		return NewDocument(next.Update)
	case next.canAddOrphans(changes) || !next.hasOnlyValues(changes.Deletions):
		garbage, collected := next.findGarbageOf(changes)
		return next.removeGarbage(garbage, collected), garbage
	}
	deleted := slices.Clone(changes.Deletions)
	for _, run := range changes.Runs {
		deleted = append(deleted, appendIntersection(nil, d.Deletions, run.Range)...)
	}
	garbage := Garbage{Deleted: mergeRanges(deleted)}
	next.Update = next.RemoveGarbage(garbage)
	return next, garbage
}

// findGarbageOf is like findGarbage, for a document whose only garbage comes from changes.
func (d Document) findGarbageOf(changes Update) (garbage Garbage, collected []Range) {
	changed := mergeRanges(append(listOperationRanges(changes.Runs), changes.Deletions...))
	targets, selectedCount := changed, 0
	var filter idFilter
	for range maxSelectionRounds {
		for _, target := range targets {
			filter.addRange(target)
		}
		selected := Update{Deletions: d.Deletions}
		for index := range d.Runs {
			if run := &d.Runs[index]; overlapsRange(changed, run.Range) || run.canReferTo(&filter) {
				selected.Runs = append(selected.Runs, *run)
			}
		}
		if len(selected.Runs) == selectedCount {
			return garbage, collected
		}
		garbage, collected = selected.findGarbage(d.collected)
		targets, selectedCount = garbage.Orphaned, len(selected.Runs)
	}
	return d.findGarbage(nil)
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
	return len(SubtractRanges(ranges, values)) == 0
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
