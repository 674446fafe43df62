package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreIntoANewClusterExceedsTheEpochOfAnEarlierRestore(t *testing.T) {
	lost, successor, file := startInterruptibleStore(t), startInterruptibleStore(t), encodeFile(t, newPart(restoredRoom, 0, false))
	lost.setValues(nil)
	for _, store := range []interruptibleStore{lost, successor} {
		_, err := store.restoreFile(t, file, true)
		require.NoError(t, err)
	}
	require.Greater(t, successor.copyRoom().Header.Epoch, lost.copyRoom().Header.Epoch, "the epoch must exceed that of the lost cluster")
}

func TestRestoreLeavesAnExistingRoomThatTheFileLacksUnchanged(t *testing.T) {
	store, file := startInterruptibleStore(t), encodeFile(t, newPart("board/other", 0, false))
	store.setValues(map[string][]byte{"key": []byte("early")})
	expected := store.copyRoom()
	_, err := store.restoreFile(t, file, true)
	require.NoError(t, err)
	require.Equal(t, expected, store.copyRoom())
}
