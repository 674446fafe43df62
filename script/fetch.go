package script

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
)

const responseChunkSize = 64 << 10

// responseBody is one fetch, from its request until its body has been read or the task has ended.
type responseBody struct {
	cancel context.CancelFunc
	// reader is set before the fetch's operation completes, and only later operations use it.
	reader io.Reader
}

// startFetch takes an operation's ID, which also names the response, and the URL, method, headers, body and redirect mode.
func (t *taskRun) startFetch(a args) {
	id, url, method, header, content, redirect := a.GetInt(0), a.GetString(1), a.GetString(2), readHeader(a, 3), a.GetBytes(4), a.GetString(5)
	ctx, cancel := context.WithCancel(t.ctx)
	body := &responseBody{cancel: cancel}
	t.responses[id] = body
	client := new(http.Client)
	if redirect != "follow" {
		client.CheckRedirect = func(*http.Request, []*http.Request) error {
			if redirect == "manual" {
				return http.ErrUseLastResponse
			}
			return errors.New("the response is a redirect")
		}
	}
	t.startOperation(id, len(content), func() (any, error) {
		request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
		if err != nil {
			return nil, err
		}
		request.Header = header
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = response.Body.Close() })
		body.reader = response.Body
		return []any{response.StatusCode, http.StatusText(response.StatusCode), convertHeader(response.Header), response.Request.URL.String()}, nil
	})
}

// readResponse takes the IDs of an operation and a response. The result is the next bytes, or nil at the end.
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
