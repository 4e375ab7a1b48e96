//go:build linux

package workspace

// The upper layer, as the kernel's Documentation/filesystems/overlayfs.rst describes it:
//
//	a character device 0/0       the name has been removed (a whiteout)
//	a directory that is opaque   it is new, whatever had the name before
//	any other directory          it is merged with the lower one, if there is one
//	a file that is a metacopy    it has the bytes of the lower file
//	a redirect on either         the lower one had this name, or this path from the top

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

// node is an entry of the upper layer. Its paths start from the task's directory.
type node struct {
	path     string
	mode     uint32 // This has the type too.
	uid, gid uint32
	rdev     uint64
	size     int64
	mtime    int64
	atime    int64
	xattrs   map[string]string
	children []*node

	slot   string     // This is the path that its name had in the task's version. It is empty in a new directory.
	former *api.Entry // This was there, if anything was.
	origin string     // It is the entry that had this path, changed or moved. A new entry has none.
	source *api.Entry // This is that entry.
	clones string     // It is new, and is a clone of the source, which had this path in the task's version: see force.go.
	limits []access   // Under force, it must be no more open than these: see shut.go.
	modes  []modeAt   // The clone gets these.

	cut    bool        // Its writer may have been stopped halfway.
	edits  []*api.Edit // These make a large file, once it is uploaded.
	staged string      // It has been made at this path, in the stage.
}

func (n *node) is(kind uint32) bool { return n.mode&unix.S_IFMT == kind }
func (n *node) isDir() bool         { return n.is(unix.S_IFDIR) }
func (n *node) isWhiteout() bool    { return n.is(unix.S_IFCHR) && n.rdev == 0 }
func (n *node) isNew() bool         { return n.origin == "" && !n.isWhiteout() }
func (n *node) isLarge() bool       { return n.is(unix.S_IFREG) && n.size > api.MaxInline && n.clones == "" }
func (n *node) inPlace() bool       { return n.origin != "" && n.origin == n.slot }

// rewrites reports whether n is new content for a file, which then keeps its id and its locks.
func (n *node) rewrites() bool {
	return n.isNew() && n.is(unix.S_IFREG) && n.former.GetKind() == api.Kind_FILE
}

// all yields n and all beneath it, each directory before what is in it.
func (n *node) all(yield func(*node) bool) { n.visit(yield) }

func (n *node) visit(yield func(*node) bool) bool {
	return yield(n) && !slices.ContainsFunc(n.children, func(child *node) bool { return !child.visit(yield) })
}

// where returns those of n and all beneath it that pass a test.
func (n *node) where(test func(*node) bool) (found []*node) {
	for each := range n.all {
		if test(each) {
			found = append(found, each)
		}
	}
	return found
}

func (w *work) overlayXattr(name string) string {
	if w.Unprivileged {
		return "user.overlay." + name
	}
	return "trusted.overlay." + name
}

// isUsersXattr reports whether an extended attribute is one that is published.
func isUsersXattr(name string) bool {
	return strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "user.overlay.") &&
		name != mount.PartXattr && name != mount.OwnerXattr
}

// usersXattrs returns those of an entry.
func usersXattrs(e *api.Entry) map[string]string {
	all := map[string]string{}
	for key, value := range e.GetAttrs() {
		if name, ok := strings.CutPrefix(key, api.XattrPrefix); ok && isUsersXattr(name) {
			all[name] = strings.TrimPrefix(string(value), api.XattrLead)
		}
	}
	return all
}

// isPart reports whether a new file was cut off, or may have begun as the bytes of an unfinished one.
// Where those could not be read, overlayfs has copied such a file only to rewrite it, or because it has no bytes.
func (w *work) isPart(n *node) bool {
	_, marked := n.xattrs[mount.PartXattr]
	return n.is(unix.S_IFREG) && (n.cut || marked && !w.RefusedParts || n.isEmptyPart())
}

// isEmptyPart reports whether an unfinished file had no bytes, and has none. A touch leaves it just as a rewrite does.
func (n *node) isEmptyPart() bool { return n.size == 0 && n.xattrs[mount.PartXattr] == "0" }

// sized makes a call that tells how much room it needs. A mount's answer may grow in between.
func sized(call func([]byte) (int, error)) (string, error) {
	const most = 64 << 10
	size, err := call(nil)
	if err != nil || size == 0 {
		return "", err
	}
	room := make([]byte, size)
	size, err = call(room)
	if errors.Is(err, unix.ERANGE) {
		room = make([]byte, most)
		size, err = call(room)
	}
	return string(room[:max(size, 0)]), err
}

func getXattr(path, name string) (string, error) {
	return sized(func(room []byte) (int, error) { return unix.Lgetxattr(path, name, room) })
}

func readXattrs(path string) (map[string]string, error) {
	names, err := sized(func(room []byte) (int, error) { return unix.Llistxattr(path, room) })
	if err != nil || names == "" {
		return nil, err
	}
	all := map[string]string{}
	for name := range strings.SplitSeq(strings.TrimSuffix(names, "\x00"), "\x00") {
		all[name], err = getXattr(path, name)
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

// readNode describes one entry. Its origin is where overlayfs would look, given the origin of its directory.
func (w *work) readNode(path, name, dirOrigin string) (*node, error) {
	var s unix.Stat_t
	if err := unix.Lstat(w.upper()+path, &s); err != nil {
		return nil, &os.PathError{Op: "lstat", Path: w.upper() + path, Err: err}
	}
	xattrs, err := readXattrs(w.upper() + path)
	if err != nil {
		return nil, &os.PathError{Op: "getxattr", Path: w.upper() + path, Err: err}
	}
	n := &node{
		path: path, mode: localmode.WithoutACL(s.Mode, []byte(xattrs[localmode.ACLXattr])),
		uid: s.Uid, gid: s.Gid, rdev: s.Rdev, size: s.Size,
		mtime: api.Nanoseconds(time.Unix(s.Mtim.Unix())), atime: api.Nanoseconds(time.Unix(s.Atim.Unix())), xattrs: xattrs,
	}
	if dirOrigin != "" {
		n.slot = api.Join(dirOrigin, name)
	}
	_, metacopy := xattrs[w.overlayXattr("metacopy")]
	redirect := xattrs[w.overlayXattr("redirect")]
	switch {
	case !n.isDir() && !metacopy, xattrs[w.overlayXattr("opaque")] == "y":
	case strings.HasPrefix(redirect, "/"):
		n.origin = redirect
	case redirect != "" && dirOrigin != "":
		n.origin = api.Join(dirOrigin, redirect)
	default:
		n.origin = n.slot
	}
	if metacopy && n.origin == "" {
		return nil, api.Errorf(api.Code_INTERNAL, path, "overlayfs has not recorded where its bytes are")
	}
	return n, nil
}

// scan reads the layer a level at a time, and looks up what each entry covers in the task's version.
func (t *task) scan(ctx context.Context) (*node, error) {
	if err := t.restoreStubs(); err != nil {
		return nil, err
	}
	top, err := t.readNode("/", "", "/")
	if err != nil {
		return nil, err
	}
	for level := []*node{top}; len(level) > 0; {
		if err := t.resolve(ctx, level); err != nil {
			return nil, err
		}
		var reading errgroup.Group
		reading.SetLimit(8)
		for _, n := range level {
			if n.isDir() {
				reading.Go(func() error { return t.readChildren(n) })
			}
		}
		if err := reading.Wait(); err != nil {
			return nil, err
		}
		var next []*node
		for _, n := range level {
			next = append(next, n.children...)
		}
		level = next
	}
	if !t.expired {
		t.baseline = baselineOf(top)
	}
	if t.choosesGroups() {
		if err := t.restoreOwners(ctx, top); err != nil {
			return nil, err
		}
	}
	t.warnOfACLs(top)
	t.warnOf(top.where((*node).isEmptyPart), "these files were empty and unfinished, and stay so unless they are removed first")
	cut := map[string]bool{}
	for _, path := range t.CutLogs {
		cut[string(path)] = true
	}
	for n := range top.all {
		n.cut = cut[n.path] || t.Cut && !t.isOnlyCopied(n)
	}
	return top, nil
}

// isOnlyCopied reports whether a file has the bytes of an input, which a move or a change of its mode has copied.
// Such a copy gets its source's time once it is whole.
func (w *work) isOnlyCopied(n *node) bool {
	_, copiedUp := n.xattrs[w.overlayXattr("origin")]
	if copiedUp && n.rewrites() && (!w.Unprivileged || sameEntry(n.original(), n.former)) {
		return n.mtime == n.former.GetMtimeNs() && n.size == int64(n.former.GetSize())
	}
	return (copiedUp || n.original() != nil) && n.mtime < w.Began
}

func (t *task) readChildren(dir *node) error {
	entries, err := layerFS{}.ReadDir(t.upper() + dir.path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		n, err := t.readNode(api.Join(dir.path, entry.Name()), entry.Name(), dir.origin)
		if err != nil {
			return err
		}
		dir.children = append(dir.children, n)
	}
	return nil
}

func (t *task) resolve(ctx context.Context, level []*node) error {
	var paths []string
	for _, n := range level {
		paths = append(paths, n.slot, n.origin)
	}
	found, err := t.saw(ctx, paths)
	if err != nil {
		return err
	}
	for _, n := range level {
		n.former, n.source = found[n.slot], found[n.origin]
		kind := api.Kind_FILE
		if n.isDir() {
			kind = api.Kind_DIRECTORY
		}
		if n.origin != "" && n.source.GetKind() != kind {
			if !n.isDir() || !n.inPlace() {
				return t.errGone(n)
			}
			n.origin, n.source = "", nil
		}
	}
	return nil
}

// lookUp returns the entries at paths from a directory, in its Ref's version. Those that are empty or absent have none.
func (t *task) lookUp(ctx context.Context, dir *api.Ref, paths []string) (map[string]*api.Entry, error) {
	slices.Sort(paths)
	paths = slices.DeleteFunc(slices.Compact(paths), func(path string) bool { return path == "" })
	found := map[string]*api.Entry{}
	for part := range slices.Chunk(paths, 1000) {
		full := make([]string, len(part))
		for i, path := range part {
			full[i] = api.Beneath(dir.GetPath(), path)
		}
		infos, err := t.Client.At(dir.GetVersion()).StatAll(ctx, full)
		if err != nil {
			return nil, err
		}
		for i, info := range infos {
			if info.Err == nil {
				found[part[i]] = info.Entry
			} else if !client.Absent(info.Err) && !errors.Is(info.Err, api.Code_NOT_DIRECTORY) {
				return nil, info.Err
			}
		}
	}
	return found, nil
}
