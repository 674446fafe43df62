package workload

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

func TestShapesAreJSONOfAboutTheRequestedSize(t *testing.T) {
	for _, size := range []int{MinEditSize, 100_000} {
		value := AppendShapes(nil, 7, size, rand.New(rand.NewPCG(1, 2)))
		assert.True(t, json.Valid(value))
		assert.GreaterOrEqual(t, len(value), size)
		assert.Less(t, len(value), size+1200)
	}
}

// BenchmarkCompressShapes reports the speed and the ratio of permessage-deflate for one segment of a board.
func BenchmarkCompressShapes(b *testing.B) {
	for name, size := range map[string]int{"512B": 512, "1KiB": 1 << 10, "4KiB": 4 << 10, "64KiB": 64 << 10} {
		value := AppendShapes(nil, 7, size, rand.New(rand.NewPCG(1, 2)))[:size]
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(size))
			var segment []byte
			for b.Loop() {
				segment = deflate.CompressSegment(value, deflate.FullWindow)
			}
			b.ReportMetric(float64(len(segment))/float64(size), "ratio")
		})
	}
}
