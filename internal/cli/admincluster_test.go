package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStatusShowsNoFiguresForNodeWithoutReport(t *testing.T) {
	var output strings.Builder
	writeStatus(&output, admin.Status{Nodes: []admin.NodeStatus{
		{ID: "s1", Role: protocol.RoleStore, State: admin.NodeDown},
		{ID: "s2", Role: protocol.RoleStore, State: admin.NodeActive, DiskUsedBytes: 1024},
		{ID: "h1", Role: protocol.RoleHost, State: admin.NodeRemoved},
	}}, false)
	require.Contains(t, output.String(), "s1\tdown\t-\t-\t-\t-\t-\t-\t-\n")
	require.Contains(t, output.String(), "s2\tactive\t-\t-\t-\t0\t0\t1.0 KiB\t0 B\n")
	require.Contains(t, output.String(), "h1\tremoved\t-\t-\t-\t-\t-\t-\t-\n")
}

func TestStatusShowsTheStoredFormatIfTheControllerReportsIt(t *testing.T) {
	for format, expectedLine := range map[protocol.Format]string{
		0: "Cluster abc, view 7, according to c1.\n",
		5: "Cluster abc, view 7, stored format 5, according to c1.\n",
	} {
		var output strings.Builder
		writeStatus(&output, admin.Status{Cluster: "abc", View: 7, Controller: "c1", Format: format}, false)
		require.Contains(t, output.String(), expectedLine)
	}
}
