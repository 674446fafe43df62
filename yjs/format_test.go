package yjs_test

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// version1Document has the keys and values that release 0.3.0 stored, and the copy that it sent to a
// client. Deleted map keys in its blocks, and deleted text in its log, contain the word "secret".
//
//go:embed testdata/version1.json.gz
var version1Document []byte

func TestVersion1DocumentOpensWholeAndLosesDeletedContent(t *testing.T) {
	var stored struct {
		Entries    [][2][]byte
		ClientCopy []byte
	}
	reader, err := gzip.NewReader(bytes.NewReader(version1Document))
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(reader).Decode(&stored))
	original := decodeUpdate(t, stored.ClientCopy)
	// The document is a child, so it gains the root tag of its marker, and nothing else.
	rootTag := update.Range{ID: update.ID{Client: 0x827be552}, Length: 0x354c8939}
	tagged := update.Merge(original, update.Update{Runs: []update.Run{update.NewCollectedRun(rootTag)}, Deletions: []update.Range{rootTag}})

	for _, keepDeleted := range []bool{true, false} {
		w := newWorkspace(t, yjs.Options{KeepDeleted: keepDeleted}, 0)
		w.runTurn(func(document roomd.Object) {
			for _, entry := range stored.Entries {
				require.NoError(t, document.Storage().Put(string(entry[0]), entry[1]))
			}
		})
		w.Crash()
		assert.True(t, w.hasDeletedData(), "erase must fail until the document has been read")
		expected := tagged
		if !keepDeleted {
			expected = tagged.RemoveGarbage(tagged.FindGarbage())
		}
		for range 2 { // before and after the sweep
			actual := decodeUpdate(t, fetchCopy(w.Room))
			assert.Equal(t, tagged.ComputeStateVector(), actual.ComputeStateVector())
			assert.True(t, bytes.Equal(removeMarkers(expected.Encode()), removeMarkers(actual.Encode())))
			assert.Equal(t, 20, bytes.Count(actual.Encode(), []byte("retained key")))
			assert.True(t, w.syncProvider(original).IsOpen())
			w.AdvanceClock(time.Second)
			w.Crash()
		}
		assert.Equal(t, keepDeleted, strings.Contains(w.readStorage(), "secret"))
		assert.Equal(t, keepDeleted, w.hasDeletedData())
	}
}
