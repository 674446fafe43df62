package yjs_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

func TestOnUpdateGetsEveryStoredUpdate(t *testing.T) {
	var updates []update.Update
	var hasAuthor []bool
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(_ roomd.Object, author roomd.Socket, data []byte) error {
		updates, hasAuthor = append(updates, decodeUpdate(t, data)), append(hasAuthor, author != roomd.Socket{})
		return nil
	}}))
	editor := syncProvider(t, room.Connect(), yWebsocket)
	editor.sendUpdate(encodeInsertion(1, 0, "ab"))
	editor.sendUpdate([]byte(emptyUpdate))
	room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeInsertion(2, 0, "c")})

	require.Equal(t, []bool{true, false}, hasAuthor)
	require.Equal(t, fetchDocument(room), update.Merge(updates...).Encode())
}

func TestOnUpdateSharesTheStorage(t *testing.T) {
	for _, key := range []string{"last-modified", "l", "last-saved", "b", "bookmark/of/a/user", "editor", "h", "xml"} {
		w := newWorkspace(t, yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error {
			return document.Storage().Put(key, []byte("value"))
		}}, 0)
		for _, data := range [][]byte{encodeInsertion(1, 0, "secret"), encodeInsertion(1, 6, "retained"), encodeDeletion(1, 0, 6)} {
			require.Equal(t, http.StatusNoContent, w.postUpdate(data), key)
			w.Crash()
			w.AdvanceClock(time.Minute)
		}
		require.Contains(t, string(fetchCopy(w.Room)), "retained", key)
		require.Contains(t, w.readStorage(), key+"value")
		require.False(t, w.hasDeletedData(), key)
	}
}

func TestDocumentLeavesTheValuesOfOnUpdateUnchanged(t *testing.T) {
	keys := []string{"a", "c", "h"} // Release 0.6.0 wrote these itself.
	w := newWorkspace(t, yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) (err error) {
		for _, key := range keys {
			value, getError := document.Storage().Get(key)
			err = errors.Join(err, getError, document.Storage().Put(key, append(value, '+')))
		}
		return err
	}}, 0)
	author := w.syncProvider()
	large := update.Merge(decodeUpdate(t, encodeBinaryValue(2, yjs.MaxApplySize/2)), decodeUpdate(t, encodeBinaryValue(3, yjs.MaxApplySize/2)))
	for _, data := range [][]byte{encodeInsertion(1, 0, "text"), large.Encode(), encodeDeletion(1, 0, 1)} {
		author.sendUpdate(data)
		w.AdvanceClock(time.Minute)
	}
	w.runTurn(func(document roomd.Object) {
		for _, key := range keys {
			value, err := document.Storage().Get(key)
			require.NoError(t, err)
			require.Equal(t, "+++", string(value), key)
		}
	})
}

func TestLogThatAnEarlierReleasePutBehindAnApplicationKeyIsRead(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	w.runTurn(func(document roomd.Object) {
		require.NoError(t, document.Storage().Put("last-modified", []byte("value")))
		require.NoError(t, document.Storage().Put("last-moe\x80\x00", decodeUpdate(t, encodeInsertion(1, 0, "a")).Marshal()))
		require.NoError(t, document.Storage().Put("last-mof\x90\x00", decodeUpdate(t, encodeInsertion(1, 1, "b")).Marshal()))
	})
	w.Crash()
	w.postUpdate(encodeInsertion(1, 2, "c"))
	w.AdvanceClock(time.Minute)
	w.Crash()
	require.Equal(t, encodeInsertion(1, 0, "abc"), fetchDocument(w.Room))
}

func TestOnUpdateCannotOverwriteTheMarker(t *testing.T) {
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error {
		return document.Storage().Put("m", nil)
	}}))
	room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeInsertion(1, 0, "a")})
	require.ErrorContains(t, errors.Join(room.TakeFailures()...), `"m", which is reserved`)
	require.Equal(t, emptyUpdate, string(fetchDocument(room)))
}

func TestErrorOfOnUpdateDiscardsTheUpdate(t *testing.T) {
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(roomd.Object, roomd.Socket, []byte) error { return errors.New("refused") }}))
	syncProvider(t, room.Connect(), yWebsocket).sendUpdate(encodeInsertion(1, 0, "ab"))

	require.Len(t, room.TakeFailures(), 1)
	require.Equal(t, emptyUpdate, string(fetchDocument(room)))
}

func TestOnUpdateCanCloseRevokeAndDelete(t *testing.T) {
	small := encodeInsertion(1, 0, "a")
	sendEarlyUpdate := func(p *provider) {
		if p.prefix == hocuspocus {
			p.sendMessage(message.Token, nil)
		}
		p.sendUpdate(small)
	}
	sendVector := func(p *provider) { p.sendMessage(message.SyncStep1, []byte{0}) }
	sendSyncedUpdate := func(p *provider, data []byte) {
		sendVector(p)
		p.handleMessages()
		p.sendUpdate(data)
	}
	triggers := map[string]func(*provider){
		"update":               func(p *provider) { sendSyncedUpdate(p, small) },
		"missing dependencies": func(p *provider) { sendSyncedUpdate(p, encodeInsertion(1, 5, "a")) },
		"upload":               func(p *provider) { sendSyncedUpdate(p, encodeUpload("a")) },
		"SyncStep2":            func(p *provider) { p.content = decodeUpdate(p.t, small); sendVector(p); p.handleMessages() },
		"early, then vector":   func(p *provider) { sendEarlyUpdate(p); sendVector(p) },
		"early, then timeout":  sendEarlyUpdate,
		"early, then large":    func(p *provider) { sendEarlyUpdate(p); p.sendUpdate(encodeBinaryValue(2, 2<<20)) },
		"early, then close": func(p *provider) {
			p.sendMessage(message.Awareness, message.AwarenessEntry{Client: 1, Clock: 1, State: []byte("{}")}.Encode())
			sendEarlyUpdate(p)
			p.Close(roomd.CloseNormal, "")
		},
	}
	for action, expectedCode := range map[string]int{"close": 4001, "revoke": yjs.CloseForbidden, "delete": 0} {
		for name, trigger := range triggers {
			for providerName, prefix := range map[string]message.Prefix{"y-websocket": yWebsocket, "Hocuspocus": hocuspocus} {
				t.Run(action+"/"+name+"/"+providerName, func(t *testing.T) {
					var updates []update.Update
					room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(document roomd.Object, author roomd.Socket, data []byte) error {
						updates = append(updates, decodeUpdate(t, data))
						switch {
						case action == "delete":
							return document.Delete()
						case action == "revoke":
							return yjs.RevokeSubject(document, "author")
						case author == roomd.Socket{}:
							return nil
						}
						return author.Close(4001, "quota")
					}}))
					syncProvider(t, room.Connect(), hocuspocus)
					author := &provider{Client: room.ConnectWith(roomd.Request{Subject: "author"}), t: t, prefix: prefix}
					trigger(author)
					room.AdvanceClock(2 * time.Second)

					require.Empty(t, room.TakeFailures())
					require.Len(t, updates, 1)
					require.False(t, author.IsOpen())
					if expectedCode != 0 && name != "early, then close" {
						require.Equal(t, expectedCode, author.CloseStatus().Code)
					}
					room.Crash()
					expectedContent := updates[0].Encode()
					if action == "delete" {
						expectedContent = []byte(emptyUpdate)
					}
					require.True(t, bytes.Equal(expectedContent, fetchDocument(room)))
					require.Equal(t, action != "revoke", room.ConnectWith(roomd.Request{Subject: "author"}).IsOpen())
				})
			}
		}
	}
}

func TestOnUpdateCanDeleteAfterPost(t *testing.T) {
	w := newWorkspace(t, yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error { return document.Delete() }}, 0)
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeInsertion(1, 0, "a")))
	w.runTurn(func(document roomd.Object) { require.NoError(t, yjs.ApplyUpdate(document, encodeInsertion(1, 0, "a"))) })
	require.Equal(t, emptyUpdate, string(fetchDocument(w.Room)))
}

func TestOnUpdateCanAbortTheInstance(t *testing.T) {
	w := newWorkspace(t, yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error { return document.Abort() }}, 0)
	author := &provider{Client: w.ConnectWith(roomd.Request{Path: "test"}), t: t}
	author.sendUpdate(encodeInsertion(1, 0, "secret"))
	author.sendMessage(message.SyncStep1, []byte{0})
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeInsertion(2, 0, "b")))
	require.Equal(t, 1, author.getClock(2))
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeDeletion(1, 0, 6)))
	w.AdvanceClock(time.Minute)
	require.NotContains(t, w.readStorage(), "secret")
}
