package localmode

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"
)

// maxXattr is the most that Linux lets an extended attribute hold.
const maxXattr = 64 << 10

// ReadACL returns the ACLXattr of the file or directory that a path leads to, or nil if it has none.
func ReadACL(path string) ([]byte, error) {
	var acl []byte
	size, err := unix.Getxattr(path, ACLXattr, nil)
	if err == nil {
		acl = make([]byte, maxXattr) // It may have grown since.
		size, err = unix.Getxattr(path, ACLXattr, acl)
	}
	switch {
	case errors.Is(err, unix.ENODATA), errors.Is(err, unix.ENOTSUP):
		return nil, nil
	case err != nil:
		return nil, &fs.PathError{Op: "getxattr", Path: path, Err: err}
	}
	return acl[:size], nil
}

// HasACL reports whether an entry has an ACL, or one that it passes on. It follows no symlink.
func HasACL(path string) bool {
	return slices.ContainsFunc([]string{ACLXattr, DefaultACLXattr}, func(name string) bool {
		size, err := unix.Lgetxattr(path, name, nil)
		return err == nil && size > 0
	})
}
