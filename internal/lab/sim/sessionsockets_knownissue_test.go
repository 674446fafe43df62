package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/yjs"
)

// appendLib0Bytes appends content with the length prefix of the Yjs protocols.
func appendLib0Bytes(data, content []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(content))), content...)
}

// The copies for 200 providers exceed 16 MiB. See journal/bugs/yjs-small-update-refused-with-many-session-sockets.md.
func TestUpdateForManySessionSocketsSurvivesACrashOfItsHost(t *testing.T) {
	t.Parallel()
	for _, readerCount := range []int{160, 200} {
		t.Run(fmt.Sprint(readerCount), func(t *testing.T) {
			if readerCount == 200 && knownissue.ExpectFailure(t, `1013 lost output`) {
				return
			}
			const target, valueSize = "/rooms/document/a", 100_000
			r, documentType := startCountedRoom(t), yjs.NewType(yjs.Options{Name: "document"})
			r.world.Network.Tap = nil
			owner := r.startCustomHost(t, "owner", documentType)
			r.world.RunFor(time.Second)
			author, readers := r.dialTarget(target, ""), make([]*recordingClient, readerCount)
			for index := range readers {
				readers[index] = r.dialTarget(target, "")
			}
			r.world.RunFor(time.Second)
			r.startCustomHost(t, "successor", documentType)
			emptyToken, emptySyncStep1 := []byte{2, 0, 0}, []byte{0, 0, 1, 0}
			author.Send(emptySyncStep1, true)
			for index, reader := range readers {
				prefix := appendLib0Bytes(nil, fmt.Appendf(nil, "a\x00%011d", index))
				reader.Send(slices.Concat(prefix, emptyToken), true)
				reader.Send(slices.Concat(prefix, emptySyncStep1), true)
			}
			r.world.RunFor(time.Second)

			r.world.Network.SetRouteBandwidth("owner", "gateway-0", getInterfaceBandwidth(100<<20))
			update := append(appendLib0Bytes([]byte("\x01\x01\x01\x00\x03\x01\x01a"), make([]byte, valueSize)), 0)
			author.Send(appendLib0Bytes([]byte{0, 2}, update), true)
			hasUpdate := func(reader *recordingClient) bool {
				return slices.ContainsFunc(reader.messages, func(message string) bool { return len(message) > valueSize })
			}
			require.True(t, r.world.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(readers, hasUpdate) }))
			owner.Kill()
			r.world.RunFor(5 * time.Second)
			for _, reader := range readers {
				require.Zero(t, reader.closeCode, "%d %s", reader.closeCode, reader.closeReason)
			}
			require.Equal(t, readerCount, slicesx.Count(readers, hasUpdate))
		})
	}
}
