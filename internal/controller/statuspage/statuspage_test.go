package statuspage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func renderPage(t *testing.T, status admin.Status) string {
	recorder := httptest.NewRecorder()
	NewHandler(func(context.Context) (admin.Status, error) { return status, nil })(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Contains(t, recorder.Body.String(), "</html>")
	return recorder.Body.String()
}

func TestPageRendersBeforeTheClusterExists(t *testing.T) {
	require.Contains(t, renderPage(t, admin.Status{}), "No cluster")
}

func TestPageShowsTheStoredFormat(t *testing.T) {
	require.Contains(t, renderPage(t, admin.Status{Cluster: "abc", View: 7, Format: 5}), "view 7, stored format 5,")
}

func TestPageSumsRoomsOfHostsAndEscapesText(t *testing.T) {
	const markup = `"><img>`
	html := renderPage(t, admin.Status{
		Problems: []string{markup},
		Nodes: []admin.NodeStatus{
			{Role: protocol.RoleHost, RoomCount: 1000, Zone: markup},
			{Role: protocol.RoleHost, RoomCount: 234},
			{Role: protocol.RoleGateway, RoomCount: 900, SocketCount: 5678},
			{Role: protocol.RoleStore},
			{Role: protocol.RoleController},
		},
		Shards: []admin.ShardStatus{{State: admin.ShardUnavailable, Stores: []protocol.NodeID{markup}, WaitReasons: []string{"no answer"}}},
	})
	require.Contains(t, html, "<b>1,234</b> rooms")
	require.Contains(t, html, "<b>5,678</b> sockets")
	require.Contains(t, html, "no answer")
	require.NotContains(t, html, "<img>")
}
