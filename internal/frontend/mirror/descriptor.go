package mirror

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
)

// maxLinks is how many symlinks Linux follows in one name.
const maxLinks = 40

var descriptorDir = regexp.MustCompile(`^(/dev|/proc/\d+(/task/\d+)?)/fd$`)

// IsOwnDescriptor reports whether a local name stands for a file that this process has open.
func IsOwnDescriptor(name string) bool {
	dir, _, ok := descriptorOf(name)
	if !ok {
		return false
	}
	own, err := filepath.EvalSymlinks("/dev/fd")
	return err != nil || strings.HasPrefix(dir, filepath.Dir(own)+"/")
}

// descriptorOf reports whether a name, such as /dev/stderr or /dev/fd/3, stands for an open file.
// To replace that file would lose what it has, and leave its holder with one that has no name.
func descriptorOf(name string) (dir string, number int, ok bool) {
	if wd, err := os.Getwd(); err == nil && !filepath.IsAbs(name) {
		name = wd + "/" + name // To clean it would misread a ".." after a link.
	}
	for range maxLinks {
		parent, base := filepath.Split(name)
		dir, err := filepath.EvalSymlinks(parent)
		if err != nil {
			break
		}
		if number, err := strconv.Atoi(base); err == nil && descriptorDir.MatchString(dir) {
			return dir, number, true
		}
		name, err = os.Readlink(name)
		if err != nil {
			break
		}
		if !filepath.IsAbs(name) {
			name = dir + "/" + name
		}
	}
	return "", 0, false
}

// duplicate shares a descriptor's position, so what its holder writes next comes after what is written here.
func duplicate(dir string, number int) (*os.File, error) {
	own, err := filepath.EvalSymlinks("/dev/fd")
	if err != nil {
		return nil, err
	}
	if dir != own {
		return nil, errors.New("it is a file that another process has open")
	}
	fd, err := syscall.Dup(number)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), filepath.Join("/dev/fd", strconv.Itoa(number))), nil
}
