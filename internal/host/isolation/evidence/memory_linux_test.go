package evidence

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMeasureMemoryOmitsMappedFiles(t *testing.T) {
	const size = 64 << 20
	file, err := os.Create(filepath.Join(t.TempDir(), "mapped"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(size))
	measureGrowth := func(descriptor, flags int) int {
		before := MeasureMemory(os.Getpid())
		mapping, err := unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_POPULATE)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
		return MeasureMemory(os.Getpid()) - before
	}
	require.Less(t, measureGrowth(int(file.Fd()), unix.MAP_SHARED), size/2)
	require.Greater(t, measureGrowth(-1, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS), size/2)
}
