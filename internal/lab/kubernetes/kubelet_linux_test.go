package kubernetes

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

const (
	namespacePath      = "/api/v1/namespaces/roomd/"
	endpointSlicesPath = "/apis/discovery.k8s.io/v1/namespaces/roomd/endpointslices"
)

var nodeZones = map[string]string{"node-0": "a", "node-1": "a", "node-2": "b", "node-3": "b", "node-4": "c"}

// kubelet stands in for the scheduler, every node's kubelet, and DNS. It ignores resources,
// user IDs, and the startup and liveness probes. It restarts a container only on request.
type kubelet struct {
	*controlPlane
	t *testing.T
	// isDNSFrozen keeps the records as they are, as a cache does.
	isDNSFrozen atomic.Bool

	mutex       sync.Mutex
	pods        map[string]*pod // by name
	lastAddress netip.Prefix
}

// pod is a pod that has been started. It has one container.
type pod struct {
	name, uid string
	manifest  gjson.Result
	address   netip.Addr
	process   *process
	isReady   bool
	probeTime time.Time
	// deletionTime is when the kubelet saw the deletion, or zero.
	deletionTime time.Time
	wasSignaled  bool
}

func startKubelet(t *testing.T, network network) *kubelet {
	k := &kubelet{controlPlane: startControlPlane(t, network), t: t, pods: map[string]*pod{}}
	k.lastAddress = netip.PrefixFrom(k.address.Addr(), network.pods.Bits())
	for name, zone := range nodeZones {
		k.requireAPI(http.MethodPost, "/api/v1/nodes", fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"topology.kubernetes.io/zone": %q}}}`, name, zone))
	}
	writeFile(t, k.getPath("hosts"), "")
	t.Cleanup(func() {
		for _, p := range k.pods {
			p.process.killAndWait()
		}
	})
	repeatInBackground(t, k.syncPods)
	repeatInBackground(t, k.syncDNS)
	return k
}

func (k *kubelet) requireAPI(method, path, body string) gjson.Result {
	result, err := k.callAPI(method, path, body)
	require.NoError(k.t, err)
	return result
}

// listPods returns a copy of each pod whose name starts with prefix.
func (k *kubelet) listPods(prefix string) (pods []*pod) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for name, p := range k.pods {
		if strings.HasPrefix(name, prefix) {
			pods = append(pods, new(*p))
		}
	}
	return pods
}

func (k *kubelet) getPod(name string) *pod { return k.listPods(name)[0] }

func (k *kubelet) restartContainer(name string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.startContainer(k.pods[name])
}

func (k *kubelet) syncPods() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, manifest := range k.requireAPI(http.MethodGet, namespacePath+"pods", "").Get("items").Array() {
		name := manifest.Get("metadata.name").Str
		switch p := k.pods[name]; {
		case !manifest.Get("spec.nodeName").Exists():
			index := manifest.Get(`metadata.labels.apps\.kubernetes\.io/pod-index`).Int()
			k.requireAPI(http.MethodPost, namespacePath+"pods/"+name+"/binding", fmt.Sprintf(`{"metadata": {"name": %q}, "target": {"name": "node-%d"}}`, name, index))
		case p == nil:
			k.pods[name] = k.startPod(manifest)
			k.reportStatus(k.pods[name])
		case manifest.Get("metadata.deletionTimestamp").Exists():
			k.terminatePod(p, getSeconds(manifest, "metadata.deletionGracePeriodSeconds"))
		default:
			k.probeReadiness(p)
		}
	}
}

func getSeconds(object gjson.Result, path string) time.Duration {
	return time.Duration(object.Get(path).Int()) * time.Second
}

func (k *kubelet) terminatePod(p *pod, gracePeriod time.Duration) {
	if p.deletionTime.IsZero() {
		p.deletionTime = time.Now()
	}
	switch elapsed := time.Since(p.deletionTime); {
	case !p.process.isRunning() || elapsed >= gracePeriod:
		p.process.killAndWait()
		requireCommand(k.t, "ip", "link", "delete", p.getInterfaceName())
		k.requireAPI(http.MethodDelete, namespacePath+"pods/"+p.name+"?gracePeriodSeconds=0", "")
		delete(k.pods, p.name)
	case !p.wasSignaled && elapsed >= getSeconds(p.getContainer(), "lifecycle.preStop.sleep.seconds"):
		p.wasSignaled = true
		_ = p.process.Process.Signal(syscall.SIGTERM) // It may have exited.
	}
}

// probeReadiness makes a pod unready at the first failure, regardless of failureThreshold.
func (k *kubelet) probeReadiness(p *pod) {
	probe := p.getContainer().Get("readinessProbe")
	if time.Since(p.probeTime) < getSeconds(probe, "periodSeconds") {
		return
	}
	p.probeTime = time.Now()
	_, err := p.fetchPage(probe.Get("httpGet.port").Str, probe.Get("httpGet.path").Str, getSeconds(probe, "timeoutSeconds"))
	if isReady := err == nil; isReady != p.isReady {
		p.isReady = isReady
		k.reportStatus(p)
	}
}

func (k *kubelet) reportStatus(p *pod) {
	readiness := "False"
	if p.isReady {
		readiness = "True"
	}
	k.requireAPI(http.MethodPatch, namespacePath+"pods/"+p.name+"/status", fmt.Sprintf(
		`{"status": {"phase": "Running", "podIP": "%s", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`,
		p.address, readiness, time.Now().Format(time.RFC3339)))
}

// syncDNS publishes the endpoints of headless Services in the file that is every container's /etc/hosts.
func (k *kubelet) syncDNS() {
	var records strings.Builder
	for _, slice := range k.requireAPI(http.MethodGet, endpointSlicesPath, "").Get("items").Array() {
		service := slice.Get(`metadata.labels.kubernetes\.io/service-name`)
		for _, endpoint := range slice.Get("endpoints").Array() {
			if hostname := endpoint.Get("hostname"); hostname.Exists() && endpoint.Get("conditions.ready").Bool() {
				fmt.Fprintf(&records, "%s %s.%s\n", endpoint.Get("addresses.0"), hostname, service)
			}
		}
	}
	if k.isDNSFrozen.Load() {
		return
	}
	// Padding replaces truncation, after which a reader could cache an empty file.
	file, err := os.OpenFile(k.getPath("hosts"), os.O_WRONLY, 0)
	require.NoError(k.t, err)
	defer file.Close()
	_, err = fmt.Fprintf(file, "%-2048s", records.String())
	require.NoError(k.t, err)
}

func (p *pod) getContainer() gjson.Result { return p.manifest.Get("spec.containers.0") }

func (p *pod) getAddress(portName string) string {
	port := p.getContainer().Get(fmt.Sprintf("ports.#(name==%q).containerPort", portName))
	return netip.AddrPortFrom(p.address, uint16(port.Uint())).String()
}

func (p *pod) fetchPage(portName, path string, timeout time.Duration) (string, error) {
	request, err := http.NewRequest(http.MethodGet, "http://"+p.getAddress(portName)+path, nil)
	if err != nil {
		return "", err
	}
	return sendRequest(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: timeout}, request)
}
