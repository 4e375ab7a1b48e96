//go:build linux

package workspace

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/kernel"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

const (
	mountFlags = unix.MS_NOSUID | unix.MS_NODEV
	// viewSource is what the table of mounts shows as the device of a task's own.
	viewSource = mount.ViewSource
)

// view is what a command sees: a pinned mount of the whole tree, with an overlay on the task's directory.
type view struct {
	start   string // The command starts here.
	overlay string
	places  places
	tree    string
	pinned  *mount.Mount
	seals   *seals
	found   mountTable // These are the mounts that it has dealt with.
}

// mountView mounts the view, in the work's directory and over the machine's ordinary mounts. Close it even if it fails.
func (t *task) mountView(ctx context.Context, root *api.Entry) (view, error) {
	v := view{seals: new(seals)}
	if !Isolated() {
		return v, errors.New("workspace: the process has no mount namespace of its own")
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return v, kernel.ExplainUserNamespace(fmt.Errorf("a task needs root, or user namespaces in which it may mount: %w", err))
	}
	here, _ := unix.Getwd() // It has no path once its mount is released.
	v.found = ownMounts()
	ordinary, err := t.ordinaryMounts(ctx, v.found)
	if err != nil {
		return v, err
	}
	defer closeCopies(ordinary)
	if err := t.imitate(root); err != nil {
		return v, fmt.Errorf("%s cannot hold a task's files, so give --spool: %w", t.Spool, err)
	}
	tree, scratch := filepath.Join(t.dir, "tree"), filepath.Join(t.dir, "overlay")
	if err := errors.Join(os.Mkdir(tree, 0o700), os.Mkdir(scratch, 0o700)); err != nil {
		return v, err
	}
	tree, err = filepath.EvalSymlinks(tree) // The kernel tells of the command's files by such paths.
	if err != nil {
		return v, err
	}
	config := mount.Config{
		Client: t.Client, At: t.Version, Logger: t.Logger, AllowOther: !t.Unprivileged, OwnAll: t.Unprivileged, ForOthers: true,
		Source: mount.TaskSource(t.Tree), Overlaid: string(t.Path), WhileOwning: t.whileShowing, Listing: t.listing,
	}
	if t.choosesGroups() {
		config.Reading = t.sources.note
		if err := t.sources.start(t.dir, root); err != nil {
			return v, err
		}
	}
	if t.RefusedParts {
		config.RefusesPart = t.refusesPart
	}
	v.pinned, err = mount.Start(ctx, tree, config)
	if err != nil {
		return v, blame("a task needs FUSE", err)
	}
	v.tree = tree
	v.overlay = filepath.Join(tree, string(t.Path))
	v.start, v.places = v.overlay, places{{v.overlay, "/"}: true}
	if err := fusedev.Aside(func() error { return t.mountOverlay(v.overlay, scratch) }); err != nil {
		return v, blame("a task needs overlayfs, and a --spool on a local disk: "+t.Spool, err)
	}
	t.overlayTop, err = os.Open(v.overlay)
	if err != nil {
		return v, err
	}
	if err := fusedev.Aside(func() error { return v.cover(ordinary, string(t.Path), here) }); err != nil {
		return v, err
	}
	if err := v.sealOff(ordinary); err != nil {
		return v, err
	}
	return v, passOnMounts()
}

// checkReads fails if any call of the command has gone without a true answer. A glob takes that for an empty directory.
func (v *view) checkReads() error {
	if refusal := v.seals.refusal.Load(); refusal != nil {
		return refusal
	}
	if v.pinned.HasFailedCalls() {
		return errUnread
	}
	return nil
}

var errNotStarted = api.Errorf(api.Code_UNAVAILABLE, "", "no server has answered in time, so the task was not started")

var errUnread = api.Errorf(api.Code_UNAVAILABLE, "", "a read of the tree has failed, so the command may have missed some inputs")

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
	for name, value := range usersXattrs(root) {
		err = errors.Join(err, unix.Setxattr(top, name, []byte(value), 0))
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
		options += fmt.Sprintf(",%s=/proc/thread-self/fd/%d", name, fd)
	}
	return unix.Mount(viewSource, lower, "overlay", mountFlags|unix.MS_NOATIME, options)
}

// freeze makes the overlay read-only. The kernel refuses that as EBUSY while any file is open for writing.
func (v *view) freeze() error {
	return fusedev.Aside(func() error {
		return os.NewSyscallError("remount", unix.Mount("", v.overlay, "", mountFlags|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	})
}

// close takes the view out of the work's directory. Its other mounts end with the namespace.
func (v *view) close() {
	for v.tree != "" && unix.Unmount(v.tree, unix.MNT_DETACH) == nil { // The overlay of "/" is on the same directory.
	}
}
