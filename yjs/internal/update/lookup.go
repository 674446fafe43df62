package update

import "slices"

// ComputeRequiredVector returns the lowest state vector of a document that has every operation
// which u follows, refers to or deletes, apart from those that u adds.
func (u Update) ComputeRequiredVector() StateVector {
	added, required := listOperationRanges(u.Runs), StateVector{}
	addDependency := func(id ID) {
		if !containsRange(added, Range{id, 1}) {
			required[id.Client] = max(required[id.Client], id.Clock+1)
		}
	}
	for _, operations := range added {
		if operations.Clock > 0 {
			addDependency(ID{operations.Client, operations.Clock - 1})
		}
	}
	for r := range u.listReferences {
		addDependency(r.target)
	}
	for _, deletion := range u.Deletions {
		addDependency(ID{deletion.Client, deletion.End() - 1})
	}
	return required
}

// ListBoundaries returns the first and the last ID of each range that u adds or deletes.
func (u Update) ListBoundaries() (ids []ID) {
	for _, operations := range append(listOperationRanges(u.Runs), u.Deletions...) {
		ids = append(ids, operations.ID, ID{operations.Client, operations.End() - 1})
	}
	return ids
}

// HasOperations reports whether u adds all of ids.
func (u Update) HasOperations(ids []ID) bool {
	added := listOperationRanges(u.Runs)
	return !slices.ContainsFunc(ids, func(id ID) bool { return !containsRange(added, Range{id, 1}) })
}

// OverlapsUpdate reports whether u and other add a common operation, or delete one.
func (u Update) OverlapsUpdate(other Update) bool {
	added := listOperationRanges(u.Runs)
	return slices.ContainsFunc(other.Runs, func(run Run) bool { return overlapsRange(added, run.Range) }) ||
		slices.ContainsFunc(other.Deletions, func(deletion Range) bool { return overlapsRange(u.Deletions, deletion) })
}
