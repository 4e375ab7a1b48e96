//go:build linux

package workspace

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

const (
	mountFlags = unix.MS_NOSUID | unix.MS_NODEV
	// viewSource is what the table of mounts shows as the device of a task's own.
	viewSource = "coppice-run"
)

// view is what a command sees: a pinned mount of the whole tree, with an overlay on the task's directory.
type view struct {
	start   string // The command starts here.
	overlay string
	places  []string // These local paths show the task's directory, or a part of it.
	tree    string
	pinned  *mount.Mount
}

// mountView mounts the view, in the work's directory and over the machine's ordinary mounts. Close it even if it fails.
func (t *task) mountView(ctx context.Context, root *api.Entry) (view, error) {
	var v view
	if !Isolated() {
		return v, errors.New("workspace: the process has no mount namespace of its own")
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return v, fmt.Errorf("a task needs root, or user namespaces in which it may mount: %w", err)
	}
	here, _ := unix.Getwd() // It has no path once its mount is released.
	ordinary, err := t.ordinaryMounts(ctx)
	if err != nil {
		return v, err
	}
	if err := t.imitate(root); err != nil {
		return v, fmt.Errorf("%s cannot hold a task's files, so give --spool: %w", t.Spool, err)
	}
	tree, scratch := filepath.Join(t.dir, "tree"), filepath.Join(t.dir, "overlay")
	if err := errors.Join(os.Mkdir(tree, 0o700), os.Mkdir(scratch, 0o700)); err != nil {
		return v, err
	}
	v.pinned, err = mount.Start(ctx, tree, mount.Config{
		Client: t.Client, At: t.Version, Logger: t.Logger, AllowOther: !t.Unprivileged, OwnAll: t.Unprivileged,
		Source: viewSource, TraceParts: string(t.Path),
	})
	if err != nil {
		return v, blame("a task needs FUSE", err)
	}
	v.tree = tree
	v.overlay = filepath.Join(tree, string(t.Path))
	v.start, v.places = v.overlay, []string{v.overlay}
	if err := t.mountOverlay(v.overlay, scratch); err != nil {
		return v, blame("a task needs overlayfs, and a --spool on a local disk: "+t.Spool, err)
	}
	t.overlayTop, err = os.Open(v.overlay)
	if err != nil {
		return v, err
	}
	return v, v.cover(ordinary, string(t.Path), here)
}

var errNotStarted = api.Errorf(api.Code_UNAVAILABLE, "", "no server has answered in time, so the task was not started")

// blame adds the likely cause to a failure to mount, unless the servers were the cause.
func blame(suspect string, err error) error {
	if errors.Is(err, unix.EHOSTDOWN) {
		return errNotStarted
	}
	if _, ok := errors.AsType[*api.Error](err); ok {
		return err
	}
	return fmt.Errorf("%s: %w", suspect, err)
}

// imitate gives the top of the layer the metadata of the task's directory, since overlayfs shows the former's.
func (t *task) imitate(root *api.Entry) error {
	top := t.upper()
	probe := t.overlayXattr("probe") // Without such attributes overlayfs would go on, and record less.
	err := errors.Join(unix.Setxattr(top, probe, nil, 0), unix.Removexattr(top, probe))
	if !t.Unprivileged {
		err = errors.Join(err, os.Chown(top, ownerOf(root, api.UIDAttr), ownerOf(root, api.GIDAttr)))
	}
	for key, value := range root.GetAttrs() {
		if name, ok := strings.CutPrefix(key, api.XattrPrefix); ok && isUsersXattr(name) {
			text := strings.TrimPrefix(string(value), api.XattrLead)
			err = errors.Join(err, unix.Setxattr(top, name, []byte(text), 0))
		}
	}
	mtime := time.Unix(0, root.GetMtimeNs())
	return errors.Join(err, unix.Chmod(top, root.GetMode()), os.Chtimes(top, mtime, mtime))
}

// ownerOf returns the owner or the group that a mount shows for an entry.
func ownerOf(e *api.Entry, attr string) int {
	if attr == api.UIDAttr {
		return int(e.NumberAttr(attr, uint32(os.Getuid())))
	}
	return int(e.NumberAttr(attr, uint32(os.Getgid())))
}

func (t *task) mountOverlay(lower, scratch string) error {
	// Only publishing makes work durable, so the command's syncs are skipped. The kernel lets only root
	// have a move or a chmod recorded without a copy of the bytes.
	options := "volatile,index=off,redirect_dir=on,metacopy=on"
	if t.Unprivileged {
		options = "volatile,index=off,userxattr"
	}
	for name, path := range map[string]string{"lowerdir": lower, "upperdir": t.upper(), "workdir": scratch} {
		fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0) // A path could have commas and colons.
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		options += fmt.Sprintf(",%s=/proc/self/fd/%d", name, fd)
	}
	return unix.Mount(viewSource, lower, "overlay", mountFlags, options)
}

// ordinaryMount is a live mount of the same tree.
type ordinaryMount struct {
	dir  string
	path string // It shows this directory of the tree.
}

// ordinaryMounts returns the mounts that the view is to cover, in order of their directories.
// It seals those that might be such a mount, since a command that wrote there would go around its commit.
func (t *task) ordinaryMounts(ctx context.Context) ([]ordinaryMount, error) {
	answers, err := readAnswers()
	if err != nil {
		return nil, fmt.Errorf("asking the machine's mounts: %w", err)
	}
	var found []ordinaryMount
	table := ownMounts()
	for _, dir := range table.coppiceDirs() {
		path, err := t.placeOf(ctx, answers[dir])
		if err != nil && !errors.Is(err, errUnknownPlace) {
			return nil, err
		}
		if err == nil && path == "" {
			continue
		}
		for _, m := range table {
			if m.dir == dir && m.coppice {
				table.release(m, unix.MNT_DETACH) // Once it is covered it cannot be reached.
			}
		}
		if path != "" {
			found = append(found, ordinaryMount{dir, path})
			continue
		}
		t.Logger.Warn("a mount does not say what it shows, so the task cannot use it", "dir", dir)
		if table.inCoppice(dir) {
			continue
		}
		if err := seal(dir); err != nil && !errors.Is(err, unix.ENOENT) {
			return nil, fmt.Errorf("keeping the task out of %s: %w", dir, err)
		}
	}
	return found, nil
}

var errUnknownPlace = errors.New("workspace: what a mount shows is not known")

// placeOf returns the path in the task's tree that a mount shows, or "" if the view has nothing for its place.
func (t *task) placeOf(ctx context.Context, a answer) (string, error) {
	if a.Silent {
		return "", errUnknownPlace
	}
	encoded, ours := bytes.CutPrefix(a.Root, []byte(t.Tree+"\x00"))
	root := new(api.Ref)
	if !ours || proto.Unmarshal(encoded, root) != nil {
		return "", nil
	}
	if root.GetPath() == "/" {
		return "/", nil
	}
	now, _, err := findDirectory(ctx, t.conn, root, "/")
	switch {
	case errors.Is(err, api.Code_DENIED) || errors.Is(err, api.Code_STALE):
		return "", nil
	case errors.Is(err, api.Code_EXPIRED) || errors.Is(err, api.Code_INVALID):
		return "", errUnknownPlace
	}
	return now.GetPath(), err
}

// seal covers a directory with a mount that gives ENOTCONN to every call.
func seal(dir string) error {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(device)
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d", device, unix.S_IFDIR, os.Geteuid(), os.Getegid())
	return unix.Mount(viewSource, dir, "fuse", mountFlags, options)
}

// cover shows the view in the place of the ordinary mounts. The command starts in the one that this process was
// started in, or else in the first that has the task's directory.
func (v *view) cover(mounts []ordinaryMount, path, here string) error {
	for _, m := range mounts {
		if err := unix.Mount(filepath.Join(v.tree, m.path), m.dir, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
			if !api.Within(path, m.path) && !errors.Is(err, unix.EHOSTDOWN) {
				_ = seal(m.dir) // The task's version lacks what that mount shows. If this fails, the directory is gone.
				continue
			}
			return blame("showing the task's view on "+m.dir, err)
		}
		if api.Within(path, m.path) {
			place := filepath.Join(m.dir, strings.TrimPrefix(path, m.path))
			v.places = append(v.places, place)
			if v.start == v.overlay || api.Within(here, m.dir) {
				v.start = place
			}
		} else if api.Within(m.path, path) {
			v.places = append(v.places, m.dir)
		}
	}
	return nil
}

// contains reports whether a local path leads into the task's directory.
func (v *view) contains(local string) bool {
	return slices.ContainsFunc(v.places, func(place string) bool { return api.Within(local, place) })
}

// freeze makes the overlay read-only. The kernel refuses that as EBUSY while any file is open for writing.
func (v *view) freeze() error {
	return os.NewSyscallError("remount", unix.Mount("", v.overlay, "", mountFlags|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
}

// close takes the view out of the work's directory. Its other mounts end with the namespace.
func (v *view) close() {
	for v.tree != "" && unix.Unmount(v.tree, unix.MNT_DETACH) == nil { // The overlay of "/" is on the same directory.
	}
}
