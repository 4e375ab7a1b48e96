package client

// A restore brings back a whole removal, or names what it has left, and why. Restored.Omissions is where every route
// learns of that.

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/api"
)

// maxOlder bounds the count of OlderItems.
const maxOlder = 100_000

// These say why an item stays in the trash.
const (
	placeIsTaken = "its place is taken"
	isSuperseded = "its path was used again, or its directory was removed whole afterwards"
	isUnplaced   = "it may hold what was there in that version, but cannot be put in its place"
)

// Restored says what RestorePath has done. Omissions puts into words all that it has left undone.
type Restored struct {
	From     uint64   // The removals after this version were undone.
	ID       string   // This is the newest item that was chosen.
	Items    int      // So many have come back.
	Version  uint64   // The last of them came back in this version.
	Occupied []string // The items for these paths stay in the trash, since something is in their way.
	// Left has the items from after From that stay in the trash, oldest first. Besides those of Occupied, these are
	// what was removed from a path that was then used again, or from a directory before that was removed whole.
	Left []*TrashItem
	// Shut has the items that came back open only to their owners, since their directories may have been private.
	Shut []*TrashItem
	// Older counts what was removed from the directory up to From. It is zero if the caller said how far to go back.
	Older OlderItems
	// Others counts what other tokens, users or machines removed from the directory after From. That stays in the trash.
	Others int
	// Gone has the paths of RestoreOptions.From whose items are no longer in the trash. The history still has them.
	Gone []string
	// Expired is set if the removal, or RestoreOptions.Since, may reach back to what has expired from the trash.
	// Nothing that was removed after this time has expired.
	Expired time.Time

	whyLeft map[string]string // It is keyed by the ids of Left.
}

// Omissions returns a sentence for each thing that has not come back, or may not have, with the reason.
// If a restore has succeeded and there is none, it was whole.
func (r Restored) Omissions() (sentences []string) {
	say := func(format string, args ...any) { sentences = append(sentences, fmt.Sprintf(format, args...)) }
	if !r.Expired.IsZero() {
		say("the result may be incomplete: whatever was removed up to %s may have expired from the trash", r.Expired.UTC().Format(time.RFC3339))
	}
	if r.Older.Items > 0 {
		say("%v: --from %d or --since brings them back, with 'coppice trash restore'", r.Older, r.Older.Version)
	}
	if r.Others > 0 {
		say("%d items that others removed from there meanwhile stay in the trash: --since brings them back, with 'coppice trash restore'", r.Others)
	}
	for _, path := range r.Gone {
		say("%s is no longer in the trash: its item has expired, or was discarded or restored elsewhere", path)
	}
	for _, item := range r.Left {
		say("item %s, from %s, stays in the trash: %s", item.Id, item.Path, r.whyLeft[item.Id])
	}
	return sentences
}

// leave records that an item stays in the trash.
func (r *Restored) leave(item *TrashItem, why string) {
	if r.whyLeft == nil {
		r.whyLeft = map[string]string{}
	}
	r.Left, r.whyLeft[item.Id] = append(r.Left, item), why
}

// OlderItems counts the items that were removed from a directory before those that a restore brought back.
type OlderItems struct {
	Items   int    // The count stops at 100,000.
	Version uint64 // Those that were counted were all removed after this version.
}

func (o OlderItems) String() string {
	return fmt.Sprintf("%d items that were removed from there earlier stay in the trash", o.Items)
}

// olderItems counts what a plan leaves out. An interrupted delete that is run again later looks like two removals,
// and half of a directory must not pass for the whole. Nor must a stub that a job has made at its path since, so this
// counts what went from earlier directories there too.
func (c *Client) olderItems(ctx context.Context, p *restorePlan) (OlderItems, error) {
	top := p.chosen[p.path].GetEntry()
	if top == nil {
		live, _ := c.Shallow().Stat(ctx, p.path) // Without it, the path counts as a directory's.
		top = live.Entry
	}
	if p.saved[p.path] != nil || top != nil && top.Kind != api.Kind_DIRECTORY {
		return OlderItems{}, nil
	}
	return c.countBefore(ctx, p.path, p.oldest)
}

// countBefore counts the items with files that went from a directory before the one with some id.
func (c *Client) countBefore(ctx context.Context, dir, id string) (older OlderItems, _ error) {
	for item, err := range c.scanTrash(ctx, TrashOptions{Path: dir}.request()) {
		if err != nil || item.Id >= id || older.Items == maxOlder {
			return older, err
		}
		if item.Path != "" && !item.Replaced && hasFiles(item) && !isStaged(item.Path, dir) {
			older = OlderItems{Items: older.Items + 1, Version: cmp.Or(older.Version, item.Version-1)}
		}
	}
	return older, nil
}

// removedBefore is countBefore for a directory that is restored by its id. It reads all the trash only if files went
// from there just before, as with rm -rf on a mount.
func (c *Client) removedBefore(ctx context.Context, dir *TrashItem) (OlderItems, error) {
	if !isDirectory(dir) {
		return OlderItems{}, nil
	}
	since := time.UnixMilli(dir.TimeMs).Add(-maxRemovalPause)
	for item, err := range c.ListTrash(ctx, TrashOptions{Path: dir.Path, Since: since, After: dir.Id, NewestFirst: true}) {
		if err != nil {
			return OlderItems{}, err
		}
		if !item.Replaced && hasFiles(item) {
			return c.countBefore(ctx, dir.Path, dir.Id)
		}
	}
	return OlderItems{}, nil
}

// expiredSince returns the time up to which items may have expired, or zero if that is before a start.
func (c *Client) expiredSince(ctx context.Context, path string, start time.Time) (time.Time, error) {
	if start.IsZero() {
		return time.Time{}, nil
	}
	for answer, err := range c.scanTrash(ctx, &api.ListTrashRequest{Path: path, OnlyExpiry: true, NewestFirst: true}) {
		if answer.GetExpiredMs() < max(start.UnixMilli(), 1) {
			return time.Time{}, err
		}
		return time.UnixMilli(answer.ExpiredMs), nil
	}
	return time.Time{}, nil
}
