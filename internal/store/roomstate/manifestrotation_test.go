package roomstate

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func listFilesWith(t *testing.T, d *database, data []byte) (names []string) {
	fileSystem := d.options.FS
	all, err := fileSystem.List(d.directory)
	require.NoError(t, err)
	for _, name := range all {
		file, err := fileSystem.Open(fileSystem.PathJoin(d.directory, name))
		if name == stagingDirectory || err != nil { // Pebble has just deleted it.
			continue
		}
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		if bytes.Contains(content, data) {
			names = append(names, name)
		}
	}
	return names
}

func TestErasureLeavesNoNameOfADeletedKeyInADatabaseWithManyTables(t *testing.T) {
	const tableCount = 3 * fillerTableCount
	name := []byte("x7Qm2Lp9Vt4Rk8Zc")
	config := Config{FS: vfs.NewMem(), Directory: "/state", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	d, err := openDatabase(&config)
	require.NoError(t, err)
	defer d.close()
	space := newValueSpace(tableCount+1, "t/a")
	tables := tableWriter{db: d}
	for shard := range protocol.ShardID(tableCount) {
		tables.setKey(encodeRecordKey(shard, "t/b"), nil)
		tables.closeTable()
	}
	// The key never had a stored value, so its deletion is ingested into the last level. Pebble rewrites no table there for so few deletions.
	tables.deleteKey(space.encodeKey(name))
	for index := range 100 {
		tables.setKey(space.encodeKey([]byte{'z', byte(index)}), nil)
	}
	require.NoError(t, d.commitCheckpoint(&tables))
	require.Len(t, listFilesWith(t, d, name), 2, "the table and the MANIFEST")

	require.NoError(t, d.rewriteTables([]span{space.encodeSpan(nil, nil)}))
	require.NoError(t, d.replaceManifest())
	d.close()
	require.Empty(t, listFilesWith(t, d, name))

	d, err = openDatabase(&config)
	require.NoError(t, err)
	defer d.close()
	require.InDelta(t, tableCount+1, d.pebble.Metrics().Total().TablesCount, 2, "no filler remains")
}
