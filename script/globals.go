package script

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/nlnwa/whatwg-url/url"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// maxRandomSize is the limit of crypto.getRandomValues.
const maxRandomSize = 65536

// listGlobalFunctions returns what the files in prelude/globals need.
func (r *runtime) listGlobalFunctions() map[string]quickjs.Function {
	return map[string]quickjs.Function{
		"writeLog": func(a args) (any, error) {
			r.getLogger().Log(context.Background(), slog.Level(a.GetInt(0)), r.sources.mapStack(string(a.GetBytes(1))))
			return nil, nil //nolint:nilnil // nil is undefined.
		},
		"getEnv": func(a args) (any, error) {
			value, exists := os.LookupEnv(a.GetString(0))
			return []any{value, exists}, nil
		},
		"readClock":  func(args) (any, error) { return float64(quickjs.ReadClock()) / float64(time.Millisecond), nil },
		"encodeText": func(a args) (any, error) { return a.GetBytes(0), nil },
		"decodeText": func(a args) (any, error) {
			if data := a.GetBytes(0); utf8.Valid(data) {
				return quickjs.Text(data), nil
			}
			text, err := unicode.UTF8.NewDecoder().Bytes(a.GetBytes(0))
			return quickjs.Text(text), err
		},
		"decodeValidText": func(a args) (text any, _ error) {
			if data := a.GetBytes(0); utf8.Valid(data) {
				text = quickjs.Text(data)
			}
			return text, nil
		},
		"encodeBase64": encodeBase64,
		"decodeBase64": decodeBase64,
		"getRandomBytes": func(a args) (any, error) {
			size := a.GetInt(0)
			if size < 0 || size > maxRandomSize {
				return nil, fmt.Errorf("the array has %d bytes; expected at most %d", size, maxRandomSize)
			}
			data := make([]byte, size)
			_, err := rand.Read(data)
			return data, err
		},
		"parseURL": parseURL,
	}
}

// encodeBase64 implements btoa, whose text has one character per byte. The result is nil for any other text.
func encodeBase64(a args) (text any, _ error) {
	if data, err := charmap.ISO8859_1.NewEncoder().Bytes(a.GetBytes(0)); err == nil {
		text = base64.StdEncoding.EncodeToString(data)
	}
	return text, nil
}

var whiteSpaceRemover = strings.NewReplacer("\t", "", "\n", "", "\f", "", "\r", "", " ", "")

// decodeBase64 implements atob. The result is nil for invalid text.
func decodeBase64(a args) (any, error) {
	text, encoding := whiteSpaceRemover.Replace(a.GetString(0)), base64.RawStdEncoding
	if len(text)%4 == 0 {
		encoding = base64.StdEncoding
	}
	data, err := encoding.DecodeString(text)
	if err != nil {
		return nil, nil //nolint:nilnil,nilerr // The prelude throws the standard's error.
	}
	data, err = charmap.ISO8859_1.NewDecoder().Bytes(data)
	return quickjs.Text(data), err
}

var urlSetters = map[string]func(*url.Url, string){
	"protocol": (*url.Url).SetProtocol, "username": (*url.Url).SetUsername, "password": (*url.Url).SetPassword,
	"host": (*url.Url).SetHost, "hostname": (*url.Url).SetHostname, "port": (*url.Url).SetPort,
	"pathname": (*url.Url).SetPathname, "search": (*url.Url).SetSearch, "hash": (*url.Url).SetHash,
}

// parseURL takes a URL, a base or nil, and optionally a property with its new value. The result is nil for an invalid URL.
func parseURL(a args) (any, error) {
	u, err := url.Parse(string(a.GetBytes(0)))
	if a.Get(1) != nil {
		u, err = url.ParseRef(string(a.GetBytes(1)), string(a.GetBytes(0)))
	}
	if err != nil {
		return nil, nil //nolint:nilnil,nilerr // The prelude throws the standard's TypeError.
	}
	if a.Get(2) != nil {
		urlSetters[a.GetString(2)](u, string(a.GetBytes(3)))
	}
	return []any{u.Href(false), u.Protocol(), u.Username(), u.Password(), u.Host(), u.Hostname(), u.Port(), u.Pathname(), u.Search(), u.Hash()}, nil
}
