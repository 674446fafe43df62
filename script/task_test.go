package script

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// taskRunner runs each text frame as the body of a task.
const taskRunner = `
	static tasks = { run: (task) => eval("(async () => {" + task.inputText + "})()") };
	onFrame(room, socket, frame) { room.startTask("run", frame); }
	onTaskOutput(room, { text }) { room.broadcast("output " + text); }
	onTaskResult(room, { outputText, error }) { room.broadcast(error ? error.code ?? error.message.split("\n")[0] : outputText); }`

func TestTasks(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); r.URL.Path {
		case "/redirect":
			http.Redirect(w, r, "/", http.StatusFound)
		case "/stream":
			fmt.Fprint(w, "token")
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		default:
			w.Header().Set("X-Method", r.Method)
			fmt.Fprintf(w, `{"body":%q,"key":%q}`, body, r.Header.Get("X-Key"))
		}
	}))
	defer server.Close()
	room := roomtest.New(t, loadClass(t, taskRunner))
	client := room.Connect()
	for source, expected := range map[string][]string{
		`const r = await fetch(url, { method: "post", body: "é", headers: { "x-key": "k" } });
		 return r.status + r.headers.get("x-method") + JSON.stringify(await r.json())`: {`200POST{"body":"é","key":"k"}`},
		`return (await fetch(url + "/redirect", { redirect: "manual" })).status + " " + (await fetch(url + "/redirect")).ok`:   {"302 true"},
		`for await (const chunk of (await fetch(url + "/stream")).body) { await task.emit(chunk); break; } return "end"`:       {"output token", "end"},
		`try { await (await fetch(url + "/stream", { signal: AbortSignal.timeout(20) })).text() } catch (e) { return e.name }`: {"TimeoutError"},
		`task.emit("a"); task.emit("b"); task.emit("c")`:                                                                       {"output a", "output b", "output c", ""},
		`let order = ""; for (const [n, delay] of [["a", 0], ["b", 0], ["c", 0]]) setTimeout(() => order += n, delay);
		 clearTimeout(setTimeout(() => order += "x")); setInterval(() => {}, 1); await new Promise((r) => setTimeout(r, 5)); return order`: {"abc"},
		`await new Promise((r) => setTimeout(r)); throw new RangeError("failed")`: {"RangeError: failed"},
		`await new Promise(() => {})`: {"the task awaits a promise that nothing can settle"},
		`return { a: 1 }`:             {"Error: expected a string, a number, a boolean, a Uint8Array or an ArrayBuffer"},
	} {
		client.SendText(fmt.Sprintf("const url = %q; %s", server.URL, source))
		room.RunTasks()
		require.Equal(t, expected, client.ReceiveText(), source)
	}
	client.SendText("")
	room.Crash()
	room.AdvanceClock(2 * time.Second)
	require.Equal(t, []string{"TaskInterrupted"}, client.ReceiveText())
}

func TestMemoryLimitAppliesToAWholeTask(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(make([]byte, 32<<20))
	}))
	defer server.Close()
	_, types := loadProgram(t, `export default { room: class {`+taskRunner+`} };`, Options{MaxTurnMemory: 4 << 20})
	room := roomtest.New(t, types[0])
	client := room.Connect()
	for _, test := range []struct{ source, expected string }{
		{`const kept = []; while (kept.length < 32) { kept.push(new Uint8Array(1 << 20)); await new Promise(setTimeout); }`, "memory limit"},
		{`const kept = []; for await (const chunk of (await fetch(url)).body) kept.push(chunk);`, "memory limit"},
		{`const data = new Uint8Array(1 << 17); for (let i = 0; i < 256; i++) task.emit(data);`, "memory limit"},
		{`const body = new Uint8Array(1 << 20); for (let i = 0; i < 32; i++) fetch(url, { method: "POST", body });`, "memory limit"},
		{`let size = 0; for await (const chunk of (await fetch(url)).body) size += chunk.length; return String(size)`, "33554432"},
		{`const data = new Uint8Array(1 << 17); for (let i = 0; i < 64; i++) await task.emit(data); return "emitted"`, "emitted"},
	} {
		client.SendText(fmt.Sprintf("const url = %q; %s", server.URL, test.source))
		room.RunTasks()
		frames := client.ReceiveText()
		require.Contains(t, frames[len(frames)-1], test.expected, test.source)
	}
}

// Tasks of all rooms reuse runtimes, so a module variable can keep the code of an ended task reachable.
func TestEndedTaskCannotAffectALaterTask(t *testing.T) {
	roomType := loadClass(t, taskRunner)
	first, second := roomtest.New(t, roomType), roomtest.New(t, roomType)
	first.Connect().SendText(`globalThis.ended = task; await new Promise((r) => globalThis.resume = r); return "first"`)
	first.RunTasks()
	client := second.Connect()
	client.SendText(`resume(); await ended.emit("first").catch(() => task.emit("refused")); return "second"`)
	second.RunTasks()
	require.Equal(t, []string{"output refused", "second"}, client.ReceiveText())
}

func TestCanceledTaskStopsComputing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	_, err := loadClass(t, taskRunner).Tasks["run"](ctx, roomd.Task{Input: []byte("for (;;) try { for (;;); } catch {}")})
	require.ErrorIs(t, err, context.Canceled)
}

func TestMessagesReachAnotherRoom(t *testing.T) {
	_, types := loadProgram(t, `export default {
		inbox: class {
			onFrame(room, socket, frame) { room.sendMessage(frame, "hello"); }
			onMessage(room, { sender, text }) { room.broadcast(text + " from " + sender); }
			onMessageFailure(room, { address, error }) { room.broadcast(address + " " + error.code); }
		},
	};`, Options{})
	sender := roomtest.New(t, types[0])
	client, receiver := sender.Connect(), sender.AddRoom(types[0], "other").Connect()
	client.SendText("inbox/other")
	require.Regexp(t, "^hello from inbox/", receiver.ReceiveText()[0])
	client.SendText("inbox/other/missing")
	require.Equal(t, []string{"inbox/other/missing MessageRejected"}, client.ReceiveText())
}

func TestRoomIsCopiedAndRestored(t *testing.T) {
	_, types := loadProgram(t, `export default {
		note: class {
			constructor(room) { this.text = room.storage.getText("text") ?? ""; }
			onOpen(room, socket) { socket.send("text " + this.text); }
			onFrame(room, socket, frame) {
				if (frame === "save") room.copyTo("note/v1");
				else if (frame === "restore") room.restoreFrom("note/v1");
				else room.storage.put("text", (this.text = frame));
			}
			onCopyResult(room, { address, isRestore, error }) {
				this.text += " " + [address, isRestore, error?.code];
				room.broadcast(this.text);
			}
		},
	};`, Options{})
	room := roomtest.New(t, types[0])
	room.AddRoom(types[0], "v1")
	client := room.Connect()
	for _, frame := range []string{"first", "save", "second", "save", "restore"} {
		client.SendText(frame)
	}
	require.Equal(t, []string{"text ", "first note/v1,false,", "second note/v1,false,TargetExists"}, client.ReceiveText())
	require.Equal(t, []string{"text first note/v1,true,"}, room.Connect().ReceiveText())
}
