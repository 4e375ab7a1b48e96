//go:build linux

package workspace

// Each path in a task shows what it showed outside. So the view takes the place of every live mount of its tree, and
// of every bind of a part of one, and whatever was mounted inside those is mounted again.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// ordinaryMount is a live mount of the same tree, or one that might be.
type ordinaryMount struct {
	dir  string
	path string // It shows this entry of the task's version.
	flaw string // Otherwise this says why the view has nothing for it.
	// inside has copies of the mounts that are on its entries, by their directories.
	inside map[string]*os.File
}

// ordinaryMounts returns the mounts that the view is to cover, in order of their directories.
func (t *task) ordinaryMounts(ctx context.Context, table mountTable) ([]ordinaryMount, error) {
	answers, err := readAnswers()
	if err != nil {
		return nil, fmt.Errorf("asking the machine's mounts: %w", err)
	}
	var found []ordinaryMount
	for _, dir := range table.coppiceDirs() {
		a, asked := answers[dir]
		a.Silent = a.Silent || !asked
		path, err := t.placeOf(ctx, a)
		switch {
		case errors.Is(err, errUnknownPlace):
			t.Logger.Warn("a mount does not say what it shows, so the task cannot use it", "dir", dir)
			found = append(found, ordinaryMount{dir: dir, flaw: "which did not say what it shows"})
		case errors.Is(err, api.Code_DENIED) || errors.Is(err, api.Code_STALE):
			found = append(found, ordinaryMount{dir: dir, flaw: "whose top the task's token may not read, or has been removed"})
		case err != nil:
			return nil, err
		case path != "":
			inside, err := table.copyInside(dir)
			if err != nil {
				return nil, err
			}
			found = append(found, ordinaryMount{dir: dir, path: path, inside: inside})
		}
	}
	return found, nil
}

func closeCopies(mounts []ordinaryMount) {
	for _, m := range mounts {
		for _, inner := range m.inside {
			_ = inner.Close()
		}
	}
}

var errUnknownPlace = errors.New("workspace: what a mount shows is not known")

// isKin is given the identity of a tree that has the task's id. It reports whether that is known to be another than
// the servers', so that one of them is the restore of a backup. A client that was told no identity gives the id.
func (t *task) isKin(identity string) bool {
	served := t.conn.TreeIdentity()
	return identity != "" && identity != t.Tree && served != t.Tree && identity != served
}

// placeOf returns the path in the task's version that a mount shows, or "" if it is no live mount of this tree.
func (t *task) placeOf(ctx context.Context, a answer) (string, error) {
	if a.Silent {
		return "", errUnknownPlace
	}
	encoded, ours := bytes.CutPrefix(a.Ref, []byte(t.Tree+"\x00"))
	shown := new(api.Ref)
	if !ours || t.isKin(a.Tree) || proto.Unmarshal(encoded, shown) != nil {
		return "", nil
	}
	if shown.GetPath() == "/" {
		return "/", nil
	}
	now, _, err := findEntry(ctx, t.conn, shown, "/")
	switch {
	case errors.Is(err, api.Code_EXPIRED) || errors.Is(err, api.Code_INVALID):
		return "", errUnknownPlace
	case err != nil:
		return "", err
	}
	// It may have moved since the task's version.
	then, err := t.lookUp(ctx, &api.Ref{Path: "/", Version: t.Version}, []string{now.GetPath(), shown.GetPath()})
	if err != nil {
		return "", err
	}
	for path, entry := range then {
		if bytes.Equal(entry.GetId(), shown.GetId()) {
			return path, nil
		}
	}
	return "", errUnknownPlace
}

// sealOff seals the ordinary mounts for which the view has nothing. A command would read the live tree there,
// and write around its commit.
func (v *view) sealOff(mounts []ordinaryMount) error {
	for _, m := range slices.Backward(mounts) { // The way to one may lead through another.
		if m.path != "" {
			continue
		}
		if err := v.seals.add(m.dir, m.flaw); err != nil {
			return err
		}
	}
	return nil
}

// cover shows the view in the place of the ordinary mounts.
func (v *view) cover(mounts []ordinaryMount, path, here string) error {
	for _, m := range mounts {
		table := ownMounts()
		for _, old := range table {
			if old.dir == m.dir && old.coppice {
				table.release(old, unix.MNT_DETACH) // Once it is covered it cannot be reached.
			}
		}
		if m.path == "" {
			continue
		}
		err := unix.Mount(filepath.Join(v.tree, m.path), m.dir, "", unix.MS_BIND|unix.MS_REC, "")
		if errors.Is(err, unix.ENOENT) && makeReadOnly(m.dir) == nil {
			continue // Nothing can be mounted on a bind of an entry whose name the kernel has forgotten.
		}
		if err != nil {
			return blame("showing the task's view on "+m.dir, err)
		}
		for dir, inner := range m.inside {
			err := unix.MoveMount(int(inner.Fd()), "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH)
			if err != nil {
				return blame("showing the task what is mounted on "+dir, err)
			}
		}
		v.addPlace(m, path, here)
	}
	return nil
}

// addPlace notes where a mount shows the task's directory. The command starts in the mount that this process was
// started in, or else in the first that has all of that directory.
func (v *view) addPlace(m ordinaryMount, path, here string) {
	switch {
	case api.Within(path, m.path):
		local := filepath.Join(m.dir, strings.TrimPrefix(path, m.path))
		v.places[window{local, "/"}] = true
		if v.start == v.overlay || api.Within(here, m.dir) {
			v.start = local
		}
	case api.Within(m.path, path):
		v.places[window{m.dir, filepath.Join("/", m.path[len(path):])}] = true
	}
}

func makeReadOnly(dir string) error {
	return unix.Mount("", dir, "", mountFlags|unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, "")
}
