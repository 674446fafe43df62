package update

// DeletesOnlyReplacedValues reports whether each deleted operation is the previous value of a map entry that u sets.
// It is false for a result of Y.mergeUpdates, which drops hasMapKey from each item that has an origin.
func (u Update) DeletesOnlyReplacedValues() bool {
	var replaced []Range
	for it := range u.listHeaders {
		if it.flags&hasMapKey != 0 && it.flags&hasOrigin != 0 {
			replaced = append(replaced, Range{it.origin, 1})
		}
	}
	return len(SubtractRanges(u.Deletions, mergeRanges(replaced))) == 0
}
