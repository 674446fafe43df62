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

func TestRestoreRaisesTheEpochOfAnExistingRoomThatTheFileLacks(t *testing.T) {
	store, file := startInterruptibleStore(t), encodeFile(t, newPart("board/other", 0, false))
	values := map[string][]byte{"key": []byte("early")}
	store.setValues(values)
	_, err := store.restoreFile(t, file, false)
	require.NoError(t, err)
	raised := store.copyRoom()
	require.False(t, raised.Header.Epoch.IsCounted())
	require.False(t, raised.Header.IsRestoring())
	require.Zero(t, decodeLastRestore(&raised.Header), "a Yjs document would refuse its current copies")
	require.Equal(t, values, raised.Values)

	_, err = store.restoreFile(t, file, true)
	require.NoError(t, err)
	require.Equal(t, raised, store.copyRoom(), "a room with a clock epoch is unaffected")
}
