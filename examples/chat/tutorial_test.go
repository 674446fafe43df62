package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTutorialListsThisProgram(t *testing.T) {
	tutorial, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	for _, name := range []string{"chat.go", "chat_test.go"} {
		source, err := os.ReadFile(name)
		require.NoError(t, err)
		_, body, _ := strings.Cut(string(source), "package main\n")
		require.Contains(t, string(tutorial), "```go\npackage main\n"+body+"```", name)
	}
}
