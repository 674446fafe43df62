package roomstate_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// callerFaultFS fails the reads that have the function caller on their stack. If err is nil, they return wrong data instead.
type callerFaultFS struct {
	vfs.FS
	caller string
	err    error
}

func (f callerFaultFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return callerFaultFile{file, f}, nil
}

type callerFaultFile struct {
	vfs.File
	fault callerFaultFS
}

func (f callerFaultFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !bytes.Contains(debug.Stack(), []byte(f.fault.caller)) {
		return f.File.ReadAt(buffer, offset)
	}
	if f.fault.err != nil {
		return 0, f.fault.err
	}
	size, err := f.File.ReadAt(buffer, offset)
	buffer[0] ^= 1
	return size, err
}

// This test also fails if a later Pebble renames the two functions, or no longer reads in them.
func TestExcisionKeepsOtherShardsIfOnlyItsOwnReadFails(t *testing.T) {
	for name, excise := range map[string]func(*fixture) error{"drop": dropSecondShard, "snapshot": replaceSecondShard} {
		for _, caller := range []string{"determineLeftTableBounds", "determineRightTableBounds"} {
			for _, readError := range []error{nil, syscall.EIO, syscall.ENOMEM} {
				t.Run(fmt.Sprint(name, " ", caller, " ", readError), func(t *testing.T) {
					fileSystem := vfs.NewCrashableMem()
					f := openFixture(t, callerFaultFS{fileSystem, caller, readError}, 1)
					syncParentDirectory(t, fileSystem)
					valueCount := f.storeThreeShards()
					assert.Panics(t, func() { _ = excise(f) })

					f = openFixture(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 1)
					f.isOnlyCopy = true
					f.requireValueCount(valueCount, 1, 2, 3)
					require.Equal(t, !errors.Is(readError, syscall.ENOMEM), f.machine.IsUnrepairable())
					require.NoError(t, excise(f))
					f.requireValueCount(valueCount, 1, 3)
					f.requireValueCount(0, 2)
				})
			}
		}
	}
}
