package client

// An item knows only the path from which it went. The history tells where it was in an earlier version, by the moves since.

import (
	"cmp"
	"context"
	"errors"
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
	taken := map[string]bool{}
	unfinished := map[string]string{} // For the path from which such a file went, it has the place that this had.
	for _, item := range slices.Backward(items) {
		switch was := moves.locate(item); {
		case savedToTrash(item) && unfinished[item.Path] != "":
			item.Path = unfinished[item.Path]
			placed = append(placed, item)
		case was.unplaced:
			p.unplaced = append(p.unplaced, item)
		case (was.path != "" || item.HiddenPath != "") && !taken[was.path]: // The first to go is the one that was there.
			taken[was.path] = true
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
	return placed, nil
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

// moveLog has the moves that can have taken what was at or beneath a path in a version elsewhere, and the directories
// that were made where they led.
type moveLog struct {
	top     string
	version uint64
	scope   string // The history was read for this path.
	needs   string // All the moves have stayed beneath this one.

	events  []*Event
	at      map[string][]int        // These are the indexes of the events that have put something at each path.
	beneath map[string][]int        // These are those of the moves into or within each directory.
	carried map[int]map[string]bool // It remembers the answers of carriedBy.
	// places has each path that those moves have led to. It is false for the directories above them.
	places map[string]bool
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
		top: top, version: after, scope: scope, needs: scope,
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
	moves := e.Type == api.Event_MOVE
	if moves && log.concerns(e.From) {
		log.reach(e.Path)
	}
	// A file that is put needs no event, since it knows when it was born. A move from out of sight is a put of no kind.
	makes := e.Type == api.Event_COPY || e.Type == api.Event_PUT && e.Kind != api.Kind_FILE
	if !moves && !makes || !log.concerns(e.Path) {
		return
	}
	log.at[e.Path] = append(log.at[e.Path], len(log.events))
	for dir := range ancestors(e.Path) {
		if moves {
			log.beneath[dir] = append(log.beneath[dir], len(log.events))
		}
	}
	log.events = append(log.events, e)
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
		for _, step := range slices.AppendSeq([]string{at}, ancestors(at)) {
			if n := sort.SearchInts(log.at[step], end); n > 0 {
				last = max(last, log.at[step][n-1])
			}
		}
		stays = append(stays, stay{at, last + 1, end})
		if last < 0 {
			return at, stays
		}
		e := log.events[last]
		if e.Type != api.Event_MOVE {
			return "", stays
		}
		at, end = e.From+at[len(e.Path):], last
	}
}

func (log *moveLog) locate(item *TrashItem) whereabouts {
	if item.Entry == nil {
		return whereabouts{}
	}
	// Only its own transaction can have moved an item in the version that removed it.
	end := sort.Search(len(log.events), func(i int) bool {
		return log.events[i].Version > max(item.Version-1, item.Entry.Attached)
	})
	origin, stays := log.trace(item.Path, end)
	switch {
	case origin == "" || max(item.Entry.Born, item.Held.GetAttached()) > log.version:
	case api.Within(origin, log.top):
		return whereabouts{path: origin, strays: log.straysIn(item, origin, stays)}
	case origin == item.Path && api.Within(log.top, origin):
		return whereabouts{path: origin}
	case api.Within(log.top, origin):
		return whereabouts{unplaced: hasFiles(item)}
	}
	return whereabouts{unplaced: hasFiles(item) && log.received(stays)}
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
