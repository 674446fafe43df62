package script

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	neturl "net/url"
	"slices"
	"strings"

	"github.com/nlnwa/whatwg-url/url"
)

const (
	responseChunkSize = 64 << 10
	maxRedirectCount  = 20
)

var redirectStatuses = []int{
	http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
}

// fetchRequest follows the Fetch standard where [http.Client] differs: in the encoding of a path, and in redirects.
type fetchRequest struct {
	url           *url.Url
	method        string
	header        http.Header
	content       []byte
	redirectMode  string
	redirectCount int
}

// sendRequest follows redirects, which change r.
func (r *fetchRequest) sendRequest(ctx context.Context) (*http.Response, error) {
	// The transport decompresses a response only if it has chosen the encodings.
	if r.header.Get("Accept-Encoding") != "identity" {
		r.header.Del("Accept-Encoding")
	}
	for {
		request, err := r.buildRequest(ctx)
		if err != nil {
			return nil, err
		}
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		location := response.Header.Get("Location")
		if r.redirectMode == "manual" || location == "" || !slices.Contains(redirectStatuses, response.StatusCode) {
			return response, nil
		}
		_ = response.Body.Close()
		if err := r.followRedirect(response.StatusCode, location); err != nil {
			return nil, err
		}
	}
}

func (r *fetchRequest) buildRequest(ctx context.Context) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, r.method, r.url.Scheme()+"://"+r.url.Host(), bytes.NewReader(r.content))
	if err != nil {
		return nil, err
	}
	// Go would decode and encode a Path again, which turns "%2F" into a slash if the path also has a "|".
	request.URL.Opaque, request.URL.RawQuery, request.Header = r.url.Pathname(), r.url.Query(), r.header.Clone()
	proxy, _ := http.ProxyFromEnvironment(request) // The transport reports the error.
	if strings.HasPrefix(request.URL.Opaque, "//") || proxy != nil && r.url.Scheme() == "http" {
		request.URL.Opaque = "//" + r.url.Host() + request.URL.Opaque // That sends the absolute URL.
	}
	if r.url.Username() != "" && r.header.Get("Authorization") == "" {
		name, nameError := neturl.PathUnescape(r.url.Username())
		password, passwordError := neturl.PathUnescape(r.url.Password())
		request.SetBasicAuth(name, password)
		err = errors.Join(nameError, passwordError)
	}
	return request, err
}

func (r *fetchRequest) followRedirect(status int, location string) error {
	if r.redirectMode != "follow" {
		return errors.New("the response is a redirect")
	}
	if r.redirectCount++; r.redirectCount > maxRedirectCount {
		return fmt.Errorf("over %d redirects", maxRedirectCount)
	}
	target, err := r.url.Parse(location)
	if err != nil {
		return fmt.Errorf("invalid Location of a redirect: %w", err)
	}
	var omittedNames []string
	if status == http.StatusSeeOther && r.method != http.MethodHead || status < http.StatusSeeOther && r.method == http.MethodPost {
		r.method, r.content = http.MethodGet, nil
		omittedNames = []string{"Content-Encoding", "Content-Language", "Content-Location", "Content-Type"}
	}
	if target.Scheme() != r.url.Scheme() || target.Host() != r.url.Host() {
		omittedNames = append(omittedNames, "Authorization", "Proxy-Authorization", "Cookie")
	}
	for _, name := range omittedNames {
		r.header.Del(name)
	}
	r.url = target
	return nil
}

// responseBody is one fetch, from its request until its body has been read or the task has ended.
type responseBody struct {
	cancel context.CancelFunc
	// reader is set before the fetch's operation completes, and only later operations use it.
	reader io.Reader
}

// startFetch takes an operation's ID, which also names the response, and the URL, method, headers, body and redirect mode.
func (t *taskRun) startFetch(a args) {
	id, address := a.GetInt(0), a.GetString(1)
	request := &fetchRequest{method: a.GetString(2), header: readHeader(a, 3), content: a.GetBytes(4), redirectMode: a.GetString(5)}
	ctx, cancel := context.WithCancel(t.ctx)
	body := &responseBody{cancel: cancel}
	t.responses[id] = body
	t.startOperation(id, len(request.content), func() (_ any, err error) {
		if request.url, err = url.Parse(address); err != nil {
			return nil, err
		}
		response, err := request.sendRequest(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s %s: %w", request.method, request.url.Host(), err)
		}
		context.AfterFunc(ctx, func() { _ = response.Body.Close() })
		body.reader = response.Body
		_, statusText, _ := strings.Cut(response.Status, " ")
		return []any{response.StatusCode, statusText, convertHeader(response.Header), request.url.Href(true), request.redirectCount > 0}, nil
	})
}

// readResponse takes the IDs of an operation and a response, which has no other unfinished read. The result is the next bytes, or nil at the end.
func (t *taskRun) readResponse(a args) {
	id, body := a.GetInt(0), t.responses[a.GetInt(1)]
	t.startOperation(id, responseChunkSize, func() (any, error) {
		if body == nil {
			return nil, errors.New("the response was canceled, or belongs to another task")
		}
		chunk := make([]byte, responseChunkSize)
		size, err := io.ReadAtLeast(body.reader, chunk, 1)
		if errors.Is(err, io.EOF) {
			return nil, nil //nolint:nilnil // nil is undefined.
		}
		return chunk[:size], err
	})
}

func (t *taskRun) closeResponse(a args) {
	if body := t.responses[a.GetInt(0)]; body != nil {
		body.cancel()
		delete(t.responses, a.GetInt(0))
	}
}
