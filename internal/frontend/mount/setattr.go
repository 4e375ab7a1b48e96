//go:build linux

package mount

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// edits is what programs have done to an entry's attributes. A commit sends just that, so it leaves alone what others
// have changed. A nil field has not been set.
type edits struct {
	wrote          int64 // This is the time of the last write. An mtime that differs has been set.
	size           *uint64
	mtime          *int64
	mode, uid, gid *uint32
	unprivileged   bool  // The set-id bits are to come off.
	ctime          int64 // It is shown until the committer has stamped its own.
}

// note adds all of a request but its size.
func (e *edits) note(in *fuse.SetAttrIn) {
	e.ctime = time.Now().UnixNano()
	if mode, ok := in.GetMode(); ok {
		e.mode = new(mode & permissions)
		e.unprivileged = false
	}
	if in.Valid&fuse.FATTR_KILL_SUIDGID != 0 {
		e.unprivileged = true
	}
	if mtime, ok := in.GetMTime(); ok {
		e.mtime = new(api.Nanoseconds(mtime))
	}
	if uid, ok := in.GetUID(); ok {
		e.uid = &uid
	}
	if gid, ok := in.GetGID(); ok {
		e.gid = &gid
	}
}

// over returns what the edits make of a.
func (e edits) over(a attrs) attrs {
	a.ctime = max(a.ctime, e.ctime)
	if e.size != nil {
		a.size = *e.size
	}
	if e.mtime != nil {
		a.mtime = *e.mtime
	}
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
	return a
}

// derivesMode reports whether the edits change a's mode in a way that depends on what it is.
func (e edits) derivesMode(a attrs) bool {
	return e.mode == nil && e.unprivileged && a.unprivileged() != a.mode
}

// metadata returns the edits as a change of an entry that has a.
func (e edits) metadata(a attrs) *api.Metadata {
	m := &api.Metadata{MtimeNs: e.mtime, Attrs: map[string][]byte{}}
	if e.mode != nil || e.derivesMode(a) {
		m.Mode = new(e.over(a).mode & permissions)
	}
	if e.uid != nil {
		m.Attrs[api.UIDAttr] = decimal(*e.uid)
	}
	if e.gid != nil {
		m.Attrs[api.GIDAttr] = decimal(*e.gid)
	}
	return m
}

// SetAttr commits, unless the file has writes to save: then the change goes with them. A change of size saves them.
func (f *fileCalls) SetAttr(signal <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	c := f.changing(signal, in.Caller)
	n := f.table.node(in.NodeId)
	err := noRoom(f.setAttr(conn.WaitingForRoom(c, roomWait), n, in))
	if err == nil && in.Valid&(fuse.FATTR_MTIME_NOW|fuse.FATTR_SIZE) == fuse.FATTR_MTIME_NOW {
		f.names.noteTouched(in.Caller, n)
	}
	out.SetTimeout(f.describe(n, &out.Attr))
	return c.end(err)
}

func (f *fileCalls) setAttr(ctx context.Context, n *node, in *fuse.SetAttrIn) error {
	if in.Valid&(fuse.FATTR_SIZE|fuse.FATTR_FH) == fuse.FATTR_SIZE && f.names.protectedFrom(n, in.Caller) {
		return syscall.EACCES
	}
	if undoes, err := f.undoesWrite(n, in); undoes {
		return err
	}
	if err := f.files.awaitFinishes(ctx); err != nil {
		return err
	}
	if size, resized := in.GetSize(); resized && size == 0 {
		if err := f.askBeforeEmptying(ctx, n); err != nil {
			return err
		}
	}
	// A later write-back would stamp the file again. During a truncation Linux lets none through.
	if file := f.table.stateOf(n).file; file != nil && in.Valid&(fuse.FATTR_MTIME|fuse.FATTR_SIZE) == fuse.FATTR_MTIME {
		f.files.collectPages(file)
	}
	if done, err := f.setAttrOfOpen(ctx, n, in); done || err != nil {
		return err
	}
	var e edits
	e.note(in)
	if err := f.names.renewMode(ctx, n, e); err != nil {
		return err
	}
	change := e.metadata(f.table.stateOf(n).attrs)
	if size, ok := in.GetSize(); ok {
		return f.truncateByName(ctx, n, size, change)
	}
	return f.names.update(ctx, n, change, func(a *attrs) { *a = e.over(*a) })
}

// askBeforeEmptying has the other writers of a file finish it if they have closed it, since only a live writer is
// displaced. An open has done so already. No mutex may be held, since their mounts may be asking this one.
func (f *fileCalls) askBeforeEmptying(ctx context.Context, n *node) error {
	s, err := f.names.look(ctx, n)
	if err == nil && f.writtenElsewhere(s) {
		_, err = f.askWriters(ctx, n)
	}
	if unanswered(err) {
		return err
	}
	return nil // The save meets any refusal too.
}

// setAttrOfOpen reports false if the change is not one for the file's writers to make.
func (f *fileCalls) setAttrOfOpen(ctx context.Context, n *node, in *fuse.SetAttrIn) (bool, error) {
	size, resized := in.GetSize()
	concerned := func() (is bool) {
		f.table.locked(func() {
			is = n.file != nil && (n.file.unsaved != nil || (resized && n.file.writers > 0))
		})
		return is
	}
	if !concerned() {
		return false, nil
	}
	file, err := f.files.lockFile(ctx, n)
	if file == nil {
		return false, err
	}
	defer file.mu.Unlock()
	if !concerned() {
		return false, nil
	}
	if f.conn.Fenced() {
		return true, client.ErrLockLost
	}
	number, _ := in.GetFh() // No handle has the number 0.
	h := f.table.handle(number)
	if h == nil || h.file != file {
		h = &handle{file: file} // The file is truncated by its name.
	}
	if resized && size > 0 {
		if err := f.permitChange(ctx, h, size, 0); err != nil {
			return true, err
		}
	}
	before := f.beforeResize(file)
	if resized {
		if err := f.resize(ctx, n, file, size, false); err != nil {
			return true, err
		}
		f.noteResize(h, size)
	}
	f.files.edit(file, func(e *edits) { e.note(in) })
	state := f.table.stateOf(n)
	var set edits
	set.note(in)
	file.bytes.Sets(set.metadata(state.attrs))
	if file.state == trashed {
		file.state = removed
	}
	switch {
	case resized && size == 0 && file.displaced:
		err = f.files.save(ctx, file, write.SaveOptions{}) // That takes the name back.
	case resized || file.state == failed || file.state == setAside:
		err = f.files.step(ctx, file, onPublish)
	}
	if resized {
		return true, f.afterResize(file, before, err)
	}
	return true, mayYetHappen(err)
}

// truncateByName leaves the file whole, since no close follows.
func (f *fileCalls) truncateByName(ctx context.Context, n *node, size uint64, change *api.Metadata) error {
	if size > api.MaxFile {
		return syscall.EFBIG
	}
	at := f.table.stateOf(n).at
	i := intent{discard: size == 0 && at.GetSize() > 0}
	if size > at.GetSize() {
		i.size = size
	}
	if err := f.names.permit(ctx, n, i); err != nil {
		return err
	}
	if err := f.permitClone(ctx, n); err != nil {
		return err
	}
	opened := func(*api.Metadata) *api.Opened { return f.ownedAs(n) }
	bytes := f.files.writes.Open(targetOf(at), write.Options{Spool: f.Spool, Settle: true, Opened: opened})
	defer bytes.Close()
	if err := bytes.Truncate(ctx, int64(size)); err != nil {
		return err
	}
	saved, err := bytes.Save(ctx, write.SaveOptions{Metadata: change, Stage: api.Save_FINISHED})
	if saved.ShutOut {
		return errRemoved
	}
	if err != nil || saved.Displaced {
		return err
	}
	return f.files.advance(ctx, n, sight{saved.Entry, saved.Path, saved.Version})
}

// renewMode learns n's latest mode, if e is about to take the set-id bits off it. Only a whole mode can be sent.
func (f *fileNames) renewMode(ctx context.Context, n *node, e edits) error {
	if !e.derivesMode(f.table.stateOf(n).attrs) {
		return nil
	}
	if _, err := f.look(ctx, n); !isGone(err) {
		return err
	}
	return nil
}

// update commits a change of n's attributes. Apply makes the same change to a node that does not show the
// entry as it is now, since it has older bytes or has been unlinked.
func (f *fileNames) update(ctx context.Context, n *node, change *api.Metadata, apply func(*attrs)) error {
	return f.sendUpdate(ctx, n, &api.Update{Metadata: change}, apply)
}

// sendUpdate is update for one that may have conditions. It fills in the rest.
func (f *fileNames) sendUpdate(ctx context.Context, n *node, update *api.Update, apply func(*attrs)) error {
	update.Path, update.Opened = "/", f.ownedAs(n)
	op := &api.Op{Base: f.refOf(n), Op: &api.Op_Update{Update: update}}
	var displaced *node
	if changesAccess(update.Metadata) {
		displaced = n
	}
	s, err := f.commit(ctx, n, []*api.Op{op}, displaced)
	if err != nil && err != errUnlinked {
		return err
	}
	f.table.locked(func() {
		if err != nil || s.compareBytes(n.at) != 0 {
			apply(&n.attrs)
		}
		if err == nil {
			f.learn(n, s)
		}
	})
	return nil
}

// learn tells n, and the nodes that share its writers, of a later sight. It runs under the table's mutex.
func (f *fileNames) learn(n *node, s sight) {
	a := attrsOf(s.Entry, f.owner)
	n.learn(s, a)
	if n.file != nil {
		for other := range n.file.nodes {
			other.learn(s, a)
		}
	}
}
