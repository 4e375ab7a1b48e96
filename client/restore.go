package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxRemovalPause is the longest pause within what counts as one removal. It outlasts a failover.
	maxRemovalPause  = time.Minute
	parallelRestores = 512
)

// RestoreOptions change what RestorePath brings back, and where.
type RestoreOptions struct {
	To string // If it is set, this takes the place of the path.
	// If Since is set, all that anybody has removed since then comes back, and not only the last removal.
	Since time.Time
}

// Restored says what RestorePath has done.
type Restored struct {
	ID       string   // This is the newest item that was chosen.
	Items    int      // So many have come back.
	Version  uint64   // The last of them came back in this version.
	Occupied []string // The items for these paths stay in the trash, since something is in their way.
}

// RestorePath undoes the last removal at or beneath a path, and makes any parents that are missing.
//
// A recursive delete is one item. But rm -rf on a mount, or a delete by prefix through S3, leaves an item for
// each file. Those count as one removal if one token made them, with no pause of a minute or more.
// They come back one by one, directories first, and replace nothing. If any finds its place taken, the others
// are still restored and the error is ErrExists. After another error, RestoreOptions.Since finds what is left.
//
// If a file was being written, what its writer has since saved to the trash comes back in place of the unfinished file.
func (c *Client) RestorePath(ctx context.Context, from string, o RestoreOptions) (Restored, error) {
	items, late, err := c.lastRemoval(ctx, from, o.Since)
	if err != nil {
		return Restored{}, err
	}
	var result Restored
	target := func(item *TrashItem) string {
		return path.Join(cmp.Or(o.To, from), strings.TrimPrefix(item.Path, from))
	}
	byDepth := map[int][]*TrashItem{}
	for _, item := range items {
		result.ID = max(result.ID, item.Id)
		depth := strings.Count(item.Path, "/")
		byDepth[depth] = append(byDepth[depth], item)
	}
	var mu sync.Mutex
	for _, depth := range slices.Sorted(maps.Keys(byDepth)) {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelRestores)
		for _, item := range byDepth[depth] {
			group.Go(func() error {
				to := target(item)
				version, err := c.RestoreWithParents(ctx, item.Id, to)
				mu.Lock()
				defer mu.Unlock()
				switch {
				case err == nil:
					result.Items++
					result.Version = max(result.Version, version)
				case len(items) == 1 || !errors.Is(err, ErrExists) && !errors.Is(err, ErrNotDirectory):
					return err
				case !emptyDirectory(item): // What was in a directory can go into the one that has taken its place.
					result.Occupied = append(result.Occupied, to)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return result, err
		}
	}
	for _, item := range late {
		version, err := c.restoreOverUnfinished(ctx, item.Id, target(item))
		switch {
		case err == nil:
			result.ID = cmp.Or(result.ID, item.Id)
			result.Items++
			result.Version = version
		case errors.Is(err, ErrExists) || errors.Is(err, ErrNotDirectory):
			result.Occupied = append(result.Occupied, target(item))
		default:
			return result, err
		}
	}
	if len(result.Occupied) > 0 {
		slices.Sort(result.Occupied)
		return result, api.Errorf(ErrExists, result.Occupied[0], "%d items came back, and %d stay in the trash since their places are taken", result.Items, len(result.Occupied))
	}
	return result, nil
}

// restoreOverUnfinished is RestoreWithParents, but sends a file that is in the way to the trash if it is unfinished and has no writer.
func (c *Client) restoreOverUnfinished(ctx context.Context, id, to string) (uint64, error) {
	info, err := c.Stat(ctx, to)
	if err != nil || !info.Unfinished || info.Writer != nil {
		return c.RestoreWithParents(ctx, id, to)
	}
	return c.Begin().Remove(to, RemoveOptions{Seen: &info.Version}).RestoreTrash(id, to).Commit(ctx)
}

// RestoreWithParents is RestoreTrash, but it also makes the directories that lead to the item's place, in the same transaction.
func (c *Client) RestoreWithParents(ctx context.Context, id, to string) (uint64, error) {
	version, err := c.RestoreTrash(ctx, id, to)
	if !errors.Is(err, ErrNotFound) || api.AsError(err).GetPath() == id {
		return version, err
	}
	if to == "" {
		to, err = c.trashedFrom(ctx, id)
		if err != nil {
			return 0, err
		}
	}
	// Only now: a token may be allowed to restore a directory and not to touch its parent.
	return c.Begin().Mkdir(path.Dir(to), MkdirOptions{Parents: true}).RestoreTrash(id, to).Commit(ctx)
}

// trashedFrom returns the path that an item had.
func (c *Client) trashedFrom(ctx context.Context, id string) (string, error) {
	for item, err := range c.listTrash(ctx, &api.ListTrashRequest{Id: id}) {
		return item.GetPath(), err
	}
	return "", api.Errorf(ErrNotFound, id, "it is not in the trash")
}

func emptyDirectory(item *TrashItem) bool {
	e := item.GetEntry()
	return e.GetKind() == api.Kind_DIRECTORY && e.GetFiles()+e.GetDirectories() == 0
}

// lastRemoval returns the items that RestorePath brings back, by path. The late ones were saved to the trash by their writers.
func (c *Client) lastRemoval(ctx context.Context, dir string, since time.Time) (items, late map[string]*TrashItem, err error) {
	items = map[string]*TrashItem{}
	late = map[string]*TrashItem{}
	var newest, oldest *TrashItem
	// Each listing looks back one pause from the oldest item so far, so none reads the rest of the trash.
	for more := true; more; {
		more = false
		window := TrashOptions{Path: dir, NewestFirst: true, Since: since, After: oldest.GetId()}
		if oldest != nil && since.IsZero() {
			window.Since = time.UnixMilli(oldest.TimeMs).Add(-maxRemovalPause)
		}
		for item, err := range c.ListTrash(ctx, window) {
			if err != nil {
				return nil, nil, err
			}
			if newest == nil && item.Path == dir && !emptyDirectory(item) && (since.IsZero() || item.Entry.GetKind() != api.Kind_DIRECTORY) {
				return map[string]*TrashItem{dir: item}, late, nil
			}
			if savedToTrash(item) && late[item.Path] == nil && belongs(item, items) {
				late[item.Path] = item
			}
			if item.Replaced || newest != nil && since.IsZero() && item.Who != newest.Who {
				continue
			}
			if belongs(item, items) {
				items[item.Path] = item
			}
			oldest = item
			more = true
			if newest == nil {
				newest = item
				break
			}
		}
	}
	if newest == nil && len(late) == 0 {
		return nil, nil, notInTrash(dir)
	}
	return items, late, nil
}

// belongs reports whether an item is part of the same tree as some newer ones. It is not if
// its path was used again, or if it was removed from an earlier directory of the same name.
func belongs(item *TrashItem, newer map[string]*TrashItem) bool {
	if newer[item.Path] != nil {
		return false
	}
	for dir := item.Path; dir != "/"; {
		dir = path.Dir(dir)
		if parent := newer[dir]; parent != nil && (parent.Entry.GetKind() != api.Kind_DIRECTORY || parent.Entry.GetAttached() > item.Version) {
			return false
		}
	}
	return true
}
