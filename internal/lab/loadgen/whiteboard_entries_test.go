package loadgen

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd/internal/lab/history"
)

func TestDecodeEntriesAgreesWithTheLibrary(t *testing.T) {
	for _, text := range []string{
		`{}`,
		`{"a":"","":"b"}`,
		`{ "a" : "x" ,
		  "b":1.5e3 }`,
		`{"quote\"":"a\"b","backslash\\":"c\\","\u00e9":"},\n"}`,
		`{"object":{"a":["}",2]},"array":[{},"]"],"null":null,"true":true,"last":-1}`,
	} {
		expected := map[string]history.Digest{}
		gjson.Parse(text).ForEach(func(key, value gjson.Result) bool {
			expected[key.Str] = computeDigest(value)
			return true
		})
		assert.Equal(t, expected, decodeEntries(gjson.Parse(text)), text)
	}
}
