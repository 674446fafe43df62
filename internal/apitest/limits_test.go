package apitest_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

func TestPublicLimitsEqualThoseOfTheProtocol(t *testing.T) {
	require.Equal(t,
		[]int{protocol.MaxFrameSize, protocol.MaxPayloadSize, protocol.MaxPresenceSize, protocol.MaxTurnSize},
		[]int{roomd.MaxBroadcastSize, roomd.MaxMessageSize, roomd.MaxPresenceSize, roomd.MaxTurnSize})
}

func TestEachLimitAdmitsItsValueAndRefusesTheNext(t *testing.T) {
	f := newFixture(t)
	client := f.Connect()
	newText := func(size int) string { return strings.Repeat("x", size) }
	f.runFrame(client, func(root roomd.Object, socket roomd.Socket) error {
		checkLimit := func(quantity string, limit int, call func(value int) error) {
			err := call(limit + 1)
			f.ErrorIs(err, roomd.ErrLimitExceeded, quantity)
			f.ErrorContains(err, fmt.Sprintf("%s is %d, maximum is %d", quantity, limit+1, limit))
			f.NoError(call(limit))
		}
		checkLimit("key size", roomd.MaxKeySize, func(size int) error { return root.Storage().Put(newText(size), nil) })
		checkLimit("value size", roomd.MaxValueSize, func(size int) error { return root.Storage().Put("", make([]byte, size)) })
		checkLimit("broadcast size", roomd.MaxBroadcastSize, func(size int) error { return root.Broadcast(roomd.Text(newText(size))) })
		checkLimit("presence size", roomd.MaxPresenceSize, func(size int) error { return socket.SetPresence(roomd.Text(newText(size))) })
		checkLimit("tag size", roomd.MaxTagSize, func(size int) error { return socket.SetTags(newText(size)) })
		checkLimit("tag count", roomd.MaxTagCount, func(count int) error { return socket.SetTags(slices.Repeat([]string{"x"}, count)...) })
		checkLimit("attachment size", roomd.MaxAttachmentSize, func(size int) error { return socket.SetAttachment(make([]byte, size)) })
		checkLimit("child name size", roomd.MaxChildNameSize, func(size int) error { return getError(root.EnsureChild("node", newText(size))) })
		checkLimit("task input size", roomd.MaxTaskInputSize, func(size int) error { return getError(root.StartTask("echo", make([]byte, size))) })
		checkLimit("child depth", roomd.MaxChildDepth, func(depth int) error {
			return getError(ensurePath(root, slices.Repeat([]string{"x"}, depth-1)...).EnsureChild("node", "last"))
		})
		checkLimit("frame size", roomd.MaxSendSize, func(size int) error {
			parts := slices.Repeat([]roomd.Part{roomd.BinaryPart(make([]byte, 1<<20))}, size>>20)
			return socket.SendParts(append(parts, roomd.BinaryPart(make([]byte, size%(1<<20))))...)
		})
		for range roomd.MaxTaskCount - 1 {
			must(root.StartTask("echo", nil))
		}
		f.ErrorContains(getError(root.StartTask("echo", nil)), "task count is 65, maximum is 64")
		return nil
	})
	f.True(client.IsOpen())
}

func TestTurnAboveItsSizeLimitFailsEvenIfTheErrorIsIgnored(t *testing.T) {
	f := newFixture(t)
	// Each of the 8 writes counts its value, a 3-byte stored key, and 32 bytes.
	writeValues := func(key string, excess int) error {
		return f.tryTurn(func(root roomd.Object) error {
			for index := range 8 {
				_ = root.Storage().Put(key, make([]byte, roomd.MaxTurnSize/8-35+index/7*excess))
			}
			return nil
		})
	}
	const responseSize = 32
	f.runTurn(func(roomd.Object) {})
	f.NoError(writeValues("a", -responseSize))
	f.ErrorContains(writeValues("b", 1-responseSize), fmt.Sprint("turn size is ", roomd.MaxTurnSize+1))
	f.runTurn(func(root roomd.Object) { f.Equal([]string{"a"}, listKeys(root, roomd.Range{})) })
}

func TestStorageLimitIsExactAfterBlindWrites(t *testing.T) {
	const limit, valueSize = 2 << 20, 100 << 10
	handler := newRecorder()
	roomType := handler.newType()
	roomType.MaxStorageSize = limit
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		f := &fixture{require.New(t), room, handler}
		putValue := func(key string, size int64) error {
			return f.tryTurn(func(root roomd.Object) error { return root.Storage().Put(key, make([]byte, size)) })
		}
		// Overwriting uncached values takes the estimate beyond the limit several times.
		for index := range 100 {
			f.NoError(putValue(fmt.Sprint(index%10), valueSize))
		}
		var remaining int64
		f.runTurn(func(root roomd.Object) {
			f.NoError(errors.Join(ensurePath(root, "child").Storage().Put("key", make([]byte, valueSize)), root.Storage().Put("last", nil)))
			remaining = limit - must(root.MeasureRoomSize())
		})
		f.InDelta(limit-11*valueSize, remaining, 200)
		f.NoError(putValue("last", remaining))
		f.ErrorContains(putValue("last", remaining+1), fmt.Sprintf("room storage size is %d, maximum is %d", limit+1, limit))
		f.NoError(putValue("9", valueSize))
		f.runTurn(func(root roomd.Object) {
			f.ErrorIs(getError(root.EnsureChild("node", "other")), roomd.ErrLimitExceeded)
			f.NoError(ensurePath(root, "child").Delete())
		})
		f.NoError(putValue("last", remaining+valueSize))
	})
}

func TestRoomAboveItsLimitAcceptsOnlyAsMuchDataAsTheTurnDeletes(t *testing.T) {
	const limit, valueSize = 4000, 1000
	handler := newRecorder()
	roomType := handler.newType()
	roomType.MaxStorageSize = limit
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		f := &fixture{require.New(t), room, handler}
		room.Connect()
		tags := []string{strings.Repeat("a", 200), strings.Repeat("b", 200)}
		f.runTurn(func(root roomd.Object) {
			f.NoError(errors.Join(root.Storage().Put("a", make([]byte, valueSize)), root.Storage().Put("padding", nil)))
			f.NoError(root.Storage().Put("padding", make([]byte, limit-must(root.MeasureRoomSize()))))
			f.NoError(must(collectValues(root.ListSockets("")))[0].SetTags(tags...))
			f.Greater(must(root.MeasureRoomSize()), int64(limit+400))
		})
		f.runTurn(func(root roomd.Object) {
			f.NoError(must(collectValues(root.ListSockets("")))[0].SetTags(tags[0]))
			f.ErrorIs(root.Storage().Put("b", nil), roomd.ErrLimitExceeded, "a removed tag frees no space for data")
			f.NotNil(must(root.Storage().Get("a")))
			f.NoError(root.Storage().Delete("a"))
			f.ErrorIs(root.Storage().Put("b", make([]byte, valueSize+1)), roomd.ErrLimitExceeded)
			f.NoError(root.Storage().Put("b", make([]byte, valueSize)))
			f.ErrorIs(root.Storage().Put("c", nil), roomd.ErrLimitExceeded)
		})
		f.runTurn(func(root roomd.Object) {
			f.NotNil(must(root.Storage().Get("b")))
			f.NoError(root.Storage().Delete("b"))
			ensurePath(root, "child")
			f.ErrorIs(root.Storage().Put("b", make([]byte, valueSize)), roomd.ErrLimitExceeded, "the child has used some of the freed space")
		})
	})
}
