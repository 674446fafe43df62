package script

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/roomtest"
)

// The same type exists in Go and in a script. Each constructor and handler reports what it sees, and a frame
// is a list of commands. The tests run one scenario on both, and compare the reports and what the clients get.

// tracingScript takes the schema and "async" or "".
const tracingScript = `
import { CloseError, Refusal } from "@roomd/server";
function report(object, event) {
	console.log("TRACE " + event + " /" + object.path + " sockets=" + object.listSockets().length + " alarm=" + (object.getAlarm() !== undefined));
}
function runCommands(object, socket, commands) {
	for (const [name, argument] of commands.split(";").filter(Boolean).map((command) => command.split(" "))) {
		if (name === "delete") (argument ? object.getChild(argument) : object)?.delete();
		if (name === "abort") (argument ? object.getChild(argument) : object).abort();
		if (name === "construct") try { object.ensureChild("node", argument).getInstance(Node); } catch {}
		if (name === "parent") object.getParent().getInstance(Node);
		if (name === "alarm") object.setAlarm(object.now + 1000);
		if (name === "close") socket.close(4000);
		if (name === "send") object.broadcast(argument);
		if (name === "store") object.storage.put(argument, commands.split("|")[1].replaceAll(",", ";").replaceAll("_", " "));
		if (name === "refuse") throw new Refusal(4001);
		if (name === "reject") throw new CloseError(4002);
	}
}
class Node {
	constructor(object) {
		report(object, "new");
		if (object.name === "broken") { object.storage.put("partial", ""); throw new CloseError(4003); }
		runCommands(object, undefined, object.storage.getText("new") ?? "");
	}
	onChildOpen(object, name) { report(object, "childOpen"); object.ensureChild("node", name); }
	onOpen(object, socket, request) { report(object, "open"); runCommands(object, socket, request.subject); }
	onFrame(object, socket, frame) { report(object, "frame"); runCommands(object, socket, frame); }
	%[2]s onClose(object, socket, { code }) {
		%[3]s
		report(object, "close" + code);
		runCommands(object, socket, object.storage.getText("close") ?? "");
	}
	onAlarm(object) { report(object, "alarm"); }
}
class Root extends Node {
	static childTypes = { node: Node };
	static schema = %[1]d;
	static migrate(object) { runCommands(object, undefined, object.storage.getText("migrate") ?? ""); report(object, "migrated"); }
}
export default { room: Root };`

func reportEvent(object roomd.Object, event string) {
	socketCount := 0
	for range object.ListSockets("") { //nolint:errcheck // An error would change the count.
		socketCount++
	}
	alarm, _ := object.GetAlarm()
	object.Logger().Info(fmt.Sprintf("TRACE %s /%s sockets=%d alarm=%t", event, object.Path(), socketCount, !alarm.IsZero()))
}

func runCommands(object roomd.Object, socket roomd.Socket, commands string) (err error) {
	for command := range strings.SplitSeq(commands, ";") {
		name, argument, _ := strings.Cut(command, " ")
		target := object
		switch name {
		case "delete", "abort":
			if argument != "" {
				target, err = object.GetChild(argument)
			}
			if errors.Is(err, roomd.ErrNotFound) {
				err = nil
			} else if name == "delete" {
				err = target.Delete()
			} else {
				err = target.Abort()
			}
		case "construct":
			if target, err = object.EnsureChild("node", argument); err == nil {
				_, _ = roomd.GetInstance[tracingHandler](target)
			}
		case "parent":
			if target, err = object.GetParent(); err == nil {
				_, err = roomd.GetInstance[tracingHandler](target)
			}
		case "alarm":
			err = object.SetAlarm(object.Now().Add(time.Second))
		case "close":
			err = socket.Close(4000, "")
		case "send":
			err = object.Broadcast(roomd.Text(argument))
		case "store":
			err = object.Storage().Put(argument, []byte(strings.NewReplacer(",", ";", "_", " ").Replace(strings.Split(commands, "|")[1])))
		case "refuse":
			err = roomd.Refuse(4001, "")
		case "reject":
			err = &roomd.CloseError{Code: 4002}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func runStoredCommands(object roomd.Object, socket roomd.Socket, key string) error {
	commands, _ := object.Storage().Get(key)
	return runCommands(object, socket, string(commands))
}

type tracingHandler struct{ roomd.BaseHandler }

func newTracingHandler(object roomd.Object) (roomd.Handler, error) {
	if reportEvent(object, "new"); object.Name() == "broken" {
		return nil, errors.Join(object.Storage().Put("partial", nil), &roomd.CloseError{Code: 4003})
	}
	return tracingHandler{}, runStoredCommands(object, roomd.Socket{}, "new")
}

func (tracingHandler) OnChildOpen(object roomd.Object, name string, _ *roomd.Request) error {
	reportEvent(object, "childOpen")
	_, err := object.EnsureChild("node", name)
	return err
}

func (tracingHandler) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	reportEvent(object, "open")
	return runCommands(object, socket, request.Subject)
}

func (tracingHandler) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	reportEvent(object, "frame")
	return runCommands(object, socket, string(frame.Data))
}

func (tracingHandler) OnClose(object roomd.Object, socket roomd.Socket, status roomd.CloseStatus) error {
	reportEvent(object, fmt.Sprint("close", status.Code))
	return runStoredCommands(object, socket, "close")
}

func (tracingHandler) OnAlarm(object roomd.Object, _ roomd.Alarm) error {
	reportEvent(object, "alarm")
	return nil
}

func newTracingType(schema uint32) *roomd.Type {
	return &roomd.Type{
		Name: "room", Schema: schema, New: newTracingHandler, ChildTypes: []*roomd.Type{{Name: "node", New: newTracingHandler}},
		Migrate: func(object roomd.Object, _ uint32) error {
			err := runStoredCommands(object, roomd.Socket{}, "migrate")
			reportEvent(object, "migrated")
			return err
		},
	}
}

// traceScenario returns the reports, and then what each client got. A step is "connect PATH COMMANDS", "INDEX COMMANDS", or a disturbance.
func traceScenario(t *testing.T, newType func(schema uint32) *roomd.Type, steps []string) (trace []string) {
	log := &logRecorder{TB: t}
	room := roomtest.New(log, newType(0))
	var clients []*roomtest.Client
	for _, step := range steps {
		switch name, rest, _ := strings.Cut(step, " "); name {
		case "connect":
			path, commands, _ := strings.Cut(rest, " ")
			clients = append(clients, room.ConnectWith(roomd.Request{Path: strings.TrimPrefix(path, "/"), Subject: commands}))
		case "hibernate":
			room.Hibernate()
		case "move":
			room.Move()
		case "deploy":
			room.Deploy(newType(1))
		case "wait":
			room.AdvanceClock(time.Minute)
		default:
			clients[name[0]-'0'].SendText(rest)
		}
	}
	trace = log.listTrace()
	for _, client := range clients {
		trace = append(trace, fmt.Sprint(client.ReceiveText(), client.CloseStatus().Code))
	}
	return append(trace, fmt.Sprint(len(room.TakeFailures()), " failures"))
}

func TestScriptRoomsHaveTheLifecycleOfGoRooms(t *testing.T) {
	scenarios := map[string][]string{
		"open constructs a child":            {"connect /a", "connect /a/b", "hibernate", "connect /a/b"},
		"frame constructs only its object":   {"connect /a/b", "hibernate", "0 send x", "0 parent", "move", "0 send y"},
		"alarm constructs its object":        {"connect /a", "0 alarm", "hibernate", "wait"},
		"refusal keeps the instances":        {"connect /a", "connect /a refuse", "0 send x", "connect /a reject", "0 send y"},
		"delete runs onClose first":          {"connect /", "connect /a", "connect /a/b", "1 store close;|send_left", "0 delete a;send deleted"},
		"delete runs an earlier onClose":     {"connect /", "connect /a", "connect /b", "0 close;delete a", "2 delete"},
		"root deletes itself":                {"connect /", "connect /a", "0 delete", "connect /a"},
		"onClose fails during a delete":      {"connect /", "connect /a", "1 store close;|reject", "0 delete a", "0 send alive"},
		"onClose uses its parent":            {"connect /", "connect /a", "1 store close;|parent", "hibernate", "1 delete"},
		"abort":                              {"connect /", "connect /a", "0 abort a;construct a", "1 abort", "1 send x", "0 abort", "1 send y"},
		"failed constructor fails the turn":  {"connect /", "connect /", "0 construct broken;send caught", "connect /broken", "1 send x"},
		"constructor deletes a child":        {"connect /", "connect /a", "0 store new;|delete_a", "hibernate", "0 send x"},
		"constructor constructs a child":     {"connect /", "0 store new;|construct_a", "hibernate", "0 send x", "move", "0 send y"},
		"migration deletes a child":          {"connect /", "connect /a", "0 store migrate;|delete_a", "deploy", "0 send x"},
		"child's event waits for migrations": {"connect /a", "deploy", "0 send x"},
	}
	for _, variant := range [][2]string{{"", ""}, {"async", "await null;"}} {
		var scriptTypes []*roomd.Type
		for schema := range 2 {
			_, types := loadProgram(t, fmt.Sprintf(tracingScript, schema, variant[0], variant[1]), Options{})
			scriptTypes = append(scriptTypes, types[0])
		}
		for name, steps := range scenarios {
			t.Run(variant[0]+" "+name, func(t *testing.T) {
				expected := traceScenario(t, newTracingType, steps)
				require.Contains(t, expected[0], "new /")
				require.Equal(t, expected, traceScenario(t, func(schema uint32) *roomd.Type { return scriptTypes[schema] }, steps))
			})
		}
	}
}

func TestNestedHandlerRunsOnlyItsOwnPromiseJobs(t *testing.T) {
	room := roomtest.New(t, loadClass(t, evaluator+`
		static childTypes = { note: class { async onClose(note) { await null; note.getParent().broadcast("closed"); } } };
		onChildOpen(room, name) { room.ensureChild("note", name); }`))
	client := room.Connect()
	room.ConnectWith(roomd.Request{Path: "a"})
	client.SendText(`queueMicrotask(() => room.broadcast("job")); room.getChild("a").delete()`)
	require.Equal(t, []string{"closed", "undefined", "job"}, client.ReceiveText())
}

func TestConstructorAfterALostRuntimePrecedesTheOpeningSocket(t *testing.T) {
	p, types := loadProgram(t, `export default { room: class {
		constructor(room) { this.count = room.listSockets().length; }
		onOpen(room, socket) { socket.send(String(++this.count)); }
	} };`, Options{})
	room := roomtest.New(t, types[0])
	room.Connect()
	holdRuntimes(t, p, 32)
	require.Equal(t, []string{"2"}, room.Connect().ReceiveText())
	require.EqualValues(t, 1, p.rooms.RelocationCount.Load())
}

// logRecorder keeps what a room logs.
type logRecorder struct {
	testing.TB
	text strings.Builder
}

func (r *logRecorder) Output() io.Writer { return &r.text }

func (r *logRecorder) listTrace() []string {
	return regexp.MustCompile(`TRACE [^"]*`).FindAllString(r.text.String(), -1)
}

// A host closes a room without waiting for a batch that it has queued.
func TestTurnAfterCloseDoesNotUseTheDiscardedInstance(t *testing.T) {
	host := newTestHost(t, loadClass(t, requestEvaluator))
	sendRequest(host, `setTimeout(() => {})`)
	host.Room.Close()
	var effects app.Effects
	require.Error(t, host.Room.RunTurn(&app.Event{Kind: app.EventTimer, Instant: host.Timers.DueTime}, &effects))
	require.Zero(t, effects)
}
