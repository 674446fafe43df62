package wal

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

func TestErasureCoversRecordsThatAreNotDurableYet(t *testing.T) {
	f := newFixture(t)
	f.log.loop.(*simenv.Process).DiskLatency = simenv.Latency{Min: 100 * time.Millisecond, Max: 100 * time.Millisecond}
	f.log.Append(new(textRecord("in flight")))
	f.world.RunFor(50 * time.Millisecond)
	f.log.Append(new(textRecord("secret")))
	isErased := false
	f.log.BeginErasure(func() {
		checkpointSequence := f.log.GetNextSequence()
		f.log.Append(new(textRecord("checkpoint")))
		f.log.AfterSync(func() {
			f.log.Release(checkpointSequence)
			f.log.EndErasure(func(err error) { isErased = err == nil })
		})
	})
	require.True(t, f.world.RunUntil(time.Second, func() bool { return isErased }))
	var contents string
	for _, name := range f.listFiles("") {
		file, err := f.disk.Open(f.disk.PathJoin(testDirectory, name))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		contents += string(content)
	}
	require.Contains(t, contents, "checkpoint")
	require.NotContains(t, contents, "secret")
}
