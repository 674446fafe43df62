package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// erasurePollInterval is how often a continuous backup reads the erasure log.
const erasurePollInterval = 500 * time.Millisecond

// erasurePlan replaces the versions of erased rooms up to a cutoff by the room's state at that cutoff.
//
// Invariant: a room's cutoff is the time of a snapshot that was requested after its erasure was read. That state lacks
// whatever the room had deleted before. For example, a room that was pruned has no state then, so it leaves no key at all.
// If that snapshot omits the room, its last state is older, and is all that a restore could use. Its erasure is repeated once it has another.
type erasurePlan struct {
	cutoffs map[roomHash]time.Time
	// omittedRooms has the erased rooms that the snapshot of their cutoff omits.
	omittedRooms []protocol.RoomID
	// nextErasure becomes that of the manifest.
	nextErasure protocol.Epoch
	// firstTimes has the time of the first version of each erased room that the segments have, and keptTimes that of its state.
	firstTimes, keptTimes map[protocol.RoomID]time.Time
}

// getCutoff returns the zero time for a room that is not erased.
func (p *erasurePlan) getCutoff(room protocol.RoomID) time.Time { return p.cutoffs[hashRoom(room)] }

// setCutoff selects the last snapshot of progress for the room with hash.
func (p *erasurePlan) setCutoff(hash roomHash, progress *shardProgress) {
	p.cutoffs[hash] = progress.VersionTime
	if room, isOmitted := progress.findOmittedRoom(hash); isOmitted && !slices.Contains(p.omittedRooms, room) {
		p.omittedRooms = append(p.omittedRooms, room)
	}
}

// runErasures applies the erasure log to the directory, until ctx ends or a segment is damaged.
func (r *recorder) runErasures(ctx context.Context) error {
	for delay := time.Duration(0); waitFor(ctx, delay) == nil; {
		delay = erasurePollInterval
		if r.status.Load().Format < protocol.Format6 {
			continue
		}
		// The snapshots report an unavailable cluster, and erase waits for this backup.
		current := r.directory.copyManifest()
		erasures, err := r.readErasures(ctx, current.NextErasure)
		if erasures = append(current.listDueErasures(), erasures...); err != nil || len(erasures) == 0 {
			continue
		}
		merge, err := r.planErasures(ctx, erasures)
		if err == nil {
			err = r.directory.eraseRooms(ctx, merge)
		}
		if err != nil && ctx.Err() == nil {
			if damage := r.directory.verifySegments(ctx, merge.inputs); damage != nil {
				return damage
			}
			r.options.OnFailure(fmt.Errorf("erase rooms from the segments: %w", err))
			delay = mergeRetryInterval
		}
	}
	return nil
}

// listDueErasures returns the postponed erasures whose rooms are no longer omitted. They have no number.
func (m *manifest) listDueErasures() (erasures []erasure) {
	for index := range m.Shards {
		for _, room := range m.Shards[index].PostponedErasures {
			if _, isOmitted := m.Shards[index].findOmittedRoom(hashRoom(room)); !isOmitted {
				erasures = append(erasures, erasure{shard: protocol.ShardID(index + 1), room: hashRoom(room)})
			}
		}
	}
	return erasures
}

// findOmittedRoom returns the ID of the room with hash, if the shard's last snapshot omits it.
func (p *shardProgress) findOmittedRoom(hash roomHash) (room protocol.RoomID, isOmitted bool) {
	for _, omission := range p.Omissions {
		if omission.End.IsZero() && hashRoom(omission.Room) == hash {
			return omission.Room, true
		}
	}
	return "", false
}

// planErasures waits for a new snapshot of each erased room, and reserves the segments up to those. It fails only if ctx ends.
func (r *recorder) planErasures(ctx context.Context, erasures []erasure) (*mergePlan, error) {
	plan := &erasurePlan{
		cutoffs: map[roomHash]time.Time{}, nextErasure: erasures[len(erasures)-1].number + 1,
		firstTimes: map[protocol.RoomID]time.Time{}, keptTimes: map[protocol.RoomID]time.Time{},
	}
	readTime := r.directory.readTimeline()
	var lastCutoff time.Time
	for len(erasures) > 0 {
		if err := waitFor(ctx, retryInterval); err != nil {
			return nil, err
		}
		shards := r.directory.copyManifest().Shards
		erasures = slices.DeleteFunc(erasures, func(e erasure) bool {
			progress := &shards[e.shard-1]
			if !progress.RequestTime.After(readTime) {
				return false
			}
			plan.setCutoff(e.room, progress)
			if progress.VersionTime.After(lastCutoff) {
				lastCutoff = progress.VersionTime
			}
			return true
		})
	}
	merge := &mergePlan{erasure: plan}
	for !r.directory.reserveSegmentsThrough(merge, lastCutoff) {
		if err := waitFor(ctx, retryInterval); err != nil {
			r.directory.releaseInputs(merge)
			return nil, err
		}
	}
	return merge, nil
}

// reserveSegmentsThrough adds to plan the free segments with a version up to cutoff, and reports whether plan has all such segments.
func (d *backupDirectory) reserveSegmentsThrough(plan *mergePlan, cutoff time.Time) (isComplete bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	requiredCount := 0
	for _, segment := range d.manifest.Segments {
		if segment.StartTime.After(cutoff) {
			continue
		}
		requiredCount++
		if !d.mergingSegments[segment.Number] {
			plan.inputs = append(plan.inputs, segment)
		}
	}
	d.reserveInputs(plan)
	return len(plan.inputs) == requiredCount
}

// eraseRooms reads all inputs of merge, because the log names no ID. It rewrites only those that have an erased room.
func (d *backupDirectory) eraseRooms(ctx context.Context, merge *mergePlan) error {
	defer d.releaseInputs(merge)
	rewrite := &mergePlan{manifest: merge.manifest, erasure: merge.erasure}
	for _, segment := range merge.inputs {
		hasErasedRoom, err := merge.erasure.scanSegment(ctx, d.files, segment)
		if err != nil {
			return err
		}
		if hasErasedRoom {
			rewrite.inputs = append(rewrite.inputs, segment)
		}
	}
	if err := d.expireUnlistedSegments(ctx); err != nil {
		return err
	}
	return d.mergeSegments(ctx, rewrite)
}

func (p *erasurePlan) scanSegment(ctx context.Context, directory location.Directory, segment segmentInfo) (hasErasedRoom bool, _ error) {
	files, err := openSegments(directory, []segmentInfo{segment})
	if err != nil {
		return false, err
	}
	defer files.closeFiles()
	err = files.readVersions(ctx, "", func(versionTime time.Time, part *protocol.IncrementPart) error {
		if part.Index == 0 && !versionTime.After(p.getCutoff(part.Room)) {
			hasErasedRoom = true
			if firstTime, isKnown := p.firstTimes[part.Room]; !isKnown || versionTime.Before(firstTime) {
				p.firstTimes[part.Room] = versionTime
			}
		}
		return nil
	})
	return hasErasedRoom, err
}

// configureReplay makes versions compute the state of each erased room, and copy all other versions.
func (p *erasurePlan) configureReplay(versions *replay) {
	writeState := versions.onState
	versions.getRoomTime = p.getCutoff
	versions.onState = func(versionTime time.Time, part *protocol.IncrementPart) error {
		p.keptTimes[part.Room] = versionTime
		return writeState(versionTime, part)
	}
}

// updateManifest records the times to which a surviving room can no longer be restored, and drops the IDs of the other rooms.
func (p *erasurePlan) updateManifest(m *manifest) {
	m.NextErasure = max(m.NextErasure, p.nextErasure)
	for index := range m.Shards {
		m.Shards[index].PostponedErasures = slices.DeleteFunc(slices.Clone(m.Shards[index].PostponedErasures), func(room protocol.RoomID) bool {
			return !p.getCutoff(room).IsZero()
		})
		m.Shards[index].Omissions = slices.DeleteFunc(slices.Clone(m.Shards[index].Omissions), func(o Omission) bool {
			_, isKept := p.keptTimes[o.Room]
			return !isKept && !o.End.IsZero() && !o.End.After(p.getCutoff(o.Room))
		})
	}
	for _, room := range p.omittedRooms {
		progress := m.getShardProgress(room)
		progress.PostponedErasures = append(progress.PostponedErasures, room)
	}
	for room, keptTime := range p.keptTimes {
		if firstTime, progress := p.firstTimes[room], m.getShardProgress(room); firstTime.Before(keptTime) {
			start := firstTime.Add(-maxStateAge - time.Nanosecond) // The omission contains firstTime itself.
			progress.Omissions = append(progress.Omissions, Omission{Room: room, Start: start, End: keptTime, IsErased: true})
		}
	}
}
