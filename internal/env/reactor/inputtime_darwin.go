package reactor

// unreadSizeRequest is the ioctl that returns the size of a socket's unread input.
const unreadSizeRequest = 0x4004667f // FIONREAD, which package unix lacks on macOS
