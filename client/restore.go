package client

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

const parallelRestores = 512

// RestoreOptions change what RestorePath brings back, and where. From and Since exclude each other.
type RestoreOptions struct {
	To string // If it is set, this takes the place of the path. It may end in a slash only if that was a directory.
	// If From is set, what was there in that version and has been removed since comes back, to the place that
	// it had then. A version that has left the history is ErrExpired: use Since. A file that went with a newer directory
	// cannot be placed. Its item is Left, and the error is ErrConflict. If an item is Gone, the others come back, and
	// the error is ErrExpired.
	From uint64
	// If Since is set, all that anybody has removed since then comes back, even what was made later.
	Since time.Time
}

// RestorePath undoes the removals at or beneath a path after some version, and makes any missing parents as they were.
//
// Unless the options say otherwise, that is the version before the last removal. A recursive delete is one item. But
// rm -rf on a mount, or a delete by prefix through S3, leaves an item for each file. Those count as one removal if one
// token, user and machine made them, with no pause of a minute or more. What others removed meanwhile then stays removed.
//
// Items come back one by one, directories first, and replace nothing. If any finds its place taken, the others are
// still restored and the error is ErrExists. After another error, RestoreOptions.Since finds what is left.
// Of several items from one path only one can come back. With Since, which asks for all, that is ErrExists too. So it
// is if a directory went whole and was then made again: it stays in the trash, with all that had gone from it before.
// Nor does an item of a private directory come back into a more open one that has taken its place.
// If neither the history nor the trash has the former one any more, the item loses the rights of its group and of others.
//
// Items expire one by one, so the start of an old removal may be missing. [Restored.Omissions] tells of that, and of all
// that stays in the trash. What a task had staged does not come back, unless the path leads into that.
//
// If a file was being written, what its writer has since saved to the trash comes back in place of the unfinished file.
//
// If what was at the path went to the trash with a directory above it, the error is ErrNotFound, and names that item.
// But if that directory was replaced, as by a large task, and the options give no version or time, it comes out of the item.
func (c *Client) RestorePath(ctx context.Context, from string, o RestoreOptions) (Restored, error) {
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	plan, err := c.planRestore(ctx, from, o)
	if err != nil {
		return Restored{}, err
	}
	if top := cmp.Or(plan.chosen[from], plan.saved[from]); top != nil {
		if err := checkSlash(top, o.To); err != nil {
			return Restored{}, err
		}
	}
	r := c.newRestorer(from, o.To)
	r.version = o.From
	r.result.From, r.result.Others, r.result.Gone, r.result.Expired = plan.after, plan.others, plan.gone, plan.expired
	for _, item := range plan.unplaced {
		r.result.leave(item, isUnplaced)
	}
	for _, item := range plan.superseded {
		if o.Since.IsZero() && !plan.madeAgain[item.Id] {
			r.result.leave(item, isSuperseded)
		} else {
			r.leave(item, isSuperseded)
		}
	}
	err = r.restoreAll(ctx, plan)
	result := r.result
	if err == nil && o.From == 0 && o.Since.IsZero() {
		result.Older, err = c.olderItems(ctx, plan)
	}
	slices.SortFunc(result.Left, func(a, b *TrashItem) int { return cmp.Compare(a.Id, b.Id) })
	slices.Sort(result.Occupied)
	if err == nil && len(plan.unplaced) > 0 {
		const why = "%d items stay in the trash that may have been there in version %d, or hold what was: restore them by their ids"
		return result, api.Errorf(ErrConflict, from, why, len(plan.unplaced), o.From)
	}
	if err == nil && len(plan.gone) > 0 {
		const why = "%d items are no longer in the trash, but version %d still has their files"
		return result, api.Errorf(ErrExpired, plan.gone[0], why, len(plan.gone), o.From)
	}
	if err != nil || len(result.Occupied) == 0 {
		return result, err
	}
	return result, api.Errorf(
		ErrExists,
		result.Occupied[0],
		"%d items came back, and %d stay in the trash since their places are taken",
		result.Items,
		len(result.Occupied),
	)
}

// RestoreWithParents is RestoreTrash, but in the same transaction it also makes the directories that lead to the item's
// place. Those that the item was in get the owners and modes that they had. The place may end in a slash if the item is
// a directory. The item may lose rights, as in RestorePath; RestoreItem tells of that.
func (c *Client) RestoreWithParents(ctx context.Context, id, to string) (uint64, error) {
	restored, err := c.RestoreItem(ctx, id, to)
	return restored.Version, err
}

// RestoreItem is RestoreWithParents. Of its result, only Version, Shut and Older are set.
// Older tells of the rest of a directory that was removed file by file.
func (c *Client) RestoreItem(ctx context.Context, id, to string) (Restored, error) {
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	item, err := c.trashItem(ctx, id)
	if errors.Is(err, ErrNotFound) { // The servers say whether it is missing or forbidden.
		version, err := c.RestoreTrash(ctx, id, strings.TrimSuffix(to, "/"))
		return Restored{Version: version}, err
	}
	if err != nil {
		return Restored{}, err
	}
	if err := checkSlash(item, to); err != nil {
		return Restored{}, err
	}
	older, err := c.removedBefore(ctx, item)
	if err != nil {
		return Restored{}, err
	}
	r := c.newRestorer(item.Path, to)
	version, err := r.restore(ctx, item)
	if err != nil {
		return Restored{}, err
	}
	return Restored{Version: version, Shut: r.result.Shut, Older: older}, nil
}

// restorer brings back items from at or beneath one path.
type restorer struct {
	client   *Client
	from, to string
	version  uint64 // Unless it is 0, the items have the paths that they had in this version.

	// These are keyed by the paths of directories.
	former   memo[*Entry] // This is what was there.
	trashed  memo[*Entry] // This is what has gone to the trash from there since.
	ways     memo[way]    // This is what is on the way there now.
	restored memo[bool]   // An earlier restore has put it there.
	made     sync.Map     // This restore has put them there.

	// This has the ids of the directories in the trash from at, beneath or above from, by their paths.
	directories memo[map[string][]string]
	restores    memo[map[string]bool] // For a version, this has the paths to which it has restored items.

	misplaced error // It tells of a stray whose place is taken.

	mu     sync.Mutex
	result Restored
}

// memo finds the value for each key once, however many ask at a time.
type memo[T any] struct{ finders sync.Map }

func (m *memo[T]) get(key string, find func() (T, error)) (T, error) {
	once, _ := m.finders.LoadOrStore(key, sync.OnceValues(find))
	return once.(func() (T, error))()
}

func (c *Client) newRestorer(from, to string) *restorer {
	if to != "/" {
		to = strings.TrimSuffix(to, "/")
	}
	return &restorer{client: c, from: from, to: cmp.Or(to, from)}
}

// target returns where an item goes.
func (r *restorer) target(item *TrashItem) string { return r.targetOf(item.Path) }

func (r *restorer) targetOf(at string) string {
	if at == r.from {
		return r.to
	}
	return path.Join(r.to, strings.TrimPrefix(at, r.from))
}

// restoreAll carries out a plan.
func (r *restorer) restoreAll(ctx context.Context, plan *restorePlan) error {
	for _, item := range plan.chosen {
		r.result.ID = max(r.result.ID, item.Id)
		if isDirectory(item) {
			r.former.finders.Store(item.Path, func() (*Entry, error) { return item.Entry, nil })
		}
	}
	if err := r.restoreInOrder(ctx, plan); err != nil {
		return err
	}
	for _, item := range plan.saved {
		r.result.ID = cmp.Or(r.result.ID, item.Id)
		if err := r.restoreSaved(ctx, plan, item); err != nil {
			return err
		}
	}
	late, err := r.client.finishedSince(ctx, plan)
	if err != nil {
		return err
	}
	for _, item := range late {
		if err := r.restoreSaved(ctx, plan, item); err != nil {
			return err
		}
	}
	return r.misplaced
}

// note records what became of an item. It returns an error that must stop the others too.
func (r *restorer) note(item *TrashItem, version uint64, err error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil:
		r.result.Items++
		r.result.Version = max(r.result.Version, version)
		if isDirectory(item) {
			r.made.Store(r.target(item), true)
		}
	case !errors.Is(err, ErrExists) && !errors.Is(err, ErrNotDirectory):
		return err
	case !emptyDirectory(item): // What was in a directory can go into the one that has taken its place.
		r.leave(item, placeIsTaken)
	}
	return nil
}

// leave records that an item stays in the trash, though the caller has asked for it.
func (r *restorer) leave(item *TrashItem, why string) {
	r.result.Occupied = append(r.result.Occupied, r.target(item))
	r.result.leave(item, why)
}

// restore brings one item back, with any parents that are missing.
func (r *restorer) restore(ctx context.Context, item *TrashItem) (uint64, error) {
	left, err := r.client.departureOf(ctx, item)
	if err != nil {
		return 0, err
	}
	inDoubt, err := r.checkAsPrivate(ctx, left)
	if err != nil {
		return 0, err
	}
	version, err := r.commit(ctx, r.client.Begin(), item, inDoubt)
	if !errors.Is(err, ErrNotFound) || !strings.HasPrefix(api.AsError(err).GetPath(), "/") { // A missing item is named by its id.
		return version, err
	}
	// Only now: a token may be allowed to restore a directory and not to touch its parent.
	tx := r.client.Begin()
	if err := r.makeParents(ctx, tx, left); err != nil {
		return 0, err
	}
	return r.commit(ctx, tx, item, inDoubt)
}

// restoreSaved brings back what a writer has saved to the trash. An earlier state of that file goes there in exchange.
func (r *restorer) restoreSaved(ctx context.Context, plan *restorePlan, item *TrashItem) error {
	to, outcome := r.target(item), isBlocked
	info, err := r.client.Stat(ctx, to)
	if err == nil {
		outcome = plan.savedOver(item, info)
	}
	var version uint64
	switch outcome {
	case givesWay:
		r.result.leave(item, isSuperseded)
		return nil
	case replacesIt:
		wasShut := slices.ContainsFunc(r.result.Shut, func(earlier *TrashItem) bool { return earlier.Path == item.Path })
		version, err = r.commit(ctx, r.client.Begin().Remove(to, RemoveOptions{Seen: &info.Version}), item, wasShut)
		if isHome(item) && (errors.Is(err, ErrConflict) || errors.Is(err, ErrBusy)) {
			r.result.leave(item, placeIsTaken) // Its writer has gone on in the restored file.
			return nil
		}
	case isBlocked:
		version, err = r.restore(ctx, item)
	}
	return r.note(item, version, err)
}

// checkSlash refuses a new place that ends in a slash if the item is no directory. A file that was meant
// to go into it would take its name.
func checkSlash(item *TrashItem, to string) error {
	if strings.HasSuffix(to, "/") && item.GetEntry().GetKind() != api.Kind_DIRECTORY {
		return api.Errorf(ErrInvalid, to, "the path must end in the file's new name")
	}
	return nil
}

func (c *Client) trashItem(ctx context.Context, id string) (*TrashItem, error) {
	if id == "" { // A listing with no id has every item.
		return nil, api.Errorf(ErrInvalid, "", "the id of an item cannot be empty")
	}
	for item, err := range c.listTrash(ctx, &api.ListTrashRequest{Id: id}) {
		return item, err
	}
	return nil, api.Errorf(ErrNotFound, id, "it is not in the trash")
}
