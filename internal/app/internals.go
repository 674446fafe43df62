package app

import "github.com/mabrook-studio/roomd/internal/protocol"

// Internals has the functions of package roomd that other packages of this module need, and that its API omits.
// That package sets them when it is initialized. The parameters have its types, which this package cannot import.
var Internals struct {
	// SendSharedParts is like SendParts of the roomd.Socket socket, for a []roomd.Part that many sockets get in one turn.
	// If the frame does not fit in the turn's size, it is sent as a blob, whose data does not count.
	SendSharedParts func(socket, parts any) error
	// WriteAsMigration calls write during the turn of the roomd.Object object. Full storage accepts its puts like those of Migrate.
	// They can also exceed the room's MaxStorageSize.
	WriteAsMigration func(object any, write func() error) error
	// DescribeRoom returns the ID and the history of the room of the roomd.Object object, during its turn.
	DescribeRoom func(object any) (protocol.RoomID, protocol.RoomHistory)
	// EnableDeletionRecords makes the rooms that can have an object of the *roomd.Type definition record their deletions.
	EnableDeletionRecords func(definition any)
	// DiscardRepetitions replaces the relay of the roomd.Socket socket with one whose [protocol.Relay.Repetition] is pattern, for the presence with tag.
	DiscardRepetitions func(socket any, pattern []string, tag string) error
	// FindDeletionTime returns the Unix milliseconds of the last recorded deletion that covers the path of the roomd.Object object, or zero.
	FindDeletionTime func(object any) int64
}
