package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/api"
)

const (
	ownerOnly = 0o700
	allBits   = 0o7777
	enterable = 0o055 // These bits let the group and all others list and enter a directory.
)

// departureOf returns the removal by which an item's path left the tree. The item was in the directories of that moment.
// It differs for a part of an item, and for what a writer has saved to the trash afterwards.
func (c *Client) departureOf(ctx context.Context, item *TrashItem) (*TrashItem, error) {
	if _, part := api.SplitTrashID(item.Id); part != "" {
		return justBefore(item, item.Version-1), nil // The item's own version has brought another directory.
	}
	if !savedToTrash(item) {
		return item, nil
	}
	for earlier, err := range c.ListTrash(ctx, TrashOptions{Path: item.Path, Holders: true, After: item.Id, NewestFirst: true}) {
		if err != nil || earlier.Id < api.TrashID(item.Entry.GetBorn(), 0) && isHome(item) {
			return item, err
		}
		if earlier.HiddenPath != "" { // It has nothing but its id, which begins with its version.
			digits, _, _ := strings.Cut(earlier.Id, "-")
			version, err := strconv.ParseUint(digits, 16, 64)
			return justBefore(item, version), err
		}
		ofAnother := isHome(item) && cmp.Or(earlier.Held, earlier.Entry).GetBorn() > item.Entry.GetBorn()
		if !savedToTrash(earlier) && !ofAnother {
			return justBefore(item, earlier.Version), nil
		}
	}
	return item, nil
}

// justBefore returns an item as if a version had removed it, ahead of all its other changes.
func justBefore(item *TrashItem, version uint64) *TrashItem {
	return &TrashItem{Path: item.Path, Entry: item.Entry, Id: api.TrashID(version-1, math.MaxUint32), Version: version}
}

// makeParents adds to tx the missing directories above an item's target. A file may have been private only because its
// directory was, so each directory that the item was in is made with the owner, group and mode that it had.
func (r *restorer) makeParents(ctx context.Context, tx *Tx, item *TrashItem) error {
	var dirs []string
	for dir := path.Dir(r.target(item)); len(dir) > 1; dir = path.Dir(dir) {
		dirs = append(dirs, dir)
	}
	slices.Reverse(dirs)
	found, err := r.client.WithAllowances().Shallow().StatAll(ctx, dirs)
	if errors.Is(err, ErrDenied) { // The token may write at the new place, and not look.
		found = make([]Info, len(dirs))
		for i, dir := range dirs {
			found[i].Allowance = &Allowance{Write: api.Within(dir, r.to)}
		}
	} else if err != nil {
		return err
	}
	limit := uint32(allBits)
	for i, dir := range dirs {
		if found[i].Entry != nil {
			continue
		}
		was, err := r.formerEntry(ctx, dir, item)
		if err != nil {
			return err
		}
		r.made.Store(dir, true)
		if !found[i].Allowance.GetWrite() && i < len(dirs)-1 {
			// The token can only have this one made on the way, with the usual mode. So those beneath
			// must keep others out.
			if was != nil && was.Mode&enterable != enterable {
				limit = ownerOnly
			}
			continue
		}
		o := MkdirOptions{Parents: true}
		if was != nil {
			o.Metadata = Metadata{Mode: new(was.Mode & limit), Attrs: was.Attrs}
		}
		tx.Mkdir(dir, o)
	}
	return nil
}

// formerEntry returns what a missing directory above an item's target stands for. It is nil if the item was in no such
// directory. Many items share their parents, so each is looked for once.
func (r *restorer) formerEntry(ctx context.Context, dir string, item *TrashItem) (*Entry, error) {
	switch {
	case api.Within(dir, r.to):
		dir = path.Join(r.from, strings.TrimPrefix(dir, r.to))
	case !api.Within(item.Path, dir):
		return nil, nil
	}
	return r.former.get(dir, func() (*Entry, error) { return r.findFormer(ctx, dir, item) })
}

// findFormer looks in the trash, and then in the history. If neither has the directory, it is presumed private.
func (r *restorer) findFormer(ctx context.Context, dir string, item *TrashItem) (*Entry, error) {
	if !api.Within(dir, r.from) { // For one within, the plan has the item that belongs to this removal.
		if was, err := r.client.trashedAfter(ctx, dir, item); was != nil || err != nil {
			return was, err
		}
	}
	for _, version := range slices.Compact([]uint64{cmp.Or(r.version, item.Version-1), item.Version - 1}) {
		then, err := r.client.At(version).Stat(ctx, dir)
		switch {
		case then.IsDir():
			return then.Entry, nil
		case err != nil && !Absent(err) && !errors.Is(err, ErrExpired):
			return nil, err
		}
	}
	return presumedPrivate(item), nil
}

// trashedAfter returns the first directory that went to the trash from a path after an item, or nil.
func (c *Client) trashedAfter(ctx context.Context, dir string, item *TrashItem) (*Entry, error) {
	return c.firstDirectory(ctx, TrashOptions{Path: dir, Holders: true, After: item.Id}.request())
}

// trashedWithin is trashedAfter for a directory at or beneath the restore's path. Those are many, so it reads the trash
// once for all, and then looks only into the items that can have held this one.
func (r *restorer) trashedWithin(ctx context.Context, dir string, item *TrashItem) (*Entry, error) {
	byPath, err := r.directories.get(r.from, func() (map[string][]string, error) { return r.client.trashedDirectories(ctx, r.from) })
	if err != nil {
		return nil, err
	}
	ids := slices.Clone(byPath[dir])
	for above := range ancestors(dir) {
		ids = append(ids, byPath[above]...)
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return id <= item.Id })
	slices.Sort(ids)
	for _, id := range ids {
		was, err := r.client.firstDirectory(ctx, &api.ListTrashRequest{Path: dir, Holders: true, Id: id})
		if was != nil || err != nil {
			return was, err
		}
	}
	return nil, nil
}

// trashedDirectories returns the ids of the directories that went from at or beneath a path, or held it, by their paths.
func (c *Client) trashedDirectories(ctx context.Context, top string) (map[string][]string, error) {
	ids := map[string][]string{}
	for item, err := range c.ListTrash(ctx, TrashOptions{Path: top, Holders: true}) {
		if err != nil {
			return nil, err
		}
		if isDirectory(item) {
			ids[item.Path] = append(ids[item.Path], item.Id)
		}
	}
	return ids, nil
}

// firstDirectory returns the first directory that was at a listing's path, among its items or in one of them, or nil.
func (c *Client) firstDirectory(ctx context.Context, listing *api.ListTrashRequest) (*Entry, error) {
	for later, err := range c.listTrash(ctx, listing) {
		switch {
		case err != nil:
			return nil, err
		case later.Held.GetKind() == api.Kind_DIRECTORY:
			return later.Held, nil
		case later.Path == listing.Path && later.Entry.GetKind() == api.Kind_DIRECTORY:
			return later.Entry, nil
		}
	}
	return nil, nil
}

// presumedPrivate stands for a directory of which nothing is known. Only the item's owner may enter it, and it has no kind.
func presumedPrivate(item *TrashItem) *Entry {
	private := &Entry{Mode: ownerOnly, Attrs: map[string][]byte{}}
	for _, name := range []string{api.UIDAttr, api.GIDAttr} {
		if id := item.Entry.GetAttrs()[name]; id != nil {
			private.Attrs[name] = id
		}
	}
	return private
}
