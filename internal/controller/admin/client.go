package admin

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Client says how to reach the controllers. It holds no resources between calls.
type Client struct {
	Loop env.Loop
	// Controllers lists the controllers' addresses.
	Controllers []string
	// Cluster, unless empty, is the [Status.Cluster] that a controller must have to get a request.
	Cluster string
	// LinkTLS is nil for plaintext.
	LinkTLS func() *tls.Config
	// OnWait, if set, is called on Loop with each new reason for which a call is retried.
	OnWait func(reason string)
}

// Start calls method, and passes the outcome to done. It retries while no
// suitable controller answers or the cluster is not ready, until timeout, unless that is zero.
// It must be called on the client's loop.
func Start[Request, Result any](client *Client, method Method[Request, Result], request Request, timeout time.Duration, done func(Result, error)) {
	if timeout == 0 {
		startCall(client, method, request, done)
		return
	}
	var timer env.Timer
	c := startCall(client, method, request, func(result Result, err error) {
		timer.Stop()
		done(result, err)
	})
	timer = client.Loop.AfterFunc(timeout, func() { c.cancelRequest(context.DeadlineExceeded) })
}

// Call is like [Start], but blocks until the outcome or the end of ctx. It must
// not be called on the client's loop.
func Call[Request, Result any](ctx context.Context, client *Client, method Method[Request, Result], request Request) (result Result, err error) {
	finished := make(chan struct{})
	var c *call
	client.Loop.Post(func() {
		c = startCall(client, method, request, func(callResult Result, callError error) {
			result, err = callResult, callError
			close(finished)
		})
	})
	select {
	case <-finished:
	case <-ctx.Done():
		client.Loop.Post(func() { c.cancelRequest(context.Cause(ctx)) })
		<-finished
	}
	return result, err
}

func startCall[Request, Result any](client *Client, method Method[Request, Result], request Request, done func(Result, error)) *call {
	body, err := json.Marshal(request)
	if err != nil {
		panic(err) // requests consist of strings and integers
	}
	identity := protocol.Identity{Node: "admin", Role: protocol.RoleAdmin}
	c := &call{
		client:        client,
		endpoint:      link.NewEndpoint(client.Loop, identity, client.LinkTLS, slog.New(slog.DiscardHandler)),
		request:       protocol.AdminRequest{CallID: client.Loop.Rand().Uint32(), Method: method.Name, Body: body},
		allowsStandby: method.AllowsStandby,
		checkReply: func(body []byte) error {
			var result Result
			if method.checkResult == nil || json.Unmarshal(body, &result) != nil {
				return nil // done reports a malformed body
			}
			return method.checkResult(&result)
		},
		done: func(body []byte, err error) {
			var result Result
			if err == nil {
				err = json.Unmarshal(body, &result)
			}
			done(result, err)
		},
	}
	c.timer = client.Loop.AfterFunc(0, c.dialControllers)
	return c
}
