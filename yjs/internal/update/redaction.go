package update

import (
	"bytes"
	"slices"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// redactedElements has the shortest encoding of one operation, for each kind of item that can have several.
var redactedElements = map[byte]string{kindString: "\x00", kindJSON: "\x010", kindAny: lib0.Null}

// RedactGarbage is like RemoveGarbage, but divides no item, so the result is never larger than u. The garbage within an
// item that also has live operations is overwritten with a constant. isChanged is false if u is already redacted.
func (u Update) RedactGarbage(garbage Garbage) (redacted Update, isChanged bool) {
	redacted = Update{slices.Clone(u.Runs), u.Deletions}
	for index, run := range u.Runs {
		ranges := Garbage{appendIntersection(nil, garbage.Deleted, run.Range), appendIntersection(nil, garbage.Orphaned, run.Range)}.ListRanges()
		if len(ranges) == 0 {
			continue
		}
		next := Run{Range: Range{ID: run.ID}}
		for it := range run.listItems {
			switch {
			case it.kind == kindCollected || !overlapsRange(ranges, it.Range):
			case containsRange(garbage.Orphaned, it.Range):
				it = item{Range: it.Range, kind: kindCollected}
			case it.kind == kindDeleted || containsRange(ranges, it.Range):
				it.kind = kindDeleted
				it.content = nil
			default:
				it.redactContent(ranges)
			}
			next.appendItem(it)
		}
		redacted.Runs[index] = next
		isChanged = isChanged || !bytes.Equal(next.data, run.data)
	}
	return redacted, isChanged
}

// HasUnredactedContent reports whether the update has the content of any operation of ranges.
func (u Update) HasUnredactedContent(ranges []Range) bool {
	_, isChanged := u.RedactGarbage(Garbage{Deleted: ranges})
	return isChanged
}

// redactContent overwrites the operations of the item that are in ranges.
func (it *item) redactContent(ranges []Range) {
	content := make([]byte, 0, len(it.content))
	for rest := *it; rest.Length > 0; {
		ranges = skipRangesBefore(ranges, rest.ID)
		length, isGarbage := measureOverlap(ranges, rest.Range)
		if part := rest.cutPrefix(length); isGarbage {
			content = append(content, bytes.Repeat([]byte(redactedElements[it.kind]), int(length))...)
		} else {
			content = append(content, part.content...)
		}
	}
	it.content = content
}
