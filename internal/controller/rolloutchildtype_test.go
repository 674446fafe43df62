package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/controller"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStartRefusesABuildThatAddsAChildType(t *testing.T) {
	construct := func(roomd.Object) (roomd.Handler, error) { return roomd.BaseHandler{}, nil }
	listRoomTypes := func(childTypes ...*roomd.Type) []protocol.RoomType {
		application, err := roomd.NewApplication(&roomd.Type{Name: "board", Schema: 1, New: construct, ChildTypes: childTypes})
		require.NoError(t, err)
		return application.RoomTypes()
	}
	comment := &roomd.Type{Name: "comment", New: construct}
	require.ErrorContains(t, controller.StartRolloutOfRoomTypes(t, listRoomTypes(), listRoomTypes(comment)), `"comment"`)
	require.NoError(t, controller.StartRolloutOfRoomTypes(t, listRoomTypes(comment), listRoomTypes(comment)))
}
