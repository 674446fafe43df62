package store

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
	"github.com/mabrook-studio/roomd/internal/store/wal"
)

// eraseRoom checkpoints the room's last commit, and then rewrites the files that precede it.
func (s *Store) eraseRoom(l *link.Link, request *protocol.EraseRequest) {
	reply := protocol.EraseReply{CopyCount: s.rooms.GetCopyCount(request.Shard)}
	sendReply := func(err error) {
		if err != nil {
			reply.Error = err.Error()
		}
		l.Send(&reply)
	}
	if err := s.rooms.CheckApplied(request); err != nil {
		sendReply(err)
		return
	}
	s.replicas.EraseLog(request.Shard, func(err error) {
		if err != nil {
			sendReply(err)
		} else {
			s.rooms.EraseRoom(request.Shard, request.Room, func(err error) {
				if err != nil {
					sendReply(err)
				} else {
					s.loop.Go(func() { err = s.directory.checkQuarantine() }, func() { sendReply(err) })
				}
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
