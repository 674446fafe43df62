package env

// SetLinearRetransmission makes TCP repeat a lost segment of conn at equal intervals, six times, before it doubles them.
// That applies while fewer than four segments are in flight. It does nothing unless conn is an open TCP connection on Linux.
func SetLinearRetransmission(conn Conn) {
	if setter, ok := conn.(interface{ SetLinearRetransmission() }); ok {
		setter.SetLinearRetransmission()
	}
}
