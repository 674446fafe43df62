package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// awaitOnLoop runs operation on loop and returns what it passes to done.
func awaitOnLoop(ctx context.Context, loop env.Loop, operation func(done func(error))) error {
	result := make(chan error, 1)
	loop.Post(func() { operation(func(err error) { result <- err }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func callOnLoop(ctx context.Context, loop env.Loop, function func() error) error {
	return awaitOnLoop(ctx, loop, func(done func(error)) { done(function()) })
}

// withOptionalTimeout applies the timeout of the flag flagName, for which zero means none.
func withOptionalTimeout(ctx context.Context, flagName string, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--%s of %s has passed", flagName, timeout))
}
