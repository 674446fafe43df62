package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	alertsPath    = "../../../deploy/monitoring/alerts.yaml"
	dashboardPath = "../../../deploy/monitoring/dashboard.json"
)

func readTextFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestNodesExportEveryMetricOfTheDashboardAndAlerts(t *testing.T) {
	t.Parallel()
	dashboard := readTextFile(t, dashboardPath)
	require.True(t, json.Valid([]byte(dashboard)))
	names := regexp.MustCompile(`\b(roomd|process|go)_\w+`).FindAllString(dashboard+readTextFile(t, alertsPath), -1)
	require.NotEmpty(t, names)

	// A counter with labels exists only after its first event.
	cluster := startCluster(t)
	manifest := cluster.GetManifest()
	gatewayURL := manifest.ListGatewayURLs()[0]
	client := joinRoom(t, gatewayURL, "whiteboard/demo")
	cluster.runAdmin("move", "whiteboard/demo").requireSuccess()
	require.NoError(t, client.Close(websocket.StatusNormalClosure, ""))
	dialRoom(t, gatewayURL, "spreadsheet/demo", nil).requireClose(websocket.StatusPolicyViolation, "unknown room type")
	require.NoError(t, cluster.KillNode("host-0"))
	backupNode := devcluster.Node{MonitoringAddress: fmt.Sprint("127.0.0.1:", reservePorts(t))}
	cluster.startAdmin("backup", "--continuous", t.TempDir(), "--monitoring-listen", backupNode.MonitoringAddress)

	waitUntil(t, func() (err error) {
		var exported strings.Builder
		for _, node := range append(manifest.Nodes, backupNode) {
			page, _ := getMonitoringPage(node, "/metrics")
			exported.WriteString(strings.ReplaceAll(page, "{", " "))
		}
		for _, name := range names {
			if !strings.Contains(exported.String(), "\n"+name+" ") {
				err = errors.Join(err, fmt.Errorf("no node exports %s", name))
			}
		}
		return err
	})
}

func TestEveryAlertIsDocumented(t *testing.T) {
	t.Parallel()
	manual := readTextFile(t, "../../../docs/operations.md")
	pattern := regexp.MustCompile(`\bRoomd[A-Z]\w+`)
	require.ElementsMatch(t, pattern.FindAllString(readTextFile(t, alertsPath), -1), pattern.FindAllString(manual, -1))
}

func TestControllersServeAStatusPageWithEveryNode(t *testing.T) {
	t.Parallel()
	manifest := startCluster(t).GetManifest()
	for _, controller := range manifest.ListNodes(protocol.RoleController) {
		waitUntil(t, func() error {
			page, err := getMonitoringPage(controller, "/")
			for _, node := range manifest.Nodes {
				if !strings.Contains(page, "<td>"+node.ID) {
					err = errors.Join(err, fmt.Errorf("the page of %s lacks %s", controller.ID, node.ID))
				}
			}
			return err
		})
	}
}

func TestDevPrintsStatusPageAddress(t *testing.T) {
	t.Parallel()
	dev, manifest := newDevFixture(t).startDev()
	controller := manifest.ListNodes(protocol.RoleController)[0]
	dev.waitForOutput("The status page is at http://" + controller.MonitoringAddress + "/\n")
	page, err := getMonitoringPage(controller, "/")
	require.NoError(t, err)
	require.Contains(t, page, "<td>"+controller.ID)
}

func TestDeployedConfigFilesHaveOnlyKnownKeys(t *testing.T) {
	t.Parallel()
	for _, platform := range []string{"systemd", "kubernetes"} {
		path, err := filepath.Abs("../../../deploy/" + platform + "/roomd.yaml")
		require.NoError(t, err)
		runCommand(t, "version", "--config", path).requireSuccess()
	}
}
