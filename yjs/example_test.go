package yjs_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
)

// project is a room whose children are documents, at /rooms/project/ID/NAME.
type project struct{ roomd.BaseHandler }

// template is an update that inserts "Title" into the text "t".
var template = []byte("\x01\x01\x01\x00\x04\x01\x01t\x05Title\x00")

func (project) OnChildOpen(room roomd.Object, name string, _ *roomd.Request) error {
	if _, err := room.GetChild(name); !errors.Is(err, roomd.ErrNotFound) {
		return err
	}
	document, err := room.EnsureChild("yjs", name)
	if err != nil {
		return err
	}
	return yjs.ApplyUpdate(document, template)
}

func (project) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	document, err := room.GetChild(request.Path)
	if err != nil {
		return roomd.Response{Status: http.StatusNotFound}, nil
	}
	return yjs.ServeRequest(document, request)
}

var projectType = &roomd.Type{
	Name:       "project",
	New:        func(roomd.Object) (roomd.Handler, error) { return project{}, nil },
	ChildTypes: []*roomd.Type{yjs.NewChildType(yjs.Options{})},

	RefusalCode:         yjs.CloseForbidden,
	MaxMessageSize:      yjs.MaxMessageSize,
	AcceptsTokenMessage: true,
}

func ExampleNewChildType() {
	room := roomtest.New(nil, projectType)
	room.ConnectWith(roomd.Request{Path: "notes"})
	fmt.Println(bytes.Contains(room.SendRequest(roomd.Request{Path: "notes"}).Body, []byte("Title")))
	// Output: true
}

// duplicator answers a PUT by copying the document that its path names to the child "copy".
type duplicator struct{ project }

func (d duplicator) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	original, err := room.GetChild(request.Path)
	if err != nil || request.Method != http.MethodPut {
		return d.project.OnRequest(room, request)
	}
	update, err := yjs.ReadUpdate(original)
	if err != nil {
		return roomd.Response{}, err
	}
	duplicate, err := room.EnsureChild("yjs", "copy")
	if err != nil {
		return roomd.Response{}, err
	}
	return roomd.Response{}, yjs.ApplyUpdate(duplicate, update)
}

func ExampleReadUpdate() {
	duplicatorType := *projectType
	duplicatorType.New = func(roomd.Object) (roomd.Handler, error) { return duplicator{}, nil }
	room := roomtest.New(nil, &duplicatorType)
	room.ConnectWith(roomd.Request{Path: "notes"})
	room.SendRequest(roomd.Request{Method: http.MethodPut, Path: "notes"})
	fmt.Println(bytes.Contains(room.SendRequest(roomd.Request{Path: "copy"}).Body, []byte("Title")))
	// Output: true
}
