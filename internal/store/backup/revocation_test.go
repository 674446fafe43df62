package backup

import (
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
