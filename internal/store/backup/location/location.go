// Package location stores the files of backups, on a local disk or in an S3 bucket.
package location

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"
)

// ManifestName is the only file of a [Directory] that changes.
const ManifestName = "MANIFEST"

var (
	// ErrUnavailable marks a failure that says nothing about a file, such as an outage or a missing permission.
	ErrUnavailable = errors.New("the bucket is unavailable")
	// ErrOutage is an [ErrUnavailable] that can end without a change of the settings.
	ErrOutage = fmt.Errorf("%w", ErrUnavailable)
	// ErrSuperseded is the result of every [Directory.WriteManifest] once another writer has replaced the manifest.
	ErrSuperseded = errors.New("another backup is writing to this location, or its manifest was deleted")
	// ErrExists refuses to replace a file.
	ErrExists = errors.New("exists")
)

// Path is what a command's argument names: one file, or the directory of a continuous backup.
// Errors for a missing file match [io/fs.ErrNotExist].
type Path interface {
	IsDirectory() (bool, error)
	Open() (File, error)
	// CheckOutput fails if Create or its Commit would refuse the path now.
	CheckOutput(overwrite bool) error
	// CheckDirectoryOutput fails if a continuous backup at the path could not be read from it.
	CheckDirectoryOutput() error
	// Create returns a file that appears only when it is complete.
	Create(overwrite bool) (PendingFile, error)
	GetDirectory() Directory
}

// Directory has immutable files and a manifest. Methods may be concurrent, except those of the manifest.
type Directory interface {
	// IsRemote reports that each call is a billed request, that RemoveFile also
	// ends the reads of an open file, and that Lock excludes no other writer.
	IsRemote() bool
	// GetIdentity returns a number that a copy of the directory does not have, or zero if it is unknown.
	GetIdentity() uint64
	// Lock creates the directory for a writer.
	Lock() (io.Closer, error)
	// ListFiles returns the size of each entry, and has every file that was committed before the call.
	ListFiles() (map[string]int64, error)
	OpenFile(name string) (File, error)
	// CreateFile never replaces a committed file.
	CreateFile(name string) (PendingFile, error)
	// RemoveFile succeeds if the file does not exist.
	RemoveFile(name string) error
	ReadManifest() ([]byte, error)
	// WriteManifest atomically replaces the manifest that this Directory has last read or written.
	// On success, the new one and all committed files are durable.
	WriteManifest(data []byte) error
}

// File is one version of a file.
type File interface {
	io.ReaderAt
	io.Closer
	Size() int64
}

// PendingFile is a file that is being written.
type PendingFile interface {
	io.Writer
	Commit() error
	// Discard frees what an uncommitted file holds. After a successful Commit it does nothing.
	Discard()
}

var (
	// urlPattern matches up to the scheme of anything that is meant as a URL:
	//   - a scheme and a slash, since joining paths leaves one; with two characters, it matches no drive letter;
	//   - the locations of rclone and restic, an ARN, and s3:// without its colon;
	//   - a URL after other characters, such as the quotes that an environment file keeps.
	urlPattern    = regexp.MustCompile(`(?is)^\s*[a-z][a-z0-9+.-]+://?|^\s*(s3a?|gs|b2|azure|rclone|arn):|^\s*s3//|^.*?://`)
	bucketPattern = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)
)

// ParsePath takes a local path or s3://BUCKET/KEY, and sends no request. A bucket's requests are
// retried for timeout, unless ctx has ended. Errors omit the URL, because it can have credentials.
func ParsePath(ctx context.Context, text string, timeout time.Duration) (Path, error) {
	scheme := urlPattern.FindString(text)
	if scheme == "" {
		return LocalPath(text), nil
	}
	if !strings.EqualFold(scheme, "s3://") {
		return nil, fmt.Errorf("expected a local file or directory, or s3://BUCKET/KEY, not a URL that starts with %q", scheme)
	}
	name, key, _ := strings.Cut(text[len(scheme):], "/")
	if !bucketPattern.MatchString(name) {
		return nil, errors.New("expected only a bucket's name after s3://; set the server in AWS_ENDPOINT_URL, " +
			"and the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	b, err := newBucket(ctx, name, timeout)
	if err != nil {
		return nil, err
	}
	return object{b, key}, nil
}
