package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStartRefusesABuildThatAddsAChildType(t *testing.T) {
	if knownissue.ExpectFailure(t, `An error is expected but got nil`) {
		return
	}
	construct := func(roomd.Object) (roomd.Handler, error) { return roomd.BaseHandler{}, nil }
	listRoomTypes := func(childTypes ...*roomd.Type) []protocol.RoomType {
		application, err := app.New(&roomd.Type{Name: "board", Schema: 1, New: construct, ChildTypes: childTypes})
		require.NoError(t, err)
		return application.RoomTypes()
	}
	err := controller.StartRolloutOfRoomTypes(t, listRoomTypes(), listRoomTypes(&roomd.Type{Name: "comment", New: construct}))
	require.ErrorContains(t, err, `"comment"`)
}
