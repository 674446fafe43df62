package env

import "time"

// SegmentCounts counts the TCP segments with data that a connection has sent.
type SegmentCounts struct {
	// Sent includes retransmissions, and Lost counts those that were necessary.
	Sent, Lost uint32
}

// CountSegments returns the totals of conn, which wrap around, or zero if conn is not a TCP connection.
func CountSegments(conn Conn) SegmentCounts {
	if counter, ok := conn.(interface{ CountSegments() SegmentCounts }); ok {
		return counter.CountSegments()
	}
	return SegmentCounts{}
}

// TCPStatus says how far the peer's kernel has received what a connection's kernel has accepted.
type TCPStatus struct {
	WrittenBytes, AckedBytes uint64
	MinRoundTrip             time.Duration
	// UnresponsiveDuration is zero unless a retransmission timeout has expired
	// since the last acknowledgment. It is then the age of that acknowledgment.
	UnresponsiveDuration time.Duration
	// AwaitsRetransmission says that a segment has timed out and is still unacknowledged. That can outlast
	// UnresponsiveDuration, which the peer's data can reset. It says nothing about the other direction.
	AwaitsRetransmission bool
	// IsWindowClosed says that data waits although none is in flight, as when the peer does not read.
	IsWindowClosed bool
	// RetransmissionTimeout includes the exponential backoff.
	RetransmissionTimeout time.Duration
	// DataAge is the time since data last arrived in order.
	DataAge time.Duration
	// OutOfOrderCount counts the received segments that followed a gap.
	OutOfOrderCount uint32
}

// GetTCPStatus returns zero if conn is not an open TCP connection, and on macOS, which has no MinRoundTrip.
func GetTCPStatus(conn Conn) TCPStatus {
	if reporter, ok := conn.(interface{ GetTCPStatus() TCPStatus }); ok {
		return reporter.GetTCPStatus()
	}
	return TCPStatus{}
}
