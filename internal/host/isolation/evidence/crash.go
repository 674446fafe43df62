package evidence

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var enableTracebackLabels = sync.OnceValue(func() error {
	return os.Setenv("GODEBUG", strings.TrimPrefix(os.Getenv("GODEBUG")+",tracebacklabels=1", ","))
})

// SetCrashOutput makes a crash of this process write the input of [ReadCrash] to output, and closes output.
func SetCrashOutput(output *os.File) error {
	return errors.Join(enableTracebackLabels(), debug.SetCrashOutput(output, debug.CrashOptions{}), output.Close())
}

// Crash summarizes the crash report of a Go process.
type Crash struct {
	// Room is the room whose goroutine crashed, if any.
	Room protocol.RoomID
	// Cause is a short text such as "stack overflow in main.parse". It is empty if there was no report.
	Cause string
}

// The causes of a report that an operator or a supervisor has requested.
const (
	quitCause  = "SIGQUIT"
	abortCause = "SIGABRT"
)

// killSignalCode ends the second line of a report if kill(2) sent the signal. On Linux, abort(3) has another code.
const killSignalCode = " sigcode=0"

// IsUnattributed reports whether code has crashed the process on a goroutine without a room's label.
func (c Crash) IsUnattributed() bool {
	return c.Room == "" && c.Cause != "" && c.Cause != quitCause && c.Cause != abortCause
}

var (
	roomLabelPattern = regexp.MustCompile(`"` + roomLabel + `": ?("(?:[^"\\]|\\.)*")`)
	callPattern      = regexp.MustCompile(`^(\S+)\([^(]*\)$`)
	runtimePattern   = regexp.MustCompile(`^(runtime[./]|internal/|panic$)`)
)

// ReadCrash reads a crash report as far as the first function outside the runtime on
// the first goroutine, which is the one that crashed.
func ReadCrash(report io.Reader) (crash Crash) {
	hasGoroutine := false
	for reader := bufio.NewReader(report); ; {
		line, err := readLineStart(reader)
		switch call := callPattern.FindStringSubmatch(line); {
		case err != nil || hasGoroutine && line == "":
			return crash
		case hasGoroutine:
			if call != nil && !runtimePattern.MatchString(call[1]) {
				crash.Cause += fmt.Sprintf(" in %.100s", call[1][strings.LastIndex(call[1], "/")+1:])
				return crash
			}
		case strings.HasPrefix(line, quitCause):
			return Crash{Cause: quitCause} // the first goroutine is whichever the signal interrupted
		case strings.HasPrefix(crash.Cause, abortCause) && strings.HasSuffix(line, killSignalCode):
			return Crash{Cause: abortCause}
		case strings.HasPrefix(line, "runtime.newstack("):
			crash.Cause = "stack overflow"
		case strings.HasPrefix(line, "panic: "), strings.HasPrefix(line, "fatal error: "), strings.HasPrefix(line, "SIG"):
			crash.Cause = cmp.Or(crash.Cause, fmt.Sprintf("%.100s", line))
		case strings.HasPrefix(line, "goroutine ") && !strings.HasPrefix(line, "goroutine 0 "):
			hasGoroutine, crash.Cause = true, cmp.Or(crash.Cause, "fatal error")
			crash.Room = findRoomLabel(line)
		}
	}
}

// findRoomLabel takes the labels of a goroutine in a crash report or a profile.
func findRoomLabel(text string) protocol.RoomID {
	label := roomLabelPattern.FindStringSubmatch(text)
	if label == nil {
		return ""
	}
	room, _ := strconv.Unquote(label[1])
	return protocol.RoomID(room)
}

// readLineStart discards what does not fit reader's buffer. The runtime indents every further line of a panic's
// value, which can be a client's text, so only the start of a line is certain to be the runtime's own.
func readLineStart(reader *bufio.Reader) (string, error) {
	data, isPrefix, err := reader.ReadLine()
	line := string(data)
	for isPrefix && err == nil {
		_, isPrefix, err = reader.ReadLine()
	}
	return line, err
}
