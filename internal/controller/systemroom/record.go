package systemroom

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The system room has one key per member, shard, isolated room and eviction, so that a commit is
// as small as its delta. The header sorts first, so its format is checked first.
const (
	// HeaderKey has the version of the view. It is the prefix of no other key.
	HeaderKey         = "header"
	shardKeyPrefix    = "shard/"
	roomKeyPrefix     = "isolated/"
	evictionKeyPrefix = "removed/"
	rolloutKey        = "rollout"

	// The two record formats have the same encoding. Builds that know no [protocol.Format] check only this number, so it
	// rises with the cluster's format. It cannot rise earlier than format 5, because builds with format 4 refuse it too.
	initialRecordFormat = 1
	recordFormat        = 2
)

func chooseRecordFormat(clusterFormat protocol.Format) uint32 {
	if clusterFormat < protocol.FormatEpochPrefixes {
		return initialRecordFormat
	}
	return recordFormat
}

type viewHeader struct {
	format  uint32
	cluster protocol.ClusterID
	version protocol.ViewVersion
	// clusterFormat is [protocol.View.Format], whereas format is the version of the system room's own records.
	clusterFormat  protocol.Format
	knownTypes     []string
	hasHostWindows bool
	restores       protocol.RestoreState
}

func (h *viewHeader) VisitFields(c *wire.Codec) {
	wire.Uint(c, &h.format)
	wire.Fixed64(c, &h.cluster)
	wire.Uint(c, &h.version)
	h.clusterFormat.VisitTrailingField(c)
	if c.HasMore() {
		wire.ListFunc(c, &h.knownTypes, wire.String)
	}
	if h.clusterFormat >= protocol.Format6 && c.HasMore() {
		wire.Bool(c, &h.hasHostWindows)
	}
	if h.clusterFormat >= protocol.Format7 {
		h.restores.VisitTrailingFields(c)
	}
}

// encodeDelta returns the writes that apply delta to the system room.
func encodeDelta(delta *protocol.ViewDelta) []protocol.Write {
	var writes []protocol.Write
	putValue := func(key []byte, value wire.Value) {
		writes = append(writes, protocol.Write{Kind: protocol.WritePut, Key: key, Value: wire.Append(nil, value)})
	}
	putValue([]byte(HeaderKey), &viewHeader{
		format: chooseRecordFormat(delta.Format), cluster: delta.Cluster, version: delta.Version,
		clusterFormat: delta.Format, knownTypes: delta.KnownTypes, hasHostWindows: delta.HasHostWindows, restores: delta.Restores,
	})
	for _, id := range delta.Removed {
		writes = append(writes, protocol.Write{Kind: protocol.WriteDelete, Key: []byte(protocol.MemberKeyPrefix + id)})
	}
	for _, member := range delta.Members {
		putValue([]byte(protocol.MemberKeyPrefix+member.ID), &protocol.Registration{Member: member})
	}
	for _, change := range delta.Shards {
		putValue(binary.BigEndian.AppendUint32([]byte(shardKeyPrefix), uint32(change.Shard)), &change.Placement)
	}
	for _, room := range delta.ReleasedRooms {
		writes = append(writes, protocol.Write{Kind: protocol.WriteDelete, Key: []byte(roomKeyPrefix + room)})
	}
	for _, entry := range delta.IsolatedRooms {
		putValue([]byte(roomKeyPrefix+entry.Room), &entry)
	}
	for _, id := range delta.ClearedEvictions {
		writes = append(writes, protocol.Write{Kind: protocol.WriteDelete, Key: []byte(evictionKeyPrefix + id)})
	}
	for _, eviction := range delta.Evictions {
		putValue([]byte(evictionKeyPrefix+eviction.Member.ID), &eviction)
	}
	if delta.Rollout != nil {
		putValue([]byte(rolloutKey), delta.Rollout)
	}
	return writes
}

// encodeView returns the writes that replace the content of the system room with view.
func encodeView(view *protocol.View) []protocol.Write {
	delta := protocol.ViewDelta{
		Cluster: view.Cluster, Version: view.Version, Format: view.Format, HasHostWindows: view.HasHostWindows, Restores: view.Restores,
		Members: view.Members, IsolatedRooms: view.IsolatedRooms, Evictions: view.Evictions, Rollout: view.Rollout, KnownTypes: view.KnownTypes,
	}
	for shard, placement := range view.Shards {
		delta.Shards = append(delta.Shards, protocol.ShardChange{Shard: protocol.ShardID(shard), Placement: placement})
	}
	return append([]protocol.Write{{Kind: protocol.WriteDeleteRange}}, encodeDelta(&delta)...)
}

// DecodeEntries adds entries of the system room, which must come in key order, to view.
func DecodeEntries(entries []protocol.Entry, view *protocol.View) error {
	for _, entry := range entries {
		var err error
		switch key := string(entry.Key); {
		case key == HeaderKey:
			var header viewHeader
			err = wire.Decode(entry.Value, &header)
			if header.format < initialRecordFormat || header.format > recordFormat {
				return fmt.Errorf("the system room has format %d, and this build supports formats up to %d", header.format, recordFormat)
			}
			if header.clusterFormat > protocol.LatestFormat {
				return fmt.Errorf("the cluster stores data in format %d, and this build reads only format %d", header.clusterFormat, protocol.LatestFormat)
			}
			view.Cluster, view.Version = header.cluster, header.version
			view.Format = header.clusterFormat
			view.KnownTypes = header.knownTypes
			view.HasHostWindows = header.hasHostWindows
			view.Restores = header.restores
		case strings.HasPrefix(key, protocol.MemberKeyPrefix):
			var registration protocol.Registration
			err = wire.Decode(entry.Value, &registration)
			view.Members = append(view.Members, registration.Member)
		case strings.HasPrefix(key, roomKeyPrefix):
			view.IsolatedRooms = append(view.IsolatedRooms, protocol.IsolatedRoom{})
			err = wire.Decode(entry.Value, &view.IsolatedRooms[len(view.IsolatedRooms)-1])
		case strings.HasPrefix(key, evictionKeyPrefix):
			view.Evictions = append(view.Evictions, protocol.Eviction{})
			err = wire.Decode(entry.Value, &view.Evictions[len(view.Evictions)-1])
		case key == rolloutKey:
			view.Rollout = new(protocol.Rollout)
			err = wire.Decode(entry.Value, view.Rollout)
		case strings.HasPrefix(key, shardKeyPrefix):
			view.Shards = append(view.Shards, protocol.ShardPlacement{})
			err = wire.Decode(entry.Value, &view.Shards[len(view.Shards)-1])
		}
		if err != nil {
			return fmt.Errorf("key %q of the system room: %w", entry.Key, err)
		}
	}
	return nil
}
