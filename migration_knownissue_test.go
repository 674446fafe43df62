package roomd_test

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// The child that this OnClose needs is deleted in the same turn, so no later deploy can run the call.
func TestDeleteRunsACloseHandlerThatNeedsAFailedMigration(t *testing.T) {
	if knownissue.ExpectFailure(t, `does not contain "author0"`) {
		return
	}
	f := newFixtureWithTeams(t, 1, 1)
	f.deployLeafMigration(failMigration)
	f.SendRequest(roomd.Request{})
	f.deployLeafMigration(nil)
	f.SendRequest(roomd.Request{})
	f.AdvanceClock(2 * time.Minute)
	f.Contains(f.listClosedSubjects(), "author0")
}

func TestMigrateCanRewriteARoomAboveTheTurnSize(t *testing.T) {
	if knownissue.ExpectFailure(t, `turn size is \d+, maximum is 16777216`) {
		return
	}
	f := newFixture(t)
	value := make([]byte, 64<<10)
	for index := range roomd.MaxTurnSize * 5 / 4 / len(value) {
		f.runTurn(func(root roomd.Object) { f.NoError(root.Storage().Put(strconv.Itoa(index), value)) })
	}
	roomType := f.newType()
	roomType.Schema = 1
	roomType.Migrate = func(root roomd.Object, _ uint32) error {
		convertedValue := bytes.Repeat([]byte{1}, len(value))
		for _, key := range listKeys(root, roomd.Range{}) {
			if err := root.Storage().Put(key, convertedValue); err != nil {
				return err
			}
		}
		return nil
	}
	f.Deploy(roomType)
	f.NoError(f.tryTurn(func(roomd.Object) error { return nil }))
}

// Each of the two migrations fits into a turn by itself.
func TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant(t *testing.T) {
	if knownissue.ExpectFailure(t, `migrate object "crowded"`) {
		return
	}
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) { ensurePath(root, "crowded", "nested") })
	f.deployClosingMigration()
	f.onClose = func(object roomd.Object, _ roomd.Socket) error {
		if object.Name() != "crowded" {
			return nil
		}
		return getError(object.GetChild("nested"))
	}
	f.NoError(f.tryTurn(func(root roomd.Object) error { return getError(root.GetChild("crowded")) }))
}

func TestRoomRunsAfterARollbackOfItsSchema(t *testing.T) {
	if knownissue.ExpectFailure(t, `stored schema 1 is above`) {
		return
	}
	host, handler := newHost()
	for _, schema := range []uint32{0, 1, 0} {
		deploySchema(host, handler, schema, nil, nil)
		handler.onRequest = func(roomd.Object, *roomd.Request) (roomd.Response, error) { return roomd.Response{}, nil }
		require.Empty(t, host.RunTurn(newRequestEvent()).Failure)
	}
}

func TestDeleteRunsUnrelatedCloseHandlersIfManyMigrationsDelete(t *testing.T) {
	if knownissue.ExpectFailure(t, `does not contain "reader\d+"`) {
		return
	}
	f := newFixtureWithTeams(t, 0, 0)
	for team := range 25 {
		name := fmt.Sprint("team", team)
		f.runTurn(func(root roomd.Object) { must(ensurePath(root, "org", name, "chat").EnsureChild("leaf", "notes")) })
		f.connectAs(fmt.Sprint("author", team), "org/"+name+"/chat")
		f.connectAs(fmt.Sprint("reader", team), "org/"+name)
	}
	roomType := f.newType()
	roomType.Schema, roomType.ChildTypes[1].Migrate = 1, failMigration
	roomType.ChildTypes[0].Migrate = func(object roomd.Object, _ uint32) error {
		if !strings.HasPrefix(object.Name(), "team") {
			return nil
		}
		chat, err := object.GetChild("chat")
		if err != nil {
			return err
		}
		return chat.Delete()
	}
	f.Deploy(roomType)
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	subjects := f.listClosedSubjects()
	for team := range 25 {
		f.Contains(subjects, fmt.Sprint("reader", team))
	}
}
