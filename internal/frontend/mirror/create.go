package mirror

// This file makes local files and directories that are no more open than their sources.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

const exclusive = os.O_WRONLY | os.O_CREATE | os.O_EXCL

// localMode returns the mode of an entry of the tree as it counts for a local one of a group, in a directory.
// Whoever copies into a setgid directory asks for its group.
func (u user) localMode(source client.Info, gid uint32, dir fs.FileInfo) uint32 {
	mode := uint32(source.FileMode().Perm())
	if gid == u.groupOf(source) || dir.Mode()&fs.ModeSetgid != 0 && gid == statOf(dir).Gid {
		return mode
	}
	return localmode.InOtherGroup(mode)
}

// createFor makes the empty file temporary, which is to get the bytes of source and then the name.
func (u user) createFor(root *os.Root, temporary, name string, source client.Info) (*os.File, error) {
	dir, err := root.Stat(filepath.Dir(name))
	if err != nil {
		return nil, err
	}
	old, err := root.Lstat(name)
	if err != nil || !old.Mode().IsRegular() {
		return u.createNew(root, temporary, source, dir, func(mode fs.FileMode) (*os.File, error) {
			return root.OpenFile(temporary, exclusive, mode)
		})
	}
	acl, err := localmode.ReadACL(root.Name() + "/" + name)
	if err != nil {
		return nil, err
	}
	out, err := root.OpenFile(temporary, exclusive, 0o600)
	if err != nil {
		return nil, err
	}
	if err := u.takeOver(out, old, acl, source, dir); err != nil {
		return nil, errors.Join(err, out.Close())
	}
	return out, nil
}

// takeOver gives a private file the owner, group and ACL of the one that it is to replace, as far as the user may.
// The mode makes up for what it cannot give.
func (u user) takeOver(out *os.File, old fs.FileInfo, acl []byte, source client.Info, dir fs.FileInfo) error {
	group := statOf(old).Gid
	if group == u.gid && u.localMode(source, group, dir)&0o040 < source.Mode&0o040 {
		group = u.groupOf(source) // Nobody chose the user's own group, and it may not read the source.
	}
	gid, err := tryGroup(out, group)
	if err != nil {
		return err
	}
	sameGroup, limit := gid == group || gid == statOf(old).Gid, u.localMode(source, gid, dir)
	mode := localmode.WithoutACL(permOf(old), acl)
	if !sameGroup {
		mode = localmode.InOtherGroup(mode)
	}
	_ = unix.Fremovexattr(int(out.Fd()), localmode.ACLXattr) // The directory may have passed one on.
	// The users whom an ACL names count as others at the source.
	if len(acl) > 0 && sameGroup && limit&0o044 == 0o044 {
		if err := unix.Fsetxattr(int(out.Fd()), localmode.ACLXattr, acl, 0); err == nil {
			mode = permOf(old)
		}
	}
	_ = out.Chmod(fs.FileMode(modeOver(mode, limit, false))) // If the file system refuses, the file stays private.
	if gid != statOf(old).Gid {
		limit = localmode.InOtherGroup(limit) // The old owner counts as a member of the old file's group, and of no other.
	}
	if statOf(old).Uid == ownerOf(source) || limit&0o040 != 0 { // Any other could not read the source.
		_ = out.Chown(int(statOf(old).Uid), -1) // Only root may give a file away.
	}
	return nil
}

// createNew has create make a new file or directory. That gets the source's group if the group has rights of its own
// there, or else loses those rights.
func (u user) createNew(
	root *os.Root, name string, source client.Info, dir fs.FileInfo, create func(fs.FileMode) (*os.File, error),
) (*os.File, error) {
	wanted := source.FileMode().Perm()
	out, err := create(wanted)
	if err != nil || !localmode.GroupMatters(uint32(wanted)) {
		return out, err
	}
	made, err := out.Stat() // This tells what the umask and the directory give it.
	if err != nil {
		return nil, errors.Join(err, out.Close())
	}
	tooMuch := func(gid uint32) fs.FileMode { return made.Mode() & 0o077 &^ fs.FileMode(u.localMode(source, gid, dir)) }
	if tooMuch(statOf(made).Gid) == 0 {
		return out, nil
	}

	// A member of the wrong group may have opened it already, so it is made anew.
	if err := errors.Join(out.Close(), root.Remove(name)); err != nil {
		return nil, err
	}
	out, err = create(wanted & 0o700)
	if err != nil {
		return nil, err
	}
	gid, err := tryGroup(out, u.groupOf(source))
	if err != nil {
		return nil, errors.Join(err, out.Close())
	}
	_ = out.Chmod(made.Mode() &^ tooMuch(gid)) // If the file system refuses, it stays private.
	return out, nil
}

// tryGroup gives a file a group if the user may, and returns the group that it then has.
func tryGroup(file *os.File, gid uint32) (uint32, error) {
	_ = file.Chown(-1, int(gid))
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return statOf(info).Gid, nil
}

// createDir makes a directory like one of the tree. It stays writable by its owner, who has yet to fill it.
func (u user) createDir(root *os.Root, name string, source client.Info) error {
	dir, err := root.Stat(filepath.Dir(name))
	if err != nil {
		return err
	}
	made, err := u.createNew(root, name, source, dir, func(mode fs.FileMode) (*os.File, error) {
		if err := root.Mkdir(name, mode|0o700); err != nil {
			return nil, err
		}
		return root.Open(name)
	})
	if errors.Is(err, fs.ErrExist) {
		return root.MkdirAll(name, 0o700) // This fails unless it is a directory that is there.
	}
	if err != nil {
		return err
	}
	return made.Close()
}
