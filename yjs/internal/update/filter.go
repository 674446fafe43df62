package update

const (
	// An idFilter has filterBitCount bits, and clocksPerBit consecutive operations share one.
	filterBitCount = 4096
	clocksPerBit   = 64
	// minFilteredRunSize keeps a run's filter smaller than the run.
	minFilteredRunSize = 2 * filterBitCount / 8
)

// idFilter is a Bloom filter of operations, with one hash function. Two sets are disjoint if their filters are.
type idFilter [filterBitCount / 64]uint64

func (f *idFilter) addRange(operations Range) {
	const multiplier = 0x9e3779b97f4a7c15 // spreads the clients, as in Fibonacci hashing
	offset, first := operations.Client*multiplier>>32, operations.Clock/clocksPerBit
	for group := first; group <= (operations.End()-1)/clocksPerBit && group < first+filterBitCount; group++ {
		bit := (offset + group) % filterBitCount
		f[bit/64] |= 1 << (bit % 64)
	}
}

func (f *idFilter) intersectsFilter(other *idFilter) bool {
	for index, word := range f {
		if word&other[index] != 0 {
			return true
		}
	}
	return false
}

// canReferTo reports false only if no parent or origin in the run is one of targets. It parses the run only once.
func (r *Run) canReferTo(targets *idFilter) bool {
	if r.Size() < minFilteredRunSize {
		return true
	}
	if r.references == nil {
		r.references = new(idFilter)
		for reference := range (Update{Runs: []Run{*r}}).listReferences {
			r.references.addRange(Range{reference.target, 1})
		}
	}
	return r.references.intersectsFilter(targets)
}

// hashFilter is a Bloom filter of hashes, each of which sets two bits of one word.
type hashFilter []uint64

// newHashFilter uses 16 bits for each of count hashes, which gives about 2% of false positives.
func newHashFilter(count uint64) hashFilter { return make(hashFilter, count/4+1) }

func (f hashFilter) locateHash(hash uint64) (word *uint64, mask uint64) {
	return &f[(hash>>12)%uint64(len(f))], 1<<(hash%64) | 1<<(hash>>6%64)
}

func (f hashFilter) addHash(hash uint64) {
	word, mask := f.locateHash(hash)
	*word |= mask
}

func (f hashFilter) mayContainHash(hash uint64) bool {
	word, mask := f.locateHash(hash)
	return *word&mask == mask
}
