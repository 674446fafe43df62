package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
	"github.com/mabrook-studio/roomd/internal/store/wal"
)

func (s *Store) serveErasure(l *link.Link, request *protocol.EraseRequest) {
	reply := protocol.EraseReply{CopyCount: s.rooms.GetCopyCount(request.Shard)}
	sendReply := func(err error) {
		if err != nil {
			reply.Error = err.Error()
		}
		l.Send(&reply)
	}
	if request.Step == protocol.EraseListBackups {
		reply.Backups = s.backups.ListBackups()
		sendReply(nil)
		return
	}
	if err := s.rooms.CheckApplied(request); err != nil {
		sendReply(err)
		return
	}
	// Every later step reads the checkpoint that this writes.
	s.replicas.EraseLog(request.Shard, func(err error) {
		switch {
		case err != nil:
			sendReply(err)
		case request.Step == protocol.ErasePlanPruning:
			s.rooms.PlanRoomPruning(request.Shard, request.Room, func(plan protocol.PrunePlan, err error) {
				reply.PrunePlan = plan
				sendReply(err)
			})
		case request.Step == protocol.EraseValuesAndID:
			s.rooms.FindPrunedChange(request.Shard, request.Room, func(logIndex uint64, exists bool, err error) {
				if reply.ChangeIndex = logIndex; err != nil || logIndex != 0 {
					sendReply(err)
				} else {
					s.eraseRoom(request, !exists, sendReply)
				}
			})
		default:
			s.eraseRoom(request, false, sendReply)
		}
	})
}

func (s *Store) eraseRoom(request *protocol.EraseRequest, includesIndexes bool, done func(error)) {
	s.rooms.EraseRoom(request.Shard, request.Room, includesIndexes, func(err error) { s.finishErasure(err, done) })
}

func (s *Store) finishErasure(err error, done func(error)) {
	if err != nil {
		done(err)
	} else {
		s.loop.Go(func() { err = s.directory.checkQuarantine() }, func() { done(err) })
	}
}

// eraseStore deletes the files that still have data of the replicas which a decommissioned store has dropped.
func (s *Store) eraseStore(reply func(body []byte, err error)) {
	if count := s.replicas.CountReplicas(); count > 0 {
		reply(json.Marshal(protocol.StoreErasure{WaitReason: fmt.Sprintf("it has not deleted %d removed replicas yet", count)}))
		return
	}
	sendReply := func(err error) {
		switch {
		case err == nil:
			reply(json.Marshal(protocol.StoreErasure{}))
		case errors.Is(err, roomstate.ErrTablesInUse):
			reply(json.Marshal(protocol.StoreErasure{WaitReason: err.Error()}))
		default:
			reply(nil, err)
		}
	}
	s.replicas.EraseLog(protocol.SystemShard, func(err error) {
		if err != nil {
			sendReply(err)
		} else {
			s.rooms.EraseDroppedShards(func(tableError error) {
				s.loop.Go(func() { err = s.directory.eraseIsolatedRooms() }, func() { s.finishErasure(cmp.Or(err, tableError), sendReply) })
			})
		}
	})
}

// checkQuarantine fails if the store has renamed files as damaged. It can neither rewrite
// those nor delete them, because they may be the last copy of other rooms.
func (d *dataDirectory) checkQuarantine() error {
	paths, err := d.listQuarantinedFiles()
	if err == nil && len(paths) > 0 {
		err = fmt.Errorf("it cannot rewrite the damaged files %q; delete them once they are no longer needed", paths)
	}
	return err
}

// listQuarantinedFiles returns the sorted paths of the files and directories that the store has renamed as damaged.
func (d *dataDirectory) listQuarantinedFiles() (paths []string, err error) {
	fileSystem := d.config.FS
	for _, directory := range []string{d.config.DataDir, d.getPath(logDirectory)} {
		names, err := fileSystem.List(directory)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if roomstate.IsQuarantineName(name) || wal.IsQuarantineName(name) {
				paths = append(paths, fileSystem.PathJoin(directory, name))
			}
		}
	}
	slices.Sort(paths)
	return paths, nil
}
