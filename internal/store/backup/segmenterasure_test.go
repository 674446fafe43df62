package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

func TestErasureDropsOnlyTheEarlierVersionsOfItsRooms(t *testing.T) {
	directory, err := openBackupDirectory(location.LocalDirectory(t.TempDir()), "cluster", 1, readLocalClocks)
	require.NoError(t, err)
	defer directory.lock.Close()
	getTime := func(minute int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(minute) * time.Minute) }
	addVersion := func(minute int, room protocol.RoomID, epoch protocol.Epoch, writes ...protocol.Write) {
		segment := directory.newSegmentWriter()
		part := protocol.IncrementPart{RoomPart: protocol.RoomPart{Room: room, Epoch: epoch}, IsDelta: epoch != 0, Writes: writes}
		require.NoError(t, segment.finishFile(segment.writePart(getTime(minute), &part)))
		directory.addSegment(segment, func(*manifest) {})
	}
	put := func(key string) protocol.Write { return protocol.Write{Kind: protocol.WritePut, Key: []byte(key)} }
	for _, room := range []protocol.RoomID{"t/live", "t/other", "t/pruned"} {
		addVersion(1, room, 1, put("kept"), put("secret"))
		addVersion(2, room, 1, protocol.Write{Kind: protocol.WriteDelete, Key: []byte("secret")})
	}
	addVersion(3, "t/pruned", 0)
	addVersion(5, "t/live", 1, put("later"))

	merge := &mergePlan{erasure: &erasurePlan{
		cutoffs:     map[roomHash]time.Time{hashRoom("t/live"): getTime(4), hashRoom("t/pruned"): getTime(4)},
		nextErasure: 8, firstTimes: map[protocol.RoomID]time.Time{}, keptTimes: map[protocol.RoomID]time.Time{},
	}}
	directory.mergingSegments[1] = true
	require.False(t, directory.reserveSegmentsThrough(merge, getTime(4)), "another merge has a segment")
	delete(directory.mergingSegments, 1)
	require.True(t, directory.reserveSegmentsThrough(merge, getTime(4)))
	require.NoError(t, directory.eraseRooms(t.Context(), merge))
	require.Empty(t, directory.mergingSegments)
	saved, err := directory.saveManifest()
	require.NoError(t, err)

	segments, err := openSegments(directory.files, saved.Segments)
	require.NoError(t, err)
	defer segments.closeFiles()
	listKeys := func(minute int) (keys []string) {
		versions := replay{manifest: saved, time: getTime(minute), onState: func(_ time.Time, part *protocol.IncrementPart) error {
			for _, entry := range part.Page.Entries {
				keys = append(keys, string(part.Room)+" "+string(entry.Key))
			}
			return nil
		}}
		require.NoError(t, versions.readSegments(t.Context(), segments, ""))
		return keys
	}
	require.Equal(t, []string{"t/other kept", "t/other secret"}, listKeys(1))
	require.Equal(t, []string{"t/live kept", "t/other kept"}, listKeys(2))
	require.Equal(t, []string{"t/live kept", "t/live later", "t/other kept"}, listKeys(5))
	require.EqualValues(t, 8, saved.NextErasure)
	expectedStart := getTime(1).Add(-maxStateAge - time.Nanosecond)
	require.Equal(t, []Omission{{Room: "t/live", Start: expectedStart, End: getTime(2), IsErased: true}}, saved.Shards[0].Omissions)
	require.True(t, saved.Shards[0].Omissions[0].containsTime(getTime(1)), "a restore to the time of the erased version must name the room")
}

func TestErasureOfAnOmittedRoomIsRepeatedAfterItsNextVersion(t *testing.T) {
	const room, otherRoom = "t/restoring", "t/other"
	m := &manifest{Shards: []shardProgress{{VersionTime: time.Unix(1e9, 0), Omissions: []Omission{{Room: room}}}}}
	applyErasures := func(nextErasure protocol.Epoch, rooms ...protocol.RoomID) {
		plan := &erasurePlan{cutoffs: map[roomHash]time.Time{}, nextErasure: nextErasure}
		for _, erased := range rooms {
			plan.setCutoff(hashRoom(erased), &m.Shards[0])
		}
		plan.updateManifest(m)
	}
	applyErasures(8, room, otherRoom)
	require.EqualValues(t, 8, m.NextErasure, "the erasures of other rooms must not wait")
	require.Empty(t, m.listDueErasures())

	m.Shards[0].updateOmissions(snapshotRooms{}, time.Unix(2e9, 0))
	require.Equal(t, []erasure{{shard: 1, room: hashRoom(room)}}, m.listDueErasures())
	applyErasures(1, room)
	require.Empty(t, m.listDueErasures())
	require.EqualValues(t, 8, m.NextErasure)
}
