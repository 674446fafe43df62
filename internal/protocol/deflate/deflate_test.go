package deflate

import (
	"bytes"
	"compress/flate"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNegotiate(t *testing.T) {
	const name = "permessage-deflate"
	const accepted = name + "; server_no_context_takeover; client_no_context_takeover"
	for _, test := range []struct {
		name     string
		offers   []string
		window   Window
		response string
	}{
		{"Chromium, ws and websockets", []string{BrowserOffer}, FullWindow, accepted},
		{"Firefox, Safari and coder/websocket", []string{name}, FullWindow, accepted},
		{"gorilla", []string{accepted}, FullWindow, accepted},
		{"client's window", []string{name + "; client_max_window_bits=9"}, FullWindow, accepted},
		{"15 bits", []string{name + "; server_max_window_bits=15"}, FullWindow, accepted + "; server_max_window_bits=15"},
		{"14 bits", []string{name + ";server_max_window_bits=14"}, MediumWindow, accepted + "; server_max_window_bits=14"},
		{"quoted bits", []string{name + `; server_max_window_bits="10"`}, SmallWindow, accepted + "; server_max_window_bits=10"},
		{"8 bits", []string{name + "; server_max_window_bits=8"}, SmallWindow, accepted + "; server_max_window_bits=8"},
		{"after another extension", []string{"x-webkit-deflate-frame, " + name}, FullWindow, accepted},
		{"after an invalid offer", []string{name + "; server_max_window_bits=7", name}, FullWindow, accepted},
		{"Netty", []string{name + ";client_max_window_bits,deflate-frame,x-webkit-deflate-frame"}, NoWindow, ""},
		{"Netty without context takeover", []string{name + ";client_no_context_takeover,deflate-frame"}, FullWindow, accepted},
		{"no offer", nil, NoWindow, ""},
		{"another extension", []string{"x-webkit-deflate-frame"}, NoWindow, ""},
		{"16 bits", []string{name + "; server_max_window_bits=16"}, NoWindow, ""},
		{"missing bits", []string{name + "; server_max_window_bits"}, NoWindow, ""},
		{"unknown parameter", []string{name + "; level=9"}, NoWindow, ""},
		{"repeated parameter", []string{accepted + "; client_no_context_takeover"}, NoWindow, ""},
		{"malformed header", []string{name + `; ="`}, NoWindow, ""},
	} {
		window, response := Negotiate(http.Header{HeaderName: test.offers})
		assert.Equal(t, test.window, window, test.name)
		assert.Equal(t, test.response, response, test.name)
	}
}

func TestParseResponseRefusesContextTakeover(t *testing.T) {
	_, err := ParseResponse(http.Header{HeaderName: {"permessage-deflate"}})
	assert.ErrorContains(t, err, "server_no_context_takeover")
}

func TestInflateExamplesOfTheRFC(t *testing.T) {
	for payload, expected := range map[string]string{
		"\xf2\x48\xcd\xc9\xc9\x07\x00":                             "Hello",
		"\x00\x05\x00\xfa\xff\x48\x65\x6c\x6c\x6f\x00":             "Hello", // a stored block
		"\xf3\x48\xcd\xc9\xc9\x07\x00\x00":                         "Hello", // a final block
		"\xf2\x48\x05\x00\x00\x00\xff\xff\xca\xc9\xc9\x07\x00":     "Hello", // two blocks
		"\xf3\x48\xcd\xc9\xc9\x07\x00\xf2\x48\xcd\xc9\xc9\x07\x00": "HelloHello",
		"\xf3\x48\xcd\xc9\xc9\x07\x00":                             "Hello", // a final block without the empty one
		"\x00":                                                     "",
		"":                                                         "",
	} {
		var output bytes.Buffer
		require.NoError(t, InflatePayload(&output, []byte(payload), nil), "%x", payload)
		assert.Equal(t, expected, output.String())
	}
}

func TestSegmentHasNoMatchBeyondItsWindow(t *testing.T) {
	for _, window := range []Window{SmallWindow, MediumWindow} {
		compressWithPeriod := func(period int) []byte {
			data := make([]byte, period)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			return CompressSegment(bytes.Repeat(data, 2), window)
		}
		size := 1 << window
		assert.Less(t, len(compressWithPeriod(size/2)), size)
		assert.Greater(t, len(compressWithPeriod(size+1)), 2*size)
	}
}

// The standard library's inflater is the reference for concatenated segments.
func FuzzSegmentsConcatenate(f *testing.F) {
	f.Add([]byte(`{"id":1}`), bytes.Repeat([]byte("shape"), 20_000), []byte{}, uint8(0))
	f.Add([]byte{}, []byte("x"), bytes.Repeat([]byte{7}, 70_000), uint8(1))
	f.Fuzz(func(t *testing.T, first, second, stored []byte, windowIndex uint8) {
		window := []Window{FullWindow, MediumWindow, SmallWindow}[windowIndex%3]
		head := append(AppendStoredBlock(nil, []byte("d")), CompressSegment(first, window)...)
		tail := [][]byte{StoreSegment(stored), TrimSegment(CompressSegment(second, window))}
		expected := slices.Concat([]byte("d"), first, stored, second)

		var output bytes.Buffer
		require.NoError(t, InflatePayload(&output, head, tail))
		require.True(t, bytes.Equal(expected, output.Bytes()))
		reference, err := io.ReadAll(flate.NewReader(bytes.NewReader(slices.Concat(head, tail[0], tail[1], trailer))))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, reference))
	})
}
