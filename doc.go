// Package roomd hosts long-lived stateful rooms with live WebSockets, and moves them
// between machines without closing a socket or corrupting state.
//
// An application defines a [Type] for each kind of room and passes them to [Main],
// which provides the whole server and its command line:
//
//	type chat struct{ roomd.BaseHandler }
//
//	func (chat) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
//		if err := room.Storage().Put("latest", frame.Data); err != nil {
//			return err
//		}
//		return room.Broadcast(frame) // sent once the write is on a quorum of disks
//	}
//
//	func main() {
//		roomd.Main(&roomd.Type{
//			Name: "chat",
//			New:  func(roomd.Object) (roomd.Handler, error) { return chat{}, nil },
//		})
//	}
//
// Clients connect to ws://GATEWAY/rooms/chat/ID, and a room exists from its first use.
//
// # Objects
//
// A room is a tree of objects: a root, and the children that it creates with
// [Object.EnsureChild]. Each has its own [Storage], alarm and instance (a [Handler]).
// The whole tree runs on one host and handles one event at a time, so handlers need
// no locks. Different rooms run in parallel.
//
// # Turns
//
// The handling of one event is a turn. Its writes to any objects, its changes to
// sockets and alarms, and its outgoing frames commit atomically, and no client sees a
// frame before that. A turn that fails has no effect.
//
// Each event commits once, but its handler may run again if a host fails before the
// commit. Effects on other systems therefore belong in a task: see [Object.StartTask].
//
// # Instances and handles
//
// Storage, children, sockets with their tags and attachments, and alarms survive
// hibernation, moves and host crashes. An instance does not: it is a cache, which
// [Type.New] rebuilds. [Object], [Socket] and [Storage] are handles that expire with
// their turn, so code that outlives a room's ownership cannot affect the room.
//
// Package [github.com/mabrook-studio/roomd/roomtest] tests a type without a cluster.
package roomd
