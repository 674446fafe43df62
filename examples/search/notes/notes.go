// Command notes stores one text per room, for the search example.
package main

import (
	"errors"
	"net/http"

	"github.com/mabrook-studio/roomd"
)

const textKey = "text"

func main() {
	roomd.Main(&roomd.Type{Name: "note", New: func(roomd.Object) (roomd.Handler, error) { return note{}, nil }})
}

type note struct{ roomd.BaseHandler }

func (note) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	switch request.Method {
	case http.MethodPut:
		return roomd.Response{}, room.Storage().Put(textKey, request.Body)
	case http.MethodDelete:
		return roomd.Response{}, room.Delete()
	}
	text, err := room.Storage().Get(textKey)
	if errors.Is(err, roomd.ErrNotFound) {
		return roomd.Response{Status: http.StatusNotFound}, nil
	}
	return roomd.Response{Body: text}, err
}
