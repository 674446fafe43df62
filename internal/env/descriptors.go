package env

// DescriptorReserve keeps the connections of a [Listener] from taking the last file descriptors of the process.
// Its functions run on the listener's loop.
type DescriptorReserve struct {
	// GetSize returns how many descriptors to keep for other uses, whether those are open or not.
	// availableCount is the
	// process's limit, less the descriptors that were open when the reserve was applied.
	GetSize func(availableCount int) int
	// OnRefusal is called for each connection that was reset for lack of descriptors.
	OnRefusal func(limit, reserveSize int)
}

// ReserveDescriptors applies reserve to listener. It has no effect in virtual time, which has no descriptors.
func ReserveDescriptors(listener Listener, reserve DescriptorReserve) {
	if reserver, ok := listener.(interface{ ReserveDescriptors(DescriptorReserve) }); ok {
		reserver.ReserveDescriptors(reserve)
	}
}
