package diskcache

import "syscall"

const direct = syscall.O_DIRECT
