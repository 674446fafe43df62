package continuity

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The memory starts with the sequence number and the XXH64 of the encoded record, both little-endian.
// The number is outside the checksum, because one small write is atomic even if the process is killed.
const (
	checksumOffset = 8
	headerSize     = 16
)

// The reasons why a process begins a new lineage.
var (
	errNoMemory  = errors.New("the store has no shared memory")
	errNoRecord  = errors.New("the machine or container is new or was restarted")
	errOtherDisk = errors.New("the log is not the one that the last process here wrote")
)

// record is the content of a [Memory].
type record struct {
	memory Memory // nil if there is none, or a write has failed
	logger *slog.Logger

	// mark is the last batch that was synced.
	mark protocol.LogMark
	// encodedSequence is the buffer of saveSequence.
	encodedSequence [8]byte
	// sessions are those of the latest processes that have used the memory, in order.
	sessions []uint64
	evidence []shardEvidence // sorted by shard

	// logEnds is at logEndsOffset in the memory, after the other fields. It outlasts the lineage.
	logEnds       logEndTable
	logEndsOffset int
}

// shardEvidence has the tokens that the store held at a time when its replica was verified.
type shardEvidence struct {
	shard   protocol.ShardID
	replica protocol.ReplicaID
	tokens  []heldToken
	// witnessTokens has an element for each controller, with token zero if that has never answered.
	witnessTokens []witnessToken
}

// witnessToken is the token of the controller at address.
type witnessToken struct {
	address string
	token   uint64
}

type heldToken struct {
	issuer protocol.NodeID
	// session is that of the issuer's process that last sent token.
	session, token uint64
}

func (r *record) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &r.mark.Lineage)
	wire.ListFunc(c, &r.sessions, wire.Fixed64)
	wire.List(c, &r.evidence)
}

func (e *shardEvidence) VisitFields(c *wire.Codec) {
	wire.Uint(c, &e.shard)
	wire.Uint(c, &e.replica)
	wire.List(c, &e.tokens)
	wire.List(c, &e.witnessTokens)
}

func (w *witnessToken) VisitFields(c *wire.Codec) {
	wire.String(c, &w.address)
	wire.Fixed64(c, &w.token)
}

func (h *heldToken) VisitFields(c *wire.Codec) {
	wire.String(c, &h.issuer)
	wire.Fixed64(c, &h.session)
	wire.Fixed64(c, &h.token)
}

// findToken returns zero if replica holds no token of issuer.
func (e *shardEvidence) findToken(replica protocol.ReplicaID, issuer protocol.NodeID) heldToken {
	for _, held := range e.tokens {
		if held.issuer == issuer && e.replica == replica {
			return held
		}
	}
	return heldToken{}
}

// findWitnessToken returns zero if the replica holds no token of the controller at address.
func (e *shardEvidence) findWitnessToken(address string) uint64 {
	for _, held := range e.witnessTokens {
		if held.address == address {
			return held.token
		}
	}
	return 0
}

// ensureEvidence returns an element that is valid until the next call.
func (r *record) ensureEvidence(shard protocol.ShardID) *shardEvidence {
	index, isFound := slices.BinarySearchFunc(r.evidence, shard, func(e shardEvidence, shard protocol.ShardID) int { return cmp.Compare(e.shard, shard) })
	if !isFound {
		r.evidence = slices.Insert(r.evidence, index, shardEvidence{shard: shard})
	}
	return &r.evidence[index]
}

func loadRecord(memory Memory, logger *slog.Logger) (*record, error) {
	if memory == nil {
		return nil, errNoMemory
	}
	r := &record{memory: memory, logger: logger}
	data, err := io.ReadAll(io.NewSectionReader(memory, 0, math.MaxInt64))
	if err != nil || len(data) < headerSize || wire.Decode(data[headerSize:], r) != nil ||
		binary.LittleEndian.Uint64(data[checksumOffset:]) != xxhash.Sum64(wire.Append(nil, r)) { // a longer record may have left a tail
		return nil, errNoRecord
	}
	r.mark.Sequence = binary.LittleEndian.Uint64(data)
	r.logEnds = data[min(alignToSlot(headerSize+len(wire.Append(nil, r))), len(data)):]
	return r, nil
}

func (r *record) saveToMemory() {
	data := wire.Append(make([]byte, headerSize), r)
	binary.LittleEndian.PutUint64(data, r.mark.Sequence)
	binary.LittleEndian.PutUint64(data[checksumOffset:], xxhash.Sum64(data[headerSize:]))
	r.logEndsOffset = alignToSlot(len(data))
	r.writeAt(slices.Concat(data, make([]byte, r.logEndsOffset-len(data)), r.logEnds), 0)
}

func (r *record) saveSequence(sequence uint64) {
	r.mark.Sequence = sequence
	binary.LittleEndian.PutUint64(r.encodedSequence[:], sequence)
	r.writeAt(r.encodedSequence[:], 0)
}

// writeAt erases the memory if it cannot update it, because an outdated record would vouch for an old disk.
func (r *record) writeAt(data []byte, offset int) {
	if r.memory == nil {
		return
	}
	if _, err := r.memory.WriteAt(data, int64(offset)); err != nil {
		if err := r.memory.Truncate(0); err != nil {
			panic(fmt.Sprintf("continuity: cannot update or erase the shared memory: %v", err))
		}
		r.memory = nil
		r.logger.Warn("cannot write to shared memory; after a restart, the store will need all its peers", "error", err)
	}
}
