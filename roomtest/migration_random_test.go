package roomtest_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

var migrationSeedCount = flag.Uint64("migration-seeds", 300, "the number of seeds of TestRandomMigrationFailuresLoseNoEvent")

var ledgerPaths = []string{"", "a", "a/b", "a/b/c", "d"}

// ledgerBuild is one deploy of a room type whose root has a key for each close, alarm and
// task result that the room still owes a handler. Each handler deletes its key.
type ledgerBuild struct {
	roomd.BaseHandler
	t      *testing.T
	schema uint32
	// failures has the outcome of Migrate for the paths at which it fails.
	failures map[string]func() error
	// migratesChildren makes Migrate load the object's children.
	migratesChildren bool
	// deletedName is the name of a child that its parent's Migrate deletes before it converts anything.
	deletedName string
}

func (b *ledgerBuild) newType() *roomd.Type {
	child := roomd.Type{
		Name: "child", New: b.newHandler, Migrate: b.migrateObject,
		Tasks: map[string]roomd.TaskFunc{"task": func(context.Context, roomd.Task) ([]byte, error) { return nil, nil }},
	}
	root := child
	root.Name, root.Schema, root.ChildTypes = "root", b.schema, []*roomd.Type{&child}
	return &root
}

func (b *ledgerBuild) newHandler(object roomd.Object) (roomd.Handler, error) {
	if stored, _ := object.Storage().Get("schema"); stored != nil && string(stored) != fmt.Sprint(b.schema) {
		b.t.Errorf("New of %q under schema %d has storage of schema %s", object.Path(), b.schema, stored)
	}
	return b, nil
}

func formatAttachment(object roomd.Object, schema uint32, peerPath string) []byte {
	return fmt.Appendf(nil, "%s|%d|%s", object.Path(), schema, peerPath)
}

func (b *ledgerBuild) migrateObject(object roomd.Object, fromSchema uint32) error {
	if child, err := object.GetChild(b.deletedName); err == nil {
		if err := deleteWithEvents(child); err != nil {
			return err
		}
	}
	for socket, err := range object.ListSockets("") {
		if err != nil {
			return err
		}
		attachment, _ := socket.GetAttachment()
		if peerPath, isOwn := strings.CutPrefix(string(attachment), string(formatAttachment(object, fromSchema, ""))); isOwn {
			if err := socket.SetAttachment(formatAttachment(object, b.schema, peerPath)); err != nil {
				return err
			}
		}
	}
	if fail := b.failures[object.Path()]; fail != nil {
		return fail()
	}
	if b.migratesChildren {
		for name, err := range object.ListChildren(roomd.Range{}) {
			require.NoError(b.t, err)
			if _, err := object.GetChild(name); err != nil {
				return err
			}
		}
	}
	return object.Storage().Put("schema", fmt.Append(nil, b.schema))
}

func getRoot(object roomd.Object) roomd.Object {
	for object.Path() != "" {
		object, _ = object.GetParent()
	}
	return object
}

// loadPath ignores the result, as a careless handler would.
func loadPath(object roomd.Object, path string) {
	object = getRoot(object)
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		object, _ = object.GetChild(name)
	}
}

func formatLedgerKey(object roomd.Object, event string) string {
	return "ledger/" + object.Path() + "/|" + event
}

func expectEvent(object roomd.Object, event string) error {
	return getRoot(object).Storage().Put(formatLedgerKey(object, event), []byte("expected"))
}

// deleteWithEvents deletes child, and the ledger's keys for its subtree.
func deleteWithEvents(child roomd.Object) error {
	storage, keys := getRoot(child).Storage(), roomd.Range{Prefix: "ledger/" + child.Path() + "/"}
	return errors.Join(child.Delete(), storage.DeleteRange(keys))
}

func (b *ledgerBuild) recordEvent(object roomd.Object, event string) error {
	storage, key := getRoot(object).Storage(), formatLedgerKey(object, event)
	if value, _ := storage.Get(key); value == nil {
		b.t.Errorf("unexpected event %q", key)
	}
	return storage.Delete(key)
}

func (b *ledgerBuild) OnChildOpen(object roomd.Object, name string, _ *roomd.Request) error {
	_, err := object.EnsureChild("child", name)
	return err
}

// OnOpen takes the subject as the path of an object that OnClose loads.
func (b *ledgerBuild) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	return errors.Join(socket.SetAttachment(formatAttachment(object, b.schema, request.Subject)), expectEvent(object, socket.ID()))
}

func (b *ledgerBuild) OnClose(object roomd.Object, socket roomd.Socket, _ roomd.CloseStatus) error {
	attachment, _ := socket.GetAttachment()
	peerPath, isMigrated := strings.CutPrefix(string(attachment), string(formatAttachment(object, b.schema, "")))
	if !isMigrated {
		b.t.Errorf("OnClose of %q under schema %d has the attachment %q", object.Path(), b.schema, attachment)
	}
	loadPath(object, peerPath)
	return b.recordEvent(object, socket.ID())
}

func (b *ledgerBuild) OnAlarm(object roomd.Object, _ roomd.Alarm) error {
	loadPath(object, "d")
	return b.recordEvent(object, "alarm")
}

func (b *ledgerBuild) OnTaskResult(object roomd.Object, result roomd.TaskResult) error {
	loadPath(object, "a")
	return b.recordEvent(object, fmt.Sprint(result.ID))
}

func (b *ledgerBuild) OnFrame(object roomd.Object, sender roomd.Socket, frame roomd.Frame) error {
	switch command, argument, _ := strings.Cut(string(frame.Data), " "); command {
	case "alarm":
		return errors.Join(object.SetAlarm(object.Now().Add(20*time.Second)), expectEvent(object, "alarm"))
	case "task":
		id, err := object.StartTask("task", nil)
		return errors.Join(err, expectEvent(object, fmt.Sprint(id)))
	case "load":
		loadPath(object, argument)
	case "close-others":
		for socket, err := range object.ListSockets("") {
			if err == nil && socket.ID() != sender.ID() {
				_ = socket.Close(roomd.CloseNormal, "")
			}
		}
	case "delete":
		if object.Path() != "" {
			return deleteWithEvents(object)
		}
	}
	return nil
}

// OnRequest returns the keys of the ledger.
func (b *ledgerBuild) OnRequest(root roomd.Object, _ *roomd.Request) (response roomd.Response, err error) {
	response.Status = 200
	for entry, err := range root.Storage().List(roomd.Range{Prefix: "ledger/"}) {
		require.NoError(b.t, err)
		response.Body = fmt.Appendln(response.Body, entry.Key)
	}
	return response, nil
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawBuild(t *testing.T, random *rand.Rand, schema uint32) *ledgerBuild {
	build := &ledgerBuild{t: t, schema: schema, failures: map[string]func() error{}, migratesChildren: random.IntN(4) == 0}
	if random.IntN(4) == 0 {
		build.deletedName = chooseElement(random, "a", "b", "c", "d")
	}
	for range random.IntN(3) {
		build.failures[chooseElement(random, ledgerPaths...)] = chooseElement(random,
			func() error { return errors.New("injected failure") },
			func() error { return roomd.ErrNotFound },
			func() error { panic("injected panic") },
		)
	}
	return build
}

func runMigrationSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	var schema uint32
	var clients []*roomtest.Client
	room := roomtest.New(t, (&ledgerBuild{t: t}).newType())
	for range 80 {
		switch choice := random.IntN(20); {
		case choice < 6 || len(clients) == 0:
			clients = append(clients, room.ConnectWith(roomd.Request{Path: chooseElement(random, ledgerPaths...), Subject: chooseElement(random, ledgerPaths...)}))
		case choice < 13:
			command := chooseElement(random, "alarm", "task", "load", "close-others", "delete")
			if client := chooseElement(random, clients...); client.IsOpen() {
				client.SendText(command + " " + chooseElement(random, ledgerPaths...))
			}
		case choice < 15:
			chooseElement(random, clients...).Close(roomd.CloseNormal, "")
		case choice < 17:
			schema += random.Uint32N(2)
			room.Deploy(drawBuild(t, random, schema).newType())
		case choice < 18:
			room.AdvanceClock(chooseElement(random, time.Second, 30*time.Second, 10*time.Minute))
		default:
			chooseElement(random, room.Crash, room.Hibernate, room.CrashGateway, func() { room.RunTasks() })()
		}
	}
	room.Deploy((&ledgerBuild{t: t, schema: schema}).newType())
	room.CrashGateway()
	room.AdvanceClock(2 * time.Minute)
	response := room.SendRequest(roomd.Request{})
	require.Equal(t, 200, response.Status)
	require.Empty(t, string(response.Body), "events were lost")
}

// Once a correct build runs, every close, alarm and task result has been handled once, unless its object was deleted.
func TestRandomMigrationFailuresLoseNoEvent(t *testing.T) {
	for seed := range *migrationSeedCount {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { runMigrationSeed(t, seed) }) {
			return
		}
	}
}
