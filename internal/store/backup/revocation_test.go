package backup

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRestoreAndDeletionKeepRevocations(t *testing.T) {
	const storedKey, savedKey = app.RevocationKeyPrefix + "stored", app.RevocationKeyPrefix + "saved"
	for _, partCount := range []int{1, 2} {
		parts := []*protocol.RoomPart{newPart(restoredRoom, 0, partCount > 1), newPart(restoredRoom, 1, false)}
		parts[0].Page.Entries = slices.Insert(parts[0].Page.Entries, 0, protocol.Entry{Key: []byte(savedKey)})
		parts[1].Page.Entries = nil
		store := startInterruptibleStore(t)
		listKeys := func() []string { return slices.Sorted(maps.Keys(store.copyRoom().Values)) }
		store.setValues(map[string][]byte{"a": {1}, storedKey: {}, app.RevocationKeyEnd: {1}, "previous": {1}})

		_, err := store.restoreFile(t, encodeFile(t, parts[:partCount]...), true)
		require.NoError(t, err)
		require.Equal(t, []string{savedKey, storedKey, "key"}, listKeys())

		_, err = store.client.DeleteRoom(t.Context(), restoredRoom)
		require.NoError(t, err)
		require.Equal(t, []string{savedKey, storedKey}, listKeys())
	}
}

func TestRestoreAndDeletionKeepWhatOutlivesUnloadedDocuments(t *testing.T) {
	guardedMarker, largeValue := []byte(app.DocumentRevocationGuard+"\x01"), bytes.Repeat([]byte{1}, undoPageBytes)
	values := map[string][]byte{
		"oa": {1}, "oba": {2}, "obb": {1}, "odb1": largeValue, "odb2": largeValue, "odm": guardedMarker, "odxbob": {5},
		"oe\x01a": {1}, "oe\x01dm": {1}, "oe\x01dxml": {6}, // It has no guard, so the key is the application's.
		"oe\x02a": {1}, "oe\x02bc": {3},
		"oe\x02e\x03dm": guardedMarker, "oe\x02e\x03dxa": largeValue, "oe\x02e\x03dxeve": {7},
	}
	for _, partCount := range []int{0, 1, 2} {
		store := startInterruptibleStore(t)
		store.setValues(values)
		var err error
		if partCount == 0 {
			_, err = store.client.DeleteRoom(t.Context(), restoredRoom)
		} else {
			parts := []*protocol.RoomPart{newPart(restoredRoom, 0, partCount > 1), newPart(restoredRoom, 1, false)}
			parts[1].Page.Entries = nil
			_, err = store.restoreFile(t, encodeFile(t, parts[:partCount]...), true)
		}
		require.NoError(t, err)
		expected := []string{app.GetRevocationKey("", "bob", 5), app.GetRevocationKey("a/c", "eve", 7)}
		for _, path := range []string{"b", "a/c"} {
			key, _ := app.GetDeletedChildEntry(path)
			expected = append(expected, key)
		}
		actual := store.copyRoom().Values
		delete(actual, "key")
		require.ElementsMatch(t, expected, slices.Collect(maps.Keys(actual)), "%d parts", partCount)
	}
}
