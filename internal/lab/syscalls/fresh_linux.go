package syscalls

import "golang.org/x/sys/unix"

// pathOnly opens a path without sending the mount anything but its lookups.
const pathOnly = unix.O_PATH
