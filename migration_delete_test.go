package roomd_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// deleteChildAndConvert is a migration of the root that deletes "child" before it converts anything.
func deleteChildAndConvert(root roomd.Object, _ uint32) error {
	err := must(root.GetChild("child")).Delete()
	for _, socket := range must(collectValues(root.ListSockets(""))) {
		err = errors.Join(err, socket.SetAttachment([]byte("converted")))
	}
	return errors.Join(err, root.Storage().Put("converted", nil))
}

// recordRootKeys returns the keys from which the root's latest instance was constructed.
func recordRootKeys(handler *recorder) *[]string {
	keys := new([]string)
	handler.onNew = func(object roomd.Object) error {
		if object.Path() == "" {
			*keys = listKeys(object, roomd.Range{})
		}
		return nil
	}
	return keys
}

func TestDeleteWithinMigrateRunsNoCloseHandlerOfAnotherObject(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "eve"}))
	deploySchema(host, handler, 1, deleteChildAndConvert, nil)
	instanceKeys := recordRootKeys(handler)
	attachments := map[string]string{}
	handler.onClose = func(_ roomd.Object, socket roomd.Socket) error {
		attachments[socket.Subject()] = string(must(socket.GetAttachment()))
		return nil
	}
	require.Empty(t, host.RunTurn(newCloseEvent(3)).Failure)
	assert.Equal(t, map[string]string{"ann": "", "bob": "", "eve": "converted"}, attachments)
	assert.Equal(t, []string{"converted"}, *instanceKeys)
}

func TestInstanceFromWithinMigrateHandlesNoLaterEvent(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, deleteChildAndConvert, nil)
	instanceKeys := recordRootKeys(handler)
	handler.onClose = func(child roomd.Object, _ roomd.Socket) error {
		return getError(roomd.GetInstance[*recorder](must(child.GetParent())))
	}
	require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	require.Equal(t, []string{"converted"}, *instanceKeys)
}

func TestDeleteWithinNewRunsNoCloseHandlerOfAnotherObject(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	deploySchema(host, handler, 1, func(root roomd.Object, _ uint32) error {
		return must(collectValues(root.ListSockets("")))[0].Close(roomd.CloseTryAgainLater, "reload")
	}, nil)
	handler.onNew = func(root roomd.Object) error { return ensurePath(root, "child").Delete() }
	require.Empty(t, host.RunTurn(newFrameEvent(1, "edit")).Failure)
	require.Equal(t, []string{"/ close ann 1013"}, handler.takeEvents())
}

func TestDeleteWithinMigrateSucceedsWhileADescendantCannotBeMigrated(t *testing.T) {
	for name, event := range map[string]app.Event{"frame": newFrameEvent(3, ""), "close": newCloseEvent(4), "alarm": {Kind: app.EventAlarm}} {
		for _, path := range []string{"", "parent"} {
			t.Run(name+"/"+path, func(t *testing.T) {
				host, handler := newHost()
				openChildSockets(host, handler)
				host.RunTurn(newOpenEvent(4, protocol.Request{Path: strings.TrimPrefix(path+"/obsolete/faulty", "/")}))
				handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error { return object.SetAlarm(host.Now) }
				host.RunTurn(newOpenEvent(3, protocol.Request{Path: path}))
				migrate := func(object roomd.Object, _ uint32) error {
					switch {
					case object.Path() == path:
						return must(object.GetChild("obsolete")).Delete()
					case object.Name() == "faulty":
						return errInjected
					}
					return nil
				}
				deploySchema(host, handler, 1, migrate, migrate)
				host.RunTurn(event)
				runTimers(t, host, 2*time.Minute)
				host.RunTurn(newFrameEvent(3, "edit"))
				require.Equal(t, []string{"/" + path + " alarm 0", "/" + path + " frame edit"}, handler.takeEvents())
				require.Zero(t, host.AlarmTime)
			})
		}
	}
}

// newFixtureWithTeams returns a room whose requests delete the child "org". That has a guest and teamCount teams,
// each with a reader and authorCount authors. Only an author's OnClose loads its team's child of the type "leaf".
func newFixtureWithTeams(t *testing.T, teamCount, authorCount int) *fixture {
	f := newFixture(t)
	for team := range teamCount {
		name := fmt.Sprint("team", team)
		f.runTurn(func(root roomd.Object) { must(ensurePath(root, "org", name).EnsureChild("leaf", "notes")) })
		for author := range authorCount {
			f.connectAs(fmt.Sprint("author", team*authorCount+author), "org/"+name)
		}
		f.connectAs(fmt.Sprint("reader", team), "org/"+name)
	}
	f.connectAs("guest", "org")
	f.onClose = func(object roomd.Object, socket roomd.Socket) error {
		if strings.HasPrefix(socket.Subject(), "author") {
			if _, err := object.GetChild("notes"); err != nil {
				return err
			}
		}
		return getRoot(object).Storage().Put(socket.Subject(), nil)
	}
	f.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, ensurePath(root, "org").Delete()
	}
	return f
}

func (f *fixture) deployLeafMigration(migrate migrateFunc) {
	roomType := f.newType()
	roomType.Schema, roomType.ChildTypes[1].Migrate = 1, migrate
	f.Deploy(roomType)
}

// listClosedSubjects returns the subjects of newFixtureWithTeams whose OnClose has committed.
func (f *fixture) listClosedSubjects() (subjects []string) {
	f.TakeFailures()
	f.runTurn(func(root roomd.Object) { subjects = listKeys(root, roomd.Range{}) })
	return subjects
}

func TestDeleteRunsCloseHandlersThatNeedNoFailedMigration(t *testing.T) {
	for _, teamCount := range []int{1, 7, 8, 64} {
		t.Run(fmt.Sprint(teamCount), func(t *testing.T) {
			f := newFixtureWithTeams(t, teamCount, 2)
			f.deployLeafMigration(failMigration)
			f.Equal(200, f.SendRequest(roomd.Request{}).Status)
			expectedSubjects := []string{"guest"}
			for team := range teamCount {
				expectedSubjects = append(expectedSubjects, fmt.Sprint("reader", team))
			}
			f.ElementsMatch(expectedSubjects, f.listClosedSubjects())
		})
	}
}

func TestDeleteRepeatsNoFailedMigrationForManyCloseHandlers(t *testing.T) {
	for name, test := range map[string]struct {
		teamCount, authorCount, expectedMigrationCount int
		shouldPanic                                    bool
	}{
		"one child":     {1, 1000, 1, false},
		"panics":        {1, 200, 1, true},
		"many children": {200, 2, 8, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithTeams(t, test.teamCount, test.authorCount)
			onClose, onRequest := f.onClose, f.onRequest
			f.onClose = func(object roomd.Object, socket roomd.Socket) error {
				err := onClose(object, socket)
				if err != nil && test.shouldPanic {
					panic(err)
				}
				return err
			}
			var attemptCount, migrationCount int
			f.onRequest = func(root roomd.Object, request *roomd.Request) (roomd.Response, error) {
				attemptCount++
				return onRequest(root, request)
			}
			f.deployLeafMigration(func(roomd.Object, uint32) error {
				migrationCount++
				return errInjected
			})
			f.Equal(200, f.SendRequest(roomd.Request{}).Status)
			f.Equal(test.expectedMigrationCount, migrationCount)
			f.Equal(migrationCount+2, attemptCount)
			f.Len(f.listClosedSubjects(), test.teamCount+1, "the readers and the guest")
		})
	}
}

// Each attempt reveals only one such close handler.
func TestDeleteSucceedsIfAlwaysTheFirstCloseHandlerNeedsAFailedMigration(t *testing.T) {
	for _, teamCount := range []int{1, 100} {
		f := newFixtureWithTeams(t, teamCount, 30)
		onClose, onRequest := f.onClose, f.onRequest
		var attemptCount, lastLoadAttempt int
		f.onRequest = func(root roomd.Object, request *roomd.Request) (roomd.Response, error) {
			attemptCount++
			return onRequest(root, request)
		}
		f.onClose = func(object roomd.Object, socket roomd.Socket) error {
			if strings.HasPrefix(socket.Subject(), "author") {
				if lastLoadAttempt == attemptCount {
					return nil
				}
				lastLoadAttempt = attemptCount
			}
			return onClose(object, socket)
		}
		f.deployLeafMigration(failMigration)
		f.Equal(200, f.SendRequest(roomd.Request{}).Status)
		f.LessOrEqual(attemptCount, 21)
		if closedSubjects := f.listClosedSubjects(); teamCount == 1 {
			f.Contains(closedSubjects, "guest")
		}
	}
}

func TestDeleteRunsUnrelatedCloseHandlersOfSocketsThatMigrateClosed(t *testing.T) {
	f := newFixtureWithTeams(t, 5, 20)
	roomType := f.newType()
	roomType.Schema, roomType.ChildTypes[1].Migrate = 1, failMigration
	roomType.ChildTypes[0].Migrate = func(object roomd.Object, _ uint32) error {
		for socket, err := range object.ListSockets("") {
			if err := must(socket, err).Close(4000, "migrated"); err != nil {
				return err
			}
		}
		return nil
	}
	f.Deploy(roomType)
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	f.ElementsMatch([]string{"guest", "reader0", "reader1", "reader2", "reader3", "reader4"}, f.listClosedSubjects())
}
