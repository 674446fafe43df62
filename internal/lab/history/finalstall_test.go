package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Socket 2 lacks an update for 14 s, in which the recorder may have read only socket 1.
func TestEndDeductsOnlyTheStallOfTheWaitingSocket(t *testing.T) {
	const script = "join 1; join 2; put 1 id=1 key=a value=7; ack 1 id=1 version=1; wait 14s; end"
	for name, test := range map[string]struct {
		roomStall    time.Duration
		socketStalls map[int]time.Duration
		isViolation  bool
	}{
		"waiting socket was not read": {0, map[int]time.Duration{2: 13 * time.Second}, false},
		"its stall is too short":      {0, map[int]time.Duration{2: 3 * time.Second}, true},
		"only the other was not read": {13 * time.Second, map[int]time.Duration{1: 13 * time.Second, 2: 0}, true},
		"history lists no socket":     {13 * time.Second, nil, false},
	} {
		records := parseScript(t, script)
		end := &records[len(records)-1]
		end.RecorderStall, end.SocketStalls = test.roomStall, test.socketStalls
		room := NewRoom("room", Options{}, nil)
		for index := range records {
			room.Observe(&records[index])
		}
		assert.Equal(t, test.isViolation, room.HasFailed(), name)
	}
}
