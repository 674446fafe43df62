package roomstate_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

func TestPebbleAnalyzesACorruptBlockOnlyOnce(t *testing.T) {
	fileSystem := &roomstate.CorruptBlockFS{FS: vfs.NewMem()}
	db, err := pebble.Open("", &pebble.Options{FS: fileSystem, EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}})
	require.NoError(t, err)
	defer db.Close()
	key, value := []byte("key"), []byte("stored value")
	require.NoError(t, db.Set(key, value, nil))
	require.NoError(t, db.Flush())
	levels, err := db.SSTables()
	require.NoError(t, err)
	table, err := fileSystem.OpenReadWrite(levels[0][0].BackingSSTNum.String()+".sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer table.Close()
	data, err := io.ReadAll(table)
	require.NoError(t, err)
	offset := int64(bytes.Index(data, value))
	_, err = table.WriteAt([]byte{^value[0]}, offset)
	require.NoError(t, err)

	_, _, err = db.Get(key)
	require.ErrorContains(t, err, "checksum mismatch")
	fileSystem.RecordError(err)
	_, _, err = db.Get(key)
	require.ErrorContains(t, err, "still has a wrong checksum")
	require.True(t, pebble.IsCorruptionError(err))

	_, err = table.WriteAt([]byte{value[0]}, offset)
	require.NoError(t, err)
	actual, closer, err := db.Get(key)
	require.NoError(t, err)
	require.Equal(t, value, actual)
	require.NoError(t, closer.Close())
}
