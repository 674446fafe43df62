package quickjs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runSource(t *testing.T, limits Limits, function Function, source string) (*VM, error) {
	vm := New(&limits, map[string]Function{"call": function})
	t.Cleanup(vm.Close)
	bytecode, err := vm.Compile("test", source)
	require.NoError(t, err)
	vm.RenewLimits()
	return vm, vm.Run(bytecode)
}

// By itself, the engine would check the limit only after thousands of calls.
func TestLoopOfSlowCallsEndsAtTheTimeLimit(t *testing.T) {
	const callDuration, timeout = 5 * time.Millisecond, 100 * time.Millisecond
	var callCount int
	compute := func(Args) (any, error) {
		for startTime := ReadClock(); ReadClock()-startTime < callDuration; {
		}
		callCount++
		return true, nil
	}
	_, err := runSource(t, Limits{timeout, 1 << 30}, compute, `for (;;) __roomd.call()`)
	require.ErrorIs(t, err, ErrTimeout)
	require.Less(t, callCount, 1000)
}

// A sleep stands for a wait for a CPU.
func TestTimeWithoutACPUDoesNotCount(t *testing.T) {
	sleep := func(Args) (any, error) {
		time.Sleep(25 * time.Millisecond)
		return true, nil
	}
	_, err := runSource(t, Limits{200 * time.Millisecond, 1 << 30}, sleep, `for (let i = 0; i < 16; i++) __roomd.call()`)
	require.NoError(t, err)
}

func TestTimeLimitAppliesToTheSumOfShortCalls(t *testing.T) {
	vm, err := runSource(t, Limits{100 * time.Millisecond, 1 << 30}, nil, `__roomd.work = () => { for (let i = 0; i < 1000; i++); }`)
	for count := 0; err == nil && count < 1e6; count++ {
		_, err = vm.Call("work")
	}
	require.ErrorIs(t, err, ErrTimeout)
}
