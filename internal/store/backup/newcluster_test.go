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
