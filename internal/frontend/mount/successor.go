//go:build linux

package mount

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
)

// A file that is put over another is its successor, and has its id. The kernel checked the permissions of the old
// file only. So with AllowOther a descriptor reaches a successor only if its opener could open that in the same way.
// The mount sees to that for reads, and the committer for changes, both by api.Opened.Follows.

// opener is a user who has a node open, and the bits of api.Opened.Opener.needs.
type opener struct {
	user  fuse.Owner
	needs uint32
}

func openerOf(h *handle) opener {
	o := opener{user: h.opener.Owner}
	if mayRead(h.flags) {
		o.needs |= api.NeedRead
	}
	if mayWrite(h.flags) || h.flags&syscall.O_TRUNC != 0 {
		o.needs |= api.NeedWrite
	}
	return o
}

func (o opener) message() *api.Opened_Opener {
	return &api.Opened_Opener{User: userOf(o.user), Needs: o.needs}
}

func userOf(o fuse.Owner) *api.Opened_User { return &api.Opened_User{Uid: o.Uid, Gid: o.Gid} }

// admits reports whether a handle's opener may open the file in that way.
func (a attrs) admits(h *handle) bool { return openerOf(h).message().Admitted(a.mode, userOf(a.owner)) }

// noteOpener is for a handle that n is about to get. An opener counts for as long as what they wrote may be unsaved.
// Like the rest of this file, but for openedForSave and ownedAs, it runs under the table's mutex.
func (f *fileCalls) noteOpener(n *node, h *handle) {
	if len(n.handles) == 0 && n.file == nil {
		n.openers = nil
	}
	if o := openerOf(h); f.AllowOther && o.user.Uid != 0 && !slices.Contains(n.openers, o) {
		n.openers = append(n.openers, o)
	}
}

// opened describes n with all who have it open, or share its writers. It returns nil if there is nobody to check.
func (f *common) opened(n *node, openers ...opener) *api.Opened {
	if n.file == nil {
		openers = append(openers, n.openers...)
	} else {
		for each := range n.file.nodes {
			openers = append(openers, each.openers...)
		}
	}
	if !f.AllowOther || len(openers) == 0 {
		return nil
	}
	o := &api.Opened{Born: n.at.GetBorn(), Mode: n.attrs.mode, Owner: userOf(n.attrs.owner), Mounter: userOf(f.owner)}
	for _, each := range openers {
		o.Openers = append(o.Openers, each.message())
	}
	return o
}

// shutsOut reports whether s is a successor that somebody who has n open may not reach.
func (f *openFiles) shutsOut(s sight, n *node) bool {
	return s.GetBorn() != n.at.GetBorn() && !f.opened(n).Follows(s.Entry)
}

// openedForSave goes with a save of a file, which may change its attributes too.
func (f *openFiles) openedForSave(file *openFile, change *api.Metadata) (o *api.Opened) {
	if !f.AllowOther || file.first == nil {
		return nil
	}
	if changesAccess(change) {
		return f.ownedAs(file.first)
	}
	f.table.locked(func() { o = f.opened(file.first) })
	return o
}

// ownedAs goes with a change that the kernel may have allowed only because its caller owns n.
func (f *common) ownedAs(n *node) (o *api.Opened) {
	f.table.locked(func() { o = f.opened(n, opener{n.attrs.owner, api.NeedToOwn}) })
	return o
}

func changesAccess(change *api.Metadata) bool {
	return change != nil && (change.Mode != nil || change.Attrs[api.UIDAttr] != nil || change.Attrs[api.GIDAttr] != nil)
}
