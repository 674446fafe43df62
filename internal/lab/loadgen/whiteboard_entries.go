package loadgen

import (
	"strings"

	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd/internal/lab/history"
)

// decodeEntries decodes the entries of a snapshot. That delays all other clients of the loop, and their latency
// includes the delay. [gjson.Result.ForEach] reads strings byte by byte, which takes a millisecond per megabyte.
func decodeEntries(object gjson.Result) map[string]history.Digest {
	entries := map[string]history.Digest{}
	for rest := strings.TrimPrefix(object.Raw, "{"); ; {
		var key, value string
		key, rest = cutValue(strings.TrimLeft(rest, ", \t\r\n"))
		if !strings.HasPrefix(key, `"`) {
			return entries
		}
		value, rest = cutValue(strings.TrimLeft(rest, ": \t\r\n"))
		entries[strings.Clone(gjson.Parse(key).Str)] = computeDigest(gjson.Result{Raw: value})
	}
}

// cutValue splits text after the JSON value with which it begins.
func cutValue(text string) (value, rest string) {
	if strings.HasPrefix(text, `"`) {
		if length := strings.IndexByte(text[1:], '"') + 2; length >= 2 && text[length-2] != '\\' {
			return text[:length], text[length:]
		}
	}
	gjson.ForEachLine(text, func(first gjson.Result) bool {
		value = first.Raw
		return false
	})
	return value, text[len(value):]
}
