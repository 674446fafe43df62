package yjs_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

const uploadLength = yjs.MaxApplySize + 1

func encodeUpload(letter string) []byte {
	return encodeInsertion(1, 0, strings.Repeat(letter, uploadLength))
}

// A gateway confirms a frame as soon as it is handled, so the clock does not advance here.
func TestUploadIsStoredOnceItsFrameIsHandled(t *testing.T) {
	for _, sendsVector := range []bool{true, false} {
		roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
			observer := syncProvider(t, room.Connect(), yWebsocket)
			author := connectSilently(t, room, hocuspocus)
			author.sendMessage(message.Token, nil)
			if sendsVector {
				author.sendMessage(message.SyncStep1, []byte{0})
			}
			author.handleMessages()
			author.sendMessage(message.Update, encodeInsertion(2, 0, "small"))
			author.sendMessage(message.Update, encodeUpload("a"))
			assert.Equal(t, []message.Type{message.UpdateStored, message.UpdateStored}, author.handleMessages())
			author.Close(roomd.CloseNormal, "")
			room.Crash()
			for _, reader := range []*provider{observer, syncProvider(t, room.Connect(), yWebsocket)} {
				assert.Equal(t, []int{uploadLength, 5}, []int{reader.getClock(1), reader.getClock(2)})
			}
			assert.Empty(t, room.TakeFailures())
		})
	}
}

// uploadHost runs single turns, so that a test can interrupt the frame of an upload.
type uploadHost struct{ *apptest.Host }

func newUploadEvent(messageType message.Type, payload []byte) app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Socket: 1, Binary: true, Payload: hocuspocus.Encode(messageType, payload)}}
}

// newInterruptedUpload returns a room that has crashed after turnCount turns of the upload of letter "a".
func newInterruptedUpload(t *testing.T, turnCount int) uploadHost {
	application, err := roomd.NewApplication(yjs.NewType(yjs.Options{KeepDeleted: true}))
	require.NoError(t, err)
	h := uploadHost{apptest.NewHost(application, "yjs/test", slog.New(slog.NewTextHandler(t.Output(), nil)))}
	for _, socket := range []protocol.SocketID{1, 2} {
		h.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: socket, Request: &protocol.Request{}}})
		handshake := newUploadEvent(message.SyncStep1, []byte{0})
		handshake.Input.Socket = socket
		h.RunTurn(handshake)
	}
	for range turnCount {
		effects := h.RunTurn(newUploadEvent(message.Update, encodeUpload("a")))
		require.True(t, effects.Repeat)
		require.Empty(t, effects.Outputs, "an incomplete upload must be neither published nor acknowledged")
	}
	h.CrashRoom()
	require.Equal(t, emptyUpdate, string(h.fetchDocument()))
	return h
}

func (h uploadHost) sendRequest(method string, body []byte) *protocol.Output {
	input := protocol.Event{Kind: protocol.EventRequest, Socket: 3, Request: &protocol.Request{Method: method}, Payload: body}
	outputs := h.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input}).Outputs
	return &outputs[len(outputs)-1]
}

func (h uploadHost) fetchDocument() []byte {
	response := h.sendRequest(http.MethodGet, nil)
	if response.Blob != nil {
		return removeMarkers(bytes.Join(response.Blob.Parts, nil))
	}
	return removeMarkers(response.Payload)
}

// completeUpload returns the document that the next owner reads.
func (h uploadHost) completeUpload(letter string) []byte {
	for isUnhandled := true; isUnhandled; {
		isUnhandled = h.RunTurn(newUploadEvent(message.Update, encodeUpload(letter))).Repeat
	}
	h.CrashRoom()
	return h.fetchDocument()
}

func TestUploadIsAtomicAndSurvivesCrash(t *testing.T) {
	for _, test := range []struct {
		turnCount  int
		runsAlarm  bool
		nextLetter string
	}{{1, false, "a"}, {2, true, "a"}, {1, false, "b"}} {
		h := newInterruptedUpload(t, test.turnCount)
		if test.runsAlarm {
			h.Now = h.Now.Add(time.Second)
			h.RunTurn(app.Event{Kind: app.EventAlarm})
		}
		assert.True(t, bytes.Equal(removeMarkers(encodeUpload(test.nextLetter)), h.completeUpload(test.nextLetter)), "%+v", test)
	}
}

func TestUploadDoesNotReplaceOperationsThatBecameVisibleFirst(t *testing.T) {
	h := newInterruptedUpload(t, 1)
	h.sendRequest(http.MethodPost, encodeInsertion(1, 1, "visible"))
	content := h.completeUpload("a")
	assert.True(t, bytes.Contains(content, []byte("visible")))
	assert.EqualValues(t, uploadLength, decodeUpdate(t, content).ComputeStateVector()[1])
}

func TestRefusedUploadClosesItsAuthorAndStoresNothing(t *testing.T) {
	refuseUpdate := func(roomd.Object, roomd.Socket, []byte) error { return roomd.Refuse(4001, "refused") }
	for expectedCode, w := range map[int]*workspace{
		yjs.CloseTooLarge: newWorkspace(t, yjs.Options{}, 3<<20),
		4001:              newWorkspace(t, yjs.Options{OnUpdate: refuseUpdate}, 0),
	} {
		author := w.syncProvider()
		author.sendMessage(message.Update, encodeUpload("a"))
		w.AdvanceClock(time.Second)
		assert.Equal(t, expectedCode, author.CloseStatus().Code)
		assert.Equal(t, emptyUpdate, string(fetchDocument(w.Room)))
		assert.Less(t, len(w.readStorage()), 100)
	}
}

// Releases up to 0.4.0 stored the author's socket ID in place of the digest of an upload.
func TestInterruptedUploadOfEarlierReleaseIsDiscarded(t *testing.T) {
	for _, nextEvent := range []string{"alarm", "upload of the author", "upload of another client"} {
		t.Run(nextEvent, func(t *testing.T) {
			var authorID string
			w := newWorkspace(t, yjs.Options{OnUpdate: func(_ roomd.Object, socket roomd.Socket, _ []byte) error {
				authorID = socket.ID()
				return nil
			}}, 0)
			author, other := w.syncProvider(), w.syncProvider()
			author.sendUpdate(encodeInsertion(2, 0, "small"))
			w.runTurn(func(document roomd.Object) {
				const hiddenRange = "l\x00\x00\x01\x00\x00\x00\x00\x00" + "l\x00\x00\x02\x00\x00\x00\x00\x00"
				require.NoError(t, document.Storage().Put("h", []byte(hiddenRange)))
				require.NoError(t, document.Storage().Put("a", []byte(authorID)))
				require.NoError(t, document.SetCleanupAlarm(document.Now().Add(time.Millisecond)))
			})
			w.Crash()
			switch nextEvent {
			case "upload of the author":
				author.sendMessage(message.Update, encodeUpload("a"))
				assert.Equal(t, uploadLength, w.syncProvider().getClock(1))
			case "upload of another client":
				other.sendMessage(message.Update, encodeUpload("a"))
				assert.Equal(t, uploadLength, w.syncProvider().getClock(1))
			}
			w.AdvanceClock(time.Second)
			w.runTurn(func(document roomd.Object) {
				hiddenRange, err := document.Storage().Get("h")
				require.NoError(t, err)
				assert.Empty(t, hiddenRange)
			})
			assert.EqualValues(t, len("small"), w.syncProvider().getClock(2))
			assert.Zero(t, author.CloseStatus())
			assert.Zero(t, other.CloseStatus())
			assert.Empty(t, w.TakeFailures())
		})
	}
}
