package monitor

import "syscall"

// exitReader knows no exit status on macOS.
type exitReader struct{}

func newExitReader(int) exitReader { return exitReader{} }

func (exitReader) readStatus() (_ syscall.WaitStatus, isKnown bool) { return 0, false }
