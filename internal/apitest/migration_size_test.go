package apitest_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
)

// putValues writes size bytes, and stops at the first error.
func putValues(object roomd.Object, size int) (err error) {
	value := make([]byte, 64<<10)
	for index := 0; index < size/len(value) && err == nil; index++ {
		err = object.Storage().Put(strconv.Itoa(index), value)
	}
	return err
}

func fillMostOfTurn(object roomd.Object, _ uint32) error {
	return putValues(object, roomd.MaxTurnSize/4*3)
}

func TestCloseIsHandledIfItFitsTheTurnOnlyWithoutAMigration(t *testing.T) {
	for _, migrationSize := range []int{roomd.MaxTurnSize / 4 * 3, roomd.MaxTurnSize / 3} {
		host, handler := newHostWithUnmigratedChild(t, func(child roomd.Object, _ uint32) error { return putValues(child, migrationSize) })
		handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
			return errors.Join(loadChild(root), fillMostOfTurn(root, 0))
		}
		event := newCloseEvent(1)
		effects := host.RunSingleTurn(event)
		require.Empty(t, effects.Writes)
		event.PrepareRepetition(effects)
		effects = host.RunSingleTurn(event)
		require.True(t, effects.Repeat)
		require.InDelta(t, migrationSize, app.MeasureWrites(effects.Writes), 64<<10, "only the migration commits")
		handler.takeEvents()
		host.CrashRoom()
		effects = host.RunTurn(newCloseEvent(1))
		require.False(t, effects.Repeat)
		require.InDelta(t, roomd.MaxTurnSize/4*3, app.MeasureWrites(effects.Writes), 64<<10, "only the handler commits")
		require.Empty(t, effects.Failure)
		runTimers(t, host, 2*time.Minute)
		require.Equal(t, []string{"/ close ann 1000"}, handler.takeEvents())
	}
}

func TestHandlerThatExceedsTheTurnSizeByItselfIsNotRetried(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, fillMostOfTurn)
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
		return errors.Join(loadChild(root), putValues(root, 2*roomd.MaxTurnSize))
	}
	require.False(t, host.RunTurn(newCloseEvent(1)).Repeat)
	require.Zero(t, host.AlarmTime)
}

func TestMigrateThatExceedsTheTurnSizeByItselfCommitsNothing(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error { return putValues(child, 2*roomd.MaxTurnSize) })
	effects := host.RunTurn(newCloseEvent(1))
	require.False(t, effects.Repeat)
	require.Zero(t, effects.RequiredSchema)
	require.NotZero(t, host.AlarmTime)
}

func TestDeleteRunsEveryCloseHandlerIfTheMigrationsExceedTheTurnSizeTogether(t *testing.T) {
	f := newFixture(t)
	f.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	names := []string{"a", "b", "c"}
	for _, name := range names {
		f.connectAs(name, name)
	}
	observer := f.connectAs("observer", "")
	f.onClose = func(object roomd.Object, socket roomd.Socket) error {
		return getRoot(object).Broadcast(roomd.Text(socket.Subject()))
	}
	roomType := f.newType()
	roomType.Schema, roomType.ChildTypes[0].Migrate = 1, fillMostOfTurn
	f.Deploy(roomType)
	f.runFrame(observer, func(root roomd.Object, _ roomd.Socket) error {
		for _, name := range names {
			if child, err := root.GetChild(name); err != nil || child.Delete() != nil {
				break
			}
		}
		return nil
	})
	f.Empty(f.TakeFailures())
	f.Equal(names, observer.ReceiveText())
}
