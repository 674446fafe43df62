package location

import (
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/lab/s3test"
)

func parseKey(t *testing.T, key string, timeout time.Duration) Path {
	path, err := ParsePath(t.Context(), "s3://"+s3test.Bucket+"/"+key, timeout)
	require.NoError(t, err)
	return path
}

func writeFile(path Path, overwrite bool, data []byte) error {
	file, err := path.Create(overwrite)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Commit()
}

func readFile(t *testing.T, path Path) []byte {
	file, err := path.Open()
	require.NoError(t, err)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	require.NoError(t, err)
	return data
}

func drawBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

// newAnswerLoss lets the server execute the first of equal requests, and then drops its answer, or a GET's second half.
func newAnswerLoss() s3test.Fault {
	var seenRequests sync.Map
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if _, isRepeated := seenRequests.LoadOrStore(fmt.Sprint(r.Method, r.URL, r.Header["Range"], r.Header["If-Match"]), nil); isRepeated {
			server.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, r)
		if r.Method == http.MethodGet && !r.URL.Query().Has("list-type") {
			maps.Copy(w.Header(), answer.Header())
			w.WriteHeader(answer.Code)
			_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
			_ = http.NewResponseController(w).Flush()
		}
		panic(http.ErrAbortHandler)
	}
}

func TestBucketKeepsFilesWholeAlthoughEveryAnswerIsLostOnce(t *testing.T) {
	s3test.StartServer(t).SetFault(newAnswerLoss())
	for _, size := range []int{0, 1, firstPartSize, 2*firstPartSize + 1} {
		path, data := parseKey(t, fmt.Sprint("a b/é+%2F?#", size), time.Minute), drawBytes(size)
		require.NoError(t, path.CheckOutput(false))
		require.NoError(t, writeFile(path, false, data))
		require.ErrorIs(t, path.CheckOutput(false), ErrExists)
		require.ErrorIs(t, writeFile(path, false, drawBytes(size)), ErrExists)
		require.Equal(t, data, readFile(t, path))
	}
}

func TestBucketReaderRefusesAReplacedFile(t *testing.T) {
	s3test.StartServer(t)
	path := parseKey(t, "file", time.Minute)
	require.NoError(t, writeFile(path, false, []byte("old")))
	file, err := path.Open()
	require.NoError(t, err)
	require.NoError(t, writeFile(path, true, []byte("new")))
	_, err = file.ReadAt(make([]byte, 3), 0)
	require.ErrorIs(t, err, errConditionFailed)
}

func TestBucketKeepsNothingOfADiscardedUpload(t *testing.T) {
	server, path := s3test.StartServer(t), parseKey(t, "file", time.Minute)
	countUploads := func() int {
		output, err := server.Client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(s3test.Bucket), Prefix: new("file")})
		require.NoError(t, err)
		return len(output.Uploads)
	}
	file, err := path.Create(false)
	require.NoError(t, err)
	_, err = file.Write(drawBytes(firstPartSize + 1))
	require.NoError(t, err)
	require.Equal(t, 1, countUploads())
	file.Discard()
	require.Zero(t, countUploads())
	_, err = path.IsDirectory()
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestBucketManifestHasOneWriter(t *testing.T) {
	s3test.StartServer(t).SetFault(newAnswerLoss())
	path := parseKey(t, "backup", time.Minute)
	first, second := path.GetDirectory(), path.GetDirectory()
	require.NoError(t, first.WriteManifest([]byte("first 1")))
	require.ErrorIs(t, second.WriteManifest([]byte("second 0")), ErrSuperseded)
	require.NoError(t, first.WriteManifest([]byte("first 2")))

	data, err := second.ReadManifest()
	require.NoError(t, err)
	require.Equal(t, "first 2", string(data))
	require.NoError(t, second.WriteManifest([]byte("second 1")))
	require.ErrorIs(t, first.WriteManifest([]byte("first 3")), ErrSuperseded)
	require.Equal(t, "second 1", string(readFile(t, parseKey(t, "backup/"+ManifestName, time.Minute))))
}

func TestBucketListsEveryPageOfOneDirectory(t *testing.T) {
	s3test.StartServer(t)
	directory, expected := parseKey(t, "backup", time.Minute).GetDirectory(), map[string]int64{"nested/": 0}
	var writers errgroup.Group
	writers.SetLimit(maxTestWriters)
	for index := range 1001 {
		expected[fmt.Sprint(index)] = 1
		writers.Go(func() error { return writeFile(directory.(*prefix).getObject(fmt.Sprint(index)), false, []byte{0}) })
	}
	require.NoError(t, writers.Wait())
	for _, key := range []string{"backup/nested/file", "backup2/file"} {
		require.NoError(t, writeFile(parseKey(t, key, time.Minute), false, nil))
	}
	sizes, err := directory.ListFiles()
	require.NoError(t, err)
	require.Equal(t, expected, sizes)
}

const maxTestWriters = 8

func TestBucketFailuresAreNotMissingFiles(t *testing.T) {
	server := s3test.StartServer(t)
	server.SetFault(s3test.DropRequest)
	_, err := parseKey(t, "backup", 0).GetDirectory().ReadManifest()
	require.ErrorIs(t, err, ErrUnavailable)

	server.SetFault(nil)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, err = parseKey(t, "backup", time.Hour).GetDirectory().ReadManifest()
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorContains(t, err, "SignatureDoesNotMatch")
}
