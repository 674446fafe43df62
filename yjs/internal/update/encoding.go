package update

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

const (
	// MaxDocumentRangeCount bounds each of the [RangeCounts] of a document.
	MaxDocumentRangeCount = 1 << 21
	// maxRangeCount bounds the runs, the deletions and the clients of one message, each of which takes
	// over ten times its encoded size in memory. A client can have more of them than its document has.
	maxRangeCount = MaxDocumentRangeCount + 1<<16
)

func checkRangeCount(reader *lib0.Reader, count int) {
	if count > maxRangeCount {
		reader.Failf("more than %d clients, gaps or deleted ranges", maxRangeCount)
	}
}

// Decode parses and validates an update from a client. The result does not refer to data.
func Decode(data []byte) (Update, error) { return decodeExcept(data, nil) }

// DecodeMissing is like Decode, and omits what document already has. A client's handshake repeats
// every deletion in the document's history, so only the new ones count against the limit of a message.
func DecodeMissing(data []byte, document Update) (Update, error) {
	u, err := decodeExcept(data, document.Deletions)
	return u.Subtract(document), err
}

func decodeExcept(data []byte, knownDeletions []Range) (Update, error) {
	reader := lib0.Reader{Data: data}
	var builder runBuilder
	for range reader.ReadElements {
		itemCount, id := reader.ReadUint(), readID(&reader)
		for range itemCount {
			it := readItem(&reader, id)
			checkRangeCount(&reader, len(builder.runs))
			if reader.Err != nil {
				return Update{}, reader.Err
			}
			if it.needsConversion {
				builder.addConvertedItem(it)
			} else if it.kind != kindSkip {
				builder.addItem(it)
			}
			id = it.endID()
		}
	}
	u := Update{builder.finishRuns(), readDeletions(&reader, knownDeletions)}
	if err := reader.Finish(); err != nil {
		return Update{}, err
	}
	slices.SortFunc(u.Runs, func(a, b Run) int { return a.compare(b.ID) })
	for index := 1; index < len(u.Runs); index++ {
		// Yjs writes one section per client, and reads only the last of several.
		if run := u.Runs[index]; run.compare(u.Runs[index-1].endID()) < 0 {
			return Update{}, fmt.Errorf("clock %d of client %d occurs twice", run.Clock, run.Client)
		}
	}
	return Update{u.Runs, mergeRanges(u.Deletions)}, nil
}

// readDeletions omits each deletion that knownDeletions contains in full.
func readDeletions(reader *lib0.Reader, knownDeletions []Range) (deletions []Range) {
	for range reader.ReadElements {
		client := reader.ReadUint()
		for range reader.ReadElements {
			deletion := Range{ID{client, reader.ReadUint()}, reader.ReadUint()}
			if deletion.End() > lib0.MaxUint {
				reader.Failf("deletion ends at clock %d, which exceeds 53 bits", deletion.End())
			} else if deletion.Length > 0 && !containsRange(knownDeletions, deletion) {
				deletions = append(deletions, deletion)
				checkRangeCount(reader, len(deletions))
			}
		}
	}
	return deletions
}

// Encode returns the update as Y.applyUpdate accepts it.
func (u Update) Encode() []byte { return bytes.Join(u.EncodeSegments(), nil) }

// EncodeSegments returns slices whose concatenation is the result of Encode, without copying the runs.
func (u Update) EncodeSegments() [][]byte {
	segments := make([][]byte, 0, len(u.Runs)+countClients(u.Runs)+1)
	header := lib0.AppendUints(nil, uint64(countClients(u.Runs)))
	for runs := range groupByClient(u.Runs) {
		itemCount := uint64(0)
		for i, run := range runs {
			itemCount += run.itemCount
			if measureGap(runs, i) > 0 {
				itemCount++
			}
		}
		header = lib0.AppendUints(header, itemCount, runs[0].Client, runs[0].Clock)
		for i, run := range runs {
			if gap := measureGap(runs, i); gap > 0 {
				header = lib0.AppendUints(header, kindSkip, gap)
			}
			if header != nil {
				segments = append(segments, header)
				header = nil
			}
			segments = append(segments, run.data)
		}
	}
	return append(segments, appendDeletions(header, u.Deletions))
}

// measureGap returns the number of operations that are missing between a run and the previous one.
func measureGap(runs []Run, index int) uint64 {
	if index == 0 {
		return 0
	}
	return runs[index].Clock - runs[index-1].End()
}

func appendDeletions(buffer []byte, deletions []Range) []byte {
	buffer = lib0.AppendUints(buffer, uint64(countClients(deletions)))
	for ranges := range groupByClient(deletions) {
		buffer = lib0.AppendUints(buffer, ranges[0].Client, uint64(len(ranges)))
		for _, deletion := range ranges {
			buffer = lib0.AppendUints(buffer, deletion.Clock, deletion.Length)
		}
	}
	return buffer
}

func (id ID) getClient() uint64 { return id.Client }

// groupByClient partitions a sorted list. The highest client comes first, as Yjs writes them.
func groupByClient[T interface{ getClient() uint64 }](elements []T) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := len(elements)-1, len(elements); start >= 0; start-- {
			if start == 0 || elements[start-1].getClient() != elements[start].getClient() {
				if !yield(elements[start:end]) {
					return
				}
				end = start
			}
		}
	}
}

func countClients[T interface{ getClient() uint64 }](elements []T) (count int) {
	for range groupByClient(elements) {
		count++
	}
	return count
}

// Marshal returns the storage format, in which each run has a header, so that Unmarshal parses no item.
func (u Update) Marshal() []byte {
	buffer := lib0.AppendUints(make([]byte, 0, u.EstimateSize()+rangeSize), uint64(len(u.Runs)))
	for _, run := range u.Runs {
		buffer = lib0.AppendUints(buffer, run.Client, run.Clock, run.Length, run.itemCount)
		buffer = lib0.AppendBytes(buffer, run.data)
	}
	return appendDeletions(buffer, u.Deletions)
}

// Unmarshal reverses Marshal. The result refers to data.
func Unmarshal(data []byte) (u Update, err error) {
	reader := lib0.Reader{Data: data}
	for range reader.ReadElements {
		u.Runs = append(u.Runs, Run{Range: Range{readID(&reader), reader.ReadUint()}, itemCount: reader.ReadUint(), data: reader.ReadBytes()})
	}
	u.Deletions = readDeletions(&reader, nil)
	return u, reader.Finish()
}

// DecodeStateVector parses the result of Y.encodeStateVector.
func DecodeStateVector(data []byte) (StateVector, error) {
	reader := lib0.Reader{Data: data}
	const typicalEntrySize = 6
	vector := make(StateVector, min(len(data)/typicalEntrySize, maxRangeCount))
	for range reader.ReadElements {
		id := readID(&reader)
		vector[id.Client] = id.Clock
		checkRangeCount(&reader, len(vector))
	}
	return vector, reader.Finish()
}

// Encode returns the state vector as Y.encodeStateVector does.
func (v StateVector) Encode() []byte {
	buffer := lib0.AppendUints(nil, uint64(len(v)))
	for _, client := range slices.Backward(slices.Sorted(maps.Keys(v))) {
		buffer = lib0.AppendUints(buffer, client, v[client])
	}
	return buffer
}

// EncodeStateVector is like ComputeStateVector and Encode, but reports the client of limit only up to its clock. It sorts nothing.
func (u Update) EncodeStateVector(limit ID) []byte {
	var entries []byte
	entryCount := uint64(0)
	for end := range u.listEndIDs {
		if end.Client == limit.Client {
			end.Clock = min(end.Clock, limit.Clock)
		}
		entries, entryCount = lib0.AppendUints(entries, end.Client, end.Clock), entryCount+1
	}
	return append(lib0.AppendUints(nil, entryCount), entries...)
}
