package reactor

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func TestReservedCPUExcludesOtherThreadsUntilItIsReleased(t *testing.T) {
	if maxReservedCPUs <= 0 {
		t.Skip("the process has no CPU to reserve")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threads := listThreads()
	listUnrestrictedThreads := func() []int {
		return slicesx.Filter(threads, func(thread int) bool {
			var cpus unix.CPUSet
			require.NoError(t, unix.SchedGetaffinity(thread, &cpus))
			return cpus.Count() == runtime.NumCPU()
		})
	}
	runOnReservedCPU(func() { require.Equal(t, []int{unix.Gettid()}, listUnrestrictedThreads()) })
	require.Equal(t, threads, listUnrestrictedThreads())
	runOnReservedCPU(func() {
		cancelReservations()
		require.Equal(t, threads, listUnrestrictedThreads())
	})
}

func TestChildProcessInheritsNoReservation(t *testing.T) {
	checkChildProcess := func() {
		command := exec.CommandContext(t.Context(), "nproc")
		command.Env = []string{} // nproc reads OMP_NUM_THREADS
		output, err := command.Output()
		assert.NoError(t, err)
		assert.Equal(t, strconv.Itoa(runtime.NumCPU()), strings.TrimSpace(string(output)))
	}
	runtime.LockOSThread() // so the goroutine below runs on a restricted thread
	defer runtime.UnlockOSThread()
	runOnReservedCPU(checkChildProcess)
	runOnReservedCPU(func() {
		var group sync.WaitGroup
		group.Go(checkChildProcess)
		group.Wait()
	})
}

func TestReservationsKeepALaterTaskset(t *testing.T) {
	if maxReservedCPUs <= 0 {
		t.Skip("the process has no CPU to reserve")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getCPUs := func(thread int) (cpus unix.CPUSet) {
		require.NoError(t, unix.SchedGetaffinity(thread, &cpus))
		return cpus
	}
	// This is what "taskset --all-tasks --pid" does.
	setAllThreads := func(cpus unix.CPUSet) {
		entries, err := os.ReadDir("/proc/self/task")
		require.NoError(t, err)
		for _, entry := range entries {
			thread, _ := strconv.Atoi(entry.Name())
			_ = unix.SchedSetaffinity(thread, &cpus) // The thread may have ended.
		}
	}
	requireCPUs := func(expected unix.CPUSet) {
		t.Helper()
		runOnReservedCPU(func() {})
		require.Equal(t, expected, getCPUs(os.Getpid()))
		require.Equal(t, expected, getCPUs(unix.Gettid()))
	}
	runOnReservedCPU(func() {})
	initial := getCPUs(unix.Gettid())
	defer setAllThreads(initial)
	reduced := initial
	runOnReservedCPU(func() {
		// The other threads have exactly this affinity already, because of the reservation.
		reservations.mutex.Lock()
		defer reservations.mutex.Unlock()
		for cpu := range reservations.threadByCPU {
			reduced.Clear(cpu)
		}
		setAllThreads(reduced)
	})
	requireCPUs(reduced)
	setAllThreads(initial)
	requireCPUs(initial)
}
