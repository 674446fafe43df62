package protocol

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// BlobRenewalInterval is the period in which a gateway renews the blobs that a client still waits for; see [BlobRead].
const BlobRenewalInterval = 3 * time.Second

// MaxShutdownTransferTime bounds how long a host or gateway that shuts down
// waits for transfers that make progress, so that one client cannot prevent a deploy.
const MaxShutdownTransferTime = 10 * time.Minute

// Blob stands for a payload above [MaxInlineSendSize]. Only this marker is
// committed. The bytes stay in the memory of the host that produced them, also
// after the room has moved, and the gateway reads them over a bulk link at the
// rate of the receiving socket. That socket's later output waits behind the blob.
// If the blob is lost, that socket alone closes with 1013, unless the gateway can repeat its open or its query.
// The zero value stands for a payload that is lost already.
type Blob struct {
	Host    Incarnation
	Address string
	ID      uint64
	Size    uint64
	// Parts is the payload, in immutable segments that blobs may share. It is not encoded.
	Parts [][]byte
}

func (b *Blob) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &b.Host)
	wire.String(c, &b.Address)
	wire.Uint(c, &b.ID)
	wire.Uint(c, &b.Size)
}

// BlobRead asks a host for one chunk of a blob. Reads are answered in order.
//
// A read renews all blobs that the host has for the same socket. To renew them without needing a chunk, a
// gateway reads one byte if the client is receiving earlier output, and zero bytes if the client is stalled.
type BlobRead struct {
	Blob, Offset, Length uint64
	// CacheGeneration, unless it is zero, allows a shorter chunk and [BlobData.Slot]. A
	// new value says that the gateway has emptied the link's slots.
	CacheGeneration uint64
}

func (*BlobRead) Type() MessageType { return TypeBlobRead }

func (m *BlobRead) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Blob)
	wire.Uint(c, &m.Offset)
	wire.Uint(c, &m.Length)
	if c.HasMore() {
		wire.Uint(c, &m.CacheGeneration)
	}
}

// BlobSlotCount is the number of chunks that a gateway caches per link. The host decides
// which, so a snapshot that many joins share crosses each link about once.
const BlobSlotCount = 64

// BlobData answers a BlobRead. It has neither Data nor a Slot if the host no longer has the blob.
type BlobData struct {
	Blob, Offset uint64
	Data         []byte
	// Slot, from 1 to BlobSlotCount, caches Data. If Data is empty, the slot already has the chunk.
	Slot uint32
}

func (*BlobData) Type() MessageType { return TypeBlobData }

func (m *BlobData) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Blob)
	wire.Uint(c, &m.Offset)
	wire.Bytes(c, &m.Data)
	if c.HasMore() {
		wire.Uint(c, &m.Slot)
	}
}

// BlobRelease tells a host that a blob will not be read again. A host also
// releases a blob that has not been read for a while.
type BlobRelease struct {
	Blob uint64
}

func (*BlobRelease) Type() MessageType { return TypeBlobRelease }

func (m *BlobRelease) VisitFields(c *wire.Codec) { wire.Uint(c, &m.Blob) }
