package arrival

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

func TestEachReadGetsTheTimeOfItsFirstByte(t *testing.T) {
	// Times are in milliseconds, and sizes in KiB. Each read follows its readyTime by 500 ms.
	type step struct{ readyTime, size, unreadSize, expectedTime int }
	for name, test := range map[string]struct {
		horizon int
		steps   []step
	}{
		"partial reads":           {512, []step{{1, 16, 24, 1}, {510, 16, 8, 1}, {1020, 8, 0, 1}, {1530, 1, 0, 1530}}},
		"later input":             {512, []step{{1, 16, 16, 1}, {510, 16, 20, 1}, {1020, 16, 4, 510}, {1530, 4, 0, 510}}},
		"exactly full read":       {512, []step{{1, 16, 0, 1}, {510, 16, 0, 510}}},
		"closed window":           {512, []step{{1, 16, 48, 1}, {510, 48, 0, 1}, {1050, 200, 0, 1}, {1600, 1, 0, 1}, {2110, 1, 0, 2110}}},
		"silence after a window":  {512, []step{{1, 64, 0, 1}, {700, 64, 0, 700}}},
		"input beyond a horizon":  {128, []step{{1, 64, 900, 1}, {510, 64, 900, 1}, {1020, 64, 900, 510}, {1530, 64, 900, 1020}}},
		"no horizon remembers it": {0, []step{{1, 16, 900, 1}, {510, 16, 900, 510}}},
	} {
		var history History
		for index, step := range test.steps {
			readyTime := env.Instant(time.Duration(step.readyTime) * time.Millisecond)
			assert.EqualValues(t, time.Duration(step.expectedTime)*time.Millisecond, history.GetInputTime(readyTime), "%s, read %d", name, index)
			read := Read{ReadyTime: readyTime, Time: readyTime.Add(500 * time.Millisecond), Size: step.size << 10, UnreadSize: step.unreadSize << 10}
			history.RecordRead(read, test.horizon<<10)
		}
	}
}

func TestLimitOfZeroForgetsAllInput(t *testing.T) {
	var history History
	history.RecordRead(Read{ReadyTime: 1, Time: 2, Size: 10, UnreadSize: 10}, 100)
	assert.EqualValues(t, 1, history.GetInputTime(3))
	history.LimitMarks(0)
	assert.EqualValues(t, 3, history.GetInputTime(3))
}
