package client

// A file may have been private only because of a directory above it. So an item comes back only if each directory on
// its way is one that it was in, or lets in nobody whom that shut out. If nothing is known of the one that it was in,
// the item comes back shut to all but its owner.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/privacy"
)

const groupAndOthers = 0o077

// arrival says which directory has come to its place in a version. A clone, a move or a restore stamps only its top.
type arrival struct {
	top     string
	version uint64
}

// checkAsPrivate fails with ErrExists if an item was in a private directory, and a more open one has taken the place of that.
// It reports whether that may be so, though nobody can tell. A caller who gives a new place has chosen who may see it.
func (r *restorer) checkAsPrivate(ctx context.Context, item *TrashItem) (inDoubt bool, _ error) {
	if r.to != r.from {
		return false, nil
	}
	now, err := r.ways.get(path.Dir(item.Path), func() (way, error) { return r.client.wayTo(ctx, item.Path) })
	if err != nil {
		return false, err
	}
	var last arrival // The nearest counts: the restore of a parent says nothing of what had been replaced within it.
	for i, dir := range now.entries {
		if dir.GetAttached() > cmp.Or(r.version, item.Version) {
			last = arrival{now.paths[i], dir.Attached}
		}
		if dir.GetKind() != api.Kind_DIRECTORY || last.top == "" {
			continue
		}
		was, known, err := r.forerunner(ctx, now.paths[i], last, item)
		switch {
		case err != nil:
			return false, err
		case !known:
			private := presumedPrivate(item)
			private.Kind = api.Kind_DIRECTORY
			inDoubt = isMoreOpen(now.entries, private)
		case was.GetBorn() == dir.Born && was.GetCtimeNs() <= dir.CtimeNs: // It is the same one, and has not been rolled back.
		case isMoreOpen(now.entries[:i+1], was):
			return false, api.Errorf(ErrExists, now.paths[i], "it is open to more users than the directory that the item was in")
		}
	}
	return inDoubt, nil
}

// isMoreOpen reports whether the directories on some way let in somebody whom another shuts out.
func isMoreOpen(way []*Entry, than *Entry) bool {
	return privacy.Keeper(append(slices.Clone(way), than)) == len(way)
}

// commit adds the restore of an item to tx, and commits that. In doubt, the item is left to its owner alone.
func (r *restorer) commit(ctx context.Context, tx *Tx, item *TrashItem, inDoubt bool) (uint64, error) {
	tx.RestoreTrash(item.Id, r.target(item))
	mode := item.Entry.GetMode()
	shuts := inDoubt && mode&groupAndOthers != 0 && item.Entry.GetKind() != api.Kind_SYMLINK
	if shuts {
		tx.Update(r.target(item), Metadata{Mode: new(mode &^ groupAndOthers)})
	}
	version, err := tx.Commit(ctx)
	if shuts && err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.Shut = append(r.result.Shut, item)
	}
	return version, err
}

// forerunner returns the directory that was at a path on an item's way before another arrived.
// It is nil if that has only come back itself, or is not known.
func (r *restorer) forerunner(ctx context.Context, dir string, by arrival, item *TrashItem) (_ *Entry, known bool, _ error) {
	was, err := r.formerEntry(ctx, dir, item)
	if was.GetKind() == api.Kind_DIRECTORY || err != nil && !errors.Is(err, ErrDenied) {
		return was, true, err
	}
	if _, made := r.made.Load(by.top); made {
		return nil, true, nil
	}
	restored, err := r.restored.get(by.top, func() (bool, error) { return r.wasRestored(ctx, by, item) })
	if restored || err != nil {
		return nil, true, err
	}
	was, err = r.inTrash(ctx, dir, item)
	return was, was != nil, err
}

// inTrash is trashedAfter, as far as the token may see.
func (r *restorer) inTrash(ctx context.Context, dir string, item *TrashItem) (*Entry, error) {
	was, err := r.trashed.get(dir, func() (*Entry, error) {
		if api.Within(dir, r.from) {
			return r.trashedWithin(ctx, dir, item)
		}
		return r.client.trashedAfter(ctx, dir, item)
	})
	return was, unlessUnknowable(err)
}

// wasRestored reports whether the history shows that a directory above an item arrived by a restore, and the trash
// has no other from that place.
func (r *restorer) wasRestored(ctx context.Context, by arrival, item *TrashItem) (bool, error) {
	if other, err := r.inTrash(ctx, by.top, item); other != nil || err != nil {
		return false, err
	}
	paths, err := r.restores.get(fmt.Sprint(by.version), func() (map[string]bool, error) {
		return r.client.restoredIn(ctx, r.from, by.version)
	})
	return paths[by.top], unlessUnknowable(err)
}

// restoredIn returns the paths at, beneath or above one to which a version has restored items.
func (c *Client) restoredIn(ctx context.Context, top string, version uint64) (map[string]bool, error) {
	paths := map[string]bool{}
	for page, err := range c.WatchPages(ctx, top, version-1) {
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			if e.Version == version && e.Restored != "" {
				paths[e.Path] = true
			}
		}
		if page.Through >= version {
			break
		}
	}
	return paths, nil
}

// unlessUnknowable drops an error which only says that the servers no longer have an answer, or may not give it.
func unlessUnknowable(err error) error {
	if Absent(err) || errors.Is(err, ErrExpired) || errors.Is(err, ErrDenied) {
		return nil
	}
	return err
}
