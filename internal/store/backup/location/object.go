package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"unicode"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// object is a [Path] in a bucket.
//
// Invariant: a URL names either a file or a continuous backup, as a path on a disk does, although S3 allows both.
// For example, after a trial of "backup URL", "backup --continuous URL" fails, so "restore URL" cannot read the wrong one.
type object struct {
	*bucket
	key string
}

func (o object) hasFileName() bool { return o.key != "" && !strings.HasSuffix(o.key, "/") }

func (o object) getMetadata() (output *s3.HeadObjectOutput, _ error) {
	err := o.sendRequest(o.key, func(ctx context.Context) (err error) {
		output, err = o.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: o.name, Key: &o.key})
		if err == nil {
			return requireField(output.ETag)
		}
		if getStatusCode(err) == 0 {
			return err
		}
		// The response to a HEAD has no error document.
		content, getError := o.client.GetObject(ctx, &s3.GetObjectInput{Bucket: o.name, Key: &o.key})
		if getError != nil {
			return getError
		}
		_ = content.Body.Close()
		return err
	})
	return output, err
}

// isVisible reports whether o exists and may be read. A policy that allows only KEY, or only KEY/*, denies the other.
func (o object) isVisible() (bool, error) {
	if !o.hasFileName() {
		return false, nil
	}
	_, err := o.getMetadata()
	if errors.Is(err, errAccessDenied) {
		return false, nil
	}
	return err == nil, ignoreMissingFile(err)
}

// hasManifest lists nothing, because MinIO omits a prefix that has the name of an object.
func (o object) hasManifest() (bool, error) { return o.getPrefix().getObject(ManifestName).isVisible() }

func (o object) IsDirectory() (bool, error) {
	isFile, err := o.isVisible()
	if err != nil {
		return false, err
	}
	hasManifest, err := o.hasManifest()
	switch {
	case err != nil:
		return false, err
	case isFile && hasManifest:
		return false, fmt.Errorf("%s is both a file and a continuous backup; append / to read the continuous backup, or move the file",
			o.formatURL(o.key))
	case isFile || hasManifest:
		return hasManifest, nil
	}
	names, err := o.GetDirectory().ListFiles()
	if err == nil && len(names) == 0 && o.hasFileName() {
		_, err = o.getMetadata() // It tells a missing file from a denied one.
		return false, err
	}
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("%s: %w", o.formatURL(o.key), fs.ErrNotExist)
	}
	return err == nil, err
}

// checkOutputKey refuses a key that some servers rewrite, or that its user would not type again. Readers accept any key.
func (o object) checkOutputKey() error {
	if o.key == "" {
		return nil
	}
	for segment := range strings.SplitSeq(strings.TrimSuffix(o.key, "/"), "/") {
		if segment == "" || segment == "." || segment == ".." || strings.TrimRightFunc(segment, unicode.IsSpace) != segment {
			return fmt.Errorf(`invalid key %q: no part between its slashes may be empty, "." or "..", or end with white space`, o.key)
		}
	}
	return nil
}

func (o object) CheckOutput(overwrite bool) error {
	if !o.hasFileName() {
		return fmt.Errorf("%s lacks a file's name", o.formatURL(o.key))
	}
	if err := o.checkOutputKey(); err != nil {
		return err
	}
	if hasManifest, err := o.hasManifest(); hasManifest || err != nil {
		return cmp.Or(err, fmt.Errorf("%s is a continuous backup; choose another key for a file", o.formatURL(o.key)))
	}
	_, err := o.getMetadata()
	if err == nil && !overwrite {
		return fmt.Errorf("%s %w", o.formatURL(o.key), ErrExists)
	}
	return ignoreMissingFile(err)
}

func (o object) CheckDirectoryOutput() error {
	if err := o.checkOutputKey(); err != nil {
		return err
	}
	file := object{o.bucket, strings.TrimSuffix(o.key, "/")}
	isFile, err := file.isVisible()
	if isFile {
		return fmt.Errorf("%s is a file; move it, or choose another key for a continuous backup", o.formatURL(file.key))
	}
	return err
}

func (o object) Create(overwrite bool) (PendingFile, error) { return newUpload(o, overwrite), nil }

func (o object) GetDirectory() Directory { return o.getPrefix() }

func (o object) getPrefix() *prefix {
	if o.hasFileName() {
		return newPrefix(o.bucket, o.key+"/")
	}
	return newPrefix(o.bucket, o.key)
}

func (o object) Open() (File, error) {
	metadata, err := o.getMetadata()
	if err != nil {
		return nil, err
	}
	return &objectReader{object: o, etag: metadata.ETag, size: aws.ToInt64(metadata.ContentLength)}, nil
}
