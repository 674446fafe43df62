package hugepages

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These constants and structures are those of linux/fs.h, since Linux 6.7.
const (
	pagemapScan = 0xc0606610

	pageIsFile    = 1 << 2
	pageIsPresent = 1 << 3
	pageIsZero    = 1 << 5
	pageIsHuge    = 1 << 6
)

type scanArguments struct {
	size, _, start, end, walkEnd                 uint64
	regions                                      *pageRegion
	regionCount, maxPageCount                    uint64
	invertedCategories, requiredCategories, _, _ uint64
}

type pageRegion struct {
	addressRange
	_ uint64
}

const (
	settingsDirectory = "/sys/kernel/mm/transparent_hugepage/"
	// maxAddress is the end of the address space that x86-64 gives a process by default.
	maxAddress = 1<<47 - 4096
	// maxScannedPages bounds how long one system call holds the lock of the address space.
	maxScannedPages = 16 << 10
)

// Run collapses blocks until ctx ends. It fails if the kernel is older than 6.7, or if its
// transparent huge pages are disabled or have another size than 2 MiB.
func Run(ctx context.Context) error {
	mode, modeErr := os.ReadFile(settingsDirectory + "enabled")
	size, sizeErr := os.ReadFile(settingsDirectory + "hpage_pmd_size")
	if err := errors.Join(modeErr, sizeErr); err != nil {
		return err
	}
	// MADV_COLLAPSE itself ignores the mode.
	if strings.Contains(string(mode), "[never]") || string(size) != "2097152\n" {
		return errors.New("transparent huge pages are disabled, or their size is not 2 MiB")
	}
	return runScans(ctx, linuxProcess{})
}

type linuxProcess struct{}

func (linuxProcess) getCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime)
	return time.Duration(cpuTime.Nano())
}

func (linuxProcess) listSmallPages() (ranges []addressRange, err error) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil, err
	}
	defer pagemap.Close()
	const excluded = pageIsFile | pageIsZero | pageIsHuge
	regions := make([]pageRegion, 512)
	arguments := scanArguments{
		end: maxAddress, regions: &regions[0], regionCount: uint64(len(regions)), maxPageCount: maxScannedPages,
		invertedCategories: excluded, requiredCategories: excluded | pageIsPresent,
	}
	arguments.size = uint64(unsafe.Sizeof(arguments))
	for ; arguments.start < maxAddress; arguments.start = arguments.walkEnd {
		count, _, errno := unix.Syscall(unix.SYS_IOCTL, pagemap.Fd(), pagemapScan, uintptr(unsafe.Pointer(&arguments)))
		if errno != 0 {
			return nil, os.NewSyscallError("ioctl PAGEMAP_SCAN", errno)
		}
		for _, region := range regions[:count] {
			ranges = append(ranges, region.addressRange)
		}
	}
	return ranges, nil
}

func (linuxProcess) collapseBlock(address uint64) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, uintptr(address), blockSize, unix.MADV_COLLAPSE); errno != 0 {
		return os.NewSyscallError("madvise MADV_COLLAPSE", errno)
	}
	return nil
}
