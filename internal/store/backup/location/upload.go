package location

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// An upload has at most 10,000 parts of 5 MiB to 5 GiB. Its size is unknown in advance, so the SDK's uploader, whose
	// parts have one size, would either limit it to 78 GiB or need large buffers for every file. These parts reach 7.8 TiB.
	firstPartSize    = 8 << 20
	partsPerDoubling = 1000

	// writerKey is the metadata by which a writer recognizes its own object after a request whose answer was lost.
	writerKey = "roomd-writer"
)

// upload holds one part in memory. A file that is smaller than a part takes one request.
type upload struct {
	object
	metadata map[string]string
	// ifNoneMatch is "*" unless the upload may replace an object.
	ifNoneMatch *string

	buffer []byte
	// id is nil unless a multipart upload is open.
	id    *string
	parts []types.CompletedPart
}

func newUpload(o object, overwrite bool) *upload {
	u := &upload{object: o, metadata: map[string]string{writerKey: rand.Text()}}
	if !overwrite {
		u.ifNoneMatch = new("*")
	}
	return u
}

func (u *upload) Write(data []byte) (count int, _ error) {
	for count < len(data) {
		partSize := firstPartSize << (len(u.parts) / partsPerDoubling)
		if len(u.buffer) == partSize {
			if err := u.uploadPart(); err != nil {
				return count, err
			}
			continue
		}
		chunk := data[count:min(len(data), count+partSize-len(u.buffer))]
		u.buffer, count = append(u.buffer, chunk...), count+len(chunk)
	}
	return count, nil
}

// getChecksumAlgorithm follows AWS_REQUEST_CHECKSUM_CALCULATION. The parts must use the one that their upload declares.
func (u *upload) getChecksumAlgorithm() types.ChecksumAlgorithm {
	if u.client.Options().RequestChecksumCalculation == aws.RequestChecksumCalculationWhenRequired {
		return ""
	}
	return types.ChecksumAlgorithmCrc32
}

func (u *upload) uploadPart() error {
	return u.sendRequest(u.key, func(ctx context.Context) error {
		if u.id == nil {
			output, err := u.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
				Bucket: u.name, Key: &u.key, Metadata: u.metadata, ChecksumAlgorithm: u.getChecksumAlgorithm(),
			})
			if err != nil {
				return err
			}
			u.id = output.UploadId
		}
		number := new(int32(len(u.parts) + 1))
		output, err := u.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: u.name, Key: &u.key, UploadId: u.id, PartNumber: number,
			Body: bytes.NewReader(u.buffer), ChecksumAlgorithm: u.getChecksumAlgorithm(),
		})
		if err == nil {
			u.parts = append(u.parts, types.CompletedPart{PartNumber: number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32})
			u.buffer = u.buffer[:0]
		}
		return err
	})
}

func (u *upload) Commit() error {
	if u.id != nil {
		if err := u.uploadPart(); err != nil {
			return err
		}
	}
	err := u.sendRequest(u.key, u.completeObject)
	if err != nil { // An earlier attempt may have succeeded.
		if stored, headError := u.getMetadata(); headError == nil && stored.Metadata[writerKey] == u.metadata[writerKey] {
			err = nil
		}
	}
	if errors.Is(err, errConditionFailed) {
		return fmt.Errorf("%s %w", u.formatURL(u.key), ErrExists)
	}
	if err == nil {
		u.id = nil
	}
	return err
}

func (u *upload) completeObject(ctx context.Context) (err error) {
	if u.id == nil {
		_, err = u.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: u.name, Key: &u.key, Metadata: u.metadata, IfNoneMatch: u.ifNoneMatch, Body: bytes.NewReader(u.buffer),
		})
		return err
	}
	_, err = u.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: u.name, Key: &u.key, UploadId: u.id, IfNoneMatch: u.ifNoneMatch,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	})
	return err
}

// Discard makes one attempt. After an outage or a crash, only the bucket's lifecycle rule removes the parts.
func (u *upload) Discard() {
	if u.id != nil {
		_, _ = u.client.AbortMultipartUpload(context.Background(), &s3.AbortMultipartUploadInput{Bucket: u.name, Key: &u.key, UploadId: u.id})
	}
}
