package mirror

// This file keeps a sync from showing new bytes to anybody who could not read them at their source.
//
// It takes rights away from the caller's own entries. Another user's entry stays as it is unless its bytes are
// replaced. Where a directory thus stays more open than its source, what is copied into it is shut instead.

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// modes are those of a pair whose sides have the same content.
type modes struct {
	old, next uint32 // The destination has the one, and is to have the other.
	source    uint32
	gid       uint32 // The destination is to have this group.
	sourceGID uint32 // This is the source's group, or the one that stands for it.
}

func (s *syncing) modesOf(p pair) (modes, error) {
	stat := statOf(p.local)
	m := modes{old: uint32(stat.Mode) & 0o7777, source: p.tree.Mode} //nolint:unconvert // It has 16 bits on macOS.
	m.gid, m.sourceGID = stat.Gid, s.user.groupOf(p.tree)
	var excused uint32
	if s.up {
		local, err := withoutACL(filepath.Join(s.local, p.name), p.local)
		if errors.Is(err, fs.ErrNotExist) {
			local, err = p.local, nil
		}
		if err != nil {
			return m, err
		}
		m = modes{old: p.tree.Mode, source: m.old&^0o777 | permOf(local)}
		m.gid, m.sourceGID = s.user.groupOf(p.tree), stat.Gid
		if stat.Gid == s.user.gid && p.tree.Mode&syscall.S_ISGID != 0 {
			m.sourceGID = m.gid // See groupStandsFor.
		}
		excused = shutByUmask()
	}
	m.next = m.old
	switch {
	case !s.mayChmod(p, m):
	case s.up && p.fetched:
		m.next = modeOfEdit(p.tree, m.source)
	default:
		m.next = modeOver(m.old, m.source|excused&m.old, p.tree.IsDir())
	}
	if s.takesSourcesGroup(p, m) {
		m.gid = m.sourceGID
		m.next &= localmode.InOtherGroup(m.old)
	}
	return m, nil
}

// takesSourcesGroup reports whether a local directory that was open to all is being left to a group that nobody chose.
func (s *syncing) takesSourcesGroup(p pair, m modes) bool {
	return !s.up && p.tree.IsDir() && m.old&0o011 == 0o011 && m.next&0o011 == 0o010 &&
		m.gid == s.user.gid && m.gid != m.sourceGID && m.old&syscall.S_ISGID == 0 && s.user.mayGive(m.sourceGID)
}

// shutByUmask returns all the rights of those who can read nothing that the user fetches. To lack them is no sign of a chmod.
func shutByUmask() uint32 { return currentUmask() & 0o044 >> 2 * 7 }

// mayChmod reports whether the destination's mode is the caller's to change. Root acts for one who owns both sides.
// The root, and a top such as /tmp or a group's shared directory, are there for others too.
func (s *syncing) mayChmod(p pair, m modes) bool {
	const shared = syscall.S_ISGID | syscall.S_ISVTX
	if p.tree.Kind == api.Kind_SYMLINK || s.destination(p.name) == "/" || p.name == "" && m.old&^m.source&shared != 0 {
		return false
	}
	owner, sourcesOwner := statOf(p.local).Uid, ownerOf(p.tree)
	if s.up {
		owner, sourcesOwner = sourcesOwner, owner
	}
	return owner == s.user.uid || s.user.uid == 0 && owner == sourcesOwner
}

// ruleFor returns what makes the copy of a local file no more open than that is, at the tree's side of a pair.
func (s *syncing) ruleFor(p pair) modeRule {
	return func(local fs.FileInfo, m *client.Metadata) {
		shut := s.shutInTree(p, p.shields.all)
		m.Defaults.Mode = new(m.Defaults.GetMode() &^ shut)
		if !p.replacesFile() {
			return
		}
		stat, source := statOf(local), permOf(local)
		if p.fetched && p.shields.changed.Shuts == 0 && stat.Mode == statOf(p.local).Mode {
			m.Attrs = nil
			setMode(m, modeOfEdit(p.tree, source), p.tree.Mode)
			return
		}
		anothers := ownerOf(p.tree) != stat.Uid && ownerOf(p.tree) != s.user.uid
		if anothers && s.isShared(p) {
			source |= shutByUmask() & p.tree.Mode
		}
		if anothers && stat.Uid == s.user.uid {
			shut = s.shutInTree(p, p.shields.chosen)
		}
		source &^= shut
		inOldGroup := source // The old owner counts as a member of the old file's group, and of no other.
		if !s.groupStandsFor(p, stat.Gid) {
			inOldGroup = localmode.InOtherGroup(source)
		}
		if m.Attrs[api.GIDAttr] == nil {
			source = inOldGroup
		}
		if anothers && inOldGroup&0o040 == 0 && m.Attrs[api.UIDAttr] == nil && !s.actsForOwner(p) {
			m.Attrs[api.UIDAttr] = strconv.AppendUint(nil, uint64(s.user.uid), 10)
		}
		setMode(m, modeOver(p.tree.Mode, source, false), p.tree.Mode)
	}
}

// setMode sets none if it is the listed one, so that a chmod since the listing stands.
func setMode(m *client.Metadata, mode, listed uint32) {
	if mode != listed {
		m.Mode = new(mode &^ (syscall.S_ISUID | syscall.S_ISGID))
	}
}

// isShared reports whether the tree's side of a pair is there for the caller to edit: by its mode, or by its directory.
func (s *syncing) isShared(p pair) bool {
	write := uint32(0o002)
	if s.user.mayGive(s.user.groupOf(p.tree)) {
		write = 0o020
	}
	return s.user.uid == 0 || p.tree.Mode&write != 0 || p.parent.tree.Mode&syscall.S_ISGID != 0
}

// groupStandsFor reports whether the group of the tree's side of a pair may have the rights of a local one.
// Whoever copies into a setgid directory asks for its group in place of their own. So does one who edits a file that
// she has shared with a group, or a file of a group of hers that the group may write.
// If all may read it on both sides, only the record of a fetch can show that she has shut its directory on purpose.
func (s *syncing) groupStandsFor(p pair, local uint32) bool {
	gid, dir := s.user.groupOf(p.tree), p.parent.tree
	switch {
	case gid == local:
		return true
	case local != s.user.gid:
		return false
	case dir.Mode&syscall.S_ISGID != 0 && gid == s.user.groupOf(dir):
		return true
	case ownerOf(p.tree) == s.user.uid && localmode.GroupMatters(p.tree.Mode):
		return true
	}
	shared := p.tree.Mode&0o022 == 0o020 || p.tree.Mode&permOf(p.local)&0o044 == 0o044 && s.fetches.none()
	return shared && slices.Contains(s.user.groups, int(gid))
}

// actsForOwner reports whether root replaces a user's private file in that user's directory, from a copy that is root's
// as a whole. All that root fetches is such a copy.
func (s *syncing) actsForOwner(p pair) bool {
	return s.user.uid == 0 && statOf(p.parent.local).Uid == 0 &&
		p.tree.Mode&0o077 == 0 && ownerOf(p.tree) == ownerOf(p.parent.tree)
}

// chmodLocally changes the mode and group of an entry of the caller's, unless its disk has no modes.
func (s *syncing) chmodLocally(p pair, m modes) error {
	root, err := os.OpenRoot(s.local)
	if err != nil {
		return err
	}
	defer root.Close()
	name, mode := cmp.Or(p.name, "."), m.next
	if m.gid != statOf(p.local).Gid {
		if err := root.Lchown(name, -1, int(m.gid)); err != nil {
			mode = localmode.InOtherGroup(mode)
		}
	}
	err = root.Chmod(name, narrowed{p.local, mode & 0o777}.Mode())
	if errors.Is(err, syscall.EPERM) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
