package reactor

import "golang.org/x/sys/unix"

// unreadSizeRequest is the ioctl that returns the size of a socket's unread input.
const unreadSizeRequest = unix.SIOCINQ
