package location

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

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

// computeChecksum returns nil if the upload has no checksums. Left to the SDK, the checksum would be a trailer
// over TLS, with the whole part as one chunk, and MinIO refuses chunks above 16 MiB.
func (u *upload) computeChecksum() *string {
	if u.getChecksumAlgorithm() == "" {
		return nil
	}
	return new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(u.buffer))))
}

func (u *upload) createUpload(ctx context.Context) error {
	output, err := u.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: u.name, Key: &u.key, Metadata: u.metadata, ChecksumAlgorithm: u.getChecksumAlgorithm(),
	})
	if err != nil {
		return err
	}
	u.id = output.UploadId
	return requireField(u.id)
}

func (u *upload) uploadPart() error {
	if u.id == nil {
		if err := u.sendRequest(u.key, u.createUpload); err != nil {
			return err
		}
	}
	part := types.CompletedPart{PartNumber: new(int32(len(u.parts) + 1)), ChecksumCRC32: u.computeChecksum()}
	err := u.sendRequest(u.key, func(ctx context.Context) error {
		output, err := u.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: u.name, Key: &u.key, UploadId: u.id, PartNumber: part.PartNumber,
			Body: bytes.NewReader(u.buffer), ChecksumCRC32: part.ChecksumCRC32,
		})
		if err != nil {
			return err
		}
		part.ETag = output.ETag
		return requireField(part.ETag)
	})
	if err == nil {
		u.parts, u.buffer = append(u.parts, part), u.buffer[:0]
	}
	return err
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

func (u *upload) completeObject(ctx context.Context) error {
	if u.id == nil {
		output, err := u.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: u.name, Key: &u.key, Metadata: u.metadata, IfNoneMatch: u.ifNoneMatch, Body: bytes.NewReader(u.buffer),
		})
		if err != nil {
			return err
		}
		return requireField(output.ETag)
	}
	output, err := u.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: u.name, Key: &u.key, UploadId: u.id, IfNoneMatch: u.ifNoneMatch,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	})
	if err != nil {
		return err
	}
	return requireField(output.ETag)
}

// Discard makes one attempt. After an outage or a crash, only the bucket's lifecycle rule removes the parts.
func (u *upload) Discard() {
	if u.id != nil {
		_, _ = u.client.AbortMultipartUpload(context.Background(), &s3.AbortMultipartUploadInput{Bucket: u.name, Key: &u.key, UploadId: u.id})
	}
}
