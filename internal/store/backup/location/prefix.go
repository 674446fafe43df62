package location

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"io/fs"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// prefix is a [Directory] in a bucket.
//
// Invariant: each manifest replaces the one that its writer has last read or written, so manifests form one chain.
// For example, a backup is paused, a second one starts and saves, and the first resumes. Its next save names an ETag
// that is gone, and fails with [ErrSuperseded].
type prefix struct {
	*bucket
	// keyPrefix is empty or ends with a slash.
	keyPrefix string
	writerID  string
	// manifestETag is nil while there is no manifest.
	manifestETag *string
}

func newPrefix(b *bucket, keyPrefix string) *prefix {
	return &prefix{bucket: b, keyPrefix: keyPrefix, writerID: rand.Text()}
}

func (p *prefix) getObject(name string) object { return object{p.bucket, p.keyPrefix + name} }

func (p *prefix) IsRemote() bool                     { return true }
func (p *prefix) Lock() (io.Closer, error)           { return io.NopCloser(nil), nil }
func (p *prefix) OpenFile(name string) (File, error) { return p.getObject(name).Open() }

func (p *prefix) GetIdentity() uint64 {
	return crc64.Checksum([]byte(*p.name+"/"+p.keyPrefix), crc64.MakeTable(crc64.ISO))
}

func (p *prefix) CreateFile(name string) (PendingFile, error) { return p.getObject(name).Create(false) }

func (p *prefix) ListFiles() (map[string]int64, error) {
	sizes := map[string]int64{}
	input := s3.ListObjectsV2Input{Bucket: p.name, Prefix: &p.keyPrefix, Delimiter: new("/")}
	for hasMorePages := true; hasMorePages; {
		var page *s3.ListObjectsV2Output
		err := p.sendRequest(p.keyPrefix, func(ctx context.Context) (err error) {
			if page, err = p.client.ListObjectsV2(ctx, &input); err != nil {
				return err
			}
			return requireField(page.Name)
		})
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Contents {
			sizes[strings.TrimPrefix(aws.ToString(entry.Key), p.keyPrefix)] = aws.ToInt64(entry.Size)
		}
		for _, entry := range page.CommonPrefixes {
			sizes[strings.TrimPrefix(aws.ToString(entry.Prefix), p.keyPrefix)] = 0
		}
		input.ContinuationToken = page.NextContinuationToken
		hasMorePages = aws.ToBool(page.IsTruncated) && aws.ToString(input.ContinuationToken) != ""
	}
	delete(sizes, "") // Consoles create this object to show an empty directory.
	return sizes, nil
}

func (p *prefix) RemoveFile(name string) error {
	key := p.keyPrefix + name
	return ignoreMissingFile(p.sendRequest(key, func(ctx context.Context) error {
		output, err := p.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: p.name, Key: &key})
		// S3 answers 204, and some other servers 200 without a body.
		if err == nil && middleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).ContentLength != 0 {
			return errForeignResponse
		}
		return err
	}))
}

func (p *prefix) ReadManifest() (data []byte, _ error) {
	key := p.keyPrefix + ManifestName
	p.manifestETag = nil
	err := p.sendRequest(key, func(ctx context.Context) error {
		output, err := p.client.GetObject(ctx, &s3.GetObjectInput{Bucket: p.name, Key: &key})
		if err != nil {
			return err
		}
		defer output.Body.Close()
		p.manifestETag = output.ETag
		if data, err = io.ReadAll(output.Body); err != nil {
			return fmt.Errorf("%w: %w", io.ErrUnexpectedEOF, err)
		}
		return requireField(output.ETag)
	})
	return data, err
}

func (p *prefix) WriteManifest(data []byte) error {
	for {
		err := p.putManifest(data)
		if !errors.Is(err, errConditionFailed) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		stored, headError := p.getObject(ManifestName).getMetadata()
		switch {
		case ignoreMissingFile(headError) != nil:
			return headError
		case headError != nil || stored.Metadata[writerKey] != p.writerID:
			return ErrSuperseded
		case aws.ToString(stored.ETag) == aws.ToString(p.manifestETag):
			return err
		}
		p.manifestETag = stored.ETag // An earlier write succeeded, but its answer was lost.
	}
}

func (p *prefix) putManifest(data []byte) error {
	key := p.keyPrefix + ManifestName
	input := s3.PutObjectInput{Bucket: p.name, Key: &key, IfMatch: p.manifestETag, Metadata: map[string]string{writerKey: p.writerID}}
	if p.manifestETag == nil {
		input.IfNoneMatch = new("*")
	}
	return p.sendRequest(key, func(ctx context.Context) error {
		input.Body = bytes.NewReader(data)
		output, err := p.client.PutObject(ctx, &input)
		if err != nil {
			return err
		}
		p.manifestETag = cmp.Or(output.ETag, p.manifestETag)
		return requireField(output.ETag)
	})
}
