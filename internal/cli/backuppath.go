package cli

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// parseBackupPath takes the argument that names a backup. timeout is how long a bucket may be unavailable; 0 means without a limit.
func parseBackupPath(ctx context.Context, text string, timeout time.Duration) (location.Path, error) {
	path, err := location.ParsePath(ctx, text, cmp.Or(timeout, math.MaxInt64))
	if err != nil {
		return nil, newUsageError("invalid path: %v", err)
	}
	return path, nil
}
