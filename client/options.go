package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/coder/websocket"
)

// Options configures a [Socket]. Exactly one of URLs and GetURL is required. The
// zero value of any other field selects its default.
type Options struct {
	// URLs lists one room's URL on each gateway. Attempts use them in rotation,
	// from a random index.
	URLs []string
	// GetURL returns the room's URL for each attempt. An error is retried. When a gateway
	// asks the socket to move to another, GetURL and GetToken can overlap the callbacks below.
	GetURL func(ctx context.Context, attemptIndex int) (string, error)
	// GetToken returns the query parameter "token" for each attempt, and a new token before that expires.
	// An error is retried. Its calls can overlap the callbacks below, and it must return when ctx ends.
	GetToken func(ctx context.Context) (string, error)
	// HTTPClient sends the upgrade requests. The default is [http.DefaultClient].
	HTTPClient *http.Client
	// Header is added to each upgrade request.
	Header http.Header
	// DisableCompression omits the offer of permessage-deflate.
	DisableCompression bool

	// The callbacks run one at a time, possibly before Dial returns, on the reading goroutine.
	// No acknowledgment is read meanwhile, so they must not wait for one: they can
	// call [Socket.Enqueue] and [Socket.Close], but not [Socket.Send].

	// OnMessage receives the room's messages, and may retain them.
	OnMessage func(socket *Socket, message Message)
	// OnOpen reports that the room accepted a connection, and sends its opening output again.
	// Neither a transfer nor a replay calls it.
	OnOpen func(socket *Socket, isResumed bool)
	// OnReplay reports that the socket has outlived a lost connection. The messages that it has missed follow.
	OnReplay func(socket *Socket)
	// OnEpoch reports that the room changed hosts while the connection stayed open.
	OnEpoch func(epoch uint64)
	// OnReconnecting reports why a connection or an attempt ended, and the delay before the next.
	OnReconnecting func(cause error, delay time.Duration)
	// OnExpire reports that every pending message failed with [ErrSessionExpired]. OnOpen follows.
	OnExpire func()
	// ShouldReconnect decides whether to reconnect after an application's close
	// code, 3000 to 4999. The default is never.
	ShouldReconnect func(websocket.CloseError) bool

	// MaxBufferedBytes limits the unacknowledged messages. Each counts 128 bytes
	// more than its size. The default is 16 MiB.
	MaxBufferedBytes int
	// InitialBackoff is the upper bound of the first reconnect delay, which doubles
	// with each attempt up to MaxBackoff. The defaults are 250 ms and 15 s.
	InitialBackoff, MaxBackoff time.Duration
	// StableDuration is how long a connection must stay open to reset the backoff. The default is 10 s.
	StableDuration time.Duration
	// ConnectTimeout limits an attempt, from GetURL to the room's welcome. The default is 25 s.
	ConnectTimeout time.Duration
	// LivenessTimeout is the silence that ends a connection. A ping is sent after
	// half of it. The default is 30 s.
	LivenessTimeout time.Duration
}

// applyDefaults validates o, and leaves it with a GetURL.
func (o *Options) applyDefaults() error {
	if (len(o.URLs) == 0) == (o.GetURL == nil) {
		return errors.New("exactly one of Options.URLs and Options.GetURL must be set")
	}
	for index, rawURL := range o.URLs {
		if _, err := parseRoomURL(rawURL); err != nil {
			return fmt.Errorf("invalid Options.URLs[%d]: %w", index, err)
		}
	}
	if o.GetURL == nil {
		urls, firstIndex := slices.Clone(o.URLs), rand.N(len(o.URLs))
		o.GetURL = func(_ context.Context, attemptIndex int) (string, error) {
			return urls[(firstIndex+attemptIndex)%len(urls)], nil
		}
	}
	return errors.Join(
		applyDefault("MaxBufferedBytes", &o.MaxBufferedBytes, 16<<20),
		applyDefault("InitialBackoff", &o.InitialBackoff, 250*time.Millisecond),
		applyDefault("MaxBackoff", &o.MaxBackoff, 15*time.Second),
		applyDefault("StableDuration", &o.StableDuration, 10*time.Second),
		applyDefault("ConnectTimeout", &o.ConnectTimeout, 25*time.Second),
		applyDefault("LivenessTimeout", &o.LivenessTimeout, 30*time.Second),
	)
}

func applyDefault[T int | time.Duration](name string, value *T, defaultValue T) error {
	if *value < 0 {
		return fmt.Errorf("invalid Options.%s: %v is negative", name, *value)
	}
	if *value == 0 {
		*value = defaultValue
	}
	return nil
}

func parseRoomURL(rawURL string) (*url.URL, error) {
	roomURL, err := url.Parse(rawURL)
	if err != nil {
		return nil, omitURL(err)
	}
	if !slices.Contains([]string{"ws", "wss", "http", "https"}, roomURL.Scheme) || roomURL.Host == "" {
		return nil, fmt.Errorf("URL has scheme %q and host %q; expected ws://HOST or wss://HOST", roomURL.Scheme, roomURL.Host)
	}
	return roomURL, nil
}

// omitURL removes the URL from err, because its query holds the token and the session ID.
func omitURL(err error) error {
	if urlError, found := errors.AsType[*url.Error](err); found {
		return urlError.Err
	}
	return err
}
