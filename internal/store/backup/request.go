package backup

import (
	"context"
	"fmt"
	"strconv"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// requestLink is a link whose peer answers each message, in order.
type requestLink struct {
	link    *link.Link
	node    protocol.NodeID
	waiters deque.Deque[chan<- response]
	err     error
}

type response struct {
	message protocol.Message
	err     error
}

// dialLink must run on the loop. The link fails if another node has taken the address of node.
func (c *Client) dialLink(node admin.NodeStatus, class protocol.LinkClass) *requestLink {
	l := &requestLink{node: node.ID}
	l.link = c.endpoint.DialNode(node.Address, node.ID, class, l)
	return l
}

func (l *requestLink) OnMessage(_ *link.Link, message protocol.Message) {
	if l.waiters.Len() > 0 {
		l.waiters.PopFront() <- response{message: message}
	}
}

func (l *requestLink) OnClose(_ *link.Link, err error) {
	l.err = fmt.Errorf("the link closed: %w", err)
	for l.waiters.Len() > 0 {
		l.waiters.PopFront() <- response{err: l.err}
	}
}

// sendRequest sends request on l and waits for the answer.
func sendRequest[Reply protocol.Message](ctx context.Context, c *Client, l *requestLink, request protocol.Message) (reply Reply, err error) {
	responses := make(chan response, 1)
	c.runOnLoop(func() {
		if l.err != nil {
			responses <- response{err: l.err}
			return
		}
		l.waiters.PushBack(responses)
		l.link.Send(request)
	})
	select {
	case received := <-responses:
		reply, isExpected := received.message.(Reply)
		if received.err == nil && !isExpected {
			return reply, fmt.Errorf("the answer to a %T is a %T", request, received.message)
		}
		return reply, received.err
	case <-ctx.Done():
		return reply, context.Cause(ctx)
	}
}

// submitCommand waits for the final result of command. The stores give live edits precedence over it.
func (c *Client) submitCommand(ctx context.Context, command protocol.Command) (protocol.Result, error) {
	results, err := c.submitCommands(ctx, command)
	if err != nil {
		return protocol.Result{}, err
	}
	return results[0], nil
}

// submitCommands is like submitCommand, and pipelines several writes to one room.
func (c *Client) submitCommands(ctx context.Context, commands ...protocol.Command) (results []protocol.Result, _ error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	received := make(chan protocol.Result, len(commands))
	c.config.Admin.Loop.Post(func() {
		for _, command := range commands {
			c.stores.SubmitBackground(command, func(result protocol.Result) { received <- result })
		}
	})
	for _, command := range commands {
		select {
		case result := <-received:
			results = append(results, result)
		case <-ctx.Done():
			return nil, fmt.Errorf("shard %d accepts no write: %w", c.getShard(command.Room), context.Cause(ctx))
		}
	}
	return results, nil
}

func (c *Client) getShard(room protocol.RoomID) protocol.ShardID {
	return room.Shard(len(c.status.Load().Shards) - 1)
}

// listRoutingRooms returns an ID for each data shard, in order, with which a command for the whole shard reaches it.
func (c *Client) listRoutingRooms() []protocol.RoomID {
	rooms := make([]protocol.RoomID, len(c.status.Load().Shards)-1)
	for index, foundCount := 0, 0; foundCount < len(rooms); index++ {
		room := protocol.RoomID("shard/" + strconv.Itoa(index))
		if found := &rooms[room.Shard(len(rooms))-1]; *found == "" {
			*found = room
			foundCount++
		}
	}
	return rooms
}
