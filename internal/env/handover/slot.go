package handover

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// currentSlotName is the file with the index of the last process that has committed.
const currentSlotName = "current-slot"

// slot distinguishes the processes that share a directory. Each holds the lock of one file until it exits.
type slot struct {
	directory string
	index     int
	file      *os.File
}

// lockSlot prefers the slot of the last owner, so that a restart after a crash keeps its identity. Otherwise it takes the lowest.
func lockSlot(directory string) (*slot, error) {
	content, _ := os.ReadFile(filepath.Join(directory, currentSlotName))
	currentIndex, _ := strconv.ParseUint(string(content), 10, 16)
	s, err := tryLockSlot(directory, int(currentIndex))
	for index := 0; errors.Is(err, syscall.EWOULDBLOCK); index++ {
		s, err = tryLockSlot(directory, index)
	}
	return s, err
}

func tryLockSlot(directory string, index int) (*slot, error) {
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("slot-%d.lock", index)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &slot{directory: directory, index: index, file: file}, nil
}

func (s *slot) markCurrent() error {
	return os.WriteFile(filepath.Join(s.directory, currentSlotName), []byte(strconv.Itoa(s.index)), 0o600)
}
