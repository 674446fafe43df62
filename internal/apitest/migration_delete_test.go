package apitest_test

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

func TestDeleteRunsUnrelatedCloseHandlersIfManyMigrationsDelete(t *testing.T) {
	f := newFixtureWithTeams(t, 0, 0)
	deleteOrg := f.onRequest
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
	f.onRequest = deleteOrg
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	subjects := f.listClosedSubjects()
	for team := range 25 {
		f.Contains(subjects, fmt.Sprint("reader", team))
	}
}

func TestManyDeletesInOneTurnRunUnrelatedCloseHandlers(t *testing.T) {
	const teamCount = 25
	f := newFixtureWithTeams(t, teamCount, 2)
	f.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		for team := range teamCount {
			if err := ensurePath(root, "org", fmt.Sprint("team", team)).Delete(); err != nil {
				return roomd.Response{}, err
			}
		}
		return roomd.Response{}, nil
	}
	f.deployLeafMigration(failMigration)
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	f.Len(f.listClosedSubjects(), teamCount, "the readers")
}

// Each author's OnClose leaves the key "partial" if GetChild fails. No attempt that sees this key may decide the outcome.
func TestDeleteIgnoresFailuresThatAnInterruptedCloseHandlerCauses(t *testing.T) {
	for _, caller := range []string{"Migrate", "handler"} {
		t.Run(caller, func(t *testing.T) {
			f := newFixtureWithTeams(t, 1, 2)
			f.runTurn(func(root roomd.Object) { must(root.EnsureChild("leaf", "faulty")) })
			onClose := f.onClose
			f.onClose = func(object roomd.Object, socket roomd.Socket) error {
				if err := onClose(object, socket); err != nil {
					return errors.Join(err, getRoot(object).Storage().Put("partial", nil))
				}
				return nil
			}
			deleteTeam := func(org roomd.Object) (isPartial bool, err error) {
				err = ensurePath(org, "team0").Delete()
				return must(getRoot(org).Storage().Get("partial")) != nil, err
			}
			roomType := f.newType()
			roomType.Schema, roomType.ChildTypes[1].Migrate = 1, failMigration
			roomType.ChildTypes[0].Migrate = func(object roomd.Object, _ uint32) error {
				if caller != "Migrate" || object.Name() != "org" {
					return nil
				}
				isPartial, err := deleteTeam(object)
				if err == nil && isPartial {
					return errInjected
				}
				return err
			}
			f.Deploy(roomType)
			f.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
				if caller == "Migrate" {
					return roomd.Response{}, root.Delete()
				}
				isPartial, err := deleteTeam(ensurePath(root, "org"))
				if err == nil && isPartial {
					err = getError(root.GetChild("faulty"))
				}
				return roomd.Response{}, err
			}
			f.Equal(200, f.SendRequest(roomd.Request{}).Status)
			if caller == "Migrate" {
				f.Contains(f.takeEvents(), "/org close guest 1000")
			}
		})
	}
}

// The Delete in OnOpen blocks so many objects that the next attempt postpones the close events of all objects.
func TestResumeRunsThePreviousCloseHandlerFirstIfOnOpenDeletes(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	for index := range protocol.SocketID(8) {
		host.RunTurn(newOpenEvent(10+index, protocol.Request{Path: fmt.Sprint("org/", index)}))
	}
	host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "eve", Session: "1"}))
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		if child.Name() == "org" {
			return nil
		}
		return errInjected
	})
	var keysBeforeOpen []string
	handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
		return object.Storage().Put(socket.Subject(), nil)
	}
	handler.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
		keysBeforeOpen = listKeys(root, roomd.Range{})
		return ensurePath(root, "org").Delete()
	}
	host.RunTurn(newOpenEvent(4, protocol.Request{Subject: "eve", Session: "1"}))
	require.Equal(t, []string{"eve"}, keysBeforeOpen)
}

// The manual says that Migrate fails if it deletes its own object. Nothing may be lost by that.
func TestMigrateThatDeletesItsOwnObjectFailsWithoutEffect(t *testing.T) {
	for name, deleteObject := range map[string]func(child roomd.Object) error{
		"own object":    roomd.Object.Delete,
		"ancestor":      func(child roomd.Object) error { return getRoot(child).Delete() },
		"ignored error": func(child roomd.Object) error { _ = child.Delete(); return nil },
		"in OnClose":    func(child roomd.Object) error { return ensurePath(child, "nested").Delete() },
	} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHost()
			openChildSockets(host, handler)
			host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "cat", Path: "child/nested"}))
			expectedKeys := host.Store.Keys.Keys()
			handler.onClose = func(object roomd.Object, _ roomd.Socket) error {
				if object.Name() != "nested" {
					return nil
				}
				return must(object.GetParent()).Delete()
			}
			deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
				if child.Name() != "child" {
					return nil
				}
				return deleteObject(child)
			})
			require.Error(t, runRequest(host, handler, loadChild))
			require.Equal(t, expectedKeys, host.Store.Keys.Keys())
			requireDeletion(t, host, handler)
		})
	}
}

// All attempts share one turn timeout.
func TestCodeAfterDeleteRunsOnceIfCloseHandlersNeedAFailedMigration(t *testing.T) {
	f := newFixtureWithTeams(t, 2, 2)
	deleteOrg, callCount := f.onRequest, 0
	f.onRequest = func(root roomd.Object, request *roomd.Request) (roomd.Response, error) {
		response, err := deleteOrg(root, request)
		if err == nil {
			callCount++
		}
		return response, err
	}
	f.deployLeafMigration(failMigration)
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	f.Equal(1, callCount)
}
