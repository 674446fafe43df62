package yjs_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
)

// scriptedProject is a project whose requests run *turn.
type scriptedProject struct {
	project
	turn *func(root roomd.Object)
}

func (p scriptedProject) OnRequest(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
	(*p.turn)(root)
	return roomd.Response{}, nil
}

func newScriptedProjectType(turn *func(roomd.Object)) *roomd.Type {
	scriptedType := *projectType
	scriptedType.New = func(roomd.Object) (roomd.Handler, error) { return scriptedProject{turn: turn}, nil }
	return &scriptedType
}

func TestSubjectSelectsNoSocketByTag(t *testing.T) {
	for name, test := range map[string]struct {
		format protocol.Format
		// isUnmarked gives the socket the tags that release 0.4.0 stored.
		isUnmarked bool
	}{
		"format 6":      {format: protocol.Format6},
		"format 5":      {format: protocol.FormatEpochPrefixes},
		"release 0.4.0": {format: protocol.FormatEpochPrefixes, isUnmarked: true},
	} {
		for selection, selectSockets := range map[string]func(*testing.T, roomd.Object){
			"BroadcastTo": func(t *testing.T, root roomd.Object) {
				require.NoError(t, root.BroadcastTo(roomd.Recipients{Tags: []string{"staff"}}, roomd.Text("confidential")))
			},
			"ListSockets": func(t *testing.T, root roomd.Object) {
				var subjects []string
				for socket, err := range root.ListSockets("staff") {
					require.NoError(t, err)
					subjects = append(subjects, socket.Subject())
				}
				assert.Equal(t, []string{"ada"}, subjects)
			},
		} {
			t.Run(name+"/"+selection, func(t *testing.T) {
				var turn func(roomd.Object)
				host := newDocumentHost(t, newScriptedProjectType(&turn), "")
				host.Format = test.format
				gatewayTags := map[protocol.SocketID][]string{}
				broadcastCount := 0
				runEvent := func(event protocol.Event) {
					host.lastSocket++
					for _, output := range host.runEvent(event) {
						switch output.Kind {
						case protocol.OutputSetTags:
							gatewayTags[output.Socket.ID] = output.Tags
						case protocol.OutputBroadcast:
							broadcastCount++
							assert.NotContains(t, gatewayTags[1], output.Tags[0], "the gateway sends the broadcast to the viewer")
							assert.Contains(t, gatewayTags[2], output.Tags[0])
						}
					}
				}
				request := protocol.Event{Kind: protocol.EventRequest, Request: &protocol.Request{Method: http.MethodGet}}
				for _, subject := range []string{"staff", "ada"} {
					runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{Path: "a", Subject: subject}})
				}
				turn = func(root roomd.Object) {
					for socket, err := range root.ListSockets("") {
						require.NoError(t, err)
						tags, err := socket.GetTags()
						require.NoError(t, err)
						require.NotContains(t, tags, socket.Subject())
						if socket.Subject() == "ada" {
							require.NoError(t, socket.SetTags(append(tags, "staff")...))
						} else if test.isUnmarked {
							require.NoError(t, socket.SetTags("staff"))
						}
					}
				}
				runEvent(request)
				host.CrashRoom()
				isSelected := false
				turn = func(root roomd.Object) {
					selectSockets(t, root)
					isSelected = true
				}
				runEvent(request)
				require.True(t, isSelected)
				require.Equal(t, selection == "BroadcastTo", broadcastCount > 0)
			})
		}
	}
}

func TestSubjectIsStoredAsATagOnlyBelowFormat6(t *testing.T) {
	for format, expectedTags := range map[protocol.Format][]string{
		protocol.FormatEpochPrefixes: {"bob", app.SubjectLookupTag},
		protocol.Format6:             nil,
	} {
		host := newDocumentHost(t, projectType, "a")
		host.Format = format
		host.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{Path: "a", Subject: "bob"}})
		decoder := host.Application.(app.Inspector).NewEntryDecoder(projectType.Name)
		var sockets []app.StoredSocket
		for _, entry := range host.Store.Load(protocol.KeyRange{End: []byte{0xff}}).Entries {
			if decoded, _ := decoder.DecodeEntry(entry); decoded != nil {
				if socket, isSocket := decoded.(app.StoredSocket); isSocket {
					sockets = append(sockets, socket)
				}
			}
		}
		require.Len(t, sockets, 1)
		assert.True(t, slices.Equal(expectedTags, sockets[0].Tags), "format %d has the tags %q", format, sockets[0].Tags)
	}
}

func TestRootClosesTheDocumentSocketsOfASubject(t *testing.T) {
	turn := func(root roomd.Object) {
		for socket, err := range root.ListSocketsOfSubject("bob") {
			require.NoError(t, err)
			require.NoError(t, socket.Close(yjs.CloseForbidden, "revoked"))
		}
	}
	room := roomtest.New(t, newScriptedProjectType(&turn))
	connect := func(subject string) *roomtest.Client {
		return room.ConnectWith(roomd.Request{Path: "a", Subject: subject})
	}
	silent, synced, other := connect("bob"), syncProvider(t, connect("bob"), yWebsocket), connect("yjs:y")
	synced.sendUpdate(encodeInsertion(2, 0, "text"))
	assert.Empty(t, other.Receive(), "a subject must not become one of the document's own tags")
	room.SendRequest(roomd.Request{})
	assert.Equal(t, []bool{false, false, true}, []bool{silent.IsOpen(), synced.IsOpen(), other.IsOpen()})
}

func TestSyncedViewerGetsNoBroadcastForTheTagThatEqualsItsSubject(t *testing.T) {
	turn := func(root roomd.Object) {
		for socket, err := range root.ListSocketsOfSubject("ada") {
			require.NoError(t, err)
			require.NoError(t, socket.SetTags("staff"))
		}
		require.NoError(t, root.BroadcastTo(roomd.Recipients{Tags: []string{"staff"}}, roomd.Text("confidential")))
	}
	room := roomtest.New(t, newScriptedProjectType(&turn))
	viewer := syncProvider(t, room.ConnectWith(roomd.Request{Path: "a", Subject: "staff", Claims: []byte(`{"role":"viewer"}`)}), yWebsocket)
	member := room.ConnectWith(roomd.Request{Path: "a", Subject: "ada"})
	viewer.Receive()
	room.SendRequest(roomd.Request{})
	assert.Equal(t, []roomd.Frame{roomd.Text("confidential")}, member.Receive())
	assert.Empty(t, viewer.Receive())
}
