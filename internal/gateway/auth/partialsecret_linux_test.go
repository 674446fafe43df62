package auth

import (
	"bytes"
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
