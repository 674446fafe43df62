package yjs_test

import (
	"bytes"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

func TestLargeUpdateOfAViewerIsNotDecoded(t *testing.T) {
	room := roomtest.New(t, documentType)
	viewer := syncProvider(t, room.ConnectWith(roomd.Request{Claims: []byte(`{"role":"viewer"}`)}), hocuspocus)
	viewer.sendMessage(message.Update, append(encodeBinaryValue(1, 2<<20), "malformed"...))
	assert.Equal(t, []message.Type{message.UpdateRejected}, viewer.handleMessages())
}

func TestEditsDuringTheSearchOfALargeDocumentAreRetainedAndSwept(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	for _, data := range [][]byte{
		encodeBinaryValue(9, background.MaxInlineSize), encodeMaps(8, 0, 50_000, "key"),
		encodeMaps(7, 0, 1, "secret key"), encodeMapEntry(1, 0, "secret 1"), encodeMapEntry(2, 0, "secret 2"),
	} {
		require.Equal(t, http.StatusNoContent, w.postUpdate(data))
	}
	w.AdvanceClock(5 * time.Second) // The search begins.
	w.postUpdate(encodeMapEntry(3, 0, "winner"))
	w.postUpdate(encodeDeletion(7, 0, 2))
	assert.False(t, bytes.Contains(w.syncProvider().content.Encode(), []byte("secret key")))

	for hasAlarm := true; hasAlarm; {
		w.AdvanceClock(time.Second)
		w.runTurn(func(document roomd.Object) {
			alarmTime, err := document.GetAlarm()
			require.NoError(t, err)
			hasAlarm = !alarmTime.IsZero()
		})
	}
	for _, content := range [][]byte{[]byte(w.readStorage()), w.syncProvider().content.Encode()} {
		assert.False(t, bytes.Contains(content, []byte("secret")))
		assert.True(t, bytes.Contains(content, []byte("winner")))
	}
}

// A turn cannot be preempted while it copies a slice of runs, so its allocations bound how long it stalls its host.
func TestHandshakeAllocatesLittlePerClientOfTheHistory(t *testing.T) {
	const clientCount, maxBytesPerClient = 50_000, 420
	data := lib0.AppendUints(nil, clientCount)
	for client := range uint64(clientCount) {
		data = append(lib0.AppendUints(data, 1, 1+client, 0), "\x04\x01\x01t\x01x"...)
	}
	room := roomtest.New(t, documentType)
	room.SendRequest(roomd.Request{Method: http.MethodPost, Body: append(data, 0)})
	room.AdvanceClock(time.Minute)
	vector := syncProvider(t, room.Connect(), hocuspocus).content.ComputeStateVector().Encode()
	client := connectSilently(t, room, hocuspocus)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	client.sendMessage(message.SyncStep1, vector)
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/clientCount, uint64(maxBytesPerClient))
}
