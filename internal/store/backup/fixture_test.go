package backup

import (
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// connectToMock returns a client of a cluster that consists of the node "store". startStore runs on the loop.
func connectToMock(t *testing.T, startStore func(env.Loop) (address string, err error)) *Client {
	loop, err := reactor.Start()
	require.NoError(t, err)
	t.Cleanup(func() { loop.Stop() })
	client := &Client{config: Config{Admin: &admin.Client{Loop: loop}, Timeout: time.Minute, OnProgress: func(int) {}}, hostLinks: map[string]*requestLink{}}
	var address string
	client.runOnLoop(func() {
		client.endpoint = link.NewEndpoint(loop, protocol.Identity{Node: "admin", Role: protocol.RoleAdmin}, nil, slog.New(slog.DiscardHandler))
		client.stores = storeclient.New(client.endpoint)
		if client.config.Admin.Controllers, err = startMockController(loop); err == nil {
			address, err = startStore(loop)
		}
	})
	require.NoError(t, err)
	stores := []protocol.NodeID{"store"}
	client.adoptStatus(&admin.Status{
		Format: protocol.LatestFormat,
		Nodes:  []admin.NodeStatus{{ID: "store", Role: protocol.RoleStore, Address: address}},
		Shards: []admin.ShardStatus{{Leader: "store", Stores: stores}, {Shard: 1, Leader: "store", Stores: stores}},
	})
	return client
}

// mockRestore is the body of every reply of a mockController.
var mockRestore = admin.Restore{BeginView: 7}

type mockController struct{}

func startMockController(loop env.Loop) (addresses []string, _ error) {
	endpoint := link.NewEndpoint(loop, protocol.Identity{Node: "controller", Role: protocol.RoleController}, nil, slog.New(slog.DiscardHandler))
	listener, err := endpoint.Listen("127.0.0.1:0", func(l *link.Link) link.Handler {
		loop.Defer(func() { l.Send(new(protocol.AdminGreeting)) })
		return mockController{}
	})
	if err != nil {
		return nil, err
	}
	return []string{listener.Addr()}, nil
}

func (mockController) OnMessage(l *link.Link, _ protocol.Message) {
	body, _ := json.Marshal(mockRestore) // It always encodes.
	l.Send(&protocol.AdminReply{Body: body})
}

func (mockController) OnClose(*link.Link, error) {}

// editStatus applies edit to what the controllers report.
func (c *Client) editStatus(edit func(*admin.Status)) {
	status := *c.status.Load()
	edit(&status)
	c.adoptStatus(&status)
}

func (c *Client) setFormat(format protocol.Format) {
	c.editStatus(func(status *admin.Status) { status.Format = format })
}
