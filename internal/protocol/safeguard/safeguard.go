// Package safeguard lets tests remove one safety mechanism at a time, to show
// that the checkers detect its absence.
//
// Only a build with the tag roomd_unsafe can remove one. In every other build
// [IsRemoved] is constant false, and the compiler deletes the branch.
package safeguard

// Name identifies a safety mechanism. The package that implements a mechanism
// declares its name, unless the name is listed here.
type Name string

// The principal safeguard of each promise.
const (
	Fsync           Name = "fsync"            // P1: the log is synced before an acknowledgment
	StoreEpochCheck Name = "store-epoch"      // P1: the store refuses a superseded epoch
	OutputGate      Name = "output-gate"      // P1: output waits for its commit
	Deduplication   Name = "deduplication"    // P2: the host drops replayed events
	InputReplay     Name = "input-replay"     // P2: the gateway resends uncommitted events
	OutboxReplay    Name = "outbox-replay"    // P2: a new owner resends committed output
	GatewayFencing  Name = "gateway-fencing"  // P3: the gateway refuses output of an old owner
	ChildOwnership  Name = "child-ownership"  // P4: a child is dropped with its root
	HandoffDeadline Name = "handoff-deadline" // P5: sockets close after a 2-second pause
	ReplicaRecovery Name = "replica-recovery" // P6: a restarted replica consults its peers first
)

// These protect P2 while a socket moves between gateways.
const (
	TransferOrder    Name = "transfer-order"    // the old gateway's last message follows the socket's queued output
	TransferPresence Name = "transfer-presence" // the new gateway omits the presence values that the client has
)

// MessageDeduplication makes a message between rooms take effect once: its receiver skips one that its receipt covers.
const MessageDeduplication Name = "message-deduplication"

// LineageCheck protects P6: peers and controllers replace their tokens when a copy of a store's disk runs elsewhere.
const LineageCheck Name = "lineage-token"
