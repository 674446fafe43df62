package kubernetes

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

const loadRoomCount = 24

// deployment is a copy of deploy/kubernetes that runs in a cluster.
type deployment struct{ *kubelet }

// startDeployment follows the steps in docs/operations.md.
func startDeployment(t *testing.T, network network) deployment {
	d := deployment{startKubelet(t, network)}
	require.NoError(t, os.CopyFS(d.getPath("manifests"), os.DirFS(filepath.Join(*sourceDirectory, "deploy", "kubernetes"))))
	requireCommand(t, os.Getenv(binaryVariable), "credentials", d.getPath("credentials"))
	writeFile(t, d.getPath("jwt-secret"), rand.Text()+rand.Text())

	d.runKubectl(t, "create", "namespace", "roomd")
	d.runKubectl(t, "label", "namespace", "roomd", "pod-security.kubernetes.io/enforce=restricted")
	d.runKubectl(t, "create", "secret", "generic", "link-credentials", "--from-file", d.getPath("credentials"))
	d.runKubectl(t, "create", "secret", "generic", "gateway-jwt", "--from-file", d.getPath("jwt-secret"))
	d.runKubectl(t, "create", "secret", "tls", "gateway-tls", "--cert", d.getPath("apiserver.crt"), "--key", d.getPath("apiserver.key"))
	d.runKubectl(t, "wait", "--for=create", "configmap/kube-root-ca.crt") // Unlike a kubelet, the stand-in does not retry a mount.
	d.runKubectl(t, "apply", "-k", d.getPath("manifests"))
	waitUntil(t, func() error { return d.checkPodCount("store", 5) })
	waitUntil(t, func() error { return d.checkPodCount("controller", 3) })
	d.runAdmin(t, "init", "--stores", "5", "--shards", "64")
	d.runKubectl(t, "wait", "--for=condition=Ready", "pods", "--all", "--timeout", waitTimeout.String())
	return d
}

func (d deployment) checkPodCount(prefix string, expectedCount int) error {
	if count := len(d.listPods(prefix)); count != expectedCount {
		return fmt.Errorf("%d %s pods exist; expected %d", count, prefix, expectedCount)
	}
	return nil
}

// runAdmin corresponds to "kubectl exec controller-0 -- roomd ARGS".
func (d deployment) runAdmin(t *testing.T, args ...string) string {
	t.Helper()
	output, err := d.tryAdmin(args...)
	require.NoError(t, err)
	return output
}

func (d deployment) tryAdmin(args ...string) (string, error) {
	p := d.getPod("controller-0")
	return captureOutput(d.buildCommand(p, p.getContainer(), append(args, "--timeout", waitTimeout.String())))
}

func (d deployment) getStatus(t *testing.T) (status admin.Status) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(d.runAdmin(t, "status", "--json")), &status))
	return status
}

// deployNewTag changes the tag that kustomization.yaml gives to the image of role, and applies the manifests.
func (d deployment) deployNewTag(t *testing.T, role string) {
	image := regexp.MustCompile(`image: (\S+)`).FindStringSubmatch(readFile(t, d.getPath("manifests", role+".yaml")))[1]
	tagPattern, path := regexp.MustCompile(`(name: `+image+`,.* newTag: )[^}]+`), d.getPath("manifests", "kustomization.yaml")
	require.Regexp(t, tagPattern, readFile(t, path))
	writeFile(t, path, tagPattern.ReplaceAllString(readFile(t, path), "${1}v"+rand.Text()))
	d.runKubectl(t, "apply", "-k", d.getPath("manifests"))
}

func (d deployment) waitForRollout(t *testing.T, workload string) {
	t.Helper()
	d.runKubectl(t, "rollout", "status", workload, "--timeout", (2 * waitTimeout).String())
}

type whiteboardFrame struct {
	Type    string `json:"type,omitempty"`
	Op      string `json:"op,omitempty"`
	ID      int    `json:"id"`
	Key     string `json:"key,omitempty"`
	Value   string `json:"value,omitempty"`
	Version int    `json:"version,omitempty"`
}

// issueToken returns a token for every whiteboard.
func (d deployment) issueToken(t *testing.T) string {
	token := requireCommand(t, os.Getenv(binaryVariable), "token", "--jwt-secret-file", d.getPath("jwt-secret"), "--subject", "test", "--room-prefix", "whiteboard/")
	return strings.TrimSpace(token)
}

// startLoad edits new rooms through every gateway, with TLS and a token, until the test ends.
// A socket that closes, or an edit that is lost or repeated, fails the test.
func (d deployment) startLoad(t *testing.T) {
	token := d.issueToken(t)
	gateways := d.listPods("gateway")
	for index := range loadRoomCount {
		url := fmt.Sprintf("wss://%s/rooms/whiteboard/%s?token=%s", gateways[index%len(gateways)].getAddress("clients"), rand.Text(), token)
		conn, _, err := wsdial.Dial(t.Context(), url, &websocket.DialOptions{HTTPClient: d.client}) //nolint:bodyclose // Dial closes it.
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.CloseNow() })
		require.NoError(t, wsjson.Read(t.Context(), conn, new(whiteboardFrame)), "snapshot of room %d", index)

		editCount := 0
		editRoom := func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), waitTimeout)
			defer cancel()
			editCount++
			require.NoError(t, wsjson.Write(ctx, conn, whiteboardFrame{Op: "put", ID: editCount, Key: "key", Value: strconv.Itoa(editCount)}))
			var reply whiteboardFrame
			require.NoError(t, wsjson.Read(ctx, conn, &reply), "edit %d of room %d", editCount, index)
			require.Equal(t, whiteboardFrame{Type: "ack", ID: editCount, Key: reply.Key, Version: editCount}, reply)
		}
		editRoom()
		t.Cleanup(editRoom)
		repeatInBackground(t, editRoom)
	}
}
