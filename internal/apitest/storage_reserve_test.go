package apitest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

func TestCheckRoomSpaceIsExact(t *testing.T) {
	const limit = 1 << 20
	handler := newRecorder()
	roomType := handler.newType()
	roomType.MaxStorageSize = limit
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		f := &fixture{require.New(t), room, handler}
		var remaining int
		for range 3 {
			f.runTurn(func(root roomd.Object) { f.NoError(root.Storage().Put("key", make([]byte, limit/4))) })
		}
		f.runTurn(func(root roomd.Object) { remaining = limit*3/4 - int(must(root.MeasureRoomSize())) })
		f.runTurn(func(root roomd.Object) {
			f.NoError(root.CheckRoomSpace(remaining, 0.25))
			f.ErrorIs(root.CheckRoomSpace(remaining+1, 0.25), roomd.ErrLimitExceeded)
			f.ErrorContains(root.CheckRoomSpace(0, 2), "reservedFraction in 0-1")
		})
	})
}
