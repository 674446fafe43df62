package auth

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func TestHalfWrittenNewSecretIsNotLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paths := writeFiles(t, testSecret)
		policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), paths))}
		// The writer stalls after 40 of 64 bytes, with the file still open.
		prefix := bytes.Repeat([]byte("n"), 40)
		file := must(os.Create(paths[0]))
		must(file.Write(prefix))
		time.Sleep(2 * time.Second)
		err := policy.checkToken(must(newToken(jwt.SigningMethodHS256, nil).SignedString(prefix)))
		require.NoError(t, file.Close())
		require.Error(t, err, "a prefix of the new secret verifies tokens")
	})
}

func TestSecretOfAWriterThatDiesIsNotLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paths, watcher := writeFiles(t, fmt.Appendf(nil, "%s\n", testSecret)), newWatcher(t)
		policy := Policy{FindKey: must(WatchSecrets(watcher, paths))}
		checkSecret := func(secret []byte) error {
			time.Sleep(2 * time.Second)
			return policy.checkToken(must(newToken(jwt.SigningMethodHS256, nil).SignedString(secret)))
		}
		secret := bytes.Repeat([]byte("n"), 64)
		require.NoError(t, os.WriteFile(paths[0], secret[:40], 0o600))
		require.Error(t, checkSecret(secret[:40]))
		require.NoError(t, checkSecret(testSecret))
		require.ErrorContains(t, watcher.GetError(), "final line break")

		require.NoError(t, os.WriteFile(paths[0], fmt.Appendf(nil, "%s\n", secret), 0o600))
		require.NoError(t, checkSecret(secret))

		renamedSecret := bytes.Repeat([]byte("r"), 64)
		require.NoError(t, os.WriteFile(paths[0]+".new", renamedSecret, 0o600))
		require.NoError(t, os.Rename(paths[0]+".new", paths[0]))
		require.NoError(t, checkSecret(renamedSecret))
		require.NoError(t, os.WriteFile(paths[0], secret, 0o600))
		require.NoError(t, checkSecret(secret), "the secret in use has no line break either")
	})
}

// touch opens the file for writing, and changes no content.
func TestRenamedSecretNeedsNoLineBreakAfterATouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paths := writeFiles(t, fmt.Appendf(nil, "%s\n", testSecret))
		policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), paths))}
		touchAndCheckSecret := func(secret []byte) error {
			require.NoError(t, must(os.OpenFile(paths[0], os.O_WRONLY|os.O_CREATE, 0o600)).Close())
			time.Sleep(2 * time.Second)
			return policy.checkToken(must(newToken(jwt.SigningMethodHS256, nil).SignedString(secret)))
		}
		secret := bytes.Repeat([]byte("n"), 64)
		require.NoError(t, os.WriteFile(paths[0], secret[:40], 0o600))
		require.Error(t, touchAndCheckSecret(secret[:40]))

		require.NoError(t, os.WriteFile(paths[0]+".new", secret, 0o600))
		require.NoError(t, os.Rename(paths[0]+".new", paths[0]))
		require.NoError(t, touchAndCheckSecret(secret))
	})
}
