//go:build linux

package mount

import (
	"fmt"
	"regexp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// gitObjects matches the directories that git links into. A local git clone dies if a link
// has another inode number than its source, but git copies or renames if a link is refused.
var gitObjects = regexp.MustCompile(`/objects/([0-9a-f]{2}|pack|info)(/|$)`)

var errUnfinished = fmt.Errorf("the clone of an unfinished file would never be finished: %w", syscall.EPERM)

// Link makes a clone, since an entry has only one name. A write to the clone
// could not reach the source, as it would through a hard link, so it is refused.
func (f *fileSystem) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	source, dir := f.nodes.get(in.Oldnodeid), f.nodes.get(in.NodeId)
	n, err := f.clone(in.Pid, source, dir, name)
	if err == errUnfinished && f.view.AwaitFinish(f.ctx, f.nodes.stateOf(source).path) {
		n, err = f.clone(in.Pid, source, dir, name)
	}
	return f.answerEntry(n, err, out)
}

func (f *fileSystem) clone(thread uint32, source, dir *node, name string) (*node, error) {
	if gitObjects.MatchString(f.nodes.stateOf(dir).path) {
		return nil, syscall.EPERM
	}
	source.lockToSave(thread)
	defer source.mu.Unlock()
	if gone := f.nodes.stateOf(source).gone; gone != nil {
		return nil, gone
	}
	if err := f.save(source); err != nil {
		return nil, err
	}
	var a attrs
	var mark *client.Mark
	if f.markOf(source).Live() {
		mark = source.mark.ForCopy()
	}
	p, err := f.guarded(dir, func(tx *client.Tx, path string) (uint64, error) {
		s, err := f.locate(source)
		if err != nil {
			return 0, err
		}
		if s.unfinished && mark == nil {
			return 0, errUnfinished
		}
		if special(s.saved.kind()) {
			return 0, syscall.EPERM // The clone of a FIFO would be another FIFO.
		}
		a = s.saved
		path = api.Join(path, name)
		tx.IfUnchanged(s.path, s.seen).Copy(s.path, path, client.CopyOptions{})
		if a.isFile() {
			a.linked = true
			tx.Update(path, client.Metadata{Attrs: map[string][]byte{linkAttr: decimal(1)}})
		}
		if mark != nil {
			tx.Mark(mark, path, false)
		}
		return tx.Commit(f.ctx)
	})
	if err != nil {
		if mark != nil {
			mark.Forget()
		}
		return nil, err
	}
	n := f.nodes.adopt(dir, name, sighting{place: p.child(name), attached: p.seen, changed: p.seen, saved: a})
	if mark != nil {
		source.clones = append(source.clones, openClone{n, mark})
	}
	return n, nil
}

// openClone is the clone of a file that this mount is writing. Programs publish a file by linking it before they close it,
// so the clone is finished with its source, unless that is written to again. It is under the source's mu.
type openClone struct {
	node *node
	mark *client.Mark
}

func (f *fileSystem) finishClones(source *node) error {
	for _, c := range source.clones {
		_, err := f.commit(c.node, func(tx *client.Tx, path string) { tx.Finish(c.mark, path, false) })
		if err != nil && f.nodes.stateOf(c.node).gone == nil {
			return err
		}
	}
	source.abandonClones()
	return nil
}

func (a *announcement) abandonClones() {
	for _, c := range a.clones {
		c.mark.Forget()
	}
	a.clones = nil
}
