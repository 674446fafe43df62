package hugepages

import (
	"context"
	"errors"
)

// Run fails on macOS, which has no transparent huge pages.
func Run(context.Context) error { return errors.ErrUnsupported }
