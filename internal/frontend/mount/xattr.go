//go:build linux

package mount

import (
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// An extended attribute is the entry's attribute of the same name after xattrPrefix. Its value
// follows xattrLead, because an entry's attribute cannot be empty and an extended one can.
const (
	xattrPrefix = "posix.xattr."
	xattrLead   = "="
	// userNamespace is the only one that is served. Told that the others are not supported, ls and cp stop asking for them.
	userNamespace = "user."
	// maxXattrs leaves room for the mount's other attributes.
	maxXattrs = api.MaxAttrs - 256
)

// xattrs has a node's extended attributes by name. It is never changed in place.
type xattrs map[string]string

func xattrsOf(e *client.Entry) xattrs {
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
func (f *fileSystem) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if !strings.HasPrefix(name, userNamespace) {
		return 0, fuse.ENOTSUP
	}
	x, err := f.currentXattrs(in)
	if err != nil {
		return 0, f.status(err)
	}
	value, ok := x[name]
	if !ok {
		return 0, fuse.ENOATTR
	}
	return answerText(value, dest)
}

// ListXAttr gives the names of the extended attributes.
func (f *fileSystem) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	x, err := f.currentXattrs(in)
	if err != nil {
		return 0, f.status(err)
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
func (f *fileSystem) currentXattrs(in *fuse.InHeader) (xattrs, error) {
	n := f.nodes.get(in.NodeId)
	if f.nodes.stateOf(n).saved.isDir() {
		if err := f.renewDirectory(f.ctx, in.Pid, n); err != nil && f.nodes.stateOf(n).gone == nil {
			return nil, err
		}
	}
	return f.nodes.stateOf(n).attrs().xattrs, nil
}

// SetXAttr commits, unless the file is new: then the change goes with its first save.
func (f *fileSystem) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return f.status(f.changeXattr(f.nodes.get(in.NodeId), name, new(string(value)), in.Flags))
}

// RemoveXAttr commits as SetXAttr does.
func (f *fileSystem) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.status(f.changeXattr(f.nodes.get(in.NodeId), name, nil, unix.XATTR_REPLACE))
}

// changeXattr sets an extended attribute, or removes it if value is nil.
func (f *fileSystem) changeXattr(n *node, name string, value *string, flags uint32) error {
	if !strings.HasPrefix(name, userNamespace) {
		return syscall.EOPNOTSUPP
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := f.adoptLateEntry(n); err != nil {
		return err
	}
	at := f.nodes.stateOf(n)
	x := xattrs{}
	maps.Copy(x, at.attrs().xattrs)
	_, exists := x[name]
	switch {
	case exists && flags&unix.XATTR_CREATE != 0:
		return syscall.EEXIST
	case !exists && flags&unix.XATTR_REPLACE != 0:
		return syscall.ENODATA
	}
	delete(x, name)
	var stored []byte
	if value != nil {
		x[name] = *value
		stored = []byte(xattrLead + *value)
		if x.storedSize() > maxXattrs {
			return syscall.ENOSPC
		}
	}
	if at.pending() {
		f.nodes.edit(n, func(e *edits) { e.xattrs = x })
		return nil
	}
	saved := at.saved
	saved.xattrs = x
	err := f.update(n, saved, client.Metadata{Attrs: map[string][]byte{xattrPrefix + name: stored}})
	if api.CodeOf(err) == api.Code_INVALID {
		return syscall.ENOSPC // The attributes of other clients take the room.
	}
	if err == nil && at.unsaved != nil {
		f.nodes.edit(n, func(e *edits) {
			e.xattrs = maps.Clone(e.xattrs)
			delete(e.xattrs, name)
		})
	}
	return err
}
