package monitor

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// exitCodeIndex is the index of exit_code among the fields of /proc/PID/stat that follow the name.
	exitCodeIndex = 49
	// exitStatusTimeout bounds the wait for the parent to reap a process. The failover waits meanwhile.
	exitStatusTimeout = 50 * time.Millisecond
)

// exitReader gets the exit status of a process that is not a child of this one.
//
// /proc has the status until the parent reaps the process. From then on a pidfd has it, but only since Linux 6.15.
type exitReader struct {
	pid int
	// pidfd is negative if it could not be opened. It stays open until this process ends.
	pidfd int
}

// newExitReader must be called while the process pid runs.
func newExitReader(pid int) exitReader {
	pidfd, _ := unix.PidfdOpen(pid, 0)
	return exitReader{pid: pid, pidfd: pidfd}
}

// readStatus must be called once the process has begun to exit.
func (r exitReader) readStatus() (_ syscall.WaitStatus, isKnown bool) {
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", r.pid))
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > exitCodeIndex {
			// The field is also zero if this process may not read it.
			if status, _ := strconv.Atoi(string(fields[exitCodeIndex])); status != 0 {
				return syscall.WaitStatus(status), true
			}
		}
		info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
		if unix.IoctlPidfdInfo(r.pidfd, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
			return syscall.WaitStatus(info.Exit_code), true
		}
		if err != nil || time.Since(start) >= exitStatusTimeout {
			return 0, false
		}
	}
}
