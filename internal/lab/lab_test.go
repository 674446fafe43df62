package lab_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestApplicationsLinkNoTestTools(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../examples/chat").Output()
	require.NoError(t, err)
	require.Contains(t, string(dependencies), "roomd/internal/host\n")
	require.NotContains(t, string(dependencies), "roomd/internal/lab")
	require.NotContains(t, string(dependencies), "errorfs")
}
