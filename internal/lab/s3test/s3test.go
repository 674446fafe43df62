// Package s3test runs a MinIO server for a test, behind a proxy that can inject faults.
package s3test

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Bucket exists and is empty when [StartServer] returns.
const Bucket = "backups"

// Fault handles a request instead of the server, to which it may pass it.
type Fault func(w http.ResponseWriter, r *http.Request, server http.Handler)

// Server is what the AWS settings of the test and its child processes name.
type Server struct {
	// Client bypasses the faults.
	Client *s3.Client
	fault  atomic.Pointer[Fault]
}

// SetFault applies to later requests. nil ends the fault.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// DropRequest is the [Fault] of an outage.
func DropRequest(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// StartServer skips the test unless minio is on the PATH. The test cannot be parallel.
func StartServer(t *testing.T) *Server {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on the PATH; make test-buckets runs this test")
	}
	portHolder := httptest.NewServer(nil)
	portHolder.Close()
	target, err := url.Parse(portHolder.URL)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", target.Host, t.TempDir())
	command.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=test-key", "MINIO_ROOT_PASSWORD=test-secret", "MINIO_UPDATE=off", "MINIO_BROWSER=off",
	}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	s := new(Server)
	s.SetFault(nil)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := *s.fault.Load(); fault != nil {
			fault(w, r, forwarder)
		} else {
			forwarder.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	SetEnvironment(t, proxy.URL)
	settings, err := config.LoadDefaultConfig(t.Context())
	require.NoError(t, err)
	s.Client = s3.NewFromConfig(settings, func(options *s3.Options) {
		options.BaseEndpoint, options.UsePathStyle, options.RetryMaxAttempts = &portHolder.URL, true, 1
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := s.Client.CreateBucket(context.Background(), &s3.CreateBucketInput{Bucket: new(Bucket)})
		assert.NoError(t, err)
	}, time.Minute, 50*time.Millisecond)
	return s
}

// SetEnvironment makes the AWS settings of the test and its child processes name only the server at endpointURL.
func SetEnvironment(t *testing.T, endpointURL string) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_ENDPOINT_URL_S3": endpointURL, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}
