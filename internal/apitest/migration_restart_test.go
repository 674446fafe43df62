package apitest_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// cheapRestartCount is the number of restarts after which a room with fast handlers migrates inline.
const cheapRestartCount = 16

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
			require.Less(t, loadCount, 2*childCount)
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

// visitChildren returns a request handler that loads the children of names.
func visitChildren(names []string) func(roomd.Object, *roomd.Request) (roomd.Response, error) {
	return func(root roomd.Object, _ *roomd.Request) (_ roomd.Response, err error) {
		for index := 0; index < len(names) && err == nil; index++ {
			_, err = root.GetChild(names[index])
		}
		return roomd.Response{}, err
	}
}

func TestEventRunsNoMigrationThatItDoesNotNeed(t *testing.T) {
	host, handler, names := newHostWithStaleChildren(t, 200, func(child roomd.Object, _ uint32) error {
		require.GreaterOrEqual(t, must(strconv.Atoi(child.Name())), 100)
		return nil
	})
	handler.onRequest = visitChildren(names[100:])
	require.EqualValues(t, 200, host.RunTurn(newRequestEvent()).Outputs[0].Status)
}

// Delete first needs "faulty" for a queued close. That is stored after the timeout, and the same event then needs "org/healthy".
func TestTimeoutOfOneMigrationFailsNoSibling(t *testing.T) {
	host, handler := newHost()
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann", Path: "faulty"}))
	host.RunTurn(newOpenEvent(2, protocol.Request{Subject: "bob", Path: "org/healthy"}))
	var h *timeoutHost
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		if child.Name() == "faulty" {
			return h.addDuration(time.Hour)
		}
		return nil
	})
	h = newTimeoutHost(t, host)
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		org, err := root.GetChild("org")
		if err != nil {
			return roomd.Response{}, err
		}
		return roomd.Response{}, errors.Join(closeOpenSockets(root, 0), org.Delete())
	}
	handler.takeEvents()
	outputs := h.runEvent(newRequestEvent()).Outputs
	require.EqualValues(t, 200, outputs[len(outputs)-1].Status)
	require.Equal(t, []string{"/org/healthy close bob 1013"}, handler.takeEvents())
	require.Equal(t, 1, h.timeoutCount)
}

func TestSlowNewIsNotRepeatedForEachStaleChild(t *testing.T) {
	host, handler, names := newHostWithStaleChildren(t, 100, succeedMigration)
	handler.onNew = func(roomd.Object) error {
		host.Elapsed += 300 * time.Millisecond
		return nil
	}
	handler.onRequest = visitChildren(names)
	clear(handler.constructionCount)
	require.EqualValues(t, 200, host.RunTurn(newRequestEvent()).Outputs[0].Status)
	require.Equal(t, 2, handler.constructionCount[""], "for the first error, and the commit")
}

func TestOpenOfAStaleChildChangesTheInstanceOfTheRootOnce(t *testing.T) {
	host, handler, names := newHostWithStaleChildren(t, 2*cheapRestartCount, succeedMigration)
	unsavedCount := 0 // the state of the root's instance
	handler.onNew = func(object roomd.Object) error {
		if object.Path() == "" {
			unsavedCount = 0
		}
		return nil
	}
	handler.onChildOpen = func(root roomd.Object, name string) error {
		unsavedCount++
		return getError(root.EnsureChild("node", name))
	}
	for index, name := range names {
		require.Empty(t, host.RunTurn(newOpenEvent(protocol.SocketID(1+index), protocol.Request{Path: name})).Failure)
		require.Equal(t, 1, unsavedCount, "open of child %s", name)
		unsavedCount = 0
	}
}

func TestClosesOfStaleChildrenKeepTheInstanceOfTheRoot(t *testing.T) {
	host, handler := newHost()
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	for index := range protocol.SocketID(5) {
		host.RunTurn(newOpenEvent(1+index, protocol.Request{Path: fmt.Sprint(index)}))
	}
	deploySchema(host, handler, 1, succeedMigration, succeedMigration)
	clear(handler.constructionCount)
	require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	for index := range protocol.SocketID(5) {
		require.Empty(t, host.RunTurn(newCloseEvent(1+index)).Failure)
	}
	require.Equal(t, 1, handler.constructionCount[""])
}

func TestEventsThatEachNeedAStaleChildShareOneRestartBudget(t *testing.T) {
	for _, kind := range []string{"request", "open"} {
		t.Run(kind, func(t *testing.T) {
			host, handler, names := newHostWithStaleChildren(t, 100, succeedMigration)
			handler.onNew = func(object roomd.Object) error {
				if object.Path() == "" {
					host.Elapsed += 300 * time.Millisecond
				}
				return nil
			}
			handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.GetChild(name)) }
			clear(handler.constructionCount)
			for index, name := range names {
				event := newOpenEvent(protocol.SocketID(1+index), protocol.Request{Path: name})
				if kind == "request" {
					event, handler.onRequest = newRequestEvent(), visitChildren([]string{name})
				}
				require.Empty(t, host.RunTurn(event).Failure)
			}
			require.LessOrEqual(t, handler.constructionCount[""], 2, "calls of New")
		})
	}
}

func TestSlowHandlerDoesNotRepeatItsWorkForStaleChildren(t *testing.T) {
	host, handler, names := newHostWithStaleChildren(t, 350, succeedMigration)
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		for _, name := range names {
			must(root.GetChild(name))
			host.Elapsed += 10 * time.Millisecond
		}
		return nil
	}))
	require.Equal(t, 3500*time.Millisecond, host.Elapsed)
}

func TestFailedInlineMigrationFailsNoOtherAndKeepsItsEvent(t *testing.T) {
	host, handler, names := newHostWithStaleChildren(t, 40, func(child roomd.Object, _ uint32) error {
		if child.Name() == "30" {
			return errInjected
		}
		return nil
	})
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
		_, _ = visitChildren(names)(root, nil)
		return root.Storage().Put("closed", nil)
	}
	require.Contains(t, host.RunTurn(newCloseEvent(1)).Failure, `migrate object "30"`)
	require.NotContains(t, host.Store.Keys.Keys(), "odclosed")
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		require.GreaterOrEqual(t, must(strconv.Atoi(child.Name())), 30, "the earlier migrations have committed")
		return nil
	})
	runTimers(t, host, 2*time.Minute)
	require.Contains(t, host.Store.Keys.Keys(), "odclosed")
}

func TestDeleteOfTheRootNeedsNoSpaceForSlowMigrations(t *testing.T) {
	host, handler := newHost()
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	for index := range protocol.SocketID(30) {
		host.RunTurn(newOpenEvent(100+index, protocol.Request{Path: fmt.Sprint(index)}))
	}
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		host.Elapsed += 50 * time.Millisecond
		return putValue(child)
	})
	status, _ := requestOnFullStorage(host, handler, false, roomd.Object.Delete)
	require.EqualValues(t, 200, status)
}

func TestInstanceIsDiscardedIfOnChildOpenUsesItsStaleChild(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, succeedMigration)
	handler.onChildOpen = func(root roomd.Object, name string) error {
		return getError(must(root.GetChild(name)).Storage().Get("key"))
	}
	clear(handler.constructionCount)
	require.Equal(t, protocol.OutputAccept, host.RunTurn(newOpenEvent(2, protocol.Request{Path: "child"})).Outputs[0].Kind)
	require.Equal(t, 1, handler.constructionCount[""])
}

func TestInlineMigrationsEndBeforeTheyTimeOutTogether(t *testing.T) {
	var h *timeoutHost
	host, handler, names := newHostWithStaleChildren(t, 40, func(child roomd.Object, _ uint32) error {
		if must(strconv.Atoi(child.Name())) < 20 {
			return nil
		}
		return h.addDuration(400 * time.Millisecond)
	})
	h = newTimeoutHost(t, host)
	handler.onRequest = visitChildren(names)
	h.retryRequest(2)
	require.Zero(t, h.timeoutCount)
}

func TestMigrationThatHangsInlineTimesOutOnce(t *testing.T) {
	var h *timeoutHost
	host, handler, names := newHostWithStaleChildren(t, 40, func(child roomd.Object, _ uint32) error {
		if child.Name() == "30" {
			return h.addDuration(time.Hour)
		}
		return nil
	})
	h = newTimeoutHost(t, host)
	handler.onRequest = visitChildren(names)
	require.EqualValues(t, 500, h.runEvent(newRequestEvent()).Outputs[0].Status)
	require.Equal(t, 1, h.timeoutCount)
	handler.onRequest = visitChildren(names[:30])
	require.False(t, host.RunSingleTurn(newRequestEvent()).Repeat, "the earlier migrations have committed")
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

func TestHandlerIsNotUnwoundForAChildThatItCannotLoad(t *testing.T) {
	for _, cause := range []string{"stale child", "missing type"} {
		t.Run(cause, func(t *testing.T) {
			host, handler := newHostWithUnmigratedChild(t, succeedMigration)
			if cause == "missing type" {
				roomType := handler.newType()
				roomType.Schema, roomType.ChildTypes = 1, nil
				host.Application = must(roomd.NewApplication(roomType))
				host.CrashRoom()
			}
			var mutex sync.Mutex
			handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
				require.True(t, mutex.TryLock())
				err := loadChild(root)
				mutex.Unlock()
				return root.Storage().Put(fmt.Sprint("loaded ", err == nil), nil)
			}
			require.Empty(t, host.RunTurn(newCloseEvent(1)).Failure)
			require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
				require.Equal(t, []string{fmt.Sprint("loaded ", cause == "stale child")}, listKeys(root, roomd.Range{}))
				return nil
			}))
		})
	}
}

func TestCloseRunsAgainIfItsHandlerHangsAfterTheErrorForAStaleChild(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, succeedMigration)
	h := newTimeoutHost(t, host)
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
		for loadChild(root) != nil {
			_ = h.addDuration(time.Second)
		}
		return root.Storage().Put("closed", nil)
	}
	h.runEvent(newCloseEvent(1))
	require.Contains(t, host.Store.Keys.Keys(), "odclosed")
}

func TestRetainedErrorForAStaleChildRestartsNoLaterTurn(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, succeedMigration)
	var firstError error
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		firstError = cmp.Or(firstError, loadChild(root))
		return roomd.Response{}, firstError
	}
	require.EqualValues(t, 500, newTimeoutHost(t, host).runEvent(newRequestEvent()).Outputs[0].Status)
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
