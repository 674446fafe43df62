package apitest_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/mabrook-studio/roomd"
)

// The attachments of crowdedSocketCount sockets are half of MaxTurnSize.
const crowdedSocketCount = roomd.MaxTurnSize / 2 / roomd.MaxAttachmentSize

// deployClosingMigration deploys a child Migrate that writes 9 MiB and closes its sockets.
// For the child "crowded", that exceeds MaxTurnSize if those closes are stored.
func (f *fixture) deployClosingMigration() { f.deployClosingMigrationWith(putLargeMigration) }

func putLargeMigration(child roomd.Object) error { return putValues(child, roomd.MaxTurnSize*9/16) }

// deployClosingMigrationWith deploys a child Migrate that calls convert and closes its sockets.
func (f *fixture) deployClosingMigrationWith(convert func(child roomd.Object) error) {
	f.runTurn(func(root roomd.Object) {
		ensurePath(root, "crowded")
		ensurePath(root, "healthy")
	})
	f.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		return socket.SetAttachment(make([]byte, roomd.MaxAttachmentSize))
	}
	for range crowdedSocketCount {
		f.connectAs("ann", "crowded")
	}
	f.connectAs("bob", "healthy")
	roomType := f.newType()
	roomType.Schema = 1
	roomType.ChildTypes[0].Migrate = func(child roomd.Object, _ uint32) error {
		err := convert(child)
		for _, socket := range must(collectValues(child.ListSockets(""))) {
			err = cmp.Or(err, socket.Close(roomd.CloseTryAgainLater, "reload"))
		}
		return err
	}
	f.Deploy(roomType)
}

func TestAlarmRunsIfItsMigrationDoesNotFitWithItsStoredCloses(t *testing.T) {
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) { f.NoError(ensurePath(root, "crowded").SetAlarm(root.Now().Add(time.Second))) })
	f.deployClosingMigration()
	f.onAlarm = func(child roomd.Object) error { return putValues(child, roomd.MaxTurnSize*9/16) }
	f.AdvanceClock(5 * time.Minute)
	f.Empty(f.TakeFailures())
	f.runTurn(func(root roomd.Object) { f.Zero(must(must(root.GetChild("crowded")).GetAlarm())) })
}

func TestDeleteDiscardsNoCloseIfAMigrationDoesNotFitWithItsStoredCloses(t *testing.T) {
	for name, test := range map[string]struct {
		writesAttachment                   bool
		expectedStatus, expectedCloseCount int
	}{
		"OnClose fits with Migrate":         {false, 200, crowdedSocketCount},
		"OnClose does not fit with Migrate": {true, 500, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			observer := f.connectAs("cat", "")
			f.deployClosingMigration()
			f.onClose = func(object roomd.Object, socket roomd.Socket) error {
				if test.writesAttachment {
					if err := object.Storage().Put(socket.ID(), must(socket.GetAttachment())); err != nil {
						return err
					}
				}
				return getRoot(object).Broadcast(roomd.Text(socket.Subject()))
			}
			f.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
				f.takeEvents() // The earlier attempts were rolled back.
				return roomd.Response{}, root.Delete()
			}
			f.Equal(test.expectedStatus, f.SendRequest(roomd.Request{}).Status)
			if test.expectedStatus == 200 {
				f.Subset(f.takeEvents(), []string{"/ close cat 1000", "/healthy close bob 1013"}) // Its Migrate closed bob.
			}
			f.Equal(test.expectedStatus == 500, observer.IsOpen())
			f.Len(slices.DeleteFunc(observer.ReceiveText(), func(subject string) bool { return subject != "ann" }), test.expectedCloseCount)
		})
	}
}

// loadSiblingInOnClose makes each OnClose of "crowded" need the migration of "healthy". The calls themselves only broadcast.
func (f *fixture) loadSiblingInOnClose() {
	f.onClose = func(object roomd.Object, socket roomd.Socket) error {
		if object.Name() == "crowded" {
			if _, err := getRoot(object).GetChild("healthy"); err != nil {
				return err
			}
		}
		return getRoot(object).Broadcast(roomd.Text(socket.Subject()))
	}
}

func TestAlarmRunsIfTheClosesOfItsMigrationNeedAnotherLargeMigration(t *testing.T) {
	f := newFixture(t)
	observer := f.connectAs("cat", "")
	f.runTurn(func(root roomd.Object) { f.NoError(ensurePath(root, "crowded").SetAlarm(root.Now().Add(time.Second))) })
	f.deployClosingMigration()
	f.loadSiblingInOnClose()
	f.onAlarm = func(child roomd.Object) error { return getRoot(child).Broadcast(roomd.Text("alarm")) }
	f.AdvanceClock(5 * time.Minute)
	f.Empty(f.TakeFailures())
	f.ElementsMatch(append(slices.Repeat([]string{"ann"}, crowdedSocketCount), "bob", "alarm"), observer.ReceiveText())
}

func TestDeleteRunsClosesThatNeedAnotherLargeMigration(t *testing.T) {
	f := newFixture(t)
	f.deployClosingMigration()
	f.loadSiblingInOnClose()
	loadSibling := f.onClose
	f.onClose = func(object roomd.Object, socket roomd.Socket) error {
		return cmp.Or(loadSibling(object, socket), getRoot(object).Storage().Put(socket.ID(), []byte("closed")))
	}
	f.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, must(root.GetChild("crowded")).Delete()
	}
	f.Equal(200, f.SendRequest(roomd.Request{}).Status)
	f.runTurn(func(root roomd.Object) { f.Len(listKeys(root, roomd.Range{}), crowdedSocketCount+1) })
}

// A descendant cannot be migrated before its ancestor, so its migration counts for the calls that need it.
func TestMigrationFailsIfItsClosesNeedALargeMigrationOfADescendant(t *testing.T) {
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) { ensurePath(root, "crowded", "nested") })
	f.deployClosingMigration()
	f.onClose = func(object roomd.Object, _ roomd.Socket) error {
		if object.Name() != "crowded" {
			return nil
		}
		return getError(object.GetChild("nested"))
	}
	f.ErrorContains(f.tryTurn(func(root roomd.Object) error { return getError(root.GetChild("crowded")) }), `migrate object "crowded/nested"`)
	f.Error(f.tryTurn(roomd.Object.Delete))
	f.NoError(f.tryTurn(func(root roomd.Object) error { return cmp.Or(root.DiscardChild("crowded"), root.Delete()) }))
}

func TestAlarmRunsIfOnlySomeMigrationsOfItsClosesCanCommitFirst(t *testing.T) {
	loadPath := func(object roomd.Object, names ...string) (err error) {
		object = getRoot(object)
		for index := 0; index < len(names) && err == nil; index++ {
			object, err = object.GetChild(names[index])
		}
		return err
	}
	for name, test := range map[string]struct {
		// The Migrate of smallChild only loads loadedChild. Every other one writes 9 MiB.
		smallChild, loadedChild string
		// closePaths has the objects that each OnClose of "crowded" loads.
		closePaths [][]string
	}{
		"an earlier migration needs the first one":         {"reader", "crowded", [][]string{{"reader"}, {"healthy"}}},
		"a migration does not fit with that of its parent": {"crowded", "healthy", [][]string{{"healthy", "nested"}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			observer := f.connectAs("cat", "")
			f.runTurn(func(root roomd.Object) {
				ensurePath(root, "reader")
				ensurePath(root, "healthy", "nested")
				f.NoError(ensurePath(root, "crowded").SetAlarm(root.Now().Add(time.Second)))
			})
			f.deployClosingMigrationWith(func(child roomd.Object) error {
				if child.Name() == test.smallChild {
					return loadPath(child, test.loadedChild)
				}
				return putLargeMigration(child)
			})
			f.onClose = func(object roomd.Object, socket roomd.Socket) error {
				for _, path := range test.closePaths {
					if object.Name() != "crowded" {
						break
					}
					if err := loadPath(object, path...); err != nil {
						return err
					}
				}
				return getRoot(object).Broadcast(roomd.Text(socket.Subject()))
			}
			f.onAlarm = func(child roomd.Object) error { return getRoot(child).Broadcast(roomd.Text("alarm")) }
			f.AdvanceClock(5 * time.Minute)
			f.Empty(f.TakeFailures())
			f.ElementsMatch(append(slices.Repeat([]string{"ann"}, crowdedSocketCount), "bob", "alarm"), observer.ReceiveText())
		})
	}
}
