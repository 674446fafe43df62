package evidence

import (
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// profileDelayPerGoroutine spaces out the profiles of a process with many goroutines, because their cost grows with that number.
const profileDelayPerGoroutine = 200 * time.Microsecond

var (
	taskLabelPattern = regexp.MustCompile(`"` + taskLabel + `":"(\d+)"`)
	// These match the innermost function of a goroutine in the state of the same name.
	parkedPattern   = regexp.MustCompile(`^runtime\.(gopark|coroswitch)`)
	externalPattern = regexp.MustCompile(`^runtime\.(cgocall|notetsleepg|sigNoteSleep)|syscall\.`)
	// synchronizationPattern matches a function in which a goroutine can wait for another.
	synchronizationPattern = regexp.MustCompile(`^(internal/)?sync\.|^runtime\.(chanrecv|chansend|selectgo)`)
)

// goroutineState is what a goroutine's stack says about its need for a CPU.
type goroutineState uint8

const (
	// stateComputing is running or preempted in Go code.
	stateComputing goroutineState = iota
	// stateParked is blocked in Go, or has been woken and has not run since.
	stateParked
	// stateExternal is in a system call or in C code, where it may block or compute.
	stateExternal
)

// goroutineGroup describes the goroutines that have the same stack and labels.
type goroutineGroup struct {
	count int
	state goroutineState
	// isSynchronizing says that the goroutines are within an operation on a lock or a channel.
	isSynchronizing bool
	// room and task are the values of roomLabel and taskLabel, or empty.
	room protocol.RoomID
	task string
}

// computeProfileInterval returns the least time between two calls of listGoroutines for one purpose.
func computeProfileInterval(minInterval time.Duration) time.Duration {
	return max(minInterval, time.Duration(runtime.NumGoroutine())*profileDelayPerGoroutine)
}

// listGoroutines takes a goroutine profile, which briefly stops the world.
func listGoroutines() (groups []goroutineGroup) {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a Builder does not fail
	// Each task has its own labels, and thus its own entry, so many entries have the same stack.
	groupsByStack := map[string]goroutineGroup{}
	for line := range strings.Lines(profile.String()) {
		if labels, hasLabels := strings.CutPrefix(line, "# labels: "); hasLabels {
			group := &groups[len(groups)-1]
			group.room = findRoomLabel(labels)
			if label := taskLabelPattern.FindStringSubmatch(labels); label != nil {
				group.task = label[1]
			}
		} else if count, stack, isEntry := strings.Cut(line, " @ "); isEntry && line[0] != '#' {
			group, isKnown := groupsByStack[stack]
			if !isKnown {
				group = describeStack(strings.Fields(stack))
				groupsByStack[stack] = group
			}
			group.count, _ = strconv.Atoi(count)
			groups = append(groups, group)
		}
	}
	return groups
}

func describeStack(programCounters []string) goroutineGroup {
	return goroutineGroup{
		state: classifyStack(programCounters),
		isSynchronizing: slices.ContainsFunc(programCounters, func(text string) bool {
			return synchronizationPattern.MatchString(getFunctionName(text))
		}),
	}
}

// countComputing omits the goroutine that listed groups.
func countComputing(groups []goroutineGroup) (count int) {
	for _, group := range groups {
		if group.state == stateComputing {
			count += group.count
		}
	}
	return max(count-1, 0)
}

func getFunctionName(programCounter string) string {
	returnAddress, _ := strconv.ParseUint(programCounter, 0, 64)
	return runtime.FuncForPC(uintptr(returnAddress) - 1).Name()
}

func classifyStack(programCounters []string) (state goroutineState) {
	for index, text := range programCounters {
		switch function := getFunctionName(text); {
		case strings.HasPrefix(function, "runtime.mallocgc"): // An allocation that waits for the collector counts as computing.
			return stateComputing
		case index > 0:
		case parkedPattern.MatchString(function):
			state = stateParked
		case externalPattern.MatchString(function):
			state = stateExternal
		}
	}
	return state
}
