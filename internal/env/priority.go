package env

// Priority ranks a connection above those of clients.
type Priority uint8

// Each priority includes the effect of PriorityLink.
const (
	// PriorityLink makes a loop serve the connection in every iteration, however many others are ready.
	PriorityLink Priority = iota
	// PriorityPrompt is for input that its sender has already batched. It need not wait for the loop's period.
	PriorityPrompt
	// PriorityControl lets its packets pass others in the machine's transmit queue, on Linux.
	PriorityControl
)

// SetPriority does nothing unless conn is an open TCP connection.
func SetPriority(conn Conn, priority Priority) {
	if setter, ok := conn.(interface{ SetPriority(Priority) }); ok {
		setter.SetPriority(priority)
	}
}
