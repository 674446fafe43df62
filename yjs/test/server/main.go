// Command server is the application of cluster.test.js: documents as rooms, and as children of a project.
package main

import (
	"errors"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs"
)

type project struct{ roomd.BaseHandler }

func (project) OnChildOpen(room roomd.Object, name string, _ *roomd.Request) error {
	_, err := room.EnsureChild("yjs", name)
	return err
}

func forwardStateless(document roomd.Object, sender roomd.Socket, _ yjs.Access, payload string) error {
	return errors.Join(yjs.BroadcastStateless(document, payload), yjs.SendStateless(sender, "sent"))
}

func main() {
	smallType := yjs.NewType(yjs.Options{Name: "small"})
	smallType.MaxStorageSize = 4 << 20
	roomd.Main(yjs.NewType(yjs.Options{OnStateless: forwardStateless}), smallType, &roomd.Type{
		Name:       "project",
		New:        func(roomd.Object) (roomd.Handler, error) { return project{}, nil },
		ChildTypes: []*roomd.Type{yjs.NewChildType(yjs.Options{})},
	})
}
