package env

// Cork announces the last writes before [Conn.Close], so that they share a packet with the end of the stream.
// Close must follow at once, because the kernel holds those bytes for up to 200 ms. Only Linux supports that.
func Cork(conn Conn) {
	if corker, ok := conn.(interface{ Cork() }); ok {
		corker.Cork()
	}
}
