package yjs_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// workspace is a room with one document as its child, so that a test can reach the document's storage.
type workspace struct {
	roomd.BaseHandler
	*roomtest.Room
	t testing.TB
	// nextTurn, unless nil, replaces the handling of the next request.
	nextTurn func(document roomd.Object)
}

func newWorkspace(t testing.TB, options yjs.Options, maxStorageSize int64) *workspace {
	w := &workspace{t: t}
	w.Room = roomtest.New(t, &roomd.Type{
		Name:           "workspace",
		New:            func(roomd.Object) (roomd.Handler, error) { return w, nil },
		ChildTypes:     []*roomd.Type{yjs.NewChildType(options)},
		MaxMessageSize: yjs.MaxMessageSize,
		MaxStorageSize: maxStorageSize,
	})
	t.Cleanup(func() { require.Empty(t, w.TakeFailures()) })
	return w
}

func (*workspace) OnChildOpen(room roomd.Object, name string, _ *roomd.Request) error {
	_, err := room.EnsureChild("yjs", name)
	return err
}

func (w *workspace) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	document, err := room.EnsureChild("yjs", "test")
	require.NoError(w.t, err)
	if w.nextTurn == nil {
		return yjs.ServeRequest(document, request)
	}
	w.nextTurn(document)
	return roomd.Response{}, nil
}

func (w *workspace) runTurn(turn func(document roomd.Object)) {
	w.nextTurn = turn
	require.Equal(w.t, http.StatusOK, w.SendRequest(roomd.Request{}).Status)
	w.nextTurn = nil
}

func (w *workspace) syncProvider(content ...update.Update) *provider {
	return syncProvider(w.t, w.ConnectWith(roomd.Request{Path: "test"}), yWebsocket, content...)
}

func (w *workspace) postUpdate(data []byte) (status int) {
	return w.SendRequest(roomd.Request{Method: http.MethodPost, Body: data}).Status
}

func (w *workspace) listEntries() (entries []roomd.Entry) {
	w.runTurn(func(document roomd.Object) {
		for entry, err := range document.Storage().List(roomd.Range{}) {
			require.NoError(w.t, err)
			entries = append(entries, entry)
		}
	})
	return entries
}

// hasDeletedData returns the result of the check that erase makes.
func (w *workspace) hasDeletedData() bool {
	hasDeletedData, err := documentType.HasDeletedData(w.listEntries())
	require.NoError(w.t, err)
	return hasDeletedData
}

// readStorage returns the concatenation of the document's keys and values.
func (w *workspace) readStorage() string {
	var data []byte
	for _, entry := range w.listEntries() {
		data = append(append(data, entry.Key...), entry.Value...)
	}
	return string(data)
}
