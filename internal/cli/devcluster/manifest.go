package devcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// ManifestName is the file in the data directory that describes a serving cluster.
const ManifestName = "cluster.json"

// Manifest is the content of [ManifestName].
type Manifest struct {
	Nodes                []Node `json:"nodes"`
	CredentialsDirectory string `json:"credentials_dir,omitempty"`
}

// Node describes one process of a cluster.
type Node struct {
	ID   string        `json:"id"`
	Role protocol.Role `json:"role"`
	// PID is that of the node's latest process, which may have exited.
	PID int `json:"pid"`
	// Args is the complete command line, which works from any directory.
	Args []string `json:"args"`
	// DataDirectory is set for a store, and for a controller, which also gets it in $ROOMD_DATA_DIR.
	DataDirectory string `json:"data_dir,omitempty"`
	// Cluster is set for a controller, to the cluster's ID. The manifest can outlast the nodes, whose addresses another cluster may then have.
	Cluster string `json:"cluster,omitempty"`
	// URL is set for a gateway.
	URL string `json:"url,omitempty"`
	// Address is where the node listens, and AdvertiseAddress where others dial it.
	Address          string `json:"address"`
	AdvertiseAddress string `json:"advertise_address"`
	// MonitoringAddress serves /metrics, /healthz, /readyz and /debug/pprof/ over HTTP.
	MonitoringAddress string `json:"monitoring_address"`
	LogFile           string `json:"log_file"`
}

// ReadManifest reads the manifest of the cluster in dataDirectory. Unless
// [Manifest.GetClusterID] is empty, the caller must verify that its addresses reach that cluster.
func ReadManifest(dataDirectory string) (Manifest, error) {
	path := filepath.Join(dataDirectory, ManifestName)
	content, err := os.ReadFile(path)
	if err != nil {
		return Manifest{}, err
	}
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if manifest.GetClusterID() == "" && !isDataDirectoryLocked(dataDirectory) {
		return Manifest{}, fmt.Errorf("no dev cluster is running in %s, and its %s is from an earlier release, which recorded no cluster ID; start dev, or pass --controllers",
			dataDirectory, ManifestName)
	}
	// A copy of the directory has the same cluster ID, so a launcher or a store must also run in this one.
	isStoreRunning := func(node Node) bool { return store.IsDataDirectoryInUse(filepath.Join(dataDirectory, node.ID)) }
	if !isDataDirectoryLocked(dataDirectory) && !slices.ContainsFunc(manifest.ListNodes(protocol.RoleStore), isStoreRunning) {
		return Manifest{}, fmt.Errorf("no dev cluster is running in %s, although it has a %s; start dev, or pass --controllers", dataDirectory, ManifestName)
	}
	return manifest, nil
}

// GetClusterID returns "" for the manifest of an earlier release.
func (m Manifest) GetClusterID() string {
	if controllers := m.ListNodes(protocol.RoleController); len(controllers) > 0 {
		return controllers[0].Cluster
	}
	return ""
}

// ListNodes returns the nodes that have role.
func (m Manifest) ListNodes(role protocol.Role) []Node {
	var nodes []Node
	for _, node := range m.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListGatewayURLs returns the gateways' URLs, such as "ws://127.0.0.1:8080".
func (m Manifest) ListGatewayURLs() []string {
	var urls []string
	for _, node := range m.ListNodes(protocol.RoleGateway) {
		urls = append(urls, node.URL)
	}
	return urls
}

// ListControllerAddresses returns the controllers' advertised addresses.
func (m Manifest) ListControllerAddresses() []string {
	var addresses []string
	for _, node := range m.ListNodes(protocol.RoleController) {
		addresses = append(addresses, node.AdvertiseAddress)
	}
	return addresses
}

func (m Manifest) writeFile(dataDirectory string) error {
	content, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dataDirectory, ManifestName), append(content, '\n'), 0o644, renameio.WithTempDir(dataDirectory))
}
