// Package update merges, diffs and compacts Yjs updates in the version 1 encoding.
//
// An update is a set of operations and a set of deletions, so none of this needs the order of a
// document's content, which only clients compute. Operations stay encoded, in runs of about 16 KiB.
// After [Decode], a run is parsed again only to cut it, to compact it or to find garbage.
package update

import (
	"math"
	"slices"
	"sort"
)

// Update is a set of changes, or a whole document. The zero value is empty.
// Both lists are sorted by ID, and neither has overlapping elements.
type Update struct {
	Runs      []Run
	Deletions []Range
}

// StateVector maps each client to the first of its clocks that a document lacks.
type StateVector map[uint64]uint64

// MaxID is greater than the ID of any operation.
var MaxID = ID{Client: math.MaxUint64}

// rangeSize is the typical encoded size of a deletion, or of the header of a run.
const rangeSize = 12

// IsEmpty reports whether the update changes nothing.
func (u Update) IsEmpty() bool { return len(u.Runs) == 0 && len(u.Deletions) == 0 }

// EstimateSize returns the approximate encoded size in bytes.
func (u Update) EstimateSize() int {
	size := rangeSize * (len(u.Runs) + len(u.Deletions))
	for _, run := range u.Runs {
		size += run.Size()
	}
	return size
}

// FirstID returns the lowest ID that the update adds or deletes, or MaxID.
func (u Update) FirstID() ID {
	first := MaxID
	if len(u.Runs) > 0 {
		first = u.Runs[0].ID
	}
	if len(u.Deletions) > 0 && u.Deletions[0].compare(first) < 0 {
		first = u.Deletions[0].ID
	}
	return first
}

// Merge returns the union of updates, which may overlap and have gaps. Copies of an operation can
// differ, as when one has lost its deleted content. The first copy is retained, as in Yjs.
func Merge(updates ...Update) Update {
	var merged Update
	runCount, deletionCount := 0, 0
	for _, u := range updates {
		runCount, deletionCount = runCount+len(u.Runs), deletionCount+len(u.Deletions)
	}
	merged.Runs, merged.Deletions = slices.Grow(merged.Runs, runCount), slices.Grow(merged.Deletions, deletionCount)
	for _, u := range updates {
		merged.Runs = append(merged.Runs, u.Runs...)
		merged.Deletions = append(merged.Deletions, u.Deletions...)
	}
	return Update{mergeRuns(merged.Runs), mergeRanges(merged.Deletions)}
}

// RangeCounts has the sizes of the two lists that a client sends in every handshake.
type RangeCounts struct {
	// Operations counts the clients, and the gaps in their clocks.
	Operations int
	Deletions  int
}

// CountRanges returns the numbers of separate ranges.
func (u Update) CountRanges() RangeCounts {
	return RangeCounts{Operations: len(listOperationRanges(u.Runs)), Deletions: len(u.Deletions)}
}

// ComputeStateVector returns the state vector of a document. Operations after a gap do not count.
func (u Update) ComputeStateVector() StateVector {
	vector := make(StateVector, countClients(u.Runs))
	for end := range u.listEndIDs {
		vector[end.Client] = end.Clock
	}
	return vector
}

// listEndIDs yields the entries of ComputeStateVector, with the highest client first.
func (u Update) listEndIDs(yield func(ID) bool) {
	for runs := range groupByClient(u.Runs) {
		end := ID{Client: runs[0].Client}
		for ; len(runs) > 0 && runs[0].Clock == end.Clock; runs = runs[1:] {
			end.Clock = runs[0].End()
		}
		if end.Clock > 0 && !yield(end) {
			return
		}
	}
}

// AddOperations advances v by the operations of changes that follow it without a gap.
func (v StateVector) AddOperations(changes Update) {
	for _, run := range changes.Runs {
		if clock := v[run.Client]; run.Clock <= clock && clock < run.End() {
			v[run.Client] = run.End()
		}
	}
}

// CoversUpdate reports whether v has every operation that changes adds, refers to or deletes.
func (v StateVector) CoversUpdate(changes Update) bool {
	for r := range changes.listReferences {
		if r.target.Clock >= v[r.target.Client] {
			return false
		}
	}
	isMissing := func(operations Range) bool { return operations.End() > v[operations.Client] }
	return !slices.ContainsFunc(listOperationRanges(changes.Runs), isMissing) && !slices.ContainsFunc(changes.Deletions, isMissing)
}

// HasDependenciesOf reports whether u and changes together have every operation that changes follows, refers to or deletes.
func (u Update) HasDependenciesOf(changes Update) bool {
	operations := mergeRanges(append(listOperationRanges(u.Runs), listOperationRanges(changes.Runs)...))
	for _, run := range changes.Runs {
		if !containsRange(operations, Range{ID{Client: run.Client}, run.End()}) {
			return false
		}
	}
	for r := range changes.listReferences {
		if !containsRange(operations, Range{r.target, 1}) {
			return false
		}
	}
	return len(SubtractRanges(changes.Deletions, operations)) == 0
}

// Diff returns what a document with the given state vector may lack, which includes all deletions.
func (u Update) Diff(vector StateVector) Update {
	missing := Update{slices.Grow([]Run(nil), max(0, len(u.Runs)-len(vector))), u.Deletions}
	for _, run := range u.Runs {
		clock := vector[run.Client]
		if clock >= run.End() {
			continue
		}
		if clock > run.Clock {
			_, run = run.splitAt(clock)
		}
		missing.Runs = append(missing.Runs, run)
	}
	return missing
}

// Subtract omits the operations that document has, and each deletion that it contains in full.
func (u Update) Subtract(document Update) Update {
	isKnown := func(deletion Range) bool { return containsRange(document.Deletions, deletion) }
	return Update{subtractRuns(u.Runs, document.Runs), slices.DeleteFunc(slices.Clone(u.Deletions), isKnown)}
}

// CutBefore removes and returns everything with an ID below limit. It modifies the lists of u.
func (u *Update) CutBefore(limit ID) Update {
	runCount := sort.Search(len(u.Runs), func(i int) bool { return u.Runs[i].endID().compare(limit) > 0 })
	deletionCount := len(u.Deletions) - len(skipRangesBefore(u.Deletions, limit))
	head := Update{slices.Clip(u.Runs[:runCount]), slices.Clip(u.Deletions[:deletionCount])}
	u.Runs, u.Deletions = u.Runs[runCount:], u.Deletions[deletionCount:]
	if len(u.Runs) > 0 && u.Runs[0].compare(limit) < 0 {
		before, after := u.Runs[0].splitAt(limit.Clock)
		head.Runs = append(head.Runs, before)
		u.Runs[0] = after
	}
	if len(u.Deletions) > 0 && u.Deletions[0].compare(limit) < 0 {
		deletion := u.Deletions[0]
		head.Deletions = append(head.Deletions, Range{deletion.ID, limit.Clock - deletion.Clock})
		u.Deletions[0] = Range{limit, deletion.End() - limit.Clock}
	}
	return head
}

// Split partitions the update by ID. Each part ends with the run or deletion that reaches size bytes.
func (u Update) Split(size int) []Update {
	if u.EstimateSize() <= size {
		return []Update{u}
	}
	var parts []Update
	rest := Update{slices.Clone(u.Runs), slices.Clone(u.Deletions)}
	for partSize := 0; !u.IsEmpty(); partSize += rangeSize {
		id := u.FirstID()
		if partSize >= size && id != rest.FirstID() {
			parts = append(parts, rest.CutBefore(id))
			partSize = 0
		}
		if len(u.Runs) > 0 && u.Runs[0].ID == id {
			partSize += u.Runs[0].Size()
			u.Runs = u.Runs[1:]
		} else {
			u.Deletions = u.Deletions[1:]
		}
	}
	return append(parts, rest)
}

// Bisect partitions the update by ID, near the middle of its encoded operations. Unlike Split, it
// divides a run. It returns one part if the update has a single operation.
func (u Update) Bisect() []Update {
	remainingSize := 0
	for _, run := range u.Runs {
		remainingSize += run.Size()
	}
	remainingSize /= 2
	for _, run := range u.Runs {
		if remainingSize >= run.Size() {
			remainingSize -= run.Size()
			continue
		}
		tail := Update{slices.Clone(u.Runs), slices.Clone(u.Deletions)}
		middle := run.findOperation(remainingSize)
		limit := middle.ID
		if limit == u.Runs[0].ID {
			limit = middle.endID()
		}
		if head := tail.CutBefore(limit); !tail.IsEmpty() {
			return []Update{head, tail}
		}
		break
	}
	return u.Split(u.EstimateSize() / 2)
}

// Compact joins consecutive items, such as keystrokes. Unless keepDeleted is set, it also
// discards the content of deleted items.
func (u Update) Compact(keepDeleted bool) Update {
	var builder runBuilder
	var garbage Garbage
	if !keepDeleted {
		garbage.Deleted = u.Deletions
	}
	for _, run := range u.Runs {
		builder.addRunWithout(run, garbage)
	}
	return Update{builder.finishRuns(), u.Deletions}
}
