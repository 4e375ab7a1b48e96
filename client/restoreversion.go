package client

// An item knows only the path from which it went. The history tells where it was in an earlier version, by the moves since.
// A removal that was undone is a move too, by way of the trash.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sort"

	"github.com/coppicefs/coppice/api"
)

// whereabouts says where an item was in some version.
type whereabouts struct {
	path     string // It is empty if the item was not at or beneath the path that is being restored, or is unplaced.
	unplaced bool   // It may have been there, or hold what was.
	strays   []*stray
}

// itemsOfVersion returns the items that were at or beneath a path in a version, the newest first, each with the path
// that it had then. It notes in the plan those that it cannot place, and the strays.
func (c *Client) itemsOfVersion(ctx context.Context, p *restorePlan, version uint64) (placed []*TrashItem, _ error) {
	from := p.path
	moves, err := c.movesSince(ctx, from, version)
	if errors.Is(err, ErrExpired) {
		return nil, api.Errorf(ErrExpired, from, "the history no longer says what has been moved since version %d", version)
	}
	if err != nil {
		return nil, err
	}
	after := api.TrashID(version, ^uint32(0))
	items, err := c.itemsAfter(ctx, TrashOptions{Path: from, After: after})
	if err != nil {
		return nil, err
	}
	items, err = c.addMovedAway(ctx, items, moves, after)
	if err != nil {
		return nil, err
	}
	taken := map[string]string{}      // It has the id of the item that was at each place.
	unfinished := map[string]string{} // For the path from which such a file went, it has the place that this had.
	for _, item := range slices.Backward(items) {
		switch was := moves.locate(item); {
		case savedToTrash(item) && unfinished[item.Path] != "":
			item.Path = unfinished[item.Path]
			placed = append(placed, item)
		case was.unplaced:
			p.unplaced = append(p.unplaced, item)
		case (was.path != "" || item.HiddenPath != "") && taken[was.path] == "": // The first to go is the one that was there.
			taken[was.path] = item.Id
			if item.Entry.GetUnfinished() {
				unfinished[item.Path] = was.path
			}
			if len(was.strays) > 0 {
				p.strays[item] = was.strays
			}
			item.Path = was.path
			item.Replaced = false // However it went, it is wanted back.
			placed = append(placed, item)
		}
	}
	slices.Reverse(placed)
	p.gone, err = c.foundIn(ctx, version, moves.withoutItems(items, taken))
	return placed, err
}

// withoutItems returns the places at or beneath the log's top whose files went to the trash, and are not among its items.
// Some of those files may have been made after the log's version.
func (log *moveLog) withoutItems(items []*TrashItem, taken map[string]string) []string {
	listed, places := map[string]bool{}, map[string]bool{}
	for _, item := range items {
		listed[item.Id] = true
	}
	for id, left := range log.departures {
		if listed[id] || !left.awaited {
			continue
		}
		origin, _ := log.trace(left.path, left.end)
		if origin != "" && api.Within(origin, log.top) && (taken[origin] == "" || taken[origin] > id) {
			places[origin] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(places)), func(place string) bool { return isStaged(place, log.top) })
}

// foundIn returns those of some paths that a version has.
func (c *Client) foundIn(ctx context.Context, version uint64, paths []string) (found []string, _ error) {
	if len(paths) == 0 {
		return nil, nil
	}
	infos, err := c.At(version).Shallow().StatAll(ctx, paths)
	for i, info := range infos {
		if !Absent(info.Err) {
			found = append(found, paths[i])
		}
	}
	return found, err
}

// addMovedAway adds the items that went from the places to which something has been moved. The newest stays first.
func (c *Client) addMovedAway(ctx context.Context, items []*TrashItem, moves *moveLog, after string) ([]*TrashItem, error) {
	if moves.scope == moves.top {
		return items, nil
	}
	for item, err := range c.ListTrash(ctx, TrashOptions{Path: moves.scope, After: after}) {
		if err != nil {
			return nil, err
		}
		listed := api.Within(item.Path, moves.top) || api.Within(moves.top, item.Path)
		if item.Entry != nil && !listed && !isDraft(item) && moves.concerns(item.Path) {
			items = append(items, item)
		}
	}
	slices.SortFunc(items, func(a, b *TrashItem) int { return cmp.Compare(b.Id, a.Id) })
	return items, nil
}

// moveLog has the moves that can have taken what was at or beneath a path in a version elsewhere, and what
// was made or removed where they led.
type moveLog struct {
	top     string
	version uint64
	scope   string // The history was read for this path.
	needs   string // All the moves have stayed beneath this one.

	departures map[string]*departure // These are keyed by the ids of their items.

	events  []step
	at      map[string][]int        // These are the indexes of the events that have put something at each path.
	beneath map[string][]int        // These are those of the moves into or within each directory.
	carried map[int]map[string]bool // It remembers the answers of carriedBy.
	// places has each path that those moves have led to. It is false for the directories above them.
	places map[string]bool
}

// step is an event that has put something at a path.
type step struct {
	path    string
	version uint64
	index   uint32
	isFile  bool
	// What it has put there was at the path from, just before the event with the index end. If it is new, from is empty.
	from     string
	end      int
	restores bool
}

// departure says what path an entry had when it left the tree, which was just before the event with the index end.
type departure struct {
	path    string
	end     int
	awaited bool // It has taken files to the trash, and has not been restored.
}

// movesSince reads the history of a path, and then of as much more as its moves lead to and the token may read.
func (c *Client) movesSince(ctx context.Context, top string, version uint64) (*moveLog, error) {
	now, err := c.Shallow().Stat(ctx, top)
	if err != nil && !Absent(err) {
		return nil, err
	}
	log, err := c.readMoves(ctx, top, top, version, now.Version)
	for err == nil && log.needs != log.scope {
		narrow := log
		log, err = c.readMoves(ctx, top, narrow.needs, version, now.Version)
		if errors.Is(err, ErrDenied) {
			return narrow, nil
		}
	}
	return log, err
}

func (c *Client) readMoves(ctx context.Context, top, scope string, after, through uint64) (*moveLog, error) {
	log := &moveLog{
		top: top, version: after, scope: scope, needs: scope, departures: map[string]*departure{},
		at: map[string][]int{}, beneath: map[string][]int{}, carried: map[int]map[string]bool{}, places: map[string]bool{},
	}
	log.reach(top)
	if after >= through {
		return log, nil
	}
	for page, err := range c.WatchPages(ctx, scope, after) {
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			log.add(e)
		}
		if page.Through >= through {
			break
		}
	}
	return log, nil
}

func (log *moveLog) reach(place string) {
	log.places[place] = true
	for dir := range ancestors(place) {
		if _, known := log.places[dir]; !known {
			log.places[dir] = false
		}
	}
	for !api.Within(place, log.needs) {
		log.needs = path.Dir(log.needs)
	}
}

// concerns reports whether a path is at, above or beneath one of the places.
func (log *moveLog) concerns(at string) bool {
	for dir := range ancestors(at) {
		if log.places[dir] {
			return true
		}
	}
	_, known := log.places[at]
	return known
}

func (log *moveLog) add(e *Event) {
	next := step{path: e.Path, version: e.Version, index: e.Index, isFile: e.Kind == api.Kind_FILE, end: len(log.events)}
	if left := log.departures[e.Restored]; left != nil {
		next.from, next.end, next.restores = left.path, left.end, true
		left.awaited = false
	}
	if e.Type == api.Event_MOVE {
		next.from = e.From
	}
	if next.from != "" && log.concerns(next.from) {
		log.reach(e.Path)
	}
	if !log.concerns(e.Path) {
		return
	}
	if e.Type == api.Event_REMOVE || e.Trashed {
		log.departures[api.TrashID(e.Version, e.Index)] = &departure{path: e.Path, end: len(log.events), awaited: e.Trashed}
	}
	if e.Type != api.Event_MOVE && e.Type != api.Event_COPY && e.Type != api.Event_PUT { // A move from out of sight is a put.
		return
	}
	log.at[e.Path] = append(log.at[e.Path], len(log.events))
	for dir := range ancestors(e.Path) {
		if next.from != "" {
			log.beneath[dir] = append(log.beneath[dir], len(log.events))
		}
	}
	log.events = append(log.events, next)
}

// stay is a stretch of the log, between two indexes, in which an entry had one path.
type stay struct {
	path       string
	first, end int
}

// trace follows what was at a path before an event back to the log's version. It returns the path that this had then,
// or "" if it came into being, or into the token's sight, later.
func (log *moveLog) trace(at string, end int) (origin string, stays []stay) {
	for {
		last := -1
		for _, above := range slices.AppendSeq([]string{at}, ancestors(at)) {
			if n := sort.SearchInts(log.at[above], end); n > 0 {
				last = max(last, log.at[above][n-1])
			}
		}
		stays = append(stays, stay{at, last + 1, end})
		if last < 0 {
			return at, stays
		}
		e := log.events[last]
		if e.from == "" {
			return "", stays
		}
		at, end = e.from+at[len(e.path):], e.end
	}
}

func (log *moveLog) locate(item *TrashItem) whereabouts {
	if item.Entry == nil {
		return whereabouts{}
	}
	end := sort.Search(len(log.events), func(i int) bool { return api.TrashID(log.events[i].version, log.events[i].index) >= item.Id })
	origin, stays := log.trace(item.Path, end)
	born := max(item.Entry.Born, item.Held.GetAttached())
	switch {
	case origin == "" || born > log.version && born != log.restoredIn(stays):
	case api.Within(origin, log.top):
		return whereabouts{path: origin, strays: log.straysIn(item, origin, stays)}
	case origin == item.Path && api.Within(log.top, origin):
		return whereabouts{path: origin}
	case api.Within(log.top, origin):
		return whereabouts{unplaced: hasFiles(item)}
	}
	return whereabouts{unplaced: hasFiles(item) && log.received(stays)}
}

// restoredIn returns the version of the last restore that has begun one of some stays, or 0. That gave the entry a new birth.
func (log *moveLog) restoredIn(stays []stay) uint64 {
	for _, s := range stays {
		if s.first > 0 && log.events[s.first-1].restores {
			return log.events[s.first-1].version
		}
	}
	return 0
}

// received reports whether something from the log's top has come into a directory during its stays.
func (log *moveLog) received(stays []stay) bool {
	for name := range log.arrivalsIn(stays) {
		origin, _ := log.trace(stays[0].path+name, stays[0].end)
		if origin != "" && (api.Within(origin, log.top) || api.Within(log.top, origin)) {
			return true
		}
	}
	return false
}
