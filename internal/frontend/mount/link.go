//go:build linux

package mount

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

const (
	// maxLinkAttr bounds api.LinkAttr. A longer one names no source.
	maxLinkAttr = 1024
	// linkIDAttr has the id of a clone that has api.LinkAttr, in hexadecimal. A copy has both attributes, but another id.
	linkIDAttr = "posix.link.id"
)

// gitObjects matches the directories that git links into. A local git clone dies if a link
// has another inode number than its source, but git copies or renames if a link is refused.
var gitObjects = regexp.MustCompile(`/objects/([0-9a-f]{2}|pack|info)(/|$)`)

var (
	errUnfinished = fmt.Errorf("the clone of an unfinished file would never be finished: %w", syscall.EPERM)
	errLinkLacks  = fmt.Errorf("it has lost its name, and its link lacks the later writes: %w", syscall.ESTALE)
)

// Link makes a clone, since an entry has only one name.
func (f *fileCalls) Link(signal <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	c := f.changing(signal, in.Caller)
	n, err := f.link(c, f.table.node(in.Oldnodeid), f.table.node(in.NodeId), name)
	return c.endWithEntry(n, err, out)
}

func (f *fileCalls) link(ctx context.Context, source, dir *node, name string) (*node, error) {
	if gitObjects.MatchString(f.pathOf(dir)) || special(source.kind) { // The clone of a FIFO would be another FIFO.
		return nil, syscall.EPERM
	}
	if err := f.files.awaitCloses(ctx, source.id); err != nil {
		return nil, err
	}
	var hold *handle // It keeps the source from being finished before the clone is noted.
	f.table.locked(func() {
		if source.file != nil && source.file.writers > 0 {
			hold = &handle{file: source.file, flags: syscall.O_WRONLY}
			f.addHandle(hold, source)
		}
	})
	if hold != nil {
		defer f.files.released(source.number, hold.number)
	}
	if err := f.files.saveForOthers(conn.WaitingForRoom(ctx, roomWait), source.id); err != nil {
		return nil, noRoom(err)
	}
	state := f.table.stateOf(source)
	if state.at.GetUnfinished() && (hold == nil || state.at.GetDeadWriters() > 0) {
		now, err := f.askWriters(ctx, source)
		if err != nil {
			return nil, err
		}
		if now.GetUnfinished() {
			return nil, errUnfinished
		}
	}
	s, err := f.names.commit(ctx, dir, linkOps(state, f.refOf(dir), name))
	if err != nil {
		return nil, err
	}
	if hold != nil {
		f.table.locked(func() { hold.file.clones, hold.file.outranClones = append(hold.file.clones, s.ref()), false })
	}
	return f.names.adoptNew(dir, name, s), nil
}

func linkOps(source nodeState, dir *api.Ref, name string) []*api.Op {
	ref := source.ref
	clone := &api.Copy{From: "/", To: "/" + name, SameOwner: true}
	ops := []*api.Op{{Base: ref, ToBase: dir, Op: &api.Op_Copy{Copy: clone}}}
	if !source.attrs.isFile() {
		return ops
	}
	mark := api.LinkMark(ref)
	if len(mark) > min(maxLinkAttr, maxXattrs-source.attrs.xattrs.storedSize()) {
		mark = []byte(api.BareLinkMark)
	}
	marked := &api.Metadata{Attrs: map[string][]byte{api.LinkAttr: mark}}
	update := &api.Update{Path: "/" + name, Metadata: marked, IdAttr: linkIDAttr}
	return append(ops, &api.Op{Base: dir, Op: &api.Op_Update{Update: update}})
}

// finishClones makes whole those clones of a file that have all its bytes, since programs publish a file by linking it
// before they close it. It runs under the mu of a file that has nothing left to save.
func (f *openFiles) finishClones(ctx context.Context, file *openFile) {
	var clones []*api.Ref
	f.table.locked(func() { clones, file.clones = file.clones, nil })
	for _, clone := range clones {
		finish := &api.Finish{Path: "/", Writer: file.bytes.Writer(), Number: file.bytes.LastEdit()}
		_, err := f.conn.Apply(ctx, &api.Op{Base: clone, Op: &api.Op_Finish{Finish: finish}})
		if err != nil && !errors.Is(err, api.Code_STALE) {
			f.Logger.Error("a link stays unfinished; coppice finish mends that", "path", clone.Path, "error", err)
		}
	}
}

// permitClone refuses to change a clone while its source exists. A write could not reach the source, as it would
// through a hard link. Once that is gone, as after publishing by link and unlink, the clone is a file like any other.
func (f *fileCalls) permitClone(ctx context.Context, n *node) error {
	at := f.table.stateOf(n).at
	_, marked := at.GetAttrs()[api.LinkAttr]
	id, hasID := at.GetAttrs()[linkIDAttr]
	if !marked || (hasID && string(id) != hex.EncodeToString(at.GetId())) {
		return nil
	}
	answer, err := f.names.find(ctx, n, "", func(ctx context.Context, link *api.Ref, _ string) (lease.Answer, error) {
		return f.askServer(ctx, &api.Stat{Base: link, Paths: []string{"/"}, AsIs: true, LinkSources: true})
	})
	if err != nil {
		return err
	}
	if !answer.Found.GetUnlinked() {
		return syscall.EPERM
	}
	return f.names.update(ctx, n, &api.Metadata{Attrs: map[string][]byte{api.LinkAttr: nil, linkIDAttr: nil}}, func(*attrs) {})
}

// checkClones fails if a file has lost its name, and its program may take a link for all that it has written.
// It runs under the file's mu.
func (f *fileCalls) checkClones(ctx context.Context, file *openFile) error {
	var behind []*api.Ref
	f.table.locked(func() {
		if file.outranClones && file.nameless() {
			behind = file.clones
		}
	})
	for _, clone := range behind {
		exists, err := f.names.mayExist(ctx, clone)
		if err != nil {
			return mayYetHappen(err)
		}
		if exists {
			f.Logger.Error("a file is closed, and is whole only in the trash", "link", clone.Path, "error", errLinkLacks)
			return errLinkLacks
		}
	}
	return nil
}

// mayExist reports false if an entry has left the tree, or left its path before the history begins.
func (f *fileNames) mayExist(ctx context.Context, entry *api.Ref) (bool, error) {
	answer, err := f.leases.Lookup(ctx, entry, "")
	if unanswered(err) {
		return false, err
	}
	code := answer.Found.GetError().GetCode()
	if err != nil {
		code = api.CodeOf(err)
	}
	return code != api.Code_STALE && code != api.Code_EXPIRED, nil
}
