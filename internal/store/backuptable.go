package store

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// backupTable has the continuous backups that have renewed their leases with this process, by their reader IDs.
// An erasure learns from it which backups it must wait for.
type backupTable map[uint64]backupRenewal

type backupRenewal struct {
	time        env.Instant
	nextErasure protocol.Epoch
}

func (t *backupTable) recordRenewal(request *protocol.ExportRequest, now env.Instant) {
	if *t == nil {
		*t = backupTable{}
	}
	maps.DeleteFunc(*t, func(_ uint64, renewal backupRenewal) bool { return now.Sub(renewal.time) > changeRetention })
	(*t)[request.Reader] = backupRenewal{now, request.NextErasure}
}

func (t *backupTable) listBackups(now env.Instant) (backups []protocol.BackupState) {
	for _, reader := range slices.Sorted(maps.Keys(*t)) {
		renewal := (*t)[reader]
		backups = append(backups, protocol.BackupState{Reader: reader, NextErasure: renewal.nextErasure, Silence: now.Sub(renewal.time)})
	}
	return backups
}
