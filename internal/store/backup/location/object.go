package location

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// object is a [Path] in a bucket.
type object struct {
	*bucket
	key string
}

func (o object) hasFileName() bool { return o.key != "" && !strings.HasSuffix(o.key, "/") }

func (o object) getMetadata() (output *s3.HeadObjectOutput, _ error) {
	err := o.sendRequest(o.key, func(ctx context.Context) (err error) {
		output, err = o.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: o.name, Key: &o.key})
		return err
	})
	return output, err
}

// IsDirectory prefers a file, since a key can be both a file and a prefix.
func (o object) IsDirectory() (bool, error) {
	if o.hasFileName() {
		if _, err := o.getMetadata(); !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	names, err := o.GetDirectory().ListFiles()
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("%s: %w", o.formatURL(o.key), fs.ErrNotExist)
	}
	return err == nil, err
}

func (o object) CheckOutput(overwrite bool) error {
	if !o.hasFileName() {
		return fmt.Errorf("%s lacks a file's name", o.formatURL(o.key))
	}
	_, err := o.getMetadata()
	if err == nil && !overwrite {
		return fmt.Errorf("%s %w", o.formatURL(o.key), ErrExists)
	}
	return ignoreMissingFile(err)
}

func (o object) Create(overwrite bool) (PendingFile, error) { return newUpload(o, overwrite), nil }

func (o object) GetDirectory() Directory {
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
