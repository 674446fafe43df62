package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	changePollInterval = time.Second
	// failureReportDelay keeps the errors of an ordinary leader change from being reported.
	failureReportDelay = 5 * time.Second
)

// ErrExpiredCursor is wrapped by the error for a cursor after which the stores do not know all changes.
var ErrExpiredCursor = errors.New("the cursor is too old")

// ChangeOptions configures [Client.ReadChanges].
type ChangeOptions struct {
	// Since is where to start. If it is nil, the rooms that exist are reported first.
	Since *Cursor
	// Follow continues until the context ends, however long a shard is unavailable.
	Follow bool
	// OnChanges gets the rooms of one shard that have changed.
	OnChanges func([]protocol.RoomChange) error
	// OnCursor gets a cursor up to which OnChanges has had every change.
	OnCursor func(Cursor) error
	// OnFailure gets the errors that Follow retries.
	OnFailure func(error)
}

// isRetried reports whether err is a failure after which Follow continues.
func (o ChangeOptions) isRetried(ctx context.Context, err error) bool {
	return err != nil && o.Follow && !errors.Is(err, ErrExpiredCursor) && ctx.Err() == nil
}

// changeReader reads the changes of one shard, over one link for as long as the shard keeps its leader.
type changeReader struct {
	shardReader
	shard  protocol.ShardID
	leader protocol.NodeID
	// failureTime is when the current series of failures began, or zero.
	failureTime time.Time
}

func (c *Client) newChangeReaders() (readers []*changeReader) {
	for _, shard := range c.status.Load().Shards[1:] {
		readers = append(readers, &changeReader{shardReader: shardReader{client: c}, shard: shard.Shard})
	}
	return readers
}

func (r *changeReader) getLeader() protocol.NodeID {
	return r.client.status.Load().Shards[r.shard].Leader
}

// readSnapshot passes the replies of one snapshot to visit, and returns its position. It does not retry.
func (r *changeReader) readSnapshot(ctx context.Context, request protocol.ExportRequest, visit func(*protocol.ExportReply) error) (protocol.LogPosition, error) {
	if leader := r.getLeader(); leader != r.leader {
		r.leader = leader
		r.closeSource()
	}
	request.Shard = r.shard
	for {
		step, cancel := r.client.withTimeout(ctx)
		reply, err := r.fetchReply(step, &request)
		cancel()
		switch {
		case err != nil:
			err = cmp.Or(r.client.checkCluster(), err)
		case reply.Changes == nil:
			err = fmt.Errorf("store %s answered a request for changes without any", r.leader)
		case reply.Changes.IsExpired:
			err = ErrExpiredCursor
		default:
			err = visit(reply)
		}
		if err != nil {
			r.closeSource()
			return protocol.LogPosition{}, fmt.Errorf("shard %d: %w", r.shard, err)
		}
		if reply.IsLast {
			r.failureTime = time.Time{}
			return reply.Changes.Position, nil
		}
	}
}

// reportFailure passes err to report, at most once per failureReportDelay of uninterrupted failures.
func (r *changeReader) reportFailure(err error, report func(error)) {
	if r.failureTime.IsZero() {
		r.failureTime = time.Now()
	} else if time.Since(r.failureTime) >= failureReportDelay {
		r.failureTime = time.Now()
		report(err)
	}
}

// listChanges reads the whole list before it returns, so that a slow consumer retains no snapshot on the store.
func (r *changeReader) listChanges(ctx context.Context, request protocol.ExportRequest) (rooms []protocol.RoomChange, _ protocol.LogPosition, _ error) {
	request.Content = protocol.ExportChanges
	position, err := r.readSnapshot(ctx, request, func(reply *protocol.ExportReply) error {
		rooms = append(rooms, reply.Changes.Rooms...)
		return nil
	})
	return rooms, position, err
}

// retryListChanges repeats listChanges until the shard has been unavailable for Config.Timeout, or with options.Follow until ctx ends.
func (r *changeReader) retryListChanges(ctx context.Context, request protocol.ExportRequest, options ChangeOptions) (rooms []protocol.RoomChange, position protocol.LogPosition, err error) {
	for {
		_ = r.client.retryStep(ctx, func(context.Context) error { // a long list may outlast the timeout, which applies to each reply
			rooms, position, err = r.listChanges(ctx, request)
			if errors.Is(err, ErrExpiredCursor) {
				return nil
			}
			return err
		})
		if !options.isRetried(ctx, err) {
			return rooms, position, err
		}
		options.OnFailure(err)
	}
}

// GetCursor returns a cursor that follows every commit that was acknowledged before the call. It retries as options say.
func (c *Client) GetCursor(ctx context.Context, options ChangeOptions) (*Cursor, error) {
	cursor := &Cursor{cluster: c.status.Load().Cluster}
	for _, reader := range c.newChangeReaders() {
		_, position, err := reader.retryListChanges(ctx, protocol.ExportRequest{Start: getPrefixEnd("")}, options) // selects no room
		reader.closeSource()
		if err != nil {
			return nil, err
		}
		cursor.positions = append(cursor.positions, position)
	}
	return cursor, nil
}

// ReadChanges reports every room that has changed after options.Since. A room that is
// read after its report has that change, and a later change causes another report.
func (c *Client) ReadChanges(ctx context.Context, options ChangeOptions) (err error) {
	readers := c.newChangeReaders()
	defer func() {
		for _, reader := range readers {
			reader.closeSource()
		}
	}()
	if options.Since == nil {
		if options.Since, err = c.reportAllRooms(ctx, readers, options); err != nil {
			return err
		}
	}
	cursor := *options.Since
	if cluster := c.status.Load().Cluster; cursor.cluster != cluster || len(cursor.positions) != len(readers) {
		return fmt.Errorf("%w: it is from cluster %s, and this is cluster %s", ErrExpiredCursor, cursor.cluster, cluster)
	}
	for isFirst := true; ; isFirst = false {
		previous := cursor.positions
		cursor.positions = slices.Clone(previous)
		for index, reader := range readers {
			if err := reader.reportChanges(ctx, &cursor.positions[index], options); err != nil {
				return err
			}
		}
		if isFirst || !slices.Equal(previous, cursor.positions) {
			if err := options.OnCursor(cursor); err != nil || !options.Follow {
				return err
			}
		}
		if err := waitFor(ctx, changePollInterval); err != nil {
			return err
		}
	}
}

// reportAllRooms returns a cursor from before the list, so that no change during it is missed.
func (c *Client) reportAllRooms(ctx context.Context, readers []*changeReader, options ChangeOptions) (*Cursor, error) {
	cursor, err := c.GetCursor(ctx, options)
	if err != nil {
		return nil, err
	}
	for _, reader := range readers {
		rooms, _, err := reader.retryListChanges(ctx, protocol.ExportRequest{}, options)
		if err != nil {
			return nil, err
		}
		if err := options.OnChanges(slices.DeleteFunc(rooms, func(room protocol.RoomChange) bool { return room.IsDeleted })); err != nil {
			return nil, err
		}
	}
	return cursor, nil
}

// reportChanges advances position past the changes that it reports. With Follow, an unavailable shard does not delay the others.
func (r *changeReader) reportChanges(ctx context.Context, position *protocol.LogPosition, options ChangeOptions) error {
	request := protocol.ExportRequest{Since: new(*position)}
	var rooms []protocol.RoomChange
	var next protocol.LogPosition
	var err error
	if options.Follow {
		rooms, next, err = r.listChanges(ctx, request)
	} else {
		rooms, next, err = r.retryListChanges(ctx, request, options)
	}
	switch {
	case err == nil:
		*position = next
		return options.OnChanges(rooms)
	case options.isRetried(ctx, err):
		r.reportFailure(err, options.OnFailure)
		return nil
	default:
		return err
	}
}
