package controller

import (
	"cmp"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const unfinishedRestoreProblem = `a restore has not finished, so the messages and copies of the rooms that it has written wait; ` +
	`if "restore" is no longer running, repeat it, or run it with --abort`

// chooseFirstEpoch must follow the format of d. The second view of a cluster is the first that has a host.
func (d *draft) chooseFirstEpoch(wallTime time.Time) {
	if d.cluster.view.Version == 1 && d.Format >= protocol.Format7 && !d.config.StartsWithCountedEpochs {
		d.Restores.FirstEpoch = protocol.NewClockEpoch(wallTime)
	}
}

// beginRestore continues an unfinished restore, so that the end of this one also releases the rooms of that.
func (d *draft) beginRestore(struct{}) (admin.Restore, error) {
	if d.Format < protocol.Format7 {
		return admin.Restore{}, fmt.Errorf("recording a restore needs stored format %d, and the cluster has format %d", protocol.Format7, d.Format)
	}
	d.Restores.BeginView = cmp.Or(d.Restores.BeginView, d.Version)
	return admin.Restore{BeginView: d.Restores.BeginView}, nil
}

// endRestore leaves a later restore unfinished.
func (d *draft) endRestore(restore admin.Restore) (struct{}, error) {
	if d.Restores.BeginView == restore.BeginView {
		d.Restores.BeginView = 0
	}
	return struct{}{}, nil
}
