package docstore

import (
	"iter"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	blockKeySize = len(blockPrefix) + 16
	logKeySize   = len(logPrefix) + 8
	// maxChunkCount bounds the chunks of a record, which one turn writes.
	maxChunkCount = roomd.MaxTurnSize / roomd.MaxValueSize
)

// record is a stored update. It may exceed [roomd.MaxValueSize], so it is stored in chunks, whose
// keys end with one more byte: the number of chunks that precede it.
type record struct {
	key        string
	update     update.Update
	size       int
	chunkCount int
}

func formatChunkKey(key string, index int) string { return key + string(rune(index)) }

// isRecordKey tells the key of a chunk from those of the application, which shares the storage. No text ends with
// a chunk's index. The position in a log key can be any, because earlier releases took it from an application's key.
func isRecordKey(key string) bool {
	isBlock := len(key) == blockKeySize+1 && strings.HasPrefix(key, blockKeyPrefix)
	isLog := len(key) == logKeySize+1 && strings.HasPrefix(key, logPrefix)
	return (isBlock || isLog) && key[len(key)-1] < maxChunkCount
}

func trimChunkIndex(chunkKey string) string { return chunkKey[:len(chunkKey)-1] }

// putRecord stores a record and returns its size. key must be unused, or that of a record with one chunk.
func putRecord(storage roomd.Storage, key string, u update.Update) (size int, err error) {
	for chunk := range slices.Chunk(u.Marshal(), roomd.MaxValueSize) {
		if err := storage.Put(formatChunkKey(key, size/roomd.MaxValueSize), chunk); err != nil {
			return 0, err
		}
		size += len(chunk)
	}
	return size, nil
}

func deleteRecord(storage roomd.Storage, r record) error {
	for index := range r.chunkCount {
		if err := storage.Delete(formatChunkKey(r.key, index)); err != nil {
			return err
		}
	}
	return nil
}

// listRecords iterates in ascending order. An error is the last element.
func listRecords(storage roomd.Storage, keys roomd.Range) iter.Seq2[record, error] {
	return decodeRecords(storage.List(keys))
}

// decodeRecords joins the chunks in entries, which are in ascending order. It skips other keys.
func decodeRecords(entries iter.Seq2[roomd.Entry, error]) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		var key string
		var chunks [][]byte
		yieldRecord := func() bool {
			data := chunks[0]
			if len(chunks) > 1 {
				data = slices.Concat(chunks...)
			}
			u, err := update.Unmarshal(data)
			return yield(record{key, u, len(data), len(chunks)}, err) && err == nil
		}
		for entry, err := range entries {
			if err != nil {
				yield(record{}, err)
				return
			}
			if !isRecordKey(entry.Key) {
				continue
			}
			if len(chunks) > 0 && trimChunkIndex(entry.Key) != key {
				if !yieldRecord() {
					return
				}
				chunks = chunks[:0]
			}
			key, chunks = trimChunkIndex(entry.Key), append(chunks, entry.Value)
		}
		if len(chunks) > 0 {
			yieldRecord()
		}
	}
}

// findRecordKey returns the key of the first record in keys, or "".
func findRecordKey(storage roomd.Storage, keys roomd.Range) (string, error) {
	for entry, err := range storage.List(keys) {
		if err != nil {
			return "", err
		}
		if isRecordKey(entry.Key) {
			return trimChunkIndex(entry.Key), nil
		}
	}
	return "", nil
}

// getRecord returns an empty record if key does not exist.
func getRecord(storage roomd.Storage, key string) (record, error) {
	for r, err := range listRecords(storage, roomd.Range{Prefix: key}) {
		return r, err
	}
	return record{key: key}, nil
}
