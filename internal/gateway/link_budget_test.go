package gateway

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestBytesOfABlockedShardDoNotShrinkTheWindowsOfOtherShards(t *testing.T) {
	const editCount = 8
	c := startCluster(t, Config{})
	roomsByShard := map[protocol.ShardID][]string{}
	for index := range 200 {
		if room := protocol.RoomID(fmt.Sprint("board/", index)); c.gateway.selectWorker(room) == c.gateway.workers[0] {
			roomsByShard[room.Shard(testShardCount)] = append(roomsByShard[room.Shard(testShardCount)], string(room))
		}
	}
	shards := slices.Sorted(maps.Keys(roomsByShard))
	var uploaders []*client
	for _, room := range roomsByShard[shards[0]][:5] {
		uploaders = append(uploaders, c.openSocket(room))
	}
	editor := c.openSocket(roomsByShard[shards[1]][0])
	c.host.isHolding = true
	for _, uploader := range uploaders {
		uploader.Conn().Write(encodeFrames(1<<20, 1))
	}
	c.RunFor(2 * time.Second)
	editor.Conn().Write(encodeFrames(5000, editCount))
	c.RunFor(time.Second)
	assert.Equal(t, 1+editCount, len(c.host.getLastAttachment().events))
}
