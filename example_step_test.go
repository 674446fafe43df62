package roomd_test

import (
	"bytes"
	"fmt"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// notes stores each request's body under the parameter "name", and answers with what was stored before.
type notes struct {
	roomd.BaseHandler
	valuePrefix string
}

func (n notes) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	key := "note/" + request.Query.Get("name")
	previous, err := room.Storage().Get(key)
	if err != nil {
		return roomd.Response{}, err
	}
	return roomd.Response{Body: previous}, room.Storage().Put(key, append([]byte(n.valuePrefix), request.Body...))
}

func ExampleStep_ConvertValues() {
	previous := &roomd.Type{Name: "notes", New: func(roomd.Object) (roomd.Handler, error) { return notes{}, nil }}
	// Schema 1 starts each note with its media type.
	const mediaType = "text/plain;"
	next := &roomd.Type{
		Name: "notes", Schema: 1,
		New: func(roomd.Object) (roomd.Handler, error) { return notes{valuePrefix: mediaType}, nil },
		MigrateStep: func(room roomd.Object, step roomd.Step) (string, error) {
			return step.ConvertValues(room.Storage(), "note/", func(entry roomd.Entry) ([]byte, error) {
				return append([]byte(mediaType), entry.Value...), nil
			})
		},
		RevertStep: func(room roomd.Object, step roomd.Step) (string, error) {
			return step.ConvertValues(room.Storage(), "note/", func(entry roomd.Entry) ([]byte, error) {
				return bytes.TrimPrefix(entry.Value, []byte(mediaType)), nil
			})
		},
	}

	room := roomtest.New(nil, previous)
	room.SendRequest(roomd.Request{Body: []byte("first")})
	room.Deploy(next)
	fmt.Printf("%s\n", room.SendRequest(roomd.Request{Body: []byte("second")}).Body)
	room.Revert(previous)
	fmt.Printf("%s\n", room.SendRequest(roomd.Request{}).Body)
	// Output:
	// text/plain;first
	// second
}
