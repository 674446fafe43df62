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
