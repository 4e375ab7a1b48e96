//go:build linux

package mount

import (
	"context"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// PlaceXattr is an extended attribute that is never listed, and that a pinned mount lacks.
// Its value is the identity of the tree, a NUL, and the entry's present path in the tree.
const PlaceXattr = "system.coppice.place"

// RefXattr is like PlaceXattr, but needs no server. After the NUL is the encoded api.Ref that the mount last had for the
// entry, which may be the top of a bind mount. Before it is the id that the tree shares with the restores of its backups.
const RefXattr = "system.coppice.ref"

// TreeXattr tells a live mount's tree from the restores of its backups, which RefXattr does not.
const TreeXattr = "system.coppice.tree"

const (
	xattrPrefix = api.XattrPrefix
	xattrLead   = api.XattrLead
	// userNamespace is the only one that is served.
	// Told that the others are not supported, ls and cp stop asking for them.
	userNamespace = "user."
	// maxXattrs leaves room for the mount's other attributes.
	maxXattrs = api.MaxAttrs - 256
)

// xattrs has a node's extended attributes by name. It is never changed in place.
type xattrs map[string]string

func xattrsOf(e *api.Entry) xattrs {
	var x xattrs
	for key, value := range e.GetAttrs() {
		if !strings.HasPrefix(key, xattrPrefix+userNamespace) || strings.Contains(key, "\x00") {
			continue
		}
		if x == nil {
			x = xattrs{}
		}
		x[key[len(xattrPrefix):]] = strings.TrimPrefix(string(value), xattrLead)
	}
	return x
}

func (x xattrs) storedSize() (size int) {
	for name, value := range x {
		size += len(xattrPrefix) + len(name) + len(xattrLead) + len(value)
	}
	return size
}

// GetXAttr gives the value of an extended attribute.
func (f *fileNames) GetXAttr(
	signal <-chan struct{}, in *fuse.InHeader, name string, dest []byte,
) (uint32, fuse.Status) {
	if name == RefXattr && f.at == nil {
		ref, err := proto.Marshal(f.table.stateOf(f.table.node(in.NodeId)).ref)
		if err != nil {
			return 0, f.status(err)
		}
		return answerText(f.conn.Tree()+"\x00"+string(ref), dest)
	}
	if name == TreeXattr && f.at == nil {
		return answerText(f.conn.TreeIdentity(), dest)
	}
	if name == PlaceXattr && f.at == nil {
		c := f.looking(signal, in.Pid)
		s, err := f.look(c, f.table.node(in.NodeId))
		if status := c.end(err); !status.Ok() {
			return 0, status
		}
		return answerText(f.conn.TreeIdentity()+"\x00"+s.ref().GetPath(), dest)
	}
	if name == api.UnfinishedXattr && f.isUnfinished(signal, in) {
		return answerText("1", dest)
	}
	if !strings.HasPrefix(name, userNamespace) {
		return 0, fuse.ENOTSUP
	}
	x, status := f.currentXattrs(signal, in)
	if !status.Ok() {
		return 0, status
	}
	value, ok := x[name]
	if !ok {
		return 0, fuse.ENOATTR
	}
	return answerText(value, dest)
}

// ListXAttr gives the names of the extended attributes.
func (f *fileNames) ListXAttr(signal <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	x, status := f.currentXattrs(signal, in)
	if !status.Ok() {
		return 0, status
	}
	var list strings.Builder
	for _, name := range slices.Sorted(maps.Keys(x)) {
		list.WriteString(name + "\x00")
	}
	return answerText(list.String(), dest)
}

func answerText(text string, dest []byte) (uint32, fuse.Status) {
	if len(text) > len(dest) {
		return uint32(len(text)), fuse.ERANGE
	}
	return uint32(copy(dest, text)), fuse.OK
}

// currentXattrs asks a server only about a directory, as GetAttr does.
func (f *fileNames) currentXattrs(signal <-chan struct{}, in *fuse.InHeader) (xattrs, fuse.Status) {
	n := f.table.node(in.NodeId)
	if n.kind == syscall.S_IFDIR {
		c := f.looking(signal, in.Pid)
		if status := c.end(f.renewDirectory(c, n)); !status.Ok() {
			return nil, status
		}
	}
	stored := f.table.stateOf(n).attrs.xattrs
	part, owner := f.partSize(n), f.hiddenOwner(n)
	if part == "" && owner == "" {
		return stored, fuse.OK
	}
	shown := xattrs{}
	maps.Copy(shown, stored)
	if part != "" {
		shown[PartXattr] = part
	}
	if owner != "" {
		shown[OwnerXattr] = owner
	}
	return shown, fuse.OK
}

// SetXAttr commits before it returns.
func (f *fileNames) SetXAttr(signal <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	c := f.changing(signal, in.Caller)
	return c.end(f.changeXattr(c, f.table.node(in.NodeId), name, new(string(value)), in.Flags))
}

// RemoveXAttr commits before it returns.
func (f *fileNames) RemoveXAttr(signal <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	c := f.changing(signal, in.Caller)
	return c.end(f.changeXattr(c, f.table.node(in.NodeId), name, nil, unix.XATTR_REPLACE))
}

// changeXattr sets an extended attribute, or removes it if value is nil.
// The committer tests XATTR_CREATE and XATTR_REPLACE, since an open file may not show what others have set.
func (f *fileNames) changeXattr(ctx context.Context, n *node, name string, value *string, flags uint32) error {
	if !strings.HasPrefix(name, userNamespace) {
		return syscall.EOPNOTSUPP
	}
	if n.kind == syscall.S_IFDIR {
		if err := f.renewDirectory(ctx, n); err != nil {
			return err
		}
	}
	state := f.table.stateOf(n)
	if state.gone == errUnlinked { // Only this mount has the entry.
		if err := state.attrs.xattrs.check(name, flags); err != nil {
			return err
		}
	}
	x := xattrs{}
	maps.Copy(x, state.attrs.xattrs)
	delete(x, name)
	key := xattrPrefix + name
	var stored []byte
	if value != nil {
		x[name] = *value
		stored = []byte(xattrLead + *value)
		if x.storedSize() > maxXattrs {
			return syscall.ENOSPC
		}
	}
	update := &api.Update{Metadata: &api.Metadata{Attrs: map[string][]byte{key: stored}}}
	if flags&unix.XATTR_CREATE != 0 {
		update.IfLacks = key
	}
	if flags&unix.XATTR_REPLACE != 0 {
		update.IfHas = key
	}
	err := f.sendUpdate(ctx, n, update, func(a *attrs) { a.xattrs = x })
	switch api.CodeOf(err) {
	case api.Code_INVALID:
		return syscall.ENOSPC // The attributes of other clients take the room.
	case api.Code_EXISTS:
		return f.refuseXattr(ctx, n, name, flags, syscall.EEXIST)
	case api.Code_CONFLICT:
		return f.refuseXattr(ctx, n, name, flags, syscall.ENODATA)
	}
	return err
}

// check tests the conditions among the flags of setxattr.
func (x xattrs) check(name string, flags uint32) error {
	_, exists := x[name]
	switch {
	case exists && flags&unix.XATTR_CREATE != 0:
		return syscall.EEXIST
	case !exists && flags&unix.XATTR_REPLACE != 0:
		return syscall.ENODATA
	}
	return nil
}

// refuseXattr returns the committer's refusal. If n did not foresee that, it first learns what others have set.
func (f *fileNames) refuseXattr(ctx context.Context, n *node, name string, flags uint32, refusal error) error {
	if f.table.stateOf(n).attrs.xattrs.check(name, flags) == nil {
		_, _ = f.look(ctx, n) // If that fails, the descriptor goes on showing what it has shown.
	}
	return refusal
}
