package cli

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
)

func TestCleanupScanChecksEachObjectWithItsOwnKeys(t *testing.T) {
	hasDeletedData := func(keys []app.StoredKey) (bool, error) {
		return slices.ContainsFunc(keys, func(key app.StoredKey) bool { return string(key.Value) == "deleted" }), nil
	}
	var scan cleanupScan
	for _, entry := range []any{
		app.ErasureCheck{Object: "/unclean", HasDeletedData: hasDeletedData},
		app.StoredKey{Object: "/unclean", Value: []byte("deleted")},
		app.ErasureCheck{Object: "/clean", HasDeletedData: hasDeletedData},
		app.StoredKey{Object: "/clean", Value: []byte("current")},
		app.StoredCleanup{Object: "/pending"},
		app.StoredKey{Object: "/pending", Value: []byte("deleted")},
		app.ErasureCheck{Object: "/last", HasDeletedData: hasDeletedData},
		app.StoredKey{Object: "/last", Value: []byte("deleted")},
	} {
		require.NoError(t, scan.addEntry(entry))
	}
	require.NoError(t, scan.finishCheck())
	assert.Equal(t, []string{"/unclean", "/last"}, scan.uncleanObjects)
	assert.Equal(t, []app.StoredCleanup{{Object: "/pending"}}, scan.cleanups)
}
