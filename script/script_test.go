package script

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

func bundleSource(t testing.TB, source string) (string, error) {
	path := filepath.Join(t.TempDir(), "rooms.ts")
	require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
	return Bundle(path)
}

// loadProgram has a long default timeout, because tests share their CPUs.
func loadProgram(t testing.TB, source string, options Options) (*program, []*roomd.Type) {
	code, err := bundleSource(t, source)
	require.NoError(t, err)
	options.TurnTimeout = cmp.Or(options.TurnTimeout, time.Minute)
	p, err := compileProgram(code, options)
	require.NoError(t, err)
	types, err := p.buildTypes()
	require.NoError(t, err)
	return p, types
}

// loadClass takes the members of a room's class.
func loadClass(t testing.TB, members string) *roomd.Type {
	_, types := loadProgram(t, `import { CloseError, Refusal, getEnv } from "@roomd/server";
class Room {`+members+`}
export default { room: Room };`, Options{})
	return types[0]
}

// evaluator has a class that answers each text frame with the JSON of its value as an expression.
const evaluator = `onFrame(room, socket, frame) { socket.send(JSON.stringify(eval(frame)) ?? "undefined"); }`

func requireValues(t *testing.T, client *roomtest.Client, cases ...string) {
	t.Helper()
	for index := 0; index < len(cases); index += 2 {
		client.SendText(cases[index])
		require.Equal(t, cases[index+1:index+2], client.ReceiveText(), cases[index])
	}
}

func TestCounterExample(t *testing.T) {
	code, err := Bundle("../examples/typescript/counter.ts")
	require.NoError(t, err)
	types, err := Load(code, Options{TurnTimeout: time.Minute})
	require.NoError(t, err)
	require.Equal(t, "counter", types[0].Name)
	roomtest.Run(t, types[0], func(t *testing.T, room *roomtest.Room) {
		first, second := room.Connect(), room.Connect()
		first.SendText("")
		second.SendText("")
		require.Equal(t, []string{"1", "2"}, first.ReceiveText())
	})
}

func TestStorage(t *testing.T) {
	roomtest.Run(t, loadClass(t, evaluator), func(t *testing.T, room *roomtest.Room) {
		requireValues(t, room.Connect(),
			`for (let i = 100; i < 200; i++) room.storage.put("k" + i, "é" + i)`, `undefined`,
			`[room.storage.getText("k100"), room.storage.get("missing") === undefined, [...room.storage.get("k100")]]`, `["é100",true,[195,169,49,48,48]]`,
			`room.storage.put("", ""); [room.storage.getText(""), room.storage.get("").length]`, `["",0]`,
			`room.storage.put("b", new Uint8Array([1, 2, 3, 0]).subarray(1)); [...room.storage.get("b")]`, `[2,3,0]`,
			`[...room.storage.list()].length`, `102`,
			`[...room.storage.list({ reverse: true })].length`, `102`,
			`[...room.storage.list({ prefix: "k", limit: 17 })].at(-1).key`, `"k116"`,
			`[...room.storage.listText({ end: "k150", reverse: true, limit: 2 })]`, `[{"key":"k149","value":"é149"},{"key":"k148","value":"é148"}]`,
			`let keys = []; for (const { key } of room.storage.list({ prefix: "k19" })) { keys.push(key); room.storage.delete("k19" + (+key[3] + 1)); } keys`,
			`["k190","k192","k194","k196","k198"]`,
			`try { room.storage.deleteRange({ prefx: "k" }) } catch (e) { e.name }`, `"TypeError"`,
			`try { room.storage.deleteRange("k") } catch (e) { e.name }`, `"TypeError"`,
			`try { room.storage.put("k", 1) } catch (e) { String(e) }`, `"TypeError: expected a string or a Uint8Array, not a number"`,
			`try { room.storage.put("k", new Uint8Array(3 << 20)) } catch (e) { e.code }`, `"LimitExceeded"`,
			`room.storage.deleteRange({ prefix: "k" }); [...room.storage.list()].map((e) => e.key)`, `["","b"]`)
	})
}

func TestSocketsAndRequests(t *testing.T) {
	roomType := loadClass(t, evaluator+`
		onOpen(room, socket, request) {
			if (request.query.has("banned")) throw new Refusal(4003, "banned");
			socket.setTags(...request.query.getAll("tag"));
			socket.setAttachment(JSON.stringify([request.headers.get("X-Name"), request.claims?.role]));
		}
		onClose(room, socket, { code }) { room.broadcast(code + socket.getAttachmentText()); }
		async onRequest(room, request) {
			await null;
			if (request.path === "json") return Response.json({ text: request.text }, { status: 201 });
			if (request.path === "plain") return { body: new Uint8Array([65]), headers: { "x-a": "b" } };
		}`)
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		require.Equal(t, roomd.CloseStatus{Code: 4003, Reason: "banned"}, room.ConnectWith(roomd.Request{Query: url.Values{"banned": {""}}}).CloseStatus())
		tagged := room.ConnectWith(roomd.Request{
			Query: url.Values{"tag": {"b c", "a"}}, Header: http.Header{"X-Name": {"Ada"}}, Subject: "ada", Claims: []byte(`{"role":"admin"}`),
		})
		client := room.Connect()
		requireValues(t, client,
			`room.listSockets("a").map((s) => [s.subject, s.getTags(), room.getSocket(s.id).id === s.id])`, `[["ada",["a","b c"],true]]`,
			`[room.listSocketsOfSubject("ada").length, room.getSocket("0") === undefined]`, `[1,true]`,
			`room.broadcastTo({ tags: ["a"] }, "\ud800😀"); room.broadcastExcept(socket, new Uint8Array([0])); socket.setPresence("here")`, `undefined`)
		require.Equal(t, []roomd.Frame{roomd.Text("\ufffd😀"), roomd.Binary([]byte{0})}, tagged.Receive())
		require.Equal(t, []roomd.Frame{roomd.Text("here")}, tagged.ListPresence())
		client.SendText(`room.listSockets("a")[0].close(4000)`)
		require.Equal(t, []string{"undefined", `4000["Ada","admin"]`}, client.ReceiveText())

		response := room.SendRequest(roomd.Request{Method: "POST", Path: "json", Body: []byte("é")})
		require.Equal(t, []any{201, "application/json", `{"text":"é"}`}, []any{response.Status, response.Header.Get("Content-Type"), string(response.Body)})
		response = room.SendRequest(roomd.Request{Method: "GET", Path: "plain"})
		require.Equal(t, []any{200, "b", "A"}, []any{response.Status, response.Header.Get("X-A"), string(response.Body)})
		require.Equal(t, 404, room.SendRequest(roomd.Request{Method: "GET"}).Status)
	})
}

func TestChildrenCallEachOther(t *testing.T) {
	_, types := loadProgram(t, `
		class Note {
			constructor(note) { this.title = note.storage.getText("title"); }
			rename(note, title) { note.storage.put("title", this.title = title); }
			onFrame(note, socket, frame) { note.getParent().getInstance(Board).announce(note.getParent(), this.title + frame); }
			onClose(note) { note.getParent().broadcast("left " + note.path); }
			onAlarm(note, { retryCount }) { note.broadcast("alarm " + retryCount); }
		}
		class Board {
			static childTypes = { note: Note };
			constructor(room) { this.firstTitle = room.getChild("a")?.getInstance(Note).title; }
			announce(room, text) { room.broadcast(text); }
			onChildOpen(room, name) { const note = room.ensureChild("note", name); note.getInstance(Note).rename(note, name.toUpperCase()); }
			`+evaluator+`
		}
		export default { board: Board };`, Options{})
	roomtest.Run(t, types[0], func(t *testing.T, room *roomtest.Room) {
		observer, editor := room.Connect(), room.ConnectWith(roomd.Request{Path: "a"})
		editor.SendText("!")
		require.Equal(t, []string{"A!"}, observer.ReceiveText())
		requireValues(t, observer,
			`[...room.listChildren()]`, `["a"]`,
			`room.getChild("a").setAlarm(room.now + 1000); room.getChild("a").getAlarm() - room.now`, `1000`)
		room.AdvanceClock(time.Second)
		require.Equal(t, []string{"A!", "alarm 0"}, editor.ReceiveText())
		observer.SendText(`room.getChild("a").delete(); room.getChild("a") === undefined`)
		require.Equal(t, []string{"left a", "true"}, observer.ReceiveText())
	})
}

func TestFailedTurnHasNoEffect(t *testing.T) {
	roomType := loadClass(t, `
		onFrame(room, socket, frame) {
			room.storage.put("key", frame);
			room.broadcast("sent");
			return eval(frame);
		}
		onRequest(room) { return { body: room.storage.getText("key") ?? "empty" }; }`)
	for source, expected := range map[string]string{
		`null.field`:                   "TypeError: cannot read property 'field' of null",
		`throw null`:                   "null",
		`throw { toString: 1 }`:        "cannot be converted",
		`Promise.reject("late")`:       "late",
		`void Promise.reject("other")`: "other",
		`new Promise(() => {})`:        "handlers are synchronous",
		`fetch("http://127.0.0.1:1")`:  "only a task",
		`(function f() { f() })()`:     "stack overflow",
		`room.put(`:                    "SyntaxError",
	} {
		room := roomtest.New(t, roomType)
		observer, client := room.Connect(), room.Connect()
		client.SendText(source)
		require.Equal(t, roomd.CloseHandlerFailed, client.CloseStatus().Code, source)
		require.Contains(t, fmt.Sprint(room.TakeFailures()), expected, source)
		require.Empty(t, observer.Receive())
		require.Equal(t, "empty", string(room.SendRequest(roomd.Request{Method: "GET"}).Body))
	}
}

func TestErrorNamesTheSourceLine(t *testing.T) {
	room := roomtest.New(t, loadClass(t, `
onFrame(room: unknown, socket: unknown, frame: string) {
  type Unused = string;
  this.fail(frame);
}
fail(frame: string) { if (frame) throw new CloseError(4000, frame); throw new Error("broken"); }`))
	client := room.Connect()
	client.SendText("reason")
	require.Equal(t, roomd.CloseStatus{Code: 4000, Reason: "reason"}, client.CloseStatus())
	room.Connect().SendText("")
	require.Regexp(t, `Error: broken\n +at fail \(rooms.ts:7:\d+\)\n +at onFrame \(rooms.ts:5:\d+\)\]$`, fmt.Sprint(room.TakeFailures()))
}

func TestHandlesDoNotOutliveTheirTurn(t *testing.T) {
	requireValues(t, roomtest.New(t, loadClass(t, evaluator)).Connect(),
		`this.kept = [room.storage, socket]; 0`, `0`,
		`try { this.kept[0].put("k", "v") } catch (e) { e.code }`, `"StaleHandle"`,
		`try { room.broadcastExcept(this.kept[1], "") } catch (e) { e.code }`, `"StaleHandle"`)
}

func TestStaticMembersBecomeTheType(t *testing.T) {
	roomType := loadClass(t, `
		static resumeGracePeriod = 1500;
		static autoResponses = { ping: "pong" };
		static acceptsIdMessage = true;
		static maxStorageSize = 2 ** 32;
		static departure(last) { return "left " + last; }
		static hasDeletedData(entries) { return entries.some(({ key, value }) => key === "trash" && value.length > 0); }`)
	require.Equal(t, []any{1500 * time.Millisecond, map[string]string{"ping": "pong"}, true, int64(1 << 32)},
		[]any{roomType.ResumeGracePeriod, roomType.AutoResponses, roomType.AcceptsIDMessage, roomType.MaxStorageSize})
	departure, err := roomType.Departure(roomd.Text("here"))
	require.NoError(t, err)
	require.Equal(t, roomd.Text("left here"), departure)
	hasData, err := roomType.HasDeletedData([]roomd.Entry{{Key: "a"}, {Key: "trash", Value: []byte{1}}})
	require.NoError(t, err)
	require.True(t, hasData)
}

func TestInvalidScriptIsRefused(t *testing.T) {
	for source, expected := range map[string]string{
		`export default {`:                                         "rooms.ts:1:16",
		`import fs from "node:fs"; fs()`:                           `Could not resolve "node:fs"`,
		`export class Room {}`:                                     "the default export must be an object",
		`export default class {}`:                                  "the default export must be an object",
		`export default { room: () => {} }`:                        `the type "room" is not a class`,
		`export default { room: class { static schema = -1 } }`:    "invalid static field",
		"\nthrow new Error('top')":                                 "rooms.ts:2:",
		`setTimeout(() => {}); export default { room: class {} };`: "can set a timer",
	} {
		code, err := bundleSource(t, source)
		if err == nil {
			_, err = Load(code, Options{TurnTimeout: time.Minute})
		}
		require.ErrorContains(t, err, expected, source)
	}
}

func TestBundleOfABundleKeepsItsSourcePositions(t *testing.T) {
	code, err := bundleSource(t, "type A = 1;\n\nexport default { room: class { onOpen() { throw new Error() } } };")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "script.js")
	require.NoError(t, os.WriteFile(path, []byte(code), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "package.json"), []byte(`{"type":"module"}`), 0o600))
	code, err = Bundle(path)
	require.NoError(t, err)
	types, err := Load(code, Options{TurnTimeout: time.Minute})
	require.NoError(t, err)
	room := roomtest.New(t, types[0])
	room.Connect()
	require.Contains(t, fmt.Sprint(room.TakeFailures()), "(rooms.ts:3:")
}

func TestBroadcastToNeverWidensItsRecipients(t *testing.T) {
	room := roomtest.New(t, loadClass(t, evaluator))
	client, other := room.Connect(), room.Connect()
	requireValues(t, client,
		`room.broadcastTo({ tags: [] }, "private")`, `undefined`,
		`try { room.broadcastTo({ tag: "a" }, "private") } catch (e) { e.name }`, `"TypeError"`,
		`try { room.broadcastTo(["a"], "private") } catch (e) { e.name }`, `"TypeError"`,
		`try { room.broadcastTo([], "private") } catch (e) { e.name }`, `"TypeError"`,
		`try { room.broadcastTo("a", "private") } catch (e) { e.name }`, `"TypeError"`,
		`try { room.broadcastTo(socket, "private") } catch (e) { e.name }`, `"TypeError"`,
		`room.broadcastTo({ except: socket }, "public")`, `undefined`)
	require.Equal(t, []string{"public"}, other.ReceiveText())
}

func TestTimersRunAsTurns(t *testing.T) {
	room := roomtest.New(t, loadClass(t, evaluator))
	client := room.Connect()
	requireValues(t, client, `
		setTimeout((root) => root.broadcast("late"), 60000);
		setTimeout((root) => { root.broadcast("first"); clearTimeout(this.cleared); }, 10);
		this.cleared = setTimeout((root) => root.broadcast("cleared"), 10);
		this.interval = setInterval((root) => root.broadcast("tick"), 100);
		[...room.listChildren()]`, `[]`)
	for _, step := range []struct {
		duration time.Duration
		expected []string
	}{{9 * time.Millisecond, nil}, {time.Millisecond, []string{"first"}}, {200 * time.Millisecond, []string{"tick", "tick"}}} {
		room.AdvanceClock(step.duration)
		require.Equal(t, step.expected, client.ReceiveText())
	}
	requireValues(t, client, `clearInterval(this.interval)`, `undefined`)
	room.AdvanceClock(time.Minute)
	require.Equal(t, []string{"late"}, client.ReceiveText())

	client.SendText(`this.size = room.measureRoomSize()`)
	emptySize := client.ReceiveText()[0]
	requireValues(t, client, `void setTimeout((root) => root.broadcast("lost"), 10)`, `undefined`)
	room.Move()
	room.AdvanceClock(time.Second)
	requireValues(t, client, `room.measureRoomSize()`, emptySize)
}

func TestMigrationAndRevert(t *testing.T) {
	previous := loadClass(t, evaluator)
	room := roomtest.New(t, previous)
	client := room.Connect()
	requireValues(t, client, `for (let i = 0; i < 9; i++) room.storage.put("k" + i, "a".repeat(300000))`, `undefined`)
	room.Deploy(loadClass(t, evaluator+`
		static schema = 1;
		static migrateStep(room, step) { return step.convertValues(room.storage, "k", ({ value }) => "v" + new TextDecoder().decode(value)); }
		static revertStep(room, step) { return step.convertValues(room.storage, "k", ({ value }) => value.subarray(1)); }`))
	const listPrefixes = `[...new Set([...room.storage.listText()].map((e) => e.value.slice(0, 2) + e.value.length))]`
	requireValues(t, client, listPrefixes, `["va300001"]`)
	require.True(t, room.Revert(previous))
	requireValues(t, client, listPrefixes, `["aa300000"]`)
	room.Deploy(loadClass(t, evaluator+`static schema = 2; static migrate(room, fromSchema) { room.storage.put("from", "" + fromSchema); }`))
	requireValues(t, client, `room.storage.getText("from")`, `"0"`)
}

func TestGlobals(t *testing.T) {
	requireValues(t, roomtest.New(t, loadClass(t, evaluator)).Connect(),
		`const u = new URL("../b c?x=1#h", "HTTPS://Exämple.com:443/a/d/e"); u.searchParams.append("é &", "+"); u.port = 81; [u, u.origin, u.searchParams.get("é &")]`,
		`["https://xn--exmple-cua.com:81/a/b%20c?x=1&%C3%A9+%26=%2B#h","https://xn--exmple-cua.com:81","+"]`,
		`[URL.canParse("nothing"), new URLSearchParams("?a=%zz%FF=&b").get("a")]`, `[false,"%zz�="]`,
		`const d = new TextDecoder(), b = new TextEncoder().encode("\ufeff😀é"); [...b].map((x) => d.decode(new Uint8Array([x]), { stream: true })).join("")`, `"😀é"`,
		`try { new TextDecoder("utf-8", { fatal: true }).decode(new Uint8Array([255])) } catch { "refused" }`, `"refused"`,
		`new TextEncoder().encodeInto("a😀", new Uint8Array(4))`, `{"read":1,"written":1}`,
		`const o = JSON.parse('{"__proto__":{"a":1}}'); o.self = new Map([[1, o]]); const c = structuredClone(o); [c !== o, c.self.get(1) === c, c.a, Object.keys(c)]`,
		`[true,true,null,["__proto__","self"]]`,
		`[btoa("\xff\0a"), atob("/w Bh") === "\xff\0a"]`, `["/wBh",true]`,
		`[/^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/.test(crypto.randomUUID()), crypto.getRandomValues(new Uint32Array(9)).some(Boolean)]`,
		`[true,true]`)
}

func TestOnTokenGetsTheNewClaims(t *testing.T) {
	viewer := roomd.Request{Claims: []byte(`{"role":"viewer"}`)}
	roomType := loadClass(t, `onToken(room, socket, request) { socket.send(request.claims.role); }`)
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		client := room.Connect()
		client.RefreshToken(viewer)
		require.Equal(t, []string{"viewer"}, client.ReceiveText())
	})
	roomtest.Run(t, loadClass(t, ``), func(t *testing.T, room *roomtest.Room) {
		client := room.Connect()
		client.RefreshToken(viewer)
		require.Equal(t, roomd.CloseTryAgainLater, client.CloseStatus().Code)
	})
}
