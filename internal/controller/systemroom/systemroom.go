// Package systemroom stores the cluster's view in [protocol.SystemRoom]. The controller
// that owns the room is the active one, so the store fences a stale controller like a stale host.
package systemroom

import (
	"errors"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

const (
	// confirmationTimeout outlasts a leader election in the system shard.
	confirmationTimeout = 2 * time.Second
	loadPageSize        = 64 << 10
)

// ErrSuperseded means that another controller has acquired the system room, or needs no replacement.
var ErrSuperseded = errors.New("the system room has another owner")

// Client acquires the system room for the controller Owner.
type Client struct {
	Loop  env.Loop
	Store *storeclient.Client
	Owner protocol.Incarnation

	activation uint64
}

// Ownership is one epoch of the system room.
type Ownership struct {
	client                     *Client
	epoch                      protocol.Epoch
	commitSeq                  uint64
	storedVersion              protocol.ViewVersion
	lastConfirmed              env.Instant
	isConfirming, isCommitting bool
}

// AcquireRoom reads the room's owner, replaces it if isNeeded still holds, and passes the stored view to done.
func (c *Client) AcquireRoom(isNeeded func() bool, done func(*Ownership, *protocol.View, error)) {
	c.readHeader(func(header *protocol.RoomHeader) {
		if !isNeeded() {
			done(nil, nil, ErrSuperseded)
			return
		}
		c.activation++
		submitTime := c.Loop.Now()
		c.Store.Submit(protocol.Command{
			Operation: protocol.OpAcquire, Room: protocol.SystemRoom,
			Owner: c.Owner, Activation: c.activation, Replace: header.Owner, View: header.OwnerView + 1,
		}, func(result protocol.Result) {
			if result.Status != protocol.StatusOK {
				done(nil, nil, ErrSuperseded)
				return
			}
			o := &Ownership{client: c, epoch: result.Header.Epoch, commitSeq: result.Header.CommitSeq, lastConfirmed: submitTime}
			o.loadView(new(protocol.View), nil, done)
		})
	})
}

func (c *Client) readHeader(done func(*protocol.RoomHeader)) {
	command := protocol.Command{Operation: protocol.OpInspect, Room: protocol.SystemRoom}
	c.Store.Submit(command, func(result protocol.Result) { done(result.Header) })
}

// loadView adds the keys from start onward to view.
func (o *Ownership) loadView(view *protocol.View, start []byte, done func(*Ownership, *protocol.View, error)) {
	o.client.Store.Submit(protocol.Command{
		Operation: protocol.OpLoad, Room: protocol.SystemRoom, Epoch: o.epoch, CommitSeq: o.commitSeq,
		Range: protocol.KeyRange{Start: start, MaxBytes: loadPageSize},
	}, func(result protocol.Result) {
		entries := result.Page.Entries
		switch err := DecodeEntries(entries, view); {
		case result.Status != protocol.StatusOK:
			done(nil, nil, ErrSuperseded)
		case err != nil:
			done(nil, nil, err)
		case result.Page.More:
			o.loadView(view, []byte(string(entries[len(entries)-1].Key)+"\x00"), done)
		default:
			o.storedVersion = view.Version
			done(o, view, nil)
		}
	})
}

// GetEpoch returns the epoch of the system room.
func (o *Ownership) GetEpoch() protocol.Epoch { return o.epoch }

// GetStoredVersion returns the version of the view in the room. It is behind the nodes' in a new
// cluster and after a forced recovery.
func (o *Ownership) GetStoredVersion() protocol.ViewVersion { return o.storedVersion }

// GetMinVersion returns the lowest version that the next view may have. A forced recovery of the system shard raises it
// past every version that may have been lost. Rooms of other shards still refer to those, and only a newer view can remove their owners.
func (o *Ownership) GetMinVersion() protocol.ViewVersion {
	return protocol.ViewVersion(protocol.NewEpoch(o.epoch.GetPrefix(), 0))
}

// GetConfirmationAge returns the time since the epoch was last known to be current.
func (o *Ownership) GetConfirmationAge() time.Duration {
	return o.client.Loop.Now().Sub(o.lastConfirmed)
}

// IsConfirmed reports whether the epoch was current within confirmationTimeout.
func (o *Ownership) IsConfirmed() bool { return o.GetConfirmationAge() < confirmationTimeout }

// IsCommitting reports whether a [Ownership.CommitView] is in progress.
func (o *Ownership) IsCommitting() bool { return o.isCommitting }

// ConfirmEpoch checks the epoch, at most once per heartbeat, and calls onLost if it has ended.
// It uses a linearizable read, so an idle cluster writes nothing.
func (o *Ownership) ConfirmEpoch(onLost func()) {
	if o.isConfirming || o.GetConfirmationAge() < membership.HeartbeatInterval {
		return
	}
	o.isConfirming = true
	submitTime, commitSeq := o.client.Loop.Now(), o.commitSeq
	o.client.readHeader(func(header *protocol.RoomHeader) {
		if header.Epoch != o.epoch || header.Owner != o.client.Owner || header.CommitSeq < commitSeq {
			onLost()
			return
		}
		o.isConfirming, o.lastConfirmed = false, submitTime
	})
}

// CommitView stores view, which is the result of delta. It writes only delta if the room has the preceding view.
func (o *Ownership) CommitView(view *protocol.View, delta *protocol.ViewDelta, done func(error)) {
	command := protocol.Command{Operation: protocol.OpCommit, Room: protocol.SystemRoom, Epoch: o.epoch, CommitSeq: o.commitSeq + 1}
	if o.storedVersion+1 == delta.Version {
		command.Batch.Writes = encodeDelta(delta)
	} else {
		command.Batch.Writes = encodeView(view)
	}
	o.isCommitting = true
	o.client.Store.Submit(command, func(result protocol.Result) {
		if result.Status != protocol.StatusOK {
			done(ErrSuperseded)
			return
		}
		o.commitSeq, o.storedVersion, o.isCommitting = command.CommitSeq, view.Version, false
		done(nil)
	})
}
