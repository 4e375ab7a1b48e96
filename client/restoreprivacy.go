package client

// A file may have been private only because of a directory above it. So an item comes back only if each directory on
// its way is one that it was in, or lets in nobody whom that shut out. If nothing is known of the one that it was in,
// that counts as private.

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/privacy"
)

// arrival says which directory has come to its place in a version. A clone, a move or a restore stamps only its top.
type arrival struct {
	top     string
	version uint64
}

// checkAsPrivate fails with ErrExists if an item may have been in a private directory, and a more open one has taken
// the place of that. A caller who gives a new place has chosen who may see it.
func (r *restorer) checkAsPrivate(ctx context.Context, item *TrashItem) error {
	if r.to != r.from {
		return nil
	}
	now, err := r.ways.get(path.Dir(item.Path), func() (way, error) { return r.client.wayTo(ctx, item.Path) })
	if err != nil {
		return err
	}
	last := arrival{version: cmp.Or(r.version, item.Version)}
	for i, dir := range now.entries {
		if dir.GetAttached() > last.version {
			last = arrival{now.paths[i], dir.Attached}
		}
		if dir.GetKind() != api.Kind_DIRECTORY || last.top == "" {
			continue
		}
		was, err := r.forerunner(ctx, now.paths[i], last, item)
		if err != nil {
			return err
		}
		if was.GetBorn() == dir.Born && was.GetCtimeNs() <= dir.CtimeNs {
			continue // It is the same one, and has not been rolled back.
		}
		if privacy.Keeper(append(slices.Clone(now.entries[:i+1]), was)) == i+1 {
			return api.Errorf(ErrExists, now.paths[i], "it is open to more users than the directory that the item was in may have been")
		}
	}
	return nil
}

// forerunner returns the directory that was at a path on an item's way before another arrived.
// It is nil if that has only come back itself.
func (r *restorer) forerunner(ctx context.Context, dir string, by arrival, item *TrashItem) (*Entry, error) {
	was, err := r.formerEntry(ctx, dir, item)
	if was.GetKind() == api.Kind_DIRECTORY || err != nil && !errors.Is(err, ErrDenied) {
		return was, err
	}
	if _, made := r.made.Load(by.top); made {
		return nil, nil
	}
	restored, err := r.restored.get(by.top, func() (bool, error) { return r.wasRestored(ctx, by, item) })
	if restored || err != nil {
		return nil, err
	}
	if was, err := r.inTrash(ctx, dir, item); was != nil || err != nil {
		return was, err
	}
	was = presumedPrivate(item)
	was.Kind = api.Kind_DIRECTORY
	return was, nil
}

// inTrash is trashedAfter, as far as the token may see.
func (r *restorer) inTrash(ctx context.Context, dir string, item *TrashItem) (*Entry, error) {
	was, err := r.trashed.get(dir, func() (*Entry, error) { return r.client.trashedAfter(ctx, dir, item) })
	return was, unlessUnknowable(err)
}

// wasRestored reports whether the history shows that a directory above an item arrived by a restore, and the trash
// has no other from that place. Such a one is put there with an older time, and is neither a clone nor a move.
func (r *restorer) wasRestored(ctx context.Context, by arrival, item *TrashItem) (bool, error) {
	if other, err := r.inTrash(ctx, by.top, item); other != nil || err != nil {
		return false, err
	}
	then, err := r.client.At(by.version).Stat(ctx, by.top)
	if err != nil || then.MtimeNs >= then.CtimeNs {
		return false, unlessUnknowable(err)
	}
	for page, err := range r.client.WatchPages(ctx, item.Path, by.version-1) {
		if err != nil {
			return false, unlessUnknowable(err)
		}
		for _, e := range page.Events {
			if e.Version == by.version && e.Path == by.top && e.Type == api.Event_PUT {
				return e.Kind == api.Kind_DIRECTORY, nil
			}
		}
		if page.Through >= by.version {
			break
		}
	}
	return false, nil
}

// unlessUnknowable drops an error which only says that the servers no longer have an answer, or may not give it.
func unlessUnknowable(err error) error {
	if Absent(err) || errors.Is(err, ErrExpired) || errors.Is(err, ErrDenied) {
		return nil
	}
	return err
}
