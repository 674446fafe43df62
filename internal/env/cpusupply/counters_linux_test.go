package cpusupply

import (
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestCountersCoverTheAllowedCPUs(t *testing.T) {
	assert.Equal(t, runtime.NumCPU(), ReadCounters().CPUCount)
}

func TestQuotaCountsComeFromTheInnermostGroupWithAQuota(t *testing.T) {
	const limited, unlimited = "usage_usec 5\nnr_periods 70\nnr_throttled 30\n", "nr_periods 0\nnr_throttled 0\n"
	for name, files := range map[string]map[string]string{
		"v2 container": {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.stat": limited},
		"v2 slice": {
			"proc/self/cgroup":                                "0::/roomd.slice/host.service\n",
			"sys/fs/cgroup/roomd.slice/cpu.stat":              limited,
			"sys/fs/cgroup/roomd.slice/host.service/cpu.stat": unlimited,
		},
		"v1 container": {
			"proc/self/cgroup":                   "5:cpuset:/docker/1\n4:cpu,cpuacct:/docker/1\n0::/\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.stat": limited,
		},
	} {
		root := fstest.MapFS{}
		for path, content := range files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		periodCount, throttledCount := readQuotaCounts(root)
		assert.Equal(t, []int64{70, 30}, []int64{periodCount, throttledCount}, name)
	}
	periodCount, _ := readQuotaCounts(fstest.MapFS{})
	assert.Zero(t, periodCount)
}
