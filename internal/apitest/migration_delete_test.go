package apitest_test

import (
	"errors"
	"fmt"
	"slices"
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
	host.CrashRoom()
	handler.onNew = func(root roomd.Object) error {
		return errors.Join(closeOpenSockets(root, 0), ensurePath(root, "child").Delete())
	}
	require.Empty(t, host.RunTurn(newFrameEvent(1, "edit")).Failure)
	require.Equal(t, []string{"/ close ann 1013"}, handler.takeEvents())
}

func TestMigrateRemovesADescendantThatCannotBeMigratedOnlyWithDiscardChild(t *testing.T) {
	for name, event := range map[string]app.Event{"frame": newFrameEvent(5, ""), "close": newCloseEvent(4), "alarm": {Kind: app.EventAlarm}} {
		for _, path := range []string{"", "parent"} {
			t.Run(name+"/"+path, func(t *testing.T) {
				host, handler := newHost()
				openChildSockets(host, handler)
				host.RunTurn(newOpenEvent(4, protocol.Request{Path: strings.TrimPrefix(path+"/obsolete/faulty", "/")}))
				host.RunTurn(newOpenEvent(5, protocol.Request{Path: strings.TrimPrefix(path+"/obsolete", "/")}))
				handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error { return object.SetAlarm(host.Now) }
				host.RunTurn(newOpenEvent(3, protocol.Request{Path: path}))
				usesDiscard := false
				migrate := func(object roomd.Object, _ uint32) error {
					switch {
					case object.Path() == path && usesDiscard:
						return object.DiscardChild("obsolete")
					case object.Path() == path:
						return must(object.GetChild("obsolete")).Delete()
					case object.Name() == "faulty":
						return errInjected
					}
					return nil
				}
				deploySchema(host, handler, 1, migrate, migrate)
				require.Contains(t, host.RunTurn(event).Failure, `faulty": injected failure`)
				handler.takeEvents()

				usesDiscard = true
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

// requireLosslessDeletion requires that the fixture's request fails with no lost OnClose while leaves cannot be migrated,
// and that exactly expectedSubjects have had their OnClose once the request has succeeded on a corrected build.
func (f *fixture) requireLosslessDeletion(migrateNode migrateFunc, expectedAttemptCount int, expectedSubjects []string) {
	onRequest, attemptCount, hasFailed := f.onRequest, 0, map[string]bool{}
	deployType := func(migrateLeaf migrateFunc) {
		roomType := f.newType()
		roomType.Schema, roomType.ChildTypes[0].Migrate, roomType.ChildTypes[1].Migrate = 1, migrateNode, migrateLeaf
		f.Deploy(roomType)
	}
	f.onRequest = func(root roomd.Object, request *roomd.Request) (roomd.Response, error) {
		attemptCount++
		return onRequest(root, request)
	}
	deployType(func(leaf roomd.Object, _ uint32) error {
		f.False(hasFailed[leaf.Path()], "the failed migration of %s was repeated", leaf.Path())
		hasFailed[leaf.Path()] = true
		return errInjected
	})
	f.Equal(500, f.SendRequest(roomd.Request{}).Status)
	f.Equal(expectedAttemptCount, attemptCount)

	deployType(succeedMigration)
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	f.AdvanceClock(2 * time.Minute)
	f.ElementsMatch(expectedSubjects, f.listClosedSubjects())
}

// listTeamSubjects returns the subjects of newFixtureWithTeams. The guest is first.
func listTeamSubjects(teamCount, authorCount int) []string {
	subjects := []string{"guest"}
	for team := range teamCount {
		subjects = append(subjects, fmt.Sprint("reader", team))
	}
	for author := range teamCount * authorCount {
		subjects = append(subjects, fmt.Sprint("author", author))
	}
	return subjects
}

func TestDeleteDiscardsNoCloseHandlerThatNeedsAFailedMigration(t *testing.T) {
	for _, shape := range []struct{ teamCount, authorCount int }{{1, 2}, {7, 2}, {8, 2}, {64, 2}, {200, 2}, {1, 1000}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			f := newFixtureWithTeams(t, shape.teamCount, shape.authorCount)
			f.requireLosslessDeletion(nil, 3, listTeamSubjects(shape.teamCount, shape.authorCount))
		})
	}
}

func TestDeleteDiscardsNoCloseHandlerThatRecoversFromAFailedMigration(t *testing.T) {
	f := newFixtureWithTeams(t, 1, 200)
	onClose := f.onClose
	f.onClose = func(object roomd.Object, socket roomd.Socket) (err error) {
		defer func() {
			if recover() != nil {
				err = getRoot(object).Storage().Put("partial", nil)
			}
		}()
		return onClose(object, socket)
	}
	f.requireLosslessDeletion(nil, 3, listTeamSubjects(1, 200))
}

func TestDeleteDiscardsNoCloseHandlerOfASocketThatMigrateClosed(t *testing.T) {
	f := newFixtureWithTeams(t, 5, 20)
	f.requireLosslessDeletion(func(object roomd.Object, fromSchema uint32) error {
		if object.Name() == "org" {
			return closeOpenSockets(object, fromSchema)
		}
		return nil
	}, 5, listTeamSubjects(5, 20))
}

func TestDeleteDiscardsNoCloseHandlerIfManyMigrationsDelete(t *testing.T) {
	f := newFixtureWithTeams(t, 0, 0)
	deleteOrg := f.onRequest
	for team := range 25 {
		name := fmt.Sprint("team", team)
		f.runTurn(func(root roomd.Object) { must(ensurePath(root, "org", name, "chat").EnsureChild("leaf", "notes")) })
		f.connectAs(fmt.Sprint("author", team), "org/"+name+"/chat")
		f.connectAs(fmt.Sprint("reader", team), "org/"+name)
	}
	f.onRequest = deleteOrg
	f.requireLosslessDeletion(func(object roomd.Object, _ uint32) error {
		if !strings.HasPrefix(object.Name(), "team") {
			return nil
		}
		return must(object.GetChild("chat")).Delete()
	}, 4, listTeamSubjects(25, 1)[1:])
}

func TestManyDeletesInOneTurnDiscardNoCloseHandler(t *testing.T) {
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
	f.requireLosslessDeletion(nil, 3, listTeamSubjects(teamCount, 2)[1:])
}

func TestDeleteSucceedsAfterItsTurnClosedASocketOfAnotherChildThatCannotBeMigrated(t *testing.T) {
	f := newFixtureWithTeams(t, 2, 1)
	roomType := f.newType()
	roomType.Schema = 1
	roomType.ChildTypes[1].Migrate = func(notes roomd.Object, _ uint32) error {
		if notes.Path() == "org/team0/notes" {
			return errInjected
		}
		return nil
	}
	f.Deploy(roomType)
	f.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, errors.Join(closeOpenSockets(ensurePath(root, "org", "team0"), 0), ensurePath(root, "org", "team1").Delete())
	}
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	f.Equal([]string{"author1", "reader0", "reader1"}, f.listClosedSubjects())
	f.deployLeafMigration(nil)
	f.AdvanceClock(time.Minute)
	f.Contains(f.listClosedSubjects(), "author0")
}

// OnOpen closes sockets whose OnClose needs a failed migration, so the next attempt stores the close events that it causes.
func TestResumeRunsThePreviousCloseHandlerFirstIfOtherClosesAreStored(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "eve", Session: "1"}))
	deploySchema(host, handler, 1, nil, failMigration)
	var keysBeforeOpen []string
	handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
		return object.Storage().Put(socket.Subject(), nil)
	}
	handler.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
		keysBeforeOpen = listKeys(root, roomd.Range{})
		return must(collectValues(root.ListSockets("old")))[0].Close(roomd.CloseNormal, "")
	}
	outputs := host.RunTurn(newOpenEvent(4, protocol.Request{Subject: "eve", Session: "1"})).Outputs
	require.True(t, slices.ContainsFunc(outputs, func(output protocol.Output) bool { return output.Kind == protocol.OutputAccept }))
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
			requireBlockedDeletion(t, host, handler, "child")
		})
	}
}
