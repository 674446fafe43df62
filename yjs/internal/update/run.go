package update

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// targetRunSize is the size at which a run or an item ends, so that cutting one parses little.
// Only a single operation, such as a binary value, can make a run more than three times as large.
const targetRunSize = 16 << 10

// ID identifies an operation.
type ID struct{ Client, Clock uint64 }

func readID(reader *lib0.Reader) ID { return ID{reader.ReadUint(), reader.ReadUint()} }

func (id ID) compare(other ID) int {
	if id.Client != other.Client {
		return cmp.Compare(id.Client, other.Client)
	}
	return cmp.Compare(id.Clock, other.Clock)
}

// Range identifies Length operations of one client, starting at ID.
type Range struct {
	ID
	Length uint64
}

// End returns the clock after the last operation.
func (r Range) End() uint64 { return r.Clock + r.Length }

func (r Range) endID() ID { return ID{r.Client, r.End()} }

// Run holds the validated, encoded items of a Range. Its items never change.
type Run struct {
	Range
	itemCount uint64
	data      []byte
	// references, unless nil, has the parents and origins of the items. See canReferTo.
	references *idFilter
}

// NewCollectedRun returns a run of operations that have no content and belong to no shared type.
func NewCollectedRun(operations Range) Run {
	collected := item{Range: operations, kind: kindCollected}
	return Run{Range: operations, itemCount: 1, data: collected.appendTo(nil)}
}

// NewPlaceholderRun returns one operation that is not deleted, and yet adds no element to the root
// type rootName: a text format with an empty name.
func NewPlaceholderRun(id ID, rootName string) Run {
	placeholder := item{
		kind:    kindFormat,
		parent:  lib0.AppendBytes([]byte{parentIsRoot}, rootName),
		content: lib0.AppendBytes(lib0.AppendBytes(nil, ""), "true"),
	}
	return Run{Range: Range{id, 1}, itemCount: 1, data: placeholder.appendTo(nil)}
}

// Size returns the encoded size in bytes.
func (r Run) Size() int { return len(r.data) }

// MeasureLargestValue returns the size of the largest indivisible content, with its key. Unlike
// Size, it does not depend on the operations that share the run.
func (r Run) MeasureLargestValue() (size int) {
	for it := range r.listItems {
		for (it.kind == kindAny || it.kind == kindJSON) && it.Length > 1 {
			element := it.cutPrefix(1)
			size = max(size, len(element.parent)+len(element.content))
		}
		size = max(size, len(it.parent)+len(it.content))
	}
	return size
}

func (r Run) listItems(yield func(item) bool) {
	reader := lib0.Reader{Data: r.data, IsTrusted: true}
	for id := r.ID; len(reader.Data) > 0; {
		it := readItem(&reader, id)
		if !yield(it) {
			return
		}
		id = it.endID()
	}
}

// listHeaders is like listItems, for a caller that needs no content. It does not parse that of the
// last item, which is nearly all of a run of pasted text.
func (r Run) listHeaders(yield func(*item) bool) {
	reader := lib0.Reader{Data: r.data, IsTrusted: true}
	it := item{Range: Range{ID: r.ID}}
	for index := range r.itemCount {
		it = item{Range: Range{ID: it.endID()}}
		it.readHeader(&reader)
		if index == r.itemCount-1 {
			it.Length = r.End() - it.Clock
		} else {
			it.readContent(&reader)
		}
		if !yield(&it) {
			return
		}
	}
}

// findOperation returns an operation, or both of a surrogate pair, near the given offset in the run's data.
func (r Run) findOperation(offset int) Range {
	var it item
	var encoded []byte
	for it = range r.listItems {
		encoded = it.appendTo(encoded[:0])
		if offset < len(encoded) {
			break
		}
		offset -= len(encoded)
	}
	if length, size := it.measurePrefix(it.Length, min(offset, len(it.content))); size > 0 && length < it.Length {
		it.cutPrefix(length)
	}
	if len(it.content) > 0 {
		it.Length, _ = it.measurePrefix(1, len(it.content))
	}
	return it.Range
}

// splitAt divides the run at a clock that is strictly inside it.
func (r Run) splitAt(clock uint64) (head, tail Run) {
	head.ID, tail.ID = r.ID, ID{r.Client, clock}
	for it := range r.listItems {
		if it.Clock < clock {
			head.appendItem(it.cutPrefix(clock - it.Clock))
		}
		if it.Length > 0 {
			tail.appendItem(it)
		}
	}
	return head, tail
}

func (r *Run) appendItem(it item) {
	r.Length += it.Length
	r.itemCount++
	r.data = it.appendTo(r.data)
}

// runBuilder encodes items as runs. It joins small items and divides large ones.
type runBuilder struct {
	runs []Run
	// pending is the last item, which the next one may extend. It is absent if its Length is zero.
	pending item
}

func (b *runBuilder) addItem(it item) {
	for len(it.content) > targetRunSize && it.Length > 0 {
		length, _ := it.measurePrefix(it.Length, targetRunSize)
		b.replacePending(it.cutPrefix(length))
	}
	switch {
	case it.Length == 0:
	case b.pending.Length > 0 && len(b.pending.content)+len(it.content) <= targetRunSize && b.pending.isContinuedBy(&it):
		b.pending.Length += it.Length
		b.pending.content = append(b.pending.content, it.content...)
	default:
		it.content = slices.Clip(it.content) // An append must not overwrite the input.
		b.replacePending(it)
	}
}

func (b *runBuilder) replacePending(next item) {
	it := b.pending
	b.pending = next
	if it.Length == 0 {
		return
	}
	if last := len(b.runs) - 1; last < 0 || b.runs[last].endID() != it.ID || b.runs[last].Size() >= targetRunSize {
		const typicalHeaderSize = 24
		b.runs = append(b.runs, Run{Range: Range{ID: it.ID}, data: make([]byte, 0, typicalHeaderSize+len(it.content))})
	}
	b.runs[len(b.runs)-1].appendItem(it)
}

func (b *runBuilder) finishRuns() []Run {
	b.replacePending(item{})
	return b.runs
}
