package mirror

// This file works out whom a copy must be shut to, because its directories let in somebody whom its source's keep out.

import (
	"maps"
	"strconv"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// shieldWithin returns the shield for copies into a directory, given that for the one that holds it.
// They need none if the directory itself keeps out all who cannot reach the source.
func shieldWithin(s localmode.Shield, m modes) localmode.Shield {
	if m.gid != m.sourceGID || m.next&^m.source&0o011 != 0 {
		s = s.And(localmode.ShieldOf(m.source, m.sourceGID))
	}
	if m.next&0o011&s.ShutIn(m.gid) == 0 {
		return localmode.Shield{}
	}
	return s
}

// shields are those for the entries of one directory.
type shields struct {
	all localmode.Shield
	// This leaves out the top. The mode of that says nothing about a file that replaces another, since mktemp shuts it too.
	beneathTop localmode.Shield
	dir        modes
}

func (s shields) within(dir pair, m modes) shields {
	s.all, s.dir = shieldWithin(s.all, m), m
	if dir.name != "" {
		s.beneathTop = shieldWithin(s.beneathTop, m)
	}
	return s
}

// groupInTree returns the group that the copy of the local side of a pair will have.
func (s *syncing) groupInTree(p pair) uint32 {
	m, dir := s.user.preservedIn(p.parent.local, s.described(p)), p.parent.tree
	switch {
	case m.Attrs[api.GIDAttr] != nil:
		return statOf(p.local).Gid
	case p.replacesFile():
		return s.user.groupOf(p.tree)
	case m.Defaults.GetChosenGroup() && localmode.Restricts(m.Defaults.GetMode()):
		return m.Defaults.GetGid()
	case dir.GetMode()&syscall.S_ISGID != 0, m.Defaults.Gid == nil:
		return s.user.groupOf(dir)
	}
	return m.Defaults.GetGid()
}

// shutInTree returns the rights that a shield takes from the copy of the local side of a pair.
func (s *syncing) shutInTree(p pair, by localmode.Shield) uint32 {
	if by.Shuts == 0 {
		return 0
	}
	if p.replacesFile() && s.groupStandsFor(p, by.GID) {
		by.GID = s.user.groupOf(p.tree)
	}
	return by.ShutIn(s.groupInTree(p))
}

// shieldSource makes the tree's side of a pair say by its own mode and group who may read its local copy.
func (s *syncing) shieldSource(p pair) {
	by := p.shields.all
	if by.Shuts == 0 {
		return
	}
	if dir := p.shields.dir; dir.next&syscall.S_ISGID != 0 && dir.gid != by.GID {
		by = localmode.OwnerOnly
	}
	if by != localmode.OwnerOnly && s.user.groupOf(p.tree) != by.GID {
		attrs := map[string][]byte{}
		maps.Copy(attrs, p.tree.Attrs)
		attrs[api.GIDAttr] = strconv.AppendUint(nil, uint64(by.GID), 10)
		p.tree.Attrs = attrs
		p.tree.Mode = localmode.InOtherGroup(p.tree.Mode)
	}
	p.tree.Mode &^= by.Shuts
}
