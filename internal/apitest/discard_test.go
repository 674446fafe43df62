package apitest_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// countedInstance counts in liveCount from its construction until it is discarded.
type countedInstance struct {
	*recorder
	liveCount *atomic.Int32
}

func (c countedInstance) OnDiscard() { c.liveCount.Add(-1) }

func TestEachInstanceIsDiscardedOnceAfterItsLastTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := countedInstance{newRecorder(), new(atomic.Int32)}
		construct := func(roomd.Object) (roomd.Handler, error) {
			instance.liveCount.Add(1)
			return instance, nil
		}
		definition := &roomd.Type{Name: "root", New: construct, ChildTypes: []*roomd.Type{{Name: "node", New: construct}}}
		host := apptest.NewHost(must(roomd.NewApplication(definition)), "root/test", nil)
		requireLiveCount := func(expected int32) {
			t.Helper()
			synctest.Wait()
			require.Equal(t, expected, instance.liveCount.Load())
		}
		runWithChild := func(body func(child roomd.Object) error) {
			instance.onFrame = func(root roomd.Object, _ roomd.Socket) error {
				child := ensurePath(root, "child")
				must(roomd.GetInstance[countedInstance](child))
				defer requireLiveCount(2)
				return body(child)
			}
			host.RunTurn(newFrameEvent(1, ""))
		}
		host.RunTurn(newOpenEvent(1, protocol.Request{}))
		runWithChild(roomd.Object.Abort)
		requireLiveCount(1)
		runWithChild(roomd.Object.Delete)
		requireLiveCount(1)
		runWithChild(func(roomd.Object) error { return nil })
		host.MoveRoom()
		requireLiveCount(2)
		host.Room.EvictIdle()
		host.Room.EvictIdle()
		requireLiveCount(1)
		runWithChild(func(roomd.Object) error { return errInjected })
		requireLiveCount(1) // the root that ran OnClose
		host.RunTurn(newOpenEvent(1, protocol.Request{}))
		runWithChild(func(roomd.Object) error { host.Room.Close(); return nil })
		requireLiveCount(0)
	})
}
