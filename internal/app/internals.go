package app

import "github.com/mabrook-studio/roomd/internal/protocol"

// Internals has the functions of package roomd that other packages of this module need, and that its API omits.
// That package sets them when it is initialized. The parameters have its types, which this package cannot import.
var Internals struct {
	// SendSharedParts is like SendParts of the roomd.Socket socket, for a []roomd.Part that many sockets get in one turn.
	// Once the turn is large, it sends the frame as a blob, whose data does not count against the turn's size.
	SendSharedParts func(socket, parts any) error
	// DescribeRoom returns the ID and the history of the room of the roomd.Object object, during its turn.
	DescribeRoom func(object any) (protocol.RoomID, protocol.RoomHistory)
}
