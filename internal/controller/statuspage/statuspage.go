// Package statuspage renders a cluster's status as a web page that loads no other resource.
package statuspage

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"html/template"
	"net/http"

	"github.com/dustin/go-humanize"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

//go:embed page.html
var pageSource string

//go:embed refresh.js
var script string

var securityPolicy = func() string {
	hash := sha256.Sum256([]byte(script))
	return "default-src 'none'; style-src 'unsafe-inline'; connect-src 'self'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}()

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"describeState": describeState,
	"formatBytes":   humanize.IBytes,
	"formatCount":   func(count uint64) string { return humanize.Comma(int64(count)) },
	"getPercent":    func(permille uint32) uint32 { return permille / 10 },
	"getScript":     func() template.JS { return template.JS(script) },
}).Parse(pageSource))

// describeState tells a host whose drain has ended from one that still has rooms.
func describeState(node admin.NodeStatus) string {
	if node.Role == protocol.RoleHost && node.State == admin.NodeDraining && node.RoomCount == 0 {
		return "drained"
	}
	return string(node.State)
}

type page struct {
	admin.Status
	NodesByRole                            map[string][]admin.NodeStatus
	UnhealthyShards                        []admin.ShardStatus
	SocketCount, RoomCount, AwakeRoomCount uint64
}

// NewHandler serves the result of getStatus.
func NewHandler(getStatus func(context.Context) (admin.Status, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		status, err := getStatus(request.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", securityPolicy)
		w.Header().Set("Cache-Control", "no-store")
		_ = pageTemplate.Execute(w, newPage(status)) // fails only if the client has disconnected
	}
}

func newPage(status admin.Status) page {
	p := page{Status: status, NodesByRole: map[string][]admin.NodeStatus{}}
	for _, node := range status.Nodes {
		p.NodesByRole[string(node.Role)] = append(p.NodesByRole[string(node.Role)], node)
		p.SocketCount += node.SocketCount
	}
	for _, host := range p.NodesByRole["host"] {
		p.RoomCount += host.RoomCount
		p.AwakeRoomCount += host.ActiveRoomCount
	}
	for _, shard := range status.Shards {
		if shard.State != admin.ShardHealthy {
			p.UnhealthyShards = append(p.UnhealthyShards, shard)
		}
	}
	return p
}
