package cli

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/cli/devpage"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/filewatch"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// servePages serves the application's pages, if it has any, until ctx ends.
func (c *devCommand) servePages(ctx context.Context, cluster *devcluster.Cluster) (pageURLs []string, err error) {
	var pages map[string]fs.FS
	if source, ok := c.application.(devpage.Source); ok {
		pages = source.ListDevPages()
	}
	if len(pages) == 0 {
		return nil, nil
	}
	address := devcluster.GetPageAddress(c.config.BasePort)
	for _, roomType := range slices.Sorted(maps.Keys(pages)) {
		if _, err := fs.Stat(pages[roomType], "index.html"); err != nil {
			return nil, fmt.Errorf("DevPage of type %q: %w", roomType, err)
		}
		pageURLs = append(pageURLs, fmt.Sprintf("http://%s/%s/", address, roomType))
	}

	controllers := cluster.GetManifest().ListControllerAddresses()
	linkTLS, err := watchLinkTLS(filewatch.NewWatcher(c.Context(), slog.New(slog.DiscardHandler)), c.config.CredentialsDirectory, controllers)
	if err != nil {
		return nil, err
	}
	loop, err := reactor.Start()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, loop.Stop)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("the page server cannot start: %w; free the port or choose another --base-port", err)
	}
	controls := &pageControls{cluster, admin.Client{Loop: loop, Controllers: controllers, LinkTLS: linkTLS}, c.config.RestartOnExit}
	server := &http.Server{Handler: devpage.NewHandler(pages, controls), ReadHeaderTimeout: defaultAdminTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(listener) }()
	return pageURLs, nil
}

// pageControls implements [devpage.Cluster].
type pageControls struct {
	cluster       *devcluster.Cluster
	client        admin.Client
	restartsHosts bool
}

func (p *pageControls) GetTopology() devpage.Topology {
	manifest := p.cluster.GetManifest()
	topology := devpage.Topology{Gateways: manifest.ListGatewayURLs()}
	for _, host := range manifest.ListNodes(protocol.RoleHost) {
		topology.Hosts = append(topology.Hosts, host.ID)
	}
	return topology
}

func (p *pageControls) LocateRoom(ctx context.Context, room protocol.RoomID) (devpage.Placement, error) {
	description, err := admin.Call(ctx, &p.client, admin.Inspect, admin.InspectRequest{Room: room})
	return devpage.Placement{Owner: description.Owner, Epoch: description.Epoch}, err
}

func (p *pageControls) MoveRoom(ctx context.Context, room protocol.RoomID) (devpage.Placement, error) {
	result, err := admin.Call(ctx, &p.client, admin.Move, admin.MoveRequest{Room: room})
	return devpage.Placement{Owner: result.Target, Epoch: result.Epoch}, err
}

func (p *pageControls) KillHost(ctx context.Context, room protocol.RoomID) (devpage.Placement, error) {
	placement, err := p.LocateRoom(ctx, room)
	if err != nil {
		return placement, err
	}
	if placement.Owner == "" {
		return placement, fmt.Errorf("room %q is not running on any host", room)
	}
	if err := p.cluster.KillNode(string(placement.Owner)); err != nil || !p.restartsHosts {
		return placement, err
	}
	return placement, p.cluster.StartNode(ctx, string(placement.Owner), "")
}
