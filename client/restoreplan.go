package client

// A restore by path has two steps, and only the first may guess.
//
//  1. Choose a version. The caller gives it, or a time, or else it is the one before the last removal.
//  2. Go through the items removed after it, the newest first. Each claims its place, and one whose place a newer item
//     has claimed stays in the trash. So an older file never passes for the last that was at its path.
//
// If the caller gave the version, each item that was there in it comes back to the place that it had: see restoreversion.go.

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// maxRemovalPause is the longest pause within what counts as one removal. It outlasts a failover.
const maxRemovalPause = time.Minute

// restorePlan says which items come back.
type restorePlan struct {
	path           string
	after          uint64 // The removals after this version are undone.
	oldest, newest string // These are the ids of the first and last items that were considered.

	ofOneVersion bool                    // The items were all in the tree at once, so none claims another's place.
	unplaced     []*TrashItem            // These may have been there in that version, or hold what was, but cannot be put back.
	strays       map[*TrashItem][]*stray // These are keyed by the item that holds them.

	gone    []string  // These paths of that version have no items any more.
	expired time.Time // If it is set, items that belong to the plan may have expired, up to this time.

	chosen map[string]*TrashItem // These come back. They are keyed by path.
	saved  map[string]*TrashItem // So do these, afterwards. Their writers saved them to the trash.

	superseded []*TrashItem    // Newer items have claimed the places of these.
	others     int             // So many items are left to other removers.
	madeAgain  map[string]bool // These are the ids of those that are directories, from which newer files were removed.

	parents map[string]bool // These are the directories above the chosen items.
	// filled has each path at or beneath which a newer item has a file. It is true if nothing older may go beneath it.
	filled map[string]bool
}

func (c *Client) planRestore(ctx context.Context, from string, o RestoreOptions) (*restorePlan, error) {
	p := &restorePlan{
		path: from, ofOneVersion: o.From != 0, chosen: map[string]*TrashItem{}, saved: map[string]*TrashItem{},
		madeAgain: map[string]bool{}, parents: map[string]bool{}, filled: map[string]bool{}, strays: map[*TrashItem][]*stray{},
	}
	var items []*TrashItem
	var last *TrashItem // If it is set, only the removal that ended with this item is undone.
	var err error
	switch {
	case o.From != 0 && !o.Since.IsZero():
		err = api.Errorf(ErrInvalid, from, "a restore cannot have both From and Since")
	case o.From != 0:
		items, err = c.itemsOfVersion(ctx, p, o.From)
	case !o.Since.IsZero():
		items, err = c.itemsAfter(ctx, TrashOptions{Path: from, Since: o.Since})
	default:
		items, last, err = c.lastRemoval(ctx, from)
	}
	if err != nil {
		return nil, err
	}
	if len(items) == 0 && len(p.unplaced)+len(p.gone) > 0 {
		p.after = o.From
		return p, nil
	}
	if err := p.choose(items, last); err != nil {
		return nil, err
	}
	p.newest, _ = api.SplitTrashID(items[0].Id)
	oldest := items[len(items)-1]
	p.after, p.oldest = cmp.Or(o.From, max(oldest.Version, 1)-1), oldest.Id
	start := o.Since
	if last != nil && (last.Path != from || !standsAlone(last)) {
		start = time.UnixMilli(oldest.TimeMs).Add(-maxRemovalPause)
	}
	p.expired, err = c.expiredSince(ctx, from, start)
	return p, err
}

// itemsAfter returns the items of a listing, with the holders of its path, the newest first.
func (c *Client) itemsAfter(ctx context.Context, o TrashOptions) (items []*TrashItem, _ error) {
	o.Holders = true
	for item, err := range c.ListTrash(ctx, o) {
		if err != nil {
			return nil, err
		}
		if !isScratch(item, o.Path) {
			items = append(items, item)
		}
	}
	slices.Reverse(items)
	return items, nil
}

// lastRemoval proposes how far to go back. It returns the last item to be removed at or beneath a path, and all items
// since its remover last made a pause, the newest first.
func (c *Client) lastRemoval(ctx context.Context, from string) (items []*TrashItem, last *TrashItem, _ error) {
	window := TrashOptions{Path: from, Holders: true, NewestFirst: true}
	for item, err := range c.ListTrash(ctx, window) {
		if err != nil {
			return nil, nil, err
		}
		if isScratch(item, from) {
			continue
		}
		if item.Path == from && isHome(item) {
			outdated, err := c.isOutdated(ctx, item)
			if err != nil {
				return nil, nil, err
			}
			if outdated {
				continue
			}
		}
		// A directory that was replaced cannot come back first. But no writer follows its file into a part.
		if item.Replaced && holds(item, from) && !item.Held.GetUnfinished() && item.Held.GetOpen() == 0 {
			part := &TrashItem{
				Id:   item.Id + strings.TrimPrefix(from, strings.TrimSuffix(item.Path, "/")),
				Path: from, Version: item.Version, Who: item.Who, Origin: item.Origin, Entry: item.Held,
			}
			return append(items, part), part, nil
		}
		items = append(items, item)
		if !item.Replaced || holds(item, from) || item.Path == from && standsAlone(item) {
			last = item
			break
		}
	}
	if last == nil || holds(last, from) || last.Path == from && last.Entry.GetKind() != api.Kind_DIRECTORY {
		return items, last, nil
	}
	// Each listing looks back one pause from the oldest item so far, so none reads the rest of the trash.
	for count := 0; count < len(items); {
		count = len(items)
		oldest := items[count-1]
		window.After, window.Since = oldest.Id, time.UnixMilli(oldest.TimeMs).Add(-maxRemovalPause)
		var others []*TrashItem
		for item, err := range c.ListTrash(ctx, window) {
			switch {
			case err != nil:
				return nil, nil, err
			case isScratch(item, from):
			case sameRemover(item, last) && !holds(item, from) && !item.Replaced || savedToTrash(item):
				items, others = append(append(items, others...), item), nil
			default:
				others = append(others, item)
			}
		}
	}
	return items, last, nil
}

// sameRemover reports whether one token, user and machine have removed two items. A lab's jobs all share a token.
func sameRemover(a, b *TrashItem) bool { return a.Who == b.Who && proto.Equal(a.Origin, b.Origin) }

// isOutdated reports whether another file has had the path of a home since, and has been removed too.
func (c *Client) isOutdated(ctx context.Context, home *TrashItem) (bool, error) {
	for item, err := range c.ListTrash(ctx, TrashOptions{Path: home.Path, After: home.Id, NewestFirst: true}) {
		if err != nil || item.Version <= home.Entry.GetBorn() {
			return false, err
		}
		if item.Path == home.Path && !item.Replaced {
			return item.Entry.GetBorn() != home.Entry.GetBorn() && item.Entry.GetAttached() > home.Entry.GetBorn(), nil
		}
	}
	return false, nil
}

// finishedSince returns the whole items that the writers of a plan's open files have made after it.
// A writer that has not finished takes the restored file's place by itself.
func (c *Client) finishedSince(ctx context.Context, p *restorePlan) ([]*TrashItem, error) {
	items := slices.AppendSeq(slices.Collect(maps.Values(p.chosen)), maps.Values(p.saved))
	isOpen := func(item *TrashItem) bool { return item.Entry.GetUnfinished() || item.Entry.GetOpen() > 0 }
	if !slices.ContainsFunc(items, isOpen) {
		return nil, nil
	}
	later, err := c.itemsAfter(ctx, TrashOptions{Path: p.path, After: p.newest})
	return slices.DeleteFunc(later, func(item *TrashItem) bool { return !isHome(item) || isOpen(item) }), err
}

// savedOver says what becomes of a saved item if the plan, or anything else, has put a file in its way.
type savedOver int

const (
	isBlocked savedOver = iota
	replacesIt
	givesWay // The file has taken the place of the item's, so nothing is missing.
)

func (p *restorePlan) savedOver(item *TrashItem, file Info) savedOver {
	born, untouched := file.GetBorn(), file.Changed < item.Version
	if removed := p.chosen[item.Path]; isAsRemoved(file, removed) {
		born, untouched = removed.Entry.GetBorn(), true
	}
	// A file that was born since is another's, unless it came unfinished, as from an earlier restore.
	mayBeEarlier := born == item.Entry.GetBorn() || born <= p.after || file.Changed == file.GetBorn()
	switch {
	case isHome(item) && file.GetBorn() > item.Version && file.GetGeneration() > 0 && p.brings(item.Path):
		return givesWay // Its writer has been quicker, and has put a later state there.
	case file.Writer != nil:
		return isBlocked
	case isHome(item) && born != item.Entry.GetBorn() && born < item.Version:
		return givesWay
	case file.Unfinished && mayBeEarlier:
		return replacesIt
	case isHome(item) && born == item.Entry.GetBorn() && untouched:
		return replacesIt
	}
	return isBlocked
}

// brings reports whether a chosen item is at or above a path.
func (p *restorePlan) brings(path string) bool {
	for dir := range ancestors(path) {
		if p.chosen[dir] != nil {
			return true
		}
	}
	return p.chosen[path] != nil
}

// isAsRemoved reports whether a file is what a restore has made of an item, which may be nil, and has not changed since.
func isAsRemoved(file Info, item *TrashItem) bool {
	was := item.GetEntry()
	return was != nil && file.Changed == file.Attached && file.MtimeNs == was.MtimeNs && file.GetSize() == was.Size
}

// choose sorts items, the newest first, into the plan. If last is set, only its remover's come back.
func (p *restorePlan) choose(items []*TrashItem, last *TrashItem) error {
	var replaced *TrashItem
	for _, item := range items {
		first := len(p.chosen) == 0
		whole := first && item.Path == p.path && standsAlone(item)
		switch {
		case holds(item, p.path) && (first || last == nil):
			return api.Errorf(ErrNotFound, p.path, "%s has gone to the trash with all that was in it, as item %s: "+
				"restore that first", cmp.Or(item.Path, item.HiddenPath), item.Id)
		case holds(item, p.path):
			p.filled[cmp.Or(item.Path, item.HiddenPath)] = true
		case !api.Within(item.Path, p.path): // It is a directory above, and took no file of the path with it.
		case isHome(item) && p.saved[item.Path] != nil && item.Entry.GetBorn() > p.saved[item.Path].Entry.GetBorn():
			p.saved[item.Path] = item // The newer item is of a file that this one had replaced.
		case !whole && savedToTrash(item) && p.saved[item.Path] == nil && !p.claimed(item):
			p.saved[item.Path] = item
		case !whole && savedToTrash(item) && p.saved[item.Path] == nil && p.chosen[item.Path] == nil:
			p.superseded = append(p.superseded, item)
		case !whole && item.Replaced:
			replaced = cmp.Or(replaced, item)
		case last != nil && !sameRemover(item, last):
			p.others++
			p.claim(item, true)
		case !p.claimed(item):
			p.chosen[item.Path] = item
			for dir := range ancestors(item.Path) {
				p.parents[dir] = true
			}
			p.claim(item, whole && last != nil)
		case !emptyDirectory(item):
			p.superseded = append(p.superseded, item)
			p.madeAgain[item.Id] = p.parents[item.Path] && p.chosen[item.Path] == nil
			p.claim(item, true)
		}
	}
	switch {
	case len(p.chosen)+len(p.saved)+len(p.unplaced)+len(p.gone) > 0:
		return nil
	case replaced == nil:
		return notInTrash(p.path)
	}
	return api.Errorf(ErrNotFound, p.path, "nothing was removed from there, but the trash has what was replaced, "+
		"such as item %s, from %s: restore that by its id", replaced.Id, replaced.Path)
}

// claim takes an item's place. If it is sealed, nothing older may come back beneath it either, since that would pass
// for what the directory held when it went.
func (p *restorePlan) claim(item *TrashItem, sealed bool) {
	if !hasFiles(item) {
		return
	}
	p.filled[item.Path] = sealed
	for dir := range ancestors(item.Path) {
		if _, known := p.filled[dir]; known {
			break
		}
		p.filled[dir] = false
	}
}

// claimed reports whether newer items have taken an item's place: its path was used again, or it was removed from an
// earlier directory of the same name.
func (p *restorePlan) claimed(item *TrashItem) bool {
	if p.ofOneVersion {
		return false
	}
	if _, filled := p.filled[item.Path]; filled && hasFiles(item) || p.chosen[item.Path] != nil {
		return true
	}
	for dir := range ancestors(item.Path) {
		parent := p.chosen[dir].GetEntry()
		if p.filled[dir] || parent != nil && (parent.Kind != api.Kind_DIRECTORY || parent.Attached > item.Version) {
			return true
		}
	}
	return false
}

// ancestors yields the directories above a path, the nearest first.
func ancestors(p string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for len(p) > 1 {
			p = path.Dir(p)
			if !yield(p) {
				return
			}
		}
	}
}

// holds reports whether an item is a directory that took a file at or beneath a path with it, and cannot come back
// as part of that path: it is above it, or the token may not read it.
func holds(item *TrashItem, below string) bool {
	if item.HiddenPath != "" {
		return true
	}
	return !api.Within(item.Path, below) && (item.Held.GetKind() != api.Kind_DIRECTORY || item.Held.GetFiles() > 0)
}

// standsAlone reports whether an item that was the last to go from a path is all that went. It is not if it is
// a directory with no file in it: the files may have been removed one by one, just before.
func standsAlone(item *TrashItem) bool {
	return hasFiles(item) || item.Replaced && !emptyDirectory(item)
}

func hasFiles(item *TrashItem) bool {
	return item.Entry.GetKind() != api.Kind_DIRECTORY || item.Entry.GetFiles() > 0
}

func emptyDirectory(item *TrashItem) bool {
	e := item.GetEntry()
	return e.GetKind() == api.Kind_DIRECTORY && e.GetFiles()+e.GetDirectories() == 0
}

// isScratch reports whether an item was never meant to be seen, so that the restore of a path passes over it.
func isScratch(item *TrashItem, from string) bool { return isDraft(item) || isStaged(item.Path, from) }

// isStaged reports whether the way from a directory down to a path has a task's stage on it.
func isStaged(at, from string) bool {
	return api.Within(at, from) && slices.ContainsFunc(strings.Split(at[len(from):], "/"), api.IsStageName)
}

// isDraft reports whether an item is what a save to the trash left when it failed halfway.
func isDraft(item *TrashItem) bool { return item.Entry.GetUnfinished() && item.Entry.GetChanged() == 0 }

// savedToTrash reports whether the save of a removed file made an item. No version of the tree has held it.
func savedToTrash(item *TrashItem) bool {
	return item.Replaced && item.Entry.GetKind() == api.Kind_FILE && item.Entry.GetAttached() == item.Version
}

// isHome reports whether such an item has the birth of the file that it is a later state of.
func isHome(item *TrashItem) bool { return savedToTrash(item) && item.Entry.GetBorn() < item.Version }
