package roomstate_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// BenchmarkScanRecentWrites reads a room that has had no checkpoint, in pages.
func BenchmarkScanRecentWrites(b *testing.B) {
	for _, count := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint("entries=", count), func(b *testing.B) {
			f := openFixture(b, vfs.NewMem(), 1)
			writes, _ := generateWrites(count, 64)
			f.createRoom(1, room, writes...)
			for b.Loop() {
				keyRange := protocol.KeyRange{MaxBytes: 64 << 10}
				for readCount := 0; readCount < count; {
					require.NoError(b, f.runOperation(func(done func(error)) {
						f.machine.Load(1, room, keyRange, func(page protocol.Page, err error) {
							readCount += len(page.Entries)
							keyRange.Start = slices.Concat(page.Entries[len(page.Entries)-1].Key, []byte{0})
							done(err)
						})
					}))
				}
			}
		})
	}
}
