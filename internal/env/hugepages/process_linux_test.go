package hugepages

import (
	"errors"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestScanFindsAResidentBlockUntilItIsCollapsed(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	base := uint64(uintptr(unsafe.Pointer(&memory[0])))
	offset := -base % blockSize
	address, block := base+offset, memory[offset:offset+blockSize]
	for index := range block {
		block[index] = 1
	}
	// This also splits a huge page that the kernel's mode "always" has allocated.
	require.NoError(t, unix.Madvise(block[blockSize-64<<10:], unix.MADV_DONTNEED))
	findBlocks := func() []uint64 {
		ranges, err := linuxProcess{}.listSmallPages()
		if errors.Is(err, unix.ENOTTY) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EACCES) {
			t.Skip("the kernel lacks PAGEMAP_SCAN:", err)
		}
		require.NoError(t, err)
		return findDenseBlocks(ranges)
	}
	require.Contains(t, findBlocks(), address)
	require.NotContains(t, findBlocks(), address+blockSize, "this block is untouched")
	if err := (linuxProcess{}).collapseBlock(address); err != nil {
		t.Skip("the kernel has no huge page:", err)
	}
	require.NotContains(t, findBlocks(), address)
	require.Equal(t, []byte{1, 0}, []byte{block[0], block[blockSize-1]})
}
