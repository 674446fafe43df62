package script

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/roomtest"
)

// BenchmarkWhiteboardEdit includes roomtest's own work, which is the same for both.
func BenchmarkWhiteboardEdit(b *testing.B) {
	code, err := Bundle("../examples/typescript/whiteboard.ts")
	require.NoError(b, err)
	types, err := Load(code, Options{})
	require.NoError(b, err)
	for name, roomType := range map[string]*roomd.Type{"script": types[0], "go": whiteboard.Type} {
		b.Run(name, func(b *testing.B) {
			client := roomtest.New(b, roomType).Connect()
			for index := 0; b.Loop(); index++ {
				client.SendText(fmt.Sprintf(`{"op":"put","id":%d,"key":"k%d","value":"%0128d"}`, index, index%50, index))
				client.Receive()
			}
		})
	}
}

func BenchmarkTurn(b *testing.B) {
	for name, body := range map[string]string{
		"postponed timer": `clearTimeout(this.timer); this.timer = setTimeout(() => {}, 1000);`,
		"fired timer":     `setTimeout((root) => root.broadcast(frame));`,
		"long":            `for (let index = 0; index < 1e6; index++) this.sum = index + frame.length;`,
		"construction":    `room.abort();`,
	} {
		b.Run(name, func(b *testing.B) {
			client := roomtest.New(b, loadClass(b, `onFrame(room, socket, frame) {`+body+`}`)).Connect()
			for b.Loop() {
				client.SendText("frame")
				client.Receive()
			}
		})
	}
}

func BenchmarkNewRuntime(b *testing.B) {
	p, _ := loadProgram(b, `export default { room: class {} };`, Options{})
	for b.Loop() {
		r, err := p.newRuntime()
		require.NoError(b, err)
		r.Close()
	}
}
