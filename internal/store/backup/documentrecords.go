package backup

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// buildContentBatch is like buildBatch, and adds what must outlive the Yjs documents that the batch deletes.
func (w *roomWriter) buildContentBatch(ctx context.Context, part *protocol.RoomPart) (protocol.Batch, error) {
	batch := buildBatch(w.header, part)
	if part.Index > 0 || w.header.CommitSeq == 0 {
		return batch, nil
	}
	reader := objectKeyReader{loadPage: func(start string) (protocol.Page, error) {
		keys := protocol.KeyRange{Start: []byte(start), End: []byte{app.RootPrefix[0] + 1}, MaxBytes: undoPageBytes}
		result, err := w.executeAsOwner(ctx, protocol.Command{Operation: protocol.OpLoad, Range: keys})
		return result.Page, err
	}}
	scan := app.DocumentScan{ScanPrefix: reader.scanPrefix, NotesDeletions: w.status.Load().Format >= protocol.Format6}
	records := scan.CollectRecords(app.RootPrefix, "")
	for _, key := range slices.Sorted(maps.Keys(records)) {
		batch.Writes = append(batch.Writes, protocol.Write{Kind: protocol.WritePut, Key: []byte(key), Value: []byte(records[key])})
	}
	return batch, reader.err
}

// objectKeyReader reads a room's object keys in ascending order. It loads no page that has only skipped keys.
type objectKeyReader struct {
	loadPage func(start string) (protocol.Page, error)
	// entries has the rest of the current page.
	entries    []protocol.Entry
	isLastPage bool
	err        error
}

// scanPrefix implements [app.DocumentScan.ScanPrefix]. It lists nothing after an error.
func (r *objectKeyReader) scanPrefix(prefix string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for start := prefix; r.seekKey(start); {
			key := string(r.entries[0].Key)
			if !strings.HasPrefix(key, prefix) || !yield(key, string(r.entries[0].Value)) {
				return
			}
			start = key + "\x00"
		}
	}
}

// seekKey makes entries begin with the lowest key from start on, and reports whether there is one.
func (r *objectKeyReader) seekKey(start string) bool {
	for len(r.entries) > 0 && string(r.entries[0].Key) < start {
		r.entries = r.entries[1:]
	}
	if len(r.entries) == 0 && !r.isLastPage && r.err == nil {
		var page protocol.Page
		page, r.err = r.loadPage(start)
		r.entries, r.isLastPage = page.Entries, !page.More
	}
	return len(r.entries) > 0
}
