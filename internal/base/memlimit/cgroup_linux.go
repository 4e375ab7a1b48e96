package memlimit

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Available returns the bytes of memory that the machine has, and the limit of this process's cgroup.
// Each is 0 if it is unknown, or if there is none.
func Available() (machine, cgroup int64) {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) == nil {
		machine = int64(info.Totalram) * int64(info.Unit)
	}
	return machine, cgroupLimit(os.DirFS("/"))
}

// cgroupLimit returns the lowest limit on the memory of this process's cgroup and those above it, or 0 for none.
// A container may have its own cgroup mounted as the top one, so those that are missing are passed over.
func cgroupLimit(root fs.FS) (lowest int64) {
	const unlimited = 1 << 60 // Version 1 shows a huge number where version 2 says "max".
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		var mount string
		var files []string
		switch {
		case len(fields) < 3:
			continue
		case fields[1] == "":
			mount, files = "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			mount, files = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		}
		for dir, last := path.Clean("/"+fields[2]), ""; dir != last; dir, last = path.Dir(dir), dir {
			for _, file := range files {
				text, _ := fs.ReadFile(root, path.Join(mount, dir, file))
				limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
				if err == nil && limit < unlimited && (lowest == 0 || limit < lowest) {
					lowest = limit
				}
			}
		}
	}
	return lowest
}
