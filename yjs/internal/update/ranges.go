package update

import (
	"slices"
	"sort"
)

// This file has the set operations on lists of ranges and of runs. Except for the arguments of
// mergeRanges and mergeRuns, each list is sorted by ID and has no overlapping elements.

// mergeRanges sorts ranges and joins those that overlap or are adjacent, in place.
func mergeRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return a.compare(b.ID) })
	merged := ranges[:0]
	for _, next := range ranges {
		merged = appendRange(merged, next)
	}
	return merged
}

// appendRange adds next, which must not start before the last of ranges.
func appendRange(ranges []Range, next Range) []Range {
	last := len(ranges) - 1
	if last < 0 || next.compare(ranges[last].endID()) > 0 {
		return append(ranges, next)
	}
	ranges[last].Length = max(ranges[last].Length, next.End()-ranges[last].Clock)
	return ranges
}

// skipRangesBefore drops the leading ranges that end at or before id.
func skipRangesBefore(ranges []Range, id ID) []Range {
	if len(ranges) == 0 || ranges[0].endID().compare(id) > 0 {
		return ranges
	}
	return ranges[sort.Search(len(ranges), func(i int) bool { return ranges[i].endID().compare(id) > 0 }):]
}

// measureOverlap reports whether ranges has the first of operations, and for how many consecutive
// operations the answer is the same.
func measureOverlap(ranges []Range, operations Range) (length uint64, isContained bool) {
	switch ranges = skipRangesBefore(ranges, operations.ID); {
	case len(ranges) == 0 || ranges[0].Client != operations.Client:
		return operations.Length, false
	case ranges[0].Clock > operations.Clock:
		return min(operations.Length, ranges[0].Clock-operations.Clock), false
	default:
		return min(operations.Length, ranges[0].End()-operations.Clock), true
	}
}

func containsRange(ranges []Range, operations Range) bool {
	length, isContained := measureOverlap(ranges, operations)
	return isContained && length == operations.Length
}

func overlapsRange(ranges []Range, operations Range) bool {
	length, isContained := measureOverlap(ranges, operations)
	return isContained || length < operations.Length
}

// SubtractRanges returns the operations of ranges that excluded lacks. Both must be sorted, and without overlaps.
func SubtractRanges(ranges, excluded []Range) (rest []Range) {
	for _, operations := range ranges {
		for operations.Length > 0 {
			excluded = skipRangesBefore(excluded, operations.ID)
			length, isExcluded := measureOverlap(excluded, operations)
			if !isExcluded {
				rest = append(rest, Range{operations.ID, length})
			}
			operations.Clock += length
			operations.Length -= length
		}
	}
	return rest
}

// mergeRuns sorts runs. Where they overlap, the one with the lowest index retains the operations.
func mergeRuns(runs []Run) []Run {
	sortedCount := 1
	for sortedCount < len(runs) && runs[sortedCount-1].endID().compare(runs[sortedCount].ID) <= 0 {
		sortedCount++
	}
	if sortedCount >= len(runs) {
		return runs
	}
	middle := max(sortedCount, len(runs)/2)
	earlier := mergeRuns(runs[:middle])
	later := subtractRuns(mergeRuns(runs[middle:]), earlier)
	merged := make([]Run, 0, len(earlier)+len(later))
	for _, run := range later {
		for len(earlier) > 0 && earlier[0].compare(run.ID) < 0 {
			merged = append(merged, earlier[0])
			earlier = earlier[1:]
		}
		merged = append(merged, run)
	}
	return append(merged, earlier...)
}

// subtractRuns returns the operations of runs that knownRuns lacks.
func subtractRuns(runs, knownRuns []Run) (missing []Run) {
	if len(runs) == 0 {
		return nil
	}
	known := listOperationRanges(knownRuns)
	for _, run := range runs {
		switch {
		case !overlapsRange(known, run.Range):
			missing = append(missing, run)
		case !containsRange(known, run.Range):
			var builder runBuilder
			for it := range run.listItems {
				for it.Length > 0 {
					length, isKnown := measureOverlap(known, it.Range)
					if part := it.cutPrefix(length); !isKnown {
						builder.addItem(part)
					}
				}
			}
			missing = append(missing, builder.finishRuns()...)
		}
	}
	return missing
}

// listOperationRanges returns the operations of runs, with adjacent ones joined.
func listOperationRanges(runs []Run) (ranges []Range) {
	ranges = slices.Grow(ranges, countClients(runs))
	for _, run := range runs {
		ranges = appendRange(ranges, run.Range)
	}
	return ranges
}
