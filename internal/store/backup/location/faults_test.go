package location

import (
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/s3test"
)

func newStatusFault(status int, body string) s3test.Fault {
	return func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func formatErrorDocument(code string) string { return "<Error><Code>" + code + "</Code></Error>" }

// outages has responses that say nothing about an object.
var outages = map[string]s3test.Fault{
	"proxy without a route":   newStatusFault(http.StatusNotFound, "404 page not found"),
	"proxy's error page":      newStatusFault(http.StatusNotFound, "<html><body>Not Found</body></html>"),
	"proxy's maintenance":     newStatusFault(http.StatusOK, "<html><body>Back soon</body></html>"),
	"proxy's request timeout": newStatusFault(http.StatusRequestTimeout, ""),
	"proxy's rate limit":      newStatusFault(http.StatusTooManyRequests, "slow down"),
	"proxy without an origin": newStatusFault(521, "origin is down"),
	"operation aborted":       newStatusFault(http.StatusConflict, formatErrorDocument("OperationAborted")),
	"incomplete body":         newStatusFault(http.StatusBadRequest, formatErrorDocument("IncompleteBody")),
	"corrupted in transit":    newStatusFault(http.StatusBadRequest, formatErrorDocument("BadDigest")),
	"dropped connection":      s3test.DropRequest,
}

func TestBucketOutageIsNeitherAnAnswerNorPermanent(t *testing.T) {
	server := s3test.StartServer(t)
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			server.SetFault(nil)
			path := parseKey(t, name, 0)
			directory := path.GetDirectory()
			segment := directory.(*prefix).getObject("segment")
			require.NoError(t, directory.WriteManifest([]byte("1")))
			require.NoError(t, writeFile(segment, false, drawBytes(10)))
			file, err := segment.Open()
			require.NoError(t, err)

			server.SetFault(outage)
			for operation, run := range map[string]func() error{
				"IsDirectory":   func() error { _, err := path.IsDirectory(); return err },
				"ListFiles":     func() error { _, err := directory.ListFiles(); return err },
				"OpenFile":      func() error { _, err := directory.OpenFile("segment"); return err },
				"ReadAt":        func() error { _, err := file.ReadAt(make([]byte, 10), 0); return err },
				"ReadManifest":  func() error { _, err := path.GetDirectory().ReadManifest(); return err },
				"WriteManifest": func() error { return directory.WriteManifest([]byte("2")) },
				"RemoveFile":    func() error { return directory.RemoveFile("segment") },
				"Commit":        func() error { return writeFile(segment, true, drawBytes(10)) },
				"Write":         func() error { return writeFile(segment, true, make([]byte, firstPartSize+1)) },
			} {
				assert.ErrorIs(t, run(), ErrOutage, operation)
			}
			server.SetFault(nil)
			require.NoError(t, directory.WriteManifest([]byte("3")))
		})
	}
}

func TestBucketRetriesARequestThatFailsAfterTheTimeout(t *testing.T) {
	server := s3test.StartServer(t)
	const timeout = 100 * time.Millisecond
	var hasFailed atomic.Bool
	server.SetFault(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if !hasFailed.Swap(true) {
			time.Sleep(2 * timeout)
			s3test.DropRequest(w, r, server)
		}
		server.ServeHTTP(w, r)
	})
	require.NoError(t, parseKey(t, "backup", timeout).GetDirectory().WriteManifest([]byte("1")))
}

func TestUnknownHostNameIsAnOutage(t *testing.T) {
	require.True(t, isTemporaryError(&smithyhttp.RequestSendError{Err: &net.DNSError{IsNotFound: true}}))
}

// startTLSServer returns a path on a server that offers HTTP/2.
func startTLSServer(t *testing.T, handler http.HandlerFunc) Path {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	bundlePath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(bundlePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	s3test.SetEnvironment(t, server.URL)
	t.Setenv("AWS_CA_BUNDLE", bundlePath)
	return parseKey(t, "file", 0)
}

// With HTTP/2, other requests would renew the stall timeout of one that is never answered.
// MinIO refuses a chunk above 16 MiB, and the SDK sends a part as one chunk if its checksum is a trailer.
func TestUploadOverTLSUsesNeitherHTTP2NorChunks(t *testing.T) {
	var partHeaders sync.Map
	path := startTLSServer(t, func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "HTTP/1.1", r.Proto)
		_, _ = io.Copy(io.Discard, r.Body)
		if number := r.URL.Query().Get("partNumber"); number != "" {
			partHeaders.Store(number, r.Header)
		}
		w.Header().Set("ETag", `"1"`)
		_, _ = io.WriteString(w, `<Result><UploadId>1</UploadId><ETag>"1"</ETag></Result>`)
	})
	require.NoError(t, writeFile(path, false, append(make([]byte, firstPartSize), "123456789"...)))
	header, _ := partHeaders.Load("2")
	require.NotContains(t, header.(http.Header).Get("Content-Encoding"), "aws-chunked")
	require.Equal(t, "y/Q5Jg==", header.(http.Header).Get("X-Amz-Checksum-Crc32"), "the check value of CRC-32 is cbf43926")
}

func TestBucketKeyIsEitherAFileOrAContinuousBackup(t *testing.T) {
	s3test.StartServer(t)
	file, directory := parseKey(t, "file", 0), parseKey(t, "directory", 0)
	require.NoError(t, writeFile(file, false, []byte("old")))
	require.NoError(t, directory.CheckDirectoryOutput())
	require.NoError(t, directory.GetDirectory().WriteManifest([]byte("new")))
	require.NoError(t, directory.CheckDirectoryOutput())
	require.ErrorContains(t, directory.CheckOutput(true), "is a continuous backup")
	for _, key := range []string{"file", "file/"} {
		require.ErrorContains(t, parseKey(t, key, 0).CheckDirectoryOutput(), "is a file")
	}

	require.NoError(t, file.GetDirectory().WriteManifest([]byte("new")), "release 0.6.0 wrote both")
	_, err := file.IsDirectory()
	require.ErrorContains(t, err, "both a file and a continuous backup")
	isDirectory, err := parseKey(t, "file/", 0).IsDirectory()
	require.NoError(t, err)
	require.True(t, isDirectory)
}

func TestBucketPolicyMayDenyTheKeyOfTheOtherKind(t *testing.T) {
	server := s3test.StartServer(t)
	directory := parseKey(t, "directory", 0)
	require.NoError(t, directory.GetDirectory().WriteManifest([]byte("1")))
	require.NoError(t, writeFile(parseKey(t, "file", 0), false, nil))
	server.SetFault(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if name := filepath.Base(r.URL.Path); name == "directory" || r.URL.Path == "/"+s3test.Bucket+"/file/"+ManifestName {
			newStatusFault(http.StatusForbidden, formatErrorDocument("AccessDenied"))(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	})
	require.NoError(t, directory.CheckDirectoryOutput())
	require.NoError(t, parseKey(t, "file", 0).CheckOutput(true))
	for key, expected := range map[string]bool{"directory": true, "file": false} {
		isDirectory, err := parseKey(t, key, 0).IsDirectory()
		require.NoError(t, err, key)
		require.Equal(t, expected, isDirectory, key)
	}
}

func TestBucketWritersRefuseKeysThatServersOrShellsChange(t *testing.T) {
	s3test.StartServer(t)
	for _, key := range []string{"/rooms", "a//b", "a/./b", "a/../b", "rooms//", "rooms\r", "rooms "} {
		path := parseKey(t, key, 0)
		require.ErrorContains(t, path.CheckDirectoryOutput(), fmt.Sprintf("invalid key %q", key))
		require.Error(t, path.CheckOutput(false), key)
	}
	for _, key := range []string{"", "rooms/", "a b/.rooms"} {
		require.NoError(t, parseKey(t, key, 0).CheckDirectoryOutput(), key)
	}

	path := parseKey(t, "/rooms", 0)
	_, err := path.IsDirectory()
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, path.GetDirectory().WriteManifest([]byte("1")), "release 0.6.0 accepted this key")
	isDirectory, err := path.IsDirectory()
	require.NoError(t, err)
	require.True(t, isDirectory)
}
