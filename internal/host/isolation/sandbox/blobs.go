package sandbox

import (
	"net"
	"unsafe"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxBlobChunkSize bounds one reply of ReadBlobs. Package rpc copies a message several times,
// and all rooms of a process wait for it, so the data of parts follows a turn's reply in chunks.
const maxBlobChunkSize = 1 << 20

// EncodedBlobs describes the parts of a turn's blobs. Parts that the blobs share with each other,
// or with those of the last turn that had any, stay shared. Many joins thus cost the host one snapshot.
type EncodedBlobs struct {
	Parts []EncodedPart
	// PartIndexes has, for each blob, its indexes in Parts.
	PartIndexes [][]int
}

// EncodedPart is the next Size bytes from ReadBlobs, or if IsRepeated is set, the element PreviousIndex of the previous Parts.
type EncodedPart struct {
	Size          int
	IsRepeated    bool
	PreviousIndex int
}

// partKey identifies the memory of a part, which is immutable.
type partKey struct {
	start *byte
	size  int
}

type blobEncoder struct {
	previousIndexes map[partKey]int
	// unreadParts has the data of the latest turn that the host has not read.
	unreadParts net.Buffers
}

// readChunk returns the next bytes of unreadParts.
func (e *blobEncoder) readChunk(size int) []byte {
	chunk := make([]byte, size)
	readSize, _ := e.unreadParts.Read(chunk) // Its only error is the end of the data.
	return chunk[:readSize]
}

// extractParts removes the parts from the blobs in outputs.
func (e *blobEncoder) extractParts(outputs []protocol.Output) (encoded EncodedBlobs) {
	indexByKey := map[partKey]int{}
	for outputIndex, output := range outputs {
		if output.Blob == nil {
			continue
		}
		var indexes []int
		for _, data := range output.Blob.Parts {
			key := partKey{unsafe.SliceData(data), len(data)}
			if _, isKnown := indexByKey[key]; !isKnown {
				part := EncodedPart{Size: len(data)}
				if index, isRepeated := e.previousIndexes[key]; isRepeated {
					part = EncodedPart{IsRepeated: true, PreviousIndex: index}
				} else {
					e.unreadParts = append(e.unreadParts, data)
				}
				indexByKey[key] = len(encoded.Parts)
				encoded.Parts = append(encoded.Parts, part)
			}
			indexes = append(indexes, indexByKey[key])
		}
		encoded.PartIndexes = append(encoded.PartIndexes, indexes)
		outputs[outputIndex].Blob = &protocol.Blob{Size: output.Blob.Size}
	}
	if len(encoded.Parts) > 0 {
		e.previousIndexes = indexByKey
	}
	return encoded
}

type blobDecoder struct {
	parts [][]byte
	size  int // of parts
}

// restoreParts reverses extractParts. Its errors are those of readChunk, which must return exactly size bytes.
func (d *blobDecoder) restoreParts(outputs []protocol.Output, encoded EncodedBlobs, readChunk func(size int) ([]byte, error)) (err error) {
	if len(encoded.Parts) == 0 {
		return nil
	}
	unreadSize := 0
	for _, part := range encoded.Parts {
		unreadSize += part.Size
	}
	var next blobDecoder
	var chunk []byte
	for _, part := range encoded.Parts {
		data := make([]byte, part.Size)
		for unfilled := data; len(unfilled) > 0; {
			if len(chunk) == 0 {
				if chunk, err = readChunk(min(unreadSize, maxBlobChunkSize)); err != nil {
					return err
				}
				unreadSize -= len(chunk)
			}
			size := copy(unfilled, chunk)
			unfilled, chunk = unfilled[size:], chunk[size:]
		}
		if part.IsRepeated {
			data = d.parts[part.PreviousIndex]
		}
		next.parts = append(next.parts, data)
		next.size += len(data)
	}
	*d = next
	for _, output := range outputs {
		if output.Blob == nil {
			continue
		}
		for _, index := range encoded.PartIndexes[0] {
			output.Blob.Parts = append(output.Blob.Parts, d.parts[index])
		}
		encoded.PartIndexes = encoded.PartIndexes[1:]
	}
	return nil
}
