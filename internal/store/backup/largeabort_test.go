package backup

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestAbortOfALargeRoomFitsTheBudgetOfLowDisks(t *testing.T) {
	if knownissue.ExpectFailure(t, `bytes that the abort wrote`) {
		return
	}
	const defaultMigrationBudget = 16 << 20
	store, file := startInterruptibleStore(t), encodeFile(t, newPart(restoredRoom, 0, false))
	values, previousValue := map[string][]byte{undoMarkerKey: nil}, make([]byte, 64<<10)
	keyCount := defaultMigrationBudget * 5 / 4 / len(previousValue)
	for index := range keyCount {
		key := fmt.Sprint("key", index)
		values[key], values[undoKeyPrefix+key] = []byte("partial"), previousValue
	}
	store.setRoomOfEarlierRestore(values)
	writtenBytes := 0
	store.client.runOnLoop(func() {
		store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			if writes := request.Command.Batch.Writes; app.NeedsSpace(writes) {
				writtenBytes += app.MeasureWrites(writes)
			}
			return storetest.Execute
		}
	})
	_, err := store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, keyCount, len(store.copyRoom().Values))
	require.Less(t, writtenBytes, defaultMigrationBudget, "bytes that the abort wrote")
}
