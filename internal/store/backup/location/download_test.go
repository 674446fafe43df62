package location

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

const requestLatency = 40 * time.Millisecond

// mockObject answers the SDK's requests without a network, so that they work in virtual time.
type mockObject struct {
	data                    []byte
	requestCount, byteCount atomic.Int64
	isForbidden             atomic.Bool
}

func (o *mockObject) Do(request *http.Request) (*http.Response, error) {
	time.Sleep(requestLatency)
	answer := httptest.NewRecorder()
	if o.isForbidden.Load() {
		answer.WriteHeader(http.StatusForbidden)
	} else {
		http.ServeContent(answer, request, "", time.Time{}, bytes.NewReader(o.data))
	}
	o.requestCount.Add(1)
	o.byteCount.Add(int64(answer.Body.Len()))
	return answer.Result(), nil
}

// withMockObject runs check in virtual time, with an open object of size bytes.
func withMockObject(t *testing.T, size int, check func(*testing.T, *mockObject, File)) {
	synctest.Test(t, func(t *testing.T) {
		mock := &mockObject{data: drawBytes(size)}
		client := s3.New(s3.Options{
			Region: "test", BaseEndpoint: new("http://bucket.invalid"), UsePathStyle: true, HTTPClient: mock, Retryer: aws.NopRetryer{},
		})
		b := &bucket{
			client: client, name: new("bucket"), retryContext: context.Background(),
			downloadSlots: make(chan struct{}, maxConcurrentDownloads),
		}
		file := &objectReader{object: object{b, "key"}, size: int64(size)}
		check(t, mock, file)
		require.NoError(t, file.Close())
		time.Sleep(time.Second) // The last downloads end.
	})
}

func (o *mockObject) requireRange(t *testing.T, file File, offset, size int) {
	data := make([]byte, size)
	count, err := file.ReadAt(data, int64(offset))
	if offset+size > len(o.data) {
		require.ErrorIs(t, err, io.EOF)
	} else {
		require.NoError(t, err)
	}
	require.True(t, bytes.Equal(o.data[offset:min(offset+size, len(o.data))], data[:count]), "%d bytes at offset %d", size, offset)
}

func TestSequentialReadsOverlapTheirDownloads(t *testing.T) {
	const size, blockSize = 16 * maxDownloadSize, 64 << 10
	withMockObject(t, size, func(t *testing.T, mock *mockObject, file File) {
		startTime := time.Now()
		for offset := 0; offset < size; offset += blockSize {
			mock.requireRange(t, file, offset, blockSize)
			require.LessOrEqual(t, int(mock.byteCount.Load())-offset, maxReadAhead+2*maxDownloadSize)
		}
		require.EqualValues(t, size, mock.byteCount.Load(), "each byte is downloaded once")
		require.Less(t, time.Since(startTime), time.Duration(mock.requestCount.Load())*requestLatency/2)
	})
}

func TestFooterIsDownloadedOnce(t *testing.T) {
	const size = 4 * footerSize
	withMockObject(t, size, func(t *testing.T, mock *mockObject, file File) {
		for range 2 {
			for _, distance := range []int{61, 93, 522, 5000} {
				mock.requireRange(t, file, size-distance, 32)
			}
			mock.requireRange(t, file, 0, 32)
		}
		require.EqualValues(t, 2, mock.requestCount.Load())
	})
}

func TestReadsAreCorrectAfterSeeksAndFailures(t *testing.T) {
	for _, size := range []int{1, footerSize, footerSize + 1, 5 * maxDownloadSize} {
		withMockObject(t, size, func(t *testing.T, mock *mockObject, file File) {
			random, offset := rand.New(rand.NewPCG(1, 1)), 0
			for range 60 {
				if offset >= size || random.IntN(4) == 0 {
					offset = random.IntN(size)
				}
				readSize := 1 + random.IntN(1<<random.IntN(22))
				if random.IntN(8) == 0 {
					mock.isForbidden.Store(true)
					_, err := io.Copy(io.Discard, io.NewSectionReader(file, 0, int64(size)))
					if size > maxReadAhead || err != nil {
						require.ErrorIs(t, err, ErrUnavailable)
					}
					mock.isForbidden.Store(false)
				}
				mock.requireRange(t, file, offset, readSize)
				offset += readSize
			}
		})
	}
}
