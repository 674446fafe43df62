package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The erasure log tells continuous backups which rooms to rewrite, also after they were stopped for any time.
// It is the room [protocol.ErasureRoom], with one key per erasure. An erasure names its room only by a hash.
//
// Invariant: erasures commit in the order of their numbers. A writer takes a new epoch of the log and uses that as its
// number, and its commit is fenced once another writer has taken the next. So a reader needs only the last number that it saw.

// roomHash identifies a room without its ID.
type roomHash [16]byte

func hashRoom(room protocol.RoomID) roomHash {
	sum := sha256.Sum256([]byte(room))
	return roomHash(sum[:len(roomHash{})])
}

// erasure says that the room had deleted everything that must be erased when the erasure committed.
type erasure struct {
	number protocol.Epoch
	shard  protocol.ShardID
	room   roomHash
}

// VisitFields omits the number, which is the key.
func (e *erasure) VisitFields(c *wire.Codec) {
	wire.Uint(c, &e.shard)
	for index := range e.room {
		wire.Uint(c, &e.room[index])
	}
}

func encodeErasureKey(number protocol.Epoch) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(number))
}

var errConcurrentErasure = errors.New("another erasure is writing the erasure log")

// appendErasure returns the number of a new erasure of room.
func (c *Client) appendErasure(ctx context.Context, room protocol.RoomID) (protocol.Epoch, error) {
	inspection, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: protocol.ErasureRoom})
	if err != nil {
		return 0, err
	}
	header := inspection.Header
	// The clock keeps the numbers above those that a backup has seen, if all disks have returned to an earlier copy.
	entry := erasure{number: max(header.Epoch+1, protocol.Epoch(time.Now().UnixMicro())), shard: c.getShard(room), room: hashRoom(room)}
	// The log stays owned, because only an owned room can be loaded.
	acquisition, err := c.submitCommand(ctx, protocol.Command{
		Operation: protocol.OpRestore, Room: protocol.ErasureRoom, Epoch: header.Epoch, NextEpoch: entry.number,
		Owner: protocol.NewIncarnation(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
	})
	if err != nil || acquisition.Status != protocol.StatusOK {
		return 0, cmp.Or(err, errConcurrentErasure)
	}
	write := protocol.Write{Kind: protocol.WritePut, Key: encodeErasureKey(entry.number), Value: wire.Append(nil, &entry)}
	commit, err := c.submitCommand(ctx, protocol.Command{
		Operation: protocol.OpCommit, Room: protocol.ErasureRoom, Epoch: entry.number, CommitSeq: acquisition.Header.CommitSeq + 1,
		Batch: protocol.Batch{Writes: []protocol.Write{write}},
	})
	if err != nil || commit.Status != protocol.StatusOK {
		return 0, cmp.Or(err, errConcurrentErasure)
	}
	return entry.number, nil
}

// readErasures returns the erasures from firstNumber on, in order.
func (c *Client) readErasures(ctx context.Context, firstNumber protocol.Epoch) (erasures []erasure, _ error) {
	err := c.loadEntries(ctx, protocol.ErasureRoom, protocol.KeyRange{Start: encodeErasureKey(firstNumber)}, func(entries []protocol.Entry) error {
		for _, entry := range entries {
			var decoded erasure
			if err := wire.Decode(entry.Value, &decoded); err != nil || len(entry.Key) != len(encodeErasureKey(0)) {
				return fmt.Errorf("key %q of the erasure log is malformed", entry.Key)
			}
			decoded.number = protocol.Epoch(binary.BigEndian.Uint64(entry.Key))
			erasures = append(erasures, decoded)
		}
		return nil
	})
	return erasures, err
}
