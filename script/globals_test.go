package script

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/roomtest"
)

func serveFetchCases(w http.ResponseWriter, r *http.Request) {
	switch body, _ := io.ReadAll(r.Body); r.URL.Path {
	case "/redirect":
		status, _ := strconv.Atoi(r.URL.Query().Get("status"))
		http.Redirect(w, r, r.URL.Query().Get("to"), status)
	case "/gzip":
		w.Header().Set("Content-Encoding", "gzip")
		writer := gzip.NewWriter(w)
		fmt.Fprint(writer, "hello")
		_ = writer.Close()
	case "/stream":
		for digit := range 10 {
			fmt.Fprint(w, digit)
			_ = http.NewResponseController(w).Flush()
			time.Sleep(time.Millisecond)
		}
	default:
		fmt.Fprintf(w, "%s %s %s %s", r.Method, r.RequestURI, body, r.Header.Get("Authorization"))
	}
}

func TestGlobalsMatchNode(t *testing.T) {
	server, otherServer := httptest.NewServer(http.HandlerFunc(serveFetchCases)), httptest.NewServer(http.HandlerFunc(serveFetchCases))
	defer server.Close()
	defer otherServer.Close()
	path, err := filepath.Abs("testdata/globals.mjs")
	require.NoError(t, err)
	importLine, call := fmt.Sprintf("import { listMismatches } from %q;", path), fmt.Sprintf("listMismatches(%q, %q)", server.URL, otherServer.URL)

	_, types := loadProgram(t, importLine+"export default { room: class { static tasks = { run: () => "+call+" } } };", Options{})
	mismatches, err := types[0].Tasks["run"](t.Context(), roomd.Task{})
	require.NoError(t, err)
	require.Empty(t, string(mismatches))

	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("checking the expected results needs node")
	}
	node := exec.CommandContext(t.Context(), "node", "--input-type=module", "--eval", importLine+"process.stdout.write(await "+call+")")
	node.Env = append(os.Environ(), "TZ=UTC")
	mismatches, err = node.Output()
	require.NoError(t, err)
	require.Empty(t, string(mismatches))
}

// The zone is read once per process.
func TestLocalTimeIsUTCInAnyZone(t *testing.T) {
	if os.Getenv("TZ") != "America/Los_Angeles" {
		test := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		test.Env = append(os.Environ(), "TZ=America/Los_Angeles")
		output, err := test.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	requireValues(t, roomtest.New(t, loadClass(t, evaluator)).Connect(),
		`const date = new Date(2027, 2, 14, 9); [date.getHours(), date]`, `[9,"2027-03-14T09:00:00.000Z"]`)
	require.Equal(t, "America/Los_Angeles", os.Getenv("TZ"))
}

func TestViewOfAResizedBufferIsStoredWhole(t *testing.T) {
	requireValues(t, roomtest.New(t, loadClass(t, evaluator)).Connect(), `
		const buffer = new ArrayBuffer(2, { maxByteLength: 9 }), views = [new Uint8Array(buffer, 1), new Uint8Array(buffer, 0, 2), buffer];
		[5, 3].map((size) => (buffer.resize(size), views.map((view) => (room.storage.put("k", view), room.storage.get("k").length))))`,
		`[[4,2,5],[2,2,3]]`)
}

func TestNegativeBigIntComparesWithANumber(t *testing.T) {
	if knownissue.ExpectFailure(t, "the order is reversed") {
		return
	}
	client := roomtest.New(t, loadClass(t, evaluator)).Connect()
	client.SendText(`BigInt(-5) < Number.MIN_SAFE_INTEGER`)
	result := client.ReceiveText()
	require.Contains(t, [][]string{{"true"}, {"false"}}, result)
	require.Equal(t, []string{"false"}, result, "the order is reversed")
}

func TestUnfinishedWorkOfATaskDoesNotBlockTheNext(t *testing.T) {
	room := roomtest.New(t, loadClass(t, taskRunner))
	client := room.Connect()
	for range 2 {
		client.SendText(`await globalThis.queue; globalThis.queue = new Promise((resolve) => setTimeout(resolve, 60000)); return "done"`)
		room.RunTasks()
		require.Equal(t, []string{"done"}, client.ReceiveText())
	}
}

func TestEachKindOfModuleLoads(t *testing.T) {
	const class = `class { onOpen(room, socket) { socket.send(String(value)); } }`
	for name, source := range map[string]string{
		"hashbang":        "#!/usr/bin/env -S roomd dev --script\nconst value = 1008; export default { room: " + class + " };",
		"top-level await": "const value = await Promise.resolve(1008); export default { room: " + class + " };",
		"browser map":     `import value from "library"; export default { room: ` + class + " };",
		// Release 0.6.0 wrote such bundles.
		"CommonJS": `const value = require("@roomd/server").CloseCode.PolicyViolation;
module.exports = { __esModule: true, default: { room: ` + class + " } };",
	} {
		directory := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Join(directory, "node_modules/library"), 0o700))
		for path, content := range map[string]string{
			"rooms.js":                          source,
			"package.json":                      `{ "type": "module" }`,
			"node_modules/library/package.json": `{ "main": "node.js", "browser": { "./node.js": "./web.js" } }`,
			"node_modules/library/node.js":      `module.exports = require("path");`,
			"node_modules/library/web.js":       `module.exports = 1008;`,
		} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte(content), 0o600))
		}
		for range 2 { // A bundle is a valid input.
			code, err := Bundle(filepath.Join(directory, "rooms.js"))
			require.NoError(t, err, name)
			types, err := Load(code, Options{TurnTimeout: time.Minute})
			require.NoError(t, err, name)
			require.Equal(t, []string{"1008"}, roomtest.New(t, types[0]).Connect().ReceiveText(), name)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "rooms.js"), []byte(code), 0o600))
		}
	}
}
