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

	"github.com/coppicefs/coppice/api"
)

const (
	// maxRemovalPause is the longest pause within what counts as one removal. It outlasts a failover.
	maxRemovalPause  = time.Minute
	parallelRestores = 512
)

// RestoreOptions change what RestorePath brings back, and where.
type RestoreOptions struct {
	To string // If it is set, this takes the place of the path. It may end in a slash only if that was a directory.
	// If Since is set, all that anybody has removed since then comes back, and not only the last removal.
	Since time.Time
}

// Restored says what RestorePath has done.
type Restored struct {
	ID       string   // This is the newest item that was chosen.
	Items    int      // So many have come back.
	Version  uint64   // The last of them came back in this version.
	Occupied []string // The items for these paths stay in the trash, since something is in their way.
	// Left has the items of the same removal that stay in the trash, oldest first. Besides those of Occupied, these are
	// what was removed from a path that was then used again, or from a directory before that was removed whole.
	Left []*TrashItem
}

// RestorePath undoes the last removal at or beneath a path, and makes any parents that are missing.
//
// A recursive delete is one item. But rm -rf on a mount, or a delete by prefix through S3, leaves an item for
// each file. Those count as one removal if one token made them, with no pause of a minute or more.
// They come back one by one, directories first, and replace nothing. If any finds its place taken, the others
// are still restored and the error is ErrExists. After another error, RestoreOptions.Since finds what is left.
// Of several items from one path only the newest can come back. With Since, which asks for all, that is ErrExists too.
// So it is if a directory went whole and was then made again: it stays in the trash, with all that had gone from it before.
//
// If a file was being written, what its writer has since saved to the trash comes back in place of the unfinished file.
//
// If what was at the path went to the trash with a directory above it, the error is ErrNotFound, and names that item.
func (c *Client) RestorePath(ctx context.Context, from string, o RestoreOptions) (Restored, error) {
	found, err := c.lastRemoval(ctx, from, o.Since)
	if err != nil {
		return Restored{}, err
	}
	if err := c.checkAbove(ctx, from, &found, o.Since); err != nil {
		return Restored{}, err
	}
	if len(found.items)+len(found.late) == 0 {
		return Restored{}, found.absence(from)
	}
	items := found.items
	if top := cmp.Or(items[from], found.late[from]); top != nil {
		if err := checkSlash(top, o.To); err != nil {
			return Restored{}, err
		}
	}
	var result Restored
	target := func(item *TrashItem) string {
		return path.Join(cmp.Or(o.To, from), strings.TrimPrefix(item.Path, from))
	}
	stays := map[string]bool{} // It is keyed by id.
	// What went from a directory before that went whole stays with it, or it would pass for what the directory holds.
	mustStay := func(item *TrashItem) bool {
		return stays[item.Id] || slices.ContainsFunc(wholeAbove(item, items), func(dir *TrashItem) bool { return stays[dir.Id] && dir.Id > item.Id })
	}
	occupied := func(item *TrashItem) {
		stays[item.Id] = true
		result.Occupied = append(result.Occupied, target(item))
		result.Left = append(result.Left, item)
	}
	for _, item := range found.earlier {
		if o.Since.IsZero() {
			result.Left = append(result.Left, item)
		} else {
			occupied(item)
		}
	}
	byDepth := map[int][]*TrashItem{}
	for _, item := range items {
		result.ID = max(result.ID, item.Id)
		depth := strings.Count(item.Path, "/")
		byDepth[depth] = append(byDepth[depth], item)
	}
	for _, item := range slices.AppendSeq(slices.Clone(found.earlier), maps.Values(items)) {
		for _, dir := range wholeAbove(item, items) {
			if dir.Id < item.Id && !emptyDirectory(item) { // The directory was made again, and its old files must not take the places of the new.
				stays[dir.Id] = true
			}
		}
	}
	var mu sync.Mutex
	for _, depth := range slices.Sorted(maps.Keys(byDepth)) {
		var free []*TrashItem
		for _, item := range byDepth[depth] {
			switch {
			case !mustStay(item):
				free = append(free, item)
			case !emptyDirectory(item):
				occupied(item)
			}
		}
		writes := newManyWrites(parallelRestores)
		for _, item := range free {
			writes.start(func() error {
				version, err := c.RestoreWithParents(ctx, item.Id, target(item))
				mu.Lock()
				defer mu.Unlock()
				switch {
				case err == nil:
					result.Items++
					result.Version = max(result.Version, version)
				case len(items) == 1 || !errors.Is(err, ErrExists) && !errors.Is(err, ErrNotDirectory):
					return err
				case !emptyDirectory(item): // What was in a directory can go into the one that has taken its place.
					occupied(item)
				}
				return nil
			})
		}
		if err := writes.wait(); err != nil {
			return result, err
		}
	}
	for _, item := range found.late {
		if mustStay(item) {
			occupied(item)
			continue
		}
		version, err := c.restoreOverUnfinished(ctx, item.Id, target(item))
		switch {
		case err == nil:
			result.ID = cmp.Or(result.ID, item.Id)
			result.Items++
			result.Version = version
		case errors.Is(err, ErrExists) || errors.Is(err, ErrNotDirectory):
			occupied(item)
		default:
			return result, err
		}
	}
	slices.SortFunc(result.Left, byID)
	if len(result.Occupied) > 0 {
		slices.Sort(result.Occupied)
		return result, api.Errorf(ErrExists, result.Occupied[0], "%d items came back, and %d stay in the trash since their places are taken", result.Items, len(result.Occupied))
	}
	return result, nil
}

// wholeAbove returns those of some items that are directories above an item, and went with files in them.
func wholeAbove(item *TrashItem, items map[string]*TrashItem) (dirs []*TrashItem) {
	for dir := item.Path; dir != "/"; {
		dir = path.Dir(dir)
		if items[dir].GetEntry().GetFiles() > 0 {
			dirs = append(dirs, items[dir])
		}
	}
	return dirs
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
// That place may end in a slash if the item is a directory.
func (c *Client) RestoreWithParents(ctx context.Context, id, to string) (uint64, error) {
	if to != "/" && strings.HasSuffix(to, "/") {
		item, err := c.trashItem(ctx, id)
		if err != nil {
			return 0, err
		}
		if err := checkSlash(item, to); err != nil {
			return 0, err
		}
		to = strings.TrimSuffix(to, "/")
	}
	version, err := c.RestoreTrash(ctx, id, to)
	if !errors.Is(err, ErrNotFound) || api.AsError(err).GetPath() == id {
		return version, err
	}
	if to == "" {
		item, err := c.trashItem(ctx, id)
		if err != nil {
			return 0, err
		}
		to = item.Path
	}
	// Only now: a token may be allowed to restore a directory and not to touch its parent.
	return c.Begin().Mkdir(path.Dir(to), MkdirOptions{Parents: true}).RestoreTrash(id, to).Commit(ctx)
}

// checkSlash refuses a new place that ends in a slash if the item is no directory. A file that was meant to go into it would take its name.
func checkSlash(item *TrashItem, to string) error {
	if strings.HasSuffix(to, "/") && item.GetEntry().GetKind() != api.Kind_DIRECTORY {
		return api.Errorf(ErrInvalid, to, "the path must end in the file's new name")
	}
	return nil
}

func (c *Client) trashItem(ctx context.Context, id string) (*TrashItem, error) {
	for item, err := range c.listTrash(ctx, &api.ListTrashRequest{Id: id}) {
		return item, err
	}
	return nil, api.Errorf(ErrNotFound, id, "it is not in the trash")
}

func emptyDirectory(item *TrashItem) bool {
	e := item.GetEntry()
	return e.GetKind() == api.Kind_DIRECTORY && e.GetFiles()+e.GetDirectories() == 0
}

// standsAlone reports whether an item that was the last to go from a path is all that went. It is not if it is
// a directory with no file in it: the files may have been removed one by one, just before.
func standsAlone(item *TrashItem) bool {
	e := item.GetEntry()
	return e.GetKind() != api.Kind_DIRECTORY || e.GetFiles() > 0 || item.Replaced && !emptyDirectory(item)
}

// removal is the items that RestorePath deals with.
type removal struct {
	items   map[string]*TrashItem // These come back. They are keyed by path.
	late    map[string]*TrashItem // So do these, which their writers saved to the trash.
	earlier []*TrashItem          // These have no place in the tree that the others make.

	newest   *TrashItem // It is the newest of items.
	replaced *TrashItem // It is the newest that was passed over because it was replaced, and not removed.
}

// absence is the error of a removal that has no items.
func (r *removal) absence(dir string) error {
	if r.replaced == nil {
		return notInTrash(dir)
	}
	return api.Errorf(ErrNotFound, dir, "nothing was removed from there, but the trash has what was replaced, such as item %s, from %s: restore that by its id", r.replaced.Id, r.replaced.Path)
}

// checkAbove fails if a path may have gone to the trash with a directory above it, after a removal or since a time.
// The items of that removal, such as earlier versions and scratch files, must not pass for what was there last.
// If the directory went during the removal, just the items from before that are set aside.
func (c *Client) checkAbove(ctx context.Context, from string, r *removal, since time.Time) error {
	later := TrashOptions{Since: since}
	if since.IsZero() && r.newest != nil {
		oldest := slices.MinFunc(r.chosen(), byID)
		parent, err := c.Stat(ctx, path.Dir(from))
		if err == nil && parent.PathAttached < oldest.Version {
			return nil // It has been there ever since.
		}
		later.After = oldest.Id
	}
	var holder *TrashItem
	for item, err := range c.scanTrash(ctx, later.request()) {
		if err != nil {
			return err
		}
		dir := cmp.Or(item.Path, item.HiddenPath)
		if dir != "" && dir != from && api.Within(from, dir) && c.mayHold(ctx, item, from) {
			holder = item
		}
	}
	switch {
	case holder == nil:
	case since.IsZero() && holder.Id < r.newest.GetId():
		r.setAside(holder.Id)
	default:
		return api.Errorf(ErrNotFound, from, "%s has gone to the trash with all that was in it, as item %s: restore that first", cmp.Or(holder.Path, holder.HiddenPath), holder.Id)
	}
	return nil
}

// chosen returns the items that come back.
func (r *removal) chosen() []*TrashItem {
	return slices.AppendSeq(slices.Collect(maps.Values(r.items)), maps.Values(r.late))
}

// setAside keeps the items that are older than an id from coming back.
func (r *removal) setAside(id string) {
	for _, item := range r.chosen() {
		if item.Id < id && !emptyDirectory(item) {
			r.earlier = append(r.earlier, item)
		}
	}
	older := func(_ string, item *TrashItem) bool { return item.Id < id }
	maps.DeleteFunc(r.items, older)
	maps.DeleteFunc(r.late, older)
}

func byID(a, b *TrashItem) int { return cmp.Compare(a.Id, b.Id) }

// mayHold reports whether an item has a file at or beneath a path that is below its own. Only the history can rule that out,
// and only if it has the directory as it was removed: the file may have been written in the very version that removed it.
func (c *Client) mayHold(ctx context.Context, item *TrashItem, below string) bool {
	if item.HiddenPath != "" {
		return true
	}
	if item.Entry.GetKind() != api.Kind_DIRECTORY || item.Entry.GetFiles() == 0 {
		return false
	}
	before := c.At(item.Version - 1)
	dir, err := before.Stat(ctx, item.Path)
	if err != nil || dir.Changed != item.Entry.Changed || dir.Attached != item.Entry.Attached {
		return true
	}
	usage, err := before.Usage(ctx, below)
	return usage.Files > 0 || err != nil && !Absent(err)
}

func (c *Client) lastRemoval(ctx context.Context, dir string, since time.Time) (removal, error) {
	r := removal{items: map[string]*TrashItem{}, late: map[string]*TrashItem{}}
	var oldest *TrashItem
	others := removedByOthers{}
	overtaken := map[string]*TrashItem{} // These were saved to the trash. Two listings may show one, so they are keyed by id.
	alone := false                       // Only the newest item comes back.
	// Each listing looks back one pause from the oldest item so far, so none reads the rest of the trash.
	for more := true; more; {
		more = false
		window := TrashOptions{Path: dir, NewestFirst: true, Since: since, After: oldest.GetId()}
		if oldest != nil && since.IsZero() {
			window.Since = time.UnixMilli(oldest.TimeMs).Add(-maxRemovalPause)
		}
		for item, err := range c.ListTrash(ctx, window) {
			if err != nil {
				return removal{}, err
			}
			if isDraft(item) {
				continue
			}
			isDir := item.Entry.GetKind() == api.Kind_DIRECTORY
			whole := r.newest == nil && item.Path == dir && standsAlone(item) && (since.IsZero() || !isDir)
			if whole && !isDir && since.IsZero() {
				r.items[dir], r.newest = item, item
				return r, nil
			}
			if !whole && !alone && savedToTrash(item) && r.late[item.Path] == nil && belongs(item, r.items) {
				if others.overtake(item) {
					overtaken[item.Id] = item
				} else {
					r.late[item.Path] = item
				}
			}
			if !whole && item.Replaced {
				r.replaced = cmp.Or(r.replaced, item)
				continue
			}
			if r.newest != nil && since.IsZero() && item.Who != r.newest.Who {
				others.add(item)
				continue
			}
			switch {
			case others.overtake(item):
				r.earlier = append(r.earlier, item)
				others.add(item) // Its own drafts must not come back without it.
			case !alone && belongs(item, r.items):
				r.items[item.Path] = item
			case !emptyDirectory(item):
				r.earlier = append(r.earlier, item)
			}
			oldest = item
			more = true
			if r.newest == nil {
				r.newest, alone = item, whole
				break
			}
		}
	}
	r.earlier = slices.AppendSeq(r.earlier, maps.Values(overtaken))
	return r, nil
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

// removedByOthers has the paths from which other tokens have removed files, as true, and the directories above those, as false.
type removedByOthers map[string]bool

func (o removedByOthers) add(item *TrashItem) {
	if !hasFiles(item) {
		return
	}
	o[item.Path] = true
	for dir := path.Dir(item.Path); dir != "/" && !o[dir]; dir = path.Dir(dir) {
		o[dir] = false
	}
}

// overtake reports whether an older item may have an earlier file from one of those paths.
func (o removedByOthers) overtake(item *TrashItem) bool {
	if !hasFiles(item) {
		return false
	}
	_, found := o[item.Path]
	for dir := path.Dir(item.Path); dir != "/" && !found; dir = path.Dir(dir) {
		found = o[dir]
	}
	return found
}

func hasFiles(item *TrashItem) bool {
	return item.Entry.GetKind() != api.Kind_DIRECTORY || item.Entry.GetFiles() > 0
}
