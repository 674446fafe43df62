package evidence

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func getThreadID() int { return unix.Gettid() }

// isThreadBlockedInCall reports whether a thread of this process sleeps in a system call of a goroutine or of C code.
// It is false for a thread that Go's scheduler has put to sleep, because its goroutine may be computing on another.
func isThreadBlockedInCall(threadID int) bool {
	// The file has "running", or the call's number and arguments, the stack pointer and the program counter.
	content, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", threadID))
	fields := strings.Fields(string(content))
	if len(fields) < 2 {
		return false
	}
	programCounter, _ := strconv.ParseUint(fields[len(fields)-1], 0, 64)
	function := runtime.FuncForPC(uintptr(programCounter)).Name()
	return !strings.HasPrefix(function, "runtime.") && fields[0] != strconv.Itoa(unix.SYS_EPOLL_PWAIT)
}
