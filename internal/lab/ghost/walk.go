//go:build linux

package ghost

import (
	"errors"
	"fmt"
	"github.com/coppicefs/coppice/internal/base/stage"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// call is one system call, or an open with all up to its close.
type call struct {
	*Ghost
	thread  uint32
	tag, at string
	used    []*inode
	left    int
}

// entry is an inode, and the attributes that the call was last told of.
type entry struct {
	*inode
	attr  fuse.Attr
	fresh bool // The mount has let the kernel keep them.
}

func (g *Ghost) begin() *call { return &call{Ghost: g, thread: g.names.begin()} }

func (c *call) end() { c.names.end(c.thread, c.used) }

// againIfStale walks once more after ESTALE, as Linux does.
func againIfStale(attempt func() error) error {
	err := attempt()
	if errors.Is(err, syscall.ESTALE) {
		return attempt()
	}
	return err
}

// ask makes one request about an inode. A killed mount answers none.
func (c *call) ask(n *inode, request func(fuse.InHeader) fuse.Status) error {
	if c.gate.pass() != nil {
		return syscall.ENOTCONN
	}
	t0 := time.Now()
	defer func() {
		if c.tag != "" && time.Since(t0) > 6*time.Millisecond {
			stage.Since("w."+c.tag+"."+c.at, t0)
		}
	}()
	status := request(fuse.InHeader{NodeId: n.number, Caller: fuse.Caller{Owner: c.owner, Pid: c.thread}})
	if c.gate.pass() != nil {
		return syscall.ECONNABORTED
	}
	if !status.Ok() {
		return syscall.Errno(status)
	}
	return nil
}

// take is for an answer that gives a node.
func (c *call) take(dir entry, leaf string, out *fuse.EntryOut) entry {
	n := c.names.given(name{dir.number, leaf}, out.NodeId)
	c.used = append(c.used, n)
	return entry{n, out.Attr, out.AttrTimeout() > 0}
}

// refresh asks for attributes, unless the kernel may keep those that it has.
func (c *call) refresh(e *entry) error {
	if e.fresh {
		return nil
	}
	c.at = "attr" + fmt.Sprint(min(c.left, 3))
	var out fuse.AttrOut
	err := c.ask(e.inode, func(h fuse.InHeader) fuse.Status {
		return c.handlers.GetAttr(nil, &fuse.GetAttrIn{InHeader: h}, &out)
	})
	e.attr, e.fresh = out.Attr, out.Timeout() > 0
	return err
}

// permit is fuse_permission, which needs attributes only under default_permissions.
func (c *call) permit(e *entry) error {
	if !c.allowOther {
		return nil
	}
	return c.refresh(e)
}

func (c *call) lookup(dir entry, leaf string) (entry, error) {
	c.at = "look" + fmt.Sprint(min(c.left, 3))
	var out fuse.EntryOut
	err := c.ask(dir.inode, func(h fuse.InHeader) fuse.Status {
		if answer, ok := c.quick.LookupAtOnce(&h, leaf, &out); ok {
			return answer.Status
		}
		return c.handlers.Lookup(nil, &h, leaf, &out)
	})
	if err != nil {
		return entry{}, err
	}
	return c.take(dir, leaf, &out), nil
}

// revalidate is fuse_dentry_revalidate. It reports false for a name that is unknown, or is not what it was.
func (c *call) revalidate(dir entry, leaf string) (entry, bool) {
	was := c.names.known(name{dir.number, leaf})
	if was == 0 {
		return entry{}, false
	}
	e, err := c.lookup(dir, leaf)
	if err != nil || e.number != was {
		c.names.drop(name{dir.number, leaf})
		return entry{}, false
	}
	return e, true
}

// step finds a name in a directory that the call has not locked.
func (c *call) step(dir entry, leaf string) (entry, error) {
	if e, ok := c.revalidate(dir, leaf); ok {
		return e, nil
	}
	dir.lock.RLock()
	defer dir.lock.RUnlock()
	return c.lookup(dir, leaf)
}

// stepLocked finds a name in a directory that the call has locked.
func (c *call) stepLocked(dir entry, leaf string) (entry, error) {
	if e, ok := c.revalidate(dir, leaf); ok {
		return e, nil
	}
	return c.lookup(dir, leaf)
}

// parent is link_path_walk: it returns the directory of a path, and its last element.
func (c *call) parent(path string) (dir entry, leaf string, err error) {
	dir = entry{inode: &c.names.root}
	for rest := strings.TrimPrefix(path, "/"); ; {
		c.left = strings.Count(rest, "/")
		if err := c.permit(&dir); err != nil {
			return entry{}, "", err
		}
		element, after, more := strings.Cut(rest, "/")
		if !more {
			return dir, element, nil
		}
		dir, err = c.step(dir, element)
		if err != nil {
			return entry{}, "", err
		}
		if !dir.attr.IsDir() {
			return entry{}, "", syscall.ENOTDIR
		}
		rest = after
	}
}

func (c *call) find(path string) (entry, error) {
	dir, leaf, err := c.parent(path)
	if err != nil {
		return entry{}, err
	}
	return c.step(dir, leaf)
}

// mayCreate is for a directory that the call has locked.
func (c *call) mayCreate(dir *entry, leaf string) error {
	_, err := c.stepLocked(*dir, leaf)
	if err == nil {
		return syscall.EEXIST
	}
	if !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return c.permit(dir)
}
