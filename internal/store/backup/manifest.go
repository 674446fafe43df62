package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// A continuous backup is a directory of immutable segments (segment.go), and a manifest that lists them.
// The manifest is a line with its version and the XXH64 of the rest, and then JSON. It is replaced
// atomically, so a reader needs no lock, and a crash leaves at most some files that it does not list.
const (
	manifestHeaderFormat = "roomd-continuous-backup %d %x"
	manifestVersion      = 1
	// steppedManifestVersion is that of a manifest with clock steps, in which an earlier release would find the wrong times.
	steppedManifestVersion = 2

	// maxStateAge is how much older than the requested time a restored state may be.
	maxStateAge = 10 * time.Second
)

type manifest struct {
	Cluster string `json:"cluster"`
	// StartTime is the earliest time whose states have not expired.
	StartTime time.Time `json:"start_time"`
	// Shards has one element per data shard.
	Shards            []shardProgress `json:"shards"`
	Segments          []segmentInfo   `json:"segments"`
	LastSegmentNumber uint64          `json:"last_segment_number"`
	// DamagedSegment is the number of a segment that has failed a check, or zero. The backup starts again only once it passes.
	DamagedSegment uint64 `json:"damaged_segment,omitempty"`
	// Reader is the [protocol.ExportRequest.Reader] of the backup.
	Reader uint64 `json:"reader,omitempty"`
	// NextErasure is above the number of every erasure that the segments reflect, or zero if they reflect none.
	NextErasure protocol.Epoch `json:"next_erasure,omitempty"`
	timeline
}

// shardProgress describes the snapshots of a shard that the segments hold.
type shardProgress struct {
	// Position is that of the last snapshot, and nil before the first.
	Position *protocol.LogPosition `json:"position"`
	// The last snapshot was taken between RequestTime and VersionTime. Its versions have the later
	// time, so a restore never yields a newer state than it was asked for.
	RequestTime time.Time `json:"request_time"`
	VersionTime time.Time `json:"version_time"`
	// BaseTimes are those of the snapshots that have every room. A room that one of them lacks did not exist then.
	BaseTimes []time.Time `json:"base_times"`
	Gaps      []Gap       `json:"gaps,omitempty"`
	Omissions []Omission  `json:"omissions,omitempty"`
	// PostponedErasures has the erased rooms whose last state may be from before their erasure, because the snapshots omit them.
	PostponedErasures []protocol.RoomID `json:"postponed_erasures,omitempty"`
}

// Gap is a period in which a shard may have changed, and its latest state in the backup is older than maxStateAge.
type Gap struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// addSnapshot keeps the elements of the lists unchanged, since copies of p share them.
func (p *shardProgress) addSnapshot(position protocol.LogPosition, requestTime, versionTime time.Time, isBase, hasChanges bool) {
	if gapStart := p.RequestTime.Add(maxStateAge); p.Position != nil && (hasChanges || isBase) && versionTime.After(gapStart) {
		p.Gaps = append(slices.Clip(p.Gaps), Gap{gapStart, versionTime})
	}
	if isBase {
		p.BaseTimes = append(slices.Clip(p.BaseTimes), versionTime)
	}
	p.Position, p.RequestTime, p.VersionTime = &position, requestTime, versionTime
}

// hasBaseBetween reports whether a base has a time in (start, end).
func (p *shardProgress) hasBaseBetween(start, end time.Time) bool {
	return slices.ContainsFunc(p.BaseTimes, func(base time.Time) bool { return base.After(start) && base.Before(end) })
}

// forgetBefore drops what only a restore to a time before startTime would need.
func (p *shardProgress) forgetBefore(startTime time.Time) {
	for len(p.BaseTimes) > 1 && !p.BaseTimes[1].After(startTime) {
		p.BaseTimes = p.BaseTimes[1:]
	}
	for len(p.Gaps) > 0 && !p.Gaps[0].End.After(startTime) {
		p.Gaps = p.Gaps[1:]
	}
	p.Omissions = slices.DeleteFunc(slices.Clone(p.Omissions), func(o Omission) bool { return !o.End.IsZero() && !o.End.After(startTime) })
}

func (m *manifest) findLastVersionTime() time.Time {
	return slices.MaxFunc(m.Shards, func(a, b shardProgress) int { return a.VersionTime.Compare(b.VersionTime) }).VersionTime
}

func (m *manifest) getShardProgress(room protocol.RoomID) *shardProgress {
	return &m.Shards[room.Shard(len(m.Shards))-1]
}

func (m *manifest) removeSegments(removed []segmentInfo) {
	m.Segments = slices.DeleteFunc(m.Segments, func(segment segmentInfo) bool {
		return slices.ContainsFunc(removed, func(other segmentInfo) bool { return other.Number == segment.Number })
	})
}

func (m *manifest) clone() *manifest {
	copied := *m
	copied.Shards, copied.Segments = slices.Clone(m.Shards), slices.Clone(m.Segments)
	return &copied
}

func readManifest(files location.Directory) (*manifest, error) {
	data, err := files.ReadManifest()
	if errors.Is(err, location.ErrUnavailable) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("the directory is not a continuous backup: %w", err)
	}
	header, body, _ := bytes.Cut(data, []byte("\n"))
	var version int
	var checksum uint64
	_, err = fmt.Sscanf(string(header), manifestHeaderFormat, &version, &checksum)
	if err == nil && version != manifestVersion && version != steppedManifestVersion {
		return nil, fmt.Errorf("the backup has format version %d, and this build reads up to version %d", version, steppedManifestVersion)
	}
	m := new(manifest)
	if err != nil || checksum != xxhash.Sum64(body) || json.Unmarshal(body, m) != nil || len(m.Shards) == 0 {
		return nil, fmt.Errorf("the backup's %s is corrupt", location.ManifestName)
	}
	return m, nil
}

// writeTo durably replaces the manifest of files. Its segments must have been committed.
func (m *manifest) writeTo(files location.Directory) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	version := manifestVersion
	if len(m.Steps) > 0 {
		version = steppedManifestVersion
	}
	return files.WriteManifest(fmt.Appendf(nil, manifestHeaderFormat+"\n%s", version, xxhash.Sum64(body), body))
}
