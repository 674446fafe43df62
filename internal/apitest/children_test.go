package apitest_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestChildrenAreTypedNestedAndLazy(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.runTurn(func(root roomd.Object) {
			f.ErrorIs(getError(root.GetChild("b")), roomd.ErrNotFound)
			ensurePath(root, "b", "nested")
			must(root.EnsureChild("leaf", "a"))
			f.ErrorContains(getError(root.EnsureChild("node", "a")), `has type "leaf", not "node"`)
			f.ErrorContains(getError(root.EnsureChild("unknown", "c")), `"unknown" is not in the ChildTypes`)
			for _, name := range []string{"", ".", "..", "a/b", "\xff"} {
				f.ErrorContains(getError(root.EnsureChild("node", name)), "child name")
			}
		})
		f.runTurn(func(root roomd.Object) {
			f.Equal([]string{"a", "b"}, must(collectValues(root.ListChildren(roomd.Range{}))))
			nested := must(must(root.GetChild("b")).GetChild("nested"))
			f.Equal([]any{"test", "b/nested", "nested", "node", root.Epoch()},
				[]any{nested.RoomID(), nested.Path(), nested.Name(), nested.TypeName(), nested.Epoch()})
			f.Equal("b", must(nested.GetParent()).Path())
			f.ErrorIs(getError(root.GetParent()), roomd.ErrNotFound)
			f.Len(f.constructionCount, 1)
			f.Same(f.recorder, must(roomd.GetInstance[*recorder](nested)))
			f.ErrorContains(getError(roomd.GetInstance[fmt.Stringer](nested)), "not fmt.Stringer")
			f.Equal([]int{0, 1}, []int{f.constructionCount["b"], f.constructionCount["b/nested"]})
		})
	})
}

func TestAbortDiscardsInstancesAndKeepsState(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.runTurn(func(root roomd.Object) {
			nested := ensurePath(root, "a", "b")
			must(roomd.GetInstance[*recorder](nested))
			f.NoError(errors.Join(nested.Storage().Put("key", nil), ensurePath(root, "a").Abort()))
			f.ErrorIs(nested.Storage().Put("stale", nil), roomd.ErrStaleHandle)
			must(roomd.GetInstance[*recorder](ensurePath(root, "a", "b")))
			f.Equal(2, f.constructionCount["a/b"])
		})
		f.runTurn(func(root roomd.Object) { f.Equal([]string{"key"}, listKeys(ensurePath(root, "a", "b"), roomd.Range{})) })
	})
}

func TestNothingOfADeletedObjectReachesItsSuccessor(t *testing.T) {
	for _, deletedPath := range [][]string{nil, {"a"}} {
		runInAllModes(t, func(f *fixture) {
			f.runTurn(func(root roomd.Object) {
				for _, object := range []roomd.Object{ensurePath(root, deletedPath...), ensurePath(root, "a", "b")} {
					f.NoError(errors.Join(object.Storage().Put("key", nil), object.SetAlarm(root.Now().Add(time.Minute))))
				}
			})
			client := f.connectAs("alice", "a/b")
			f.onClose = func(object roomd.Object, _ roomd.Socket) error { return object.Storage().Put("closed", nil) }
			f.runTurn(func(root roomd.Object) {
				deleted, nested := ensurePath(root, deletedPath...), ensurePath(root, "a", "b")
				f.NoError(errors.Join(getError(deleted.StartTask("echo", nil)), getError(nested.StartTask("echo", nil)), deleted.Delete()))
				f.ErrorIs(nested.Storage().Put("stale", nil), roomd.ErrStaleHandle)
			})
			f.Equal(roomd.CloseStatus{Code: 1000, Reason: "object deleted"}, client.CloseStatus())
			f.runTurn(func(root roomd.Object) {
				f.Empty(must(collectValues(root.ListChildren(roomd.Range{}))))
				for _, object := range []roomd.Object{ensurePath(root, deletedPath...), ensurePath(root, "a", "b")} {
					f.Empty(append(listKeys(object, roomd.Range{}), listSubjects(object, "")...))
				}
			})
			f.Equal(2, f.RunTasks())
			f.AdvanceClock(time.Hour)
			f.requireEvents("/a/b close alice 1000")
		})
	}
}

func TestStaleEventsDoNotRecreateADeletedRoom(t *testing.T) {
	host, handler := newHost()
	handler.onChildOpen = func(parent roomd.Object, name string) error {
		return errors.Join(parent.SetAlarm(parent.Now()), ensurePath(parent, name).SetAlarm(parent.Now()))
	}
	handler.onFrame = func(child roomd.Object, _ roomd.Socket) error { return must(child.GetParent()).Delete() }
	alarm := app.Event{Kind: app.EventAlarm}
	for _, event := range []app.Event{
		newOpenEvent(1, protocol.Request{Subject: "alice", Path: "a"}), newFrameEvent(1, "delete"),
		newFrameEvent(1, "stale"), newCloseEvent(1), alarm, alarm,
		{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1},
	} {
		host.RunTurn(event)
	}
	require.Equal(t, []string{"/a frame delete", "/a close alice 1000"}, handler.takeEvents())
	require.Equal(t, []string{"a"}, host.Store.Keys.Keys(), "only the room record remains")
	require.Zero(t, host.AlarmTime)
}

func TestCloseHandlerMayDeleteARoomThatIsBeingDeleted(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.connectAs("alice", "")
		f.connectAs("bob", "")
		f.onClose = func(root roomd.Object, _ roomd.Socket) error { return root.Delete() }
		f.NoError(f.tryTurn(roomd.Object.Delete))
		f.requireEvents("/ close alice 1000", "/ close bob 1000")
	})
}

func TestSocketForAChildNeedsTheConsentOfEveryAncestor(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.Equal(roomd.CloseStatus{Code: 1008, Reason: `child "a" does not exist`}, f.connectAs("", "a").CloseStatus())
		f.onChildOpen = func(parent roomd.Object, name string) error {
			if f.recordEvent(parent, "admit %s", ensurePath(parent, name).Name()); name == "private" {
				return roomd.BaseHandler{}.OnChildOpen(parent, name, nil)
			}
			return nil
		}
		f.connectAs("", "a/b").SendText("hello")
		f.requireEvents("/ admit a", "/a admit b", "/a/b frame hello")
		for _, path := range []string{"a/private/b", "a//b", "1/2/3/4/5/6/7/8/9"} {
			f.Equal(1008, f.connectAs("", path).CloseStatus().Code, path)
		}
	})
}

func TestIdleChildrenAreEvictedIndividually(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	useChild := func(names ...string) {
		handler.onFrame = func(root roomd.Object, _ roomd.Socket) error {
			child := ensurePath(root, names...)
			must(roomd.GetInstance[*recorder](child))
			return errors.Join(child.Storage().Put("key", make([]byte, 1<<20)), child.SetMemorySize(1<<20))
		}
		require.Empty(t, host.RunTurn(newFrameEvent(1, "")).Outputs)
	}
	useChild("a", "idle")
	for _, expectedMiB := range []int{4, 2} {
		useChild("a", "busy")
		host.Room.EvictIdle()
		require.Equal(t, expectedMiB, host.Room.MemorySize()>>20)
	}
	useChild("a", "busy")
	useChild("a", "idle")
	require.Equal(t, map[string]int{"": 1, "a/busy": 1, "a/idle": 2}, handler.constructionCount)
}

// newHostWithTaggedSockets connects socketCount sockets with the most and largest tags to the child "a/b".
func newHostWithTaggedSockets(socketCount protocol.SocketID) (*apptest.Host, *recorder) {
	host, handler := newHost()
	handler.onChildOpen = func(object roomd.Object, name string) error { return getError(object.EnsureChild("node", name)) }
	var tags []string
	for index := range roomd.MaxTagCount {
		tags = append(tags, fmt.Sprintf("%0*d", roomd.MaxTagSize, index))
	}
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error { return socket.SetTags(tags...) }
	for index := range socketCount {
		host.RunTurn(newOpenEvent(2000+index, protocol.Request{Path: "a/b"}))
	}
	return host, handler
}

func TestDeleteDoesNotCountTheTagsOfItsSubtreeAgainstTheTurnSize(t *testing.T) {
	t.Parallel()
	const socketCount = 2000
	for _, path := range [][]string{nil, {"a"}} {
		host, handler := newHostWithTaggedSockets(socketCount)
		handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
			for _, lister := range []roomd.Object{object, must(object.GetParent()), getRoot(object)} {
				require.Empty(t, listSubjects(lister, must(socket.GetTags())[0]))
			}
			return nil
		}
		require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return ensurePath(root, path...).Delete() }))
		require.Len(t, handler.takeEvents(), socketCount)
		require.LessOrEqual(t, host.Store.Keys.Len(), 2, "the records of the room and the root")
	}
}

// The index entries of the deleted sockets lie around those of three others. No later turn has work left.
func TestDeleteSucceedsWithManyTagsInItsAncestors(t *testing.T) {
	t.Parallel()
	const socketCount = 2000
	host, handler := newHostWithTaggedSockets(0)
	for subject, socket := range map[string]protocol.SocketID{"first": 1, "middle": 2011, "last": 9000} {
		host.RunTurn(newOpenEvent(socket, protocol.Request{Subject: subject, Path: "a"}))
	}
	expectedKeys := host.Store.Keys.Keys()
	for index := range protocol.SocketID(socketCount) {
		host.RunTurn(newOpenEvent(2000+2*index, protocol.Request{Path: "a/b"}))
	}
	host.CrashRoom()
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return ensurePath(root, "a", "b").Delete() }))
	require.Len(t, handler.takeEvents(), socketCount)
	require.Equal(t, expectedKeys, host.Store.Keys.Keys())
	require.Zero(t, host.AlarmTime)
}

func TestDeleteOfManyTagsKeepsItsPutAllowanceOnFullStorage(t *testing.T) {
	host, handler := newHostWithTaggedSockets(500)
	handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
		return getRoot(object).Storage().Put(socket.ID(), make([]byte, 4<<10))
	}
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, ensurePath(root, "a", "b").Delete()
	}
	event := newRequestEvent()
	event.IsStorageFull = true
	outputs := host.RunTurn(event).Outputs
	require.EqualValues(t, 200, outputs[len(outputs)-1].Status)
}

func TestDeleteSucceedsIfItsTagsAlternateWithThoseOfOtherSockets(t *testing.T) {
	t.Parallel()
	if knownissue.ExpectFailure(t, `turn size is \d+, maximum is 16777216`) {
		return
	}
	host, handler := newHostWithTaggedSockets(0)
	for index := range protocol.SocketID(2200) {
		path := "a/b"
		if index%11 == 0 {
			path = "a"
		}
		host.RunTurn(newOpenEvent(2000+index, protocol.Request{Path: path}))
	}
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, ensurePath(root, "a", "b").Delete()
	}
	require.Empty(t, host.RunTurn(newRequestEvent()).Failure)
}

// With 1,500 sockets, one deletion per index entry would fit in the turn, but not together with OnClose.
func TestDeleteSucceedsWithManyTagsIfItsCloseHandlersWriteMuch(t *testing.T) {
	t.Parallel()
	for _, socketCount := range []protocol.SocketID{1500, 2000} {
		t.Run(fmt.Sprint(socketCount, " sockets"), func(t *testing.T) {
			host, handler := newHostWithTaggedSockets(socketCount)
			handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
				return getRoot(object).Storage().Put(socket.ID(), make([]byte, 4<<10))
			}
			handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
				return roomd.Response{}, ensurePath(root, "a", "b").Delete()
			}
			require.Empty(t, host.RunTurn(newRequestEvent()).Failure)
		})
	}
}
