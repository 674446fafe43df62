package logqueue

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorIsRedirectedOnlyWhileItsPipeStaysFull(t *testing.T) {
	reader, file, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer file.Close()
	guard, err := newDescriptorGuard(file)
	require.NoError(t, err)
	defer guard.output.Close()
	defer guard.null.Close()
	var filledBytes int64
	for ; isWritable(guard.output); filledBytes++ {
		_, err := file.WriteString("x")
		require.NoError(t, err)
	}
	for range blockedSampleCount {
		require.False(t, isWritable(file))
		guard.sampleOutput()
	}
	_, err = file.WriteString("discarded")
	require.NoError(t, err)

	_, err = io.CopyN(io.Discard, reader, filledBytes)
	require.NoError(t, err)
	guard.sampleOutput()
	_, err = file.WriteString("delivered")
	require.NoError(t, err)
	buffer := make([]byte, 100)
	size, err := reader.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "delivered", string(buffer[:size]))
}
