package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOtherURLIsRefusedAsThePathOfABackup(t *testing.T) {
	t.Chdir(t.TempDir())
	const message, cluster = "expected a local file or directory", "--controllers=127.0.0.1:1"
	for _, url := range []string{
		"gs://bucket/rooms", "s3:/bucket/rooms", "HTTPS://user:secret@backups.invalid/rooms", "file:///rooms",
		"s3:bucket/rooms", "s3:http://backups.invalid/rooms", " s3://bucket/rooms", `"s3://bucket/rooms"`, "s3//bucket/rooms",
		"backups/s3://bucket/rooms", "b2:bucket:rooms", "arn:aws:s3:::bucket/rooms",
	} {
		requireUsageError(t, message, "backup", url, cluster)
		requireUsageError(t, message, "backup", url, "--continuous", cluster)
		requireUsageError(t, message, "restore", url, cluster)
		requireUsageError(t, message, "export", "whiteboard/a", url, cluster)
		requireUsageError(t, message, "import", "whiteboard/a", url, cluster)
		requireUsageError(t, message, "check-backup", url)
	}
	for _, url := range []string{"s3://", "s3:///rooms", "s3://key:secret@bucket/rooms", "s3://server:9000/bucket"} {
		requireUsageError(t, "expected only a bucket's name", "backup", url, cluster)
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}
