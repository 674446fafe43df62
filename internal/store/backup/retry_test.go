package backup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeoutDuringARetryKeepsTheEarlierCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, errRefused, attemptCount := &Client{config: Config{Timeout: time.Minute}}, errors.New("refused"), 0
		require.ErrorIs(t, client.retryStep(t.Context(), func(ctx context.Context) error {
			if attemptCount++; attemptCount == 1 {
				return errRefused
			}
			<-ctx.Done()
			return context.Cause(ctx)
		}), errRefused)
	})
}
