package location

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
)

const (
	// stallTimeout ends a request whose connection carries no byte in either direction.
	stallTimeout  = 10 * time.Second
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// maxConcurrentDownloads is shared by all open files, so that each download gets a part of the bandwidth.
	maxConcurrentDownloads = 16
)

// bucket sends the requests for one S3 bucket.
type bucket struct {
	client *s3.Client
	name   *string
	// The end of retryContext ends retries, but no request, so an interrupted command can still save its progress.
	retryContext context.Context
	retryTimeout time.Duration
	// downloadSlots has an element for each download in progress.
	downloadSlots chan struct{}
}

func newBucket(ctx context.Context, name string, timeout time.Duration) (*bucket, error) {
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
		t.DialContext, t.MaxIdleConnsPerHost = dialServer, maxConcurrentDownloads
		// HTTP/2 shares a connection, so other requests would renew the stall timeout of one that is never answered.
		t.Protocols, t.TLSClientConfig.NextProtos = new(http.Protocols), nil
		t.Protocols.SetHTTP1(true)
	})
	settings, err := config.LoadDefaultConfig(ctx,
		config.WithDefaultRegion("us-east-1"), config.WithHTTPClient(httpClient), config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, fmt.Errorf("read the AWS settings: %w", err)
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) {
		options.UsePathStyle = options.BaseEndpoint != nil // Other servers rarely have a DNS name for each bucket.
		options.Retryer = aws.NopRetryer{}                 // It would not repeat a download that fails in its body.
	})
	return &bucket{
		client: client, name: &name, retryContext: ctx, retryTimeout: timeout,
		downloadSlots: make(chan struct{}, maxConcurrentDownloads),
	}, nil
}

// sendRequest repeats send while it fails temporarily, for retryTimeout from its first failure. Its error matches
// [fs.ErrNotExist], errConditionFailed or [ErrUnavailable], and names key.
func (b *bucket) sendRequest(key string, send func(context.Context) error) error {
	var deadline time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := send(context.WithoutCancel(b.retryContext))
		if err == nil {
			return nil
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(b.retryTimeout)
		}
		if !isTemporaryError(err) || !time.Now().Before(deadline) || b.retryContext.Err() != nil {
			return fmt.Errorf("%s: %w", b.formatURL(key), classifyError(err))
		}
		time.Sleep(delay)
	}
}

func (b *bucket) formatURL(key string) string { return "s3://" + *b.name + "/" + key }

func dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: stallTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return deadlineConn{conn}, nil
}

// deadlineConn limits stalls instead of whole requests, whose duration depends on the size and the bandwidth.
type deadlineConn struct{ net.Conn }

func (c deadlineConn) Read(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // Read reports a closed connection.
	return c.Conn.Read(data)
}

func (c deadlineConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(data)
}
