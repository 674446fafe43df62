package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// cursorType relays the frames that start with "cursor" among the sockets of the same team.
var cursorType = &roomd.Type{
	Name: "cursor", New: func(roomd.Object) (roomd.Handler, error) { return cursorHandler{}, nil },
	Departure: func(last roomd.Frame) (roomd.Frame, error) { return roomd.Text("left after " + string(last.Data)), nil },
}

type cursorHandler struct{ roomd.BaseHandler }

func (cursorHandler) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	return cursorHandler{}.OnFrame(object, socket, roomd.Text(request.Query.Get("team")))
}

// OnFrame changes the socket's team.
func (cursorHandler) OnFrame(_ roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	relay := roomd.PresenceRelay{Match: roomd.FramePattern{"cursor"}, Discard: roomd.FramePattern{"noise"}, Tag: string(frame.Data), Echo: true}
	return errors.Join(socket.SetTags(relay.Tag), socket.RelayPresence(relay), socket.Send(frame))
}

func (c *whiteboardClient) requireTexts(expected ...string) {
	c.t.Helper()
	var texts []string
	for range expected {
		_, data, err := c.Read(newContext(c.t))
		require.NoError(c.t, err)
		texts = append(texts, string(data))
	}
	require.ElementsMatch(c.t, expected, texts)
}

func TestRelayedPresenceNeedsNoTurnAndSurvivesFailures(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const room = "cursor/a"
	cluster := startCluster(t, withFlags(flagsByRole{protocol.RoleHost: "--idle-timeout 200ms"}),
		func(config *devcluster.Config) { config.Binary = linkBinary(t, edgeBinaryName) })
	joinTeam := func(gatewayIndex int, team string, expectedPresence ...string) *whiteboardClient {
		client := dialRoom(t, cluster.GetManifest().ListGatewayURLs()[gatewayIndex], room+"?team="+team, nil)
		client.requireTexts(append(expectedPresence, team)...)
		return client
	}
	sender, peer, outsider := joinTeam(0, "red"), joinTeam(1, "red"), joinTeam(1, "blue")
	moveCursor := func(text string) {
		t.Helper()
		sender.sendText("noise")
		sender.requireEchoOf(text)
		peer.requireTexts(text)
	}

	cluster.waitForHibernation(1)
	turnCount, commitCount := cluster.sumHostMetric("turns_total"), cluster.sumHostMetric("commit_seconds_count")
	for _, text := range []string{"cursor 1", "cursor 2", "cursor 3"} {
		moveCursor(text)
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, cluster.sumHostMetric("awake_rooms"))
	}
	require.Zero(t, cluster.sumHostMetric("turns_total")-turnCount)
	require.Zero(t, cluster.sumHostMetric("commit_seconds_count")-commitCount)

	cluster.runAdmin("move", room).requireSuccess()
	moveCursor("cursor 4")
	require.NoError(t, cluster.KillNode(cluster.inspectRoom(room).Owner))
	moveCursor("cursor 5")
	outsider.requireEchoOf("blue")
	outsider.sendText("red")
	outsider.requireTexts("red", "cursor 5")

	require.NoError(t, sender.CloseNow())
	peer.requireTexts("left after cursor 5")
	sender = joinTeam(0, "red")
	moveCursor("cursor 6")
	joinTeam(1, "red", "cursor 6")
	require.NoError(t, cluster.KillNode("gateway-0"))
	peer.requireTexts("left after cursor 6")
}
