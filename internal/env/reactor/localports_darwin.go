package reactor

import "syscall"

func useAllLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }
