package script

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

func TestExceededLimitFailsOnlyItsTurn(t *testing.T) {
	loopLimits, memoryLimits := quickjs.Limits{Timeout: 50 * time.Millisecond, MaxGrowth: 1 << 30}, quickjs.Limits{Timeout: time.Minute, MaxGrowth: 4 << 20}
	for _, test := range []struct {
		limits           quickjs.Limits
		source, expected string
	}{
		{loopLimits, `for (;;) try { for (;;); } catch {}`, "time limit"},
		{loopLimits, `for (;;) try { room.storage.get("k") } catch {}`, "time limit"},
		{loopLimits, `(async () => { for (;;) await 0; })()`, "time limit"},
		{loopLimits, `/(a+)+$/.test("a".repeat(99) + "b")`, "time limit"},
		{memoryLimits, `globalThis.kept = []; for (;;) kept.push({ kept })`, "memory limit"},
		{memoryLimits, `globalThis.kept = []; try { for (;;) kept = { kept } } catch {}`, "memory limit"},
		{memoryLimits, `new Uint8Array(1 << 30)`, "memory limit"},
	} {
		p, types := loadProgram(t, `export default { room: class { `+evaluator+` } };`, Options{})
		room := roomtest.New(t, types[0])
		client, other := room.Connect(), room.Connect()
		requireValues(t, other, `room.storage.put("k", "v"); globalThis.marker = 1`, `1`)
		usualLimits := p.limits
		p.limits = test.limits
		client.SendText(test.source)
		p.limits = usualLimits
		require.Equal(t, roomd.CloseHandlerFailed, client.CloseStatus().Code, test.source)
		require.Contains(t, fmt.Sprint(room.TakeFailures()), test.expected, test.source)
		requireValues(t, other, `[room.storage.getText("k"), typeof marker]`, `["v","undefined"]`)
	}
}

func TestRoomsOfAReplacedRuntimeConstructTheirInstancesAgain(t *testing.T) {
	p, types := loadProgram(t, `export default { room: class {
		constructor(room) { this.count = Number(room.storage.getText("count") ?? 0); }
		onFrame(room, socket, frame) {
			if (frame) new Uint8Array(1 << 30);
			room.storage.put("count", String(++this.count));
			socket.send(String(this.count));
		}
	} };`, Options{})
	const roomCount = 70
	var clients []*roomtest.Client
	for range roomCount {
		clients = append(clients, roomtest.New(t, types[0]).Connect())
	}
	for round := range 3 {
		for _, client := range clients {
			requireValues(t, client, "", fmt.Sprint(round+1))
		}
		faulty := roomtest.New(t, types[0])
		faulty.Connect().SendText("allocate")
		require.Len(t, faulty.TakeFailures(), 1)
	}
	require.Positive(t, p.rooms.RelocationCount.Load())
	require.LessOrEqual(t, p.rooms.CountRuntimes(), 32)
}
