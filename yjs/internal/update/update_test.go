package update

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// Yjs 13.6 wrote these, for a document of two clients with every kind of content that it creates.
// yjs/test/differential.test.js compares this package with Yjs itself.
const (
	sampleUpdate = "" +
		"020aac0200040101740c68c3a96c6c6f20f09f98802081ac02080284ac020a03726c6446ac02000162047472756586ac020d" +
		"0162046e756c6c45ac020e077b2269223a317d2101016d016b010004a3ac021101012901016d016401677600040700080101" +
		"61087e78797dc6017c3f0000007b3fb999999999999a7701737601016175037a00000000000000017f740102070101780301" +
		"70870708050168c4ac0210ac020e017801ac020209021105"
	sampleStateVector = "02ac0218070b"
)

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func mustDecode[T string | []byte](t testing.TB, data T) Update {
	u, err := Decode([]byte(data))
	require.NoError(t, err)
	return u
}

func TestEncodingMatchesYjs(t *testing.T) {
	u := mustDecode(t, decodeHex(t, sampleUpdate))
	assert.Equal(t, sampleUpdate, hex.EncodeToString(u.Encode()))
	assert.Equal(t, sampleStateVector, hex.EncodeToString(u.ComputeStateVector().Encode()))
}

func TestDecodeRejectsEveryTruncation(t *testing.T) {
	data := decodeHex(t, sampleUpdate)
	for size := range data {
		_, err := Decode(data[:size])
		assert.Error(t, err, "size %d", size)
	}
}

func TestDecodeRejectsWhatYjsThrowsOn(t *testing.T) {
	const header, root = "\x01\x01\x05\x00", "\x01\x01t" // one item of client 5, in the root type "t"
	for encodedItem, expected := range map[string]string{
		"\x04" + root + "\x01\xff":                                 "not valid UTF-8",
		"\x04" + root + "\x01a\x00":                                "1 trailing bytes",
		"\x84\x05\x00\x01a":                                        "refers to its client's clock 0",
		"\x05" + root + "\x01{":                                    "not valid JSON",
		"\x07" + root + "\x07":                                     "unknown shared type 7",
		"\x08" + root + "\x01\x01":                                 "unknown value tag 1",
		"\x08" + root + "\x01" + strings.Repeat("\x75\x01", 10000): "nested more than 1000 deep",
		"\x09" + root + "\x01g\x7e":                                "expected an object",
		"\x0b" + root:                                              "unknown item kind 11",
		"\x00\xff\xff\xff\xff\xff\xff\xff\x7f":                     "exceeds 53 bits",
	} {
		_, err := Decode([]byte(header + encodedItem + "\x00"))
		assert.ErrorContains(t, err, expected)
	}
}

func nestJSON(depth int, leaf string) string {
	return string(lib0.AppendBytes(nil, strings.Repeat("[", depth)+leaf+strings.Repeat("]", depth)))
}

func TestDecodeLimitsDepthOfJSON(t *testing.T) {
	for _, start := range []string{"\x05\x01\x01t", "\x06\x01\x01t\x01b", "\x02\x01\x01t\x01"} {
		start = "\x01\x01\x05\x00" + start
		mustDecode(t, start+nestJSON(lib0.MaxDepth, `"\"[["`)+"\x00")
		_, err := Decode([]byte(start + nestJSON(lib0.MaxDepth, `"\\",{}`) + "\x00"))
		assert.ErrorContains(t, err, "nested more than 1000 deep")
	}
}

func TestStoredJSONAboveDepthLimitStaysIntact(t *testing.T) {
	data := "\x05\x01\x01t" + nestJSON(2*lib0.MaxDepth, "") + "\x84\x05\x00\x04text"
	stored := Update{Runs: []Run{{Range: Range{ID{5, 0}, 5}, itemCount: 2, data: []byte(data)}}}
	assert.Equal(t, stored, stored.Compact(false))
}

func TestDecodeConvertsValuesThatTheStorageFormatLacks(t *testing.T) {
	const header, root = "\x01\x01\x05\x00", "\x01\x01t"
	const longInteger, sameAsFloat = "\x7d\xff\xff\xff\xff\xff\xff\xff\x1f", "\x7b\xc3\x3f\xff\xff\xff\xff\xff\xff" // -(2^53 - 1)
	for input, expected := range map[string]string{
		"\x08" + root + "\x02\x7e\x76\x01\x01k" + longInteger:             "\x08" + root + "\x02\x7e\x76\x01\x01k" + sameAsFloat,
		"\x08" + root + "\x01" + strings.Repeat("\x75\x01", 300) + "\x78": "\x02" + root + "\x01" + nestJSON(300, "true"),
		"\x09" + root + "\x01g\x78":                                       "\x09" + root + "\x01g\x76\x00",
	} {
		assert.Equal(t, header+expected+"\x00", string(mustDecode(t, header+input+"\x00").Encode()))
	}
	assert.True(t, mustDecode(t, header+"\x04"+root+"\x00\x00").IsEmpty(), "an empty string has no operation")
}

func TestMergeRetainsFirstCopyOfEachOperation(t *testing.T) {
	middle := mustDecode(t, "\x01\x01\x05\x02\x84\x05\x01\x02CD\x00")
	whole := mustDecode(t, "\x01\x01\x05\x00\x04\x01\x01t\x06abcdef\x00")
	assert.Contains(t, string(Merge(middle, whole).Compact(true).Encode()), "abCDef")
	assert.Contains(t, string(Merge(whole, middle).Compact(true).Encode()), "abcdef")
}

func TestDecodeMissingCountsOnlyNewDeletions(t *testing.T) {
	const count = maxRangeCount + 2
	data := string(lib0.AppendUints(nil, 0, 1, 5, count+1)) + strings.Repeat("\x00\x01", count) + "\x07\x01"
	missing, err := DecodeMissing([]byte(data), Update{Deletions: []Range{{ID{5, 0}, 1}}})
	require.NoError(t, err)
	assert.Equal(t, []Range{{ID{5, 7}, 1}}, missing.Deletions)
}

func TestDecodeLimitsRanges(t *testing.T) {
	const count = maxRangeCount + 2
	for _, data := range []string{
		string(lib0.AppendUints(nil, 0, 1, 5, count)) + strings.Repeat("\x00\x01", count),
		string(lib0.AppendUints(nil, 1, 2*count, 5, 0)) + strings.Repeat("\x00\x01\x0a\x01", count),
	} {
		_, err := Decode([]byte(data))
		assert.ErrorContains(t, err, "gaps or deleted ranges")
	}
}

func BenchmarkDecode(b *testing.B) {
	const itemCount, textSize = 1 << 20, 64 << 20
	for name, data := range map[string][]byte{
		"keystroke": []byte("\x01\x01\x05\x01\x84\x05\x00\x01a"),
		"items":     append(lib0.AppendUints(nil, 1, itemCount, 5, 1), strings.Repeat("\x84\x05\x00\x04word", itemCount)...),
		"text":      lib0.AppendBytes([]byte("\x01\x01\x05\x01\x84\x05\x00"), strings.Repeat("a", textSize)),
	} {
		data = append(data, 0) // no deletions
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				mustDecode(b, data)
			}
		})
	}
}

func TestCompactJoinsKeystrokesAndDiscardsDeletedText(t *testing.T) {
	merged := Merge(
		mustDecode(t, "\x01\x01\x05\x01\x84\x05\x00\x05😀b\x00"),
		mustDecode(t, "\x01\x01\x05\x00\x04\x01\x01t\x01a\x00"),
		mustDecode(t, "\x00\x01\x05\x01\x02\x02"), // the second half of the surrogate pair, and "b"
	)
	const deletions = "\x01\x05\x01\x02\x02"
	assert.Equal(t, "\x01\x01\x05\x00\x04\x01\x01t\x06a😀b"+deletions, string(merged.Compact(true).Encode()))
	assert.Equal(t, "\x01\x02\x05\x00\x04\x01\x01t\x04a\ufffd\x81\x05\x01\x02"+deletions, string(merged.Compact(false).Encode()))
}

func TestStateVectorEndsAtGap(t *testing.T) {
	const data = "\x01\x03\x05\x00\x00\x02\x0a\x03\x00\x04\x00"
	u := mustDecode(t, data)
	assert.Equal(t, StateVector{5: 2}, u.ComputeStateVector())
	assert.Equal(t, data, string(u.Encode()))
}

// FuzzDecode checks that every operation on an accepted update gives a valid update with the same IDs.
func FuzzDecode(f *testing.F) {
	f.Add(decodeHex(f, sampleUpdate), uint8(7))
	f.Add([]byte("\x01\x02\x05\x00\x02\x01\x01a\x02\x011"+undefinedJSON+"\x0a\x03\x01\x05\x01\x01\x09"), uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, clock uint8) {
		u, err := Decode(data)
		if err != nil {
			return
		}
		stored, err := Unmarshal(u.Marshal())
		require.NoError(t, err)
		require.Equal(t, u.Encode(), stored.Encode())
		head := stored.CutBefore(ID{u.FirstID().Client, uint64(clock)})
		diff := u.Diff(StateVector{u.FirstID().Client: uint64(clock) / 2})
		for _, result := range []Update{Merge(u.Split(20)...), Merge(u.Bisect()...), Merge(stored, head), Merge(head, diff), u.Compact(false)} {
			decoded := mustDecode(t, result.Encode())
			require.Equal(t, listOperations(u), listOperations(decoded))
			require.Equal(t, u.Deletions, decoded.Deletions)
		}
		require.Equal(t, listOperations(u), listOperations(mustDecode(t, u.RemoveGarbage(u.FindGarbage()).Encode())))
	})
}

func listOperations(u Update) []Range {
	var operations []Range
	for _, run := range u.Runs {
		operations = append(operations, run.Range)
	}
	return Merge(Update{Deletions: operations}).Deletions
}
