//go:build linux

package mount

import (
	"maps"
	"time"

	"github.com/coppicefs/coppice/client"
)

// edits is what programs have done to a file's attributes since its last save. A save of an existing entry sends just that,
// so it leaves alone what others have changed. Comparing values would not do: the mount may not have seen the latest.
type edits struct {
	size           uint64
	mtime          int64
	mode, uid, gid *uint32 // These are nil unless they have been set.
	unprivileged   bool    // The set-id bits are to come off.
	xattrs         xattrs  // Only a new file has these wait for a save.
}

// over returns what the edits make of a.
func (e edits) over(a attrs) attrs {
	a.size = e.size
	a.mtime = e.mtime
	if e.mode != nil {
		a.mode = a.kind() | *e.mode
	}
	if e.unprivileged {
		a.mode = a.unprivileged()
	}
	if e.uid != nil {
		a.owner.Uid = *e.uid
	}
	if e.gid != nil {
		a.owner.Gid = *e.gid
	}
	if len(e.xattrs) > 0 {
		both := xattrs{}
		maps.Copy(both, a.xattrs)
		maps.Copy(both, e.xattrs)
		a.xattrs = both
	}
	return a
}

// derivesMode reports whether the edits change a's mode in a way that depends on what it is.
func (e edits) derivesMode(a attrs) bool {
	return e.mode == nil && e.unprivileged && a.unprivileged() != a.mode
}

// metadata returns the edits as a change of an entry that has a.
func (e edits) metadata(a attrs) client.Metadata {
	m := client.Metadata{ModTime: time.Unix(0, e.mtime), Attrs: map[string][]byte{}}
	if e.mode != nil || e.derivesMode(a) {
		m.Mode = new(e.over(a).mode & permissions)
	}
	if e.uid != nil {
		m.Attrs[uidAttr] = decimal(*e.uid)
	}
	if e.gid != nil {
		m.Attrs[gidAttr] = decimal(*e.gid)
	}
	for name, value := range e.xattrs {
		m.Attrs[xattrPrefix+name] = []byte(xattrLead + value)
	}
	return m
}

// edits returns a copy of what there is to save, or else edits that change nothing.
func (s state) edits() edits {
	if s.unsaved != nil {
		return *s.unsaved
	}
	return edits{size: s.saved.size, mtime: s.saved.mtime}
}

// edit changes what n has to save. It runs under n's mu.
func (t *table) edit(n *node, change func(*edits)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := n.state.edits()
	change(&e)
	n.state.unsaved = &e
}
