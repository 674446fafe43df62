package apitest_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newHostWithStaleChildren returns a room whose children "0" to childCount-1 need migrate, and their names in the order of creation.
func newHostWithStaleChildren(t *testing.T, childCount int, migrate migrateFunc) (*apptest.Host, *recorder, []string) {
	host, handler := newHost()
	var names []string
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		for index := range childCount {
			names = append(names, ensurePath(root, strconv.Itoa(index)).Name())
		}
		return nil
	}))
	deploySchema(host, handler, 1, nil, migrate)
	return host, handler, names
}

func TestRestartsOfAHandlerAreLinearInItsStaleChildren(t *testing.T) {
	const childCount = 3000
	for order, reorder := range map[string]func(names []string){
		"creation": func([]string) {},
		"reverse":  slices.Reverse[[]string],
		"name":     slices.Sort[[]string],
		"random": func(names []string) {
			rand.New(rand.NewPCG(1, 0)).Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		},
	} {
		t.Run(order, func(t *testing.T) {
			migrationCount, loadCount := 0, 0
			host, handler, names := newHostWithStaleChildren(t, childCount, func(roomd.Object, uint32) error {
				migrationCount++
				return nil
			})
			reorder(names)
			require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
				for _, name := range names {
					loadCount++
					must(root.GetChild(name))
				}
				return nil
			}))
			require.Equal(t, childCount, migrationCount)
			require.Less(t, loadCount, 20*childCount)
		})
	}
}

func TestEventThatNeedsFewChildrenMigratesNoOthers(t *testing.T) {
	var migratedNames []string
	host, handler, names := newHostWithStaleChildren(t, 1000, func(child roomd.Object, _ uint32) error {
		migratedNames = append(migratedNames, child.Name())
		return nil
	})
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		for _, name := range names[500:515] {
			must(root.GetChild(name))
		}
		return nil
	}))
	require.Equal(t, names[500:515], migratedNames)
}

func TestFailedMigrationsThatAnEventDoesNotNeedAreFewAndDoNotFailIt(t *testing.T) {
	failureCount := 0
	host, handler, names := newHostWithStaleChildren(t, 200, func(child roomd.Object, _ uint32) error {
		if must(strconv.Atoi(child.Name())) >= 100 {
			return nil
		}
		failureCount++
		return errInjected
	})
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		for _, name := range names[100:] {
			must(root.GetChild(name))
		}
		return nil
	}))
	require.Equal(t, 4, failureCount)
}

func TestChildWithoutMigrateRestartsNoHandler(t *testing.T) {
	host, handler, names := newHostWithStaleChildren(t, 100, nil)
	callCount := 0
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		callCount++
		for _, name := range names {
			must(root.GetChild(name))
		}
		return nil
	}))
	require.Equal(t, 1, callCount)
}

func TestHandlerGetsNoErrorForAStaleChild(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, succeedMigration)
	var results []error
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error {
		results = append(results, loadChild(root))
		return nil
	}
	require.Empty(t, host.RunTurn(newFrameEvent(1, "")).Failure)
	require.Equal(t, []error{nil}, results)
}

func TestConstructionsAfterAMoveSurviveEachOthersMigrations(t *testing.T) {
	host, handler := newHost()
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	for index := range protocol.SocketID(5) {
		host.RunTurn(newOpenEvent(index+1, protocol.Request{Path: fmt.Sprint(index)}))
	}
	instances := host.Room.ListInstances()
	deploySchema(host, handler, 1, succeedMigration, succeedMigration)
	clear(handler.constructionCount)
	for _, kind := range []app.EventKind{app.EventConstructSpeculatively, app.EventConstruct} {
		for _, object := range instances {
			effects := host.RunTurn(app.Event{Kind: kind, Object: object})
			require.Equal(t, kind == app.EventConstruct, len(effects.Writes) > 0)
		}
	}
	require.Equal(t, instances, host.Room.ListInstances())
	require.Equal(t, map[string]int{"": 1, "0": 1, "1": 1, "2": 1, "3": 1, "4": 1}, handler.constructionCount)
}

func TestTaskResultSurvivesTheMigrationsOfItsHandler(t *testing.T) {
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) { ensurePath(root, "child") })
	roomType := f.newType()
	roomType.Schema, roomType.ChildTypes[0].Migrate = 1, fillMostOfTurn
	f.Deploy(roomType)
	f.runTurn(func(root roomd.Object) { must(root.StartTask("echo", []byte("input"))) })
	f.onTaskResult = func(root roomd.Object, result roomd.TaskResult) error {
		return errors.Join(loadChild(root), fillMostOfTurn(root, 0), root.Storage().Put("output", result.Output))
	}
	f.RunTasks()
	f.AdvanceClock(time.Minute)
	f.runTurn(func(root roomd.Object) { f.Equal("input!", string(must(root.Storage().Get("output")))) })
}

func TestCloseHandlerAfterAFailedFrameWaitsForItsMigration(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, succeedMigration)
	handler.onFrame = func(roomd.Object, roomd.Socket) error { return errInjected }
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
		return errors.Join(loadChild(root), root.Storage().Put("closed", nil))
	}
	require.Equal(t, 1, host.RunTurn(newFrameEvent(1, "")).FailureCount)
	runTimers(t, host, time.Second)
	require.Contains(t, host.Store.Keys.Keys(), "odclosed")
}
