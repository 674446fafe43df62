package engine

import (
	"errors"
	"fmt"
	"time"
)

// Package roomd exports and documents these limits and errors.
const (
	MaxKeySize            = 2 << 10
	MaxCursorSize         = 2 * MaxKeySize
	MaxValueSize          = 2 << 20
	DefaultMaxStorageSize = 256 << 20

	MaxSendSize         = 512 << 20
	MaxBroadcastSize    = 4 << 20
	MaxResponseSize     = MaxSendSize
	MaxMessageSize      = 128 << 20
	MaxPresenceSize     = 4 << 10
	MaxAutoResponseSize = 2 << 10

	MaxTagCount       = 16
	MaxTagSize        = 256
	MaxAttachmentSize = 16 << 10

	MaxChildDepth    = 8
	MaxChildNameSize = 256

	MaxTaskCount     = 64
	MaxTaskInputSize = 128 << 10
	MaxEmitSize      = 128 << 10
)

const (
	MaxTurnSize     = 16 << 20
	MaxAlarmRetries = 6
	SessionTimeout  = 10 * time.Minute
)

var (
	ErrLimitExceeded   = errors.New("roomd: limit exceeded")
	ErrStaleHandle     = errors.New("roomd: stale handle: its turn ended, or its object was aborted or deleted")
	ErrNotFound        = errors.New("roomd: not found")
	ErrSocketClosed    = errors.New("roomd: socket is closed")
	ErrTaskInterrupted = errors.New("roomd: task interrupted")
)

func checkLimit[T int | int64](quantity string, value, limit T) error {
	if value > limit {
		return fmt.Errorf("%w: %s is %d, maximum is %d", ErrLimitExceeded, quantity, value, limit)
	}
	return nil
}
