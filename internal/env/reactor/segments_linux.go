package reactor

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// readTCPInfo returns zeros unless c is open. Every link calls it five times per second, so the
// system call is raw: any other kind wakes the runtime's monitor thread.
func (c *conn) readTCPInfo() (info unix.TCPInfo) {
	c.flushBatchedSend()
	if c.state == stateOpen {
		size := uint32(unix.SizeofTCPInfo)
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	}
	return info
}

// GetTCPStatus implements [env.GetTCPStatus].
func (c *conn) GetTCPStatus() env.TCPStatus { return convertTCPInfo(new(c.readTCPInfo())) }

func convertTCPInfo(info *unix.TCPInfo) env.TCPStatus {
	status := env.TCPStatus{
		WrittenBytes: info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes),
		AckedBytes:   info.Bytes_acked,
		MinRoundTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, // Min_rtt is MaxUint32 before the first sample
		DataAge:      time.Duration(info.Last_data_recv) * time.Millisecond,

		AwaitsRetransmission:  info.Backoff > 0 && info.Unacked > 0,
		IsWindowClosed:        info.Notsent_bytes > 0 && info.Unacked == 0,
		RetransmissionTimeout: time.Duration(info.Rto) * time.Microsecond,
		OutOfOrderCount:       info.Rcv_ooopack,
	}
	// A peer that does not read still answers each probe of its closed window.
	if info.Retransmits > 0 || info.Probes > 1 {
		status.UnresponsiveDuration = time.Duration(info.Last_ack_recv) * time.Millisecond
	}
	return status
}

// CountSegments implements [env.CountSegments].
func (c *conn) CountSegments() env.SegmentCounts {
	info := c.readTCPInfo()
	// A delayed acknowledgment causes retransmissions too, which the receiver reports as duplicates.
	return env.SegmentCounts{Sent: info.Data_segs_out, Lost: info.Total_retrans - info.Dsack_dups}
}
