// Package engine runs the turns of one room: it calls the application's handlers, and turns what
// they do into the writes and outputs that the host commits. It implements [app.Application].
//
// Package roomd is its public face. It documents each exported name, forwards the methods of the
// handles, and converts the plain structs, whose fields must therefore be identical in both packages.
// The other exported names serve the packages of this module, which convert a handle to reach them:
// engine.Object(object).DescribeRoom(). Package apitest has the tests.
//
// A frame takes this path:
//
//	room.go          receives a batch of events from the host
//	dispatch.go      selects the handler of each event
//	turn.go          runs it as a transaction, and rolls it back if it fails
//	object_state.go  loads objects and constructs their instances
//	migration.go     gives an object the current schema, in a turn that migration_turn.go plans
//	storage.go       reads and writes the room's key cache, in the format of layout.go
//	broadcast.go     records the outputs, which the host sends after the commit
package engine
