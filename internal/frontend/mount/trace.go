//go:build linux

package mount

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// traceTimeout bounds one search of the history.
const traceTimeout = time.Minute

// fate is what some events did to an entry.
type fate struct {
	place
	itself bool // it was moved out of its directory, and not just with it
	gone   error
	goneIn uint64 // This is the version.
	buried bool   // It has gone since another entry was put in place of a directory above it.
}

func (ft fate) after(events []*client.Event) fate {
	for _, e := range events {
		switch {
		case ft.gone != nil || e.Type == api.Event_UPDATE || e.Type == api.Event_PATCH:
		case e.Type == api.Event_MOVE && api.Within(ft.path, e.From):
			ft.itself = ft.itself || ft.path == e.From
			ft.place = place{e.Path + ft.path[len(e.From):], e.Version}
		case e.Path == ft.path && e.Type != api.Event_REMOVE:
			ft.gone = errOverwritten
			ft.goneIn = e.Version
		case api.Within(ft.path, e.Path):
			ft.gone = errRemoved
			ft.goneIn = e.Version
			ft.buried = putsEntry(e)
		}
	}
	return ft
}

func putsEntry(e *client.Event) bool { return e.Type == api.Event_PUT || e.Type == api.Event_COPY }

// trace searches the history for the version that took an entry from its place.
func (f *fileSystem) trace(from place) (fate, error) {
	ctx, cancel := context.WithTimeout(f.ctx, traceTimeout)
	defer cancel()
	start := fate{place: from}
	// What this mount made may have left in the very version that made it. No later event would tell.
	_, err := f.Client.At(from.seen).Stat(ctx, from.path)
	var version uint64
	if err == nil {
		version, _, err = f.firstEvents(ctx, from, func(events []*client.Event) bool { return start.after(events) != start })
	}
	var events []*client.Event
	if err == nil {
		events, err = f.eventsAround(ctx, from.path, version)
	}
	if client.Absent(err) || errors.Is(err, client.ErrExpired) {
		return fate{gone: errLost}, nil
	}
	return start.after(events), err
}

// lastSighting returns an entry that has left the tree from a place, as the last version that had it there shows it.
func (f *fileSystem) lastSighting(from place) (sighting, error) {
	newest, err := f.view.Stat(f.ctx, from.path)
	if err != nil && !client.Absent(err) {
		return sighting{}, err
	}
	if from.holds(newest) {
		return sighting{}, errLost // Only this mount has given it up, so no event would end the search.
	}
	ctx, cancel := context.WithTimeout(f.ctx, traceTimeout)
	defer cancel()
	if _, err := f.Client.At(from.seen).Stat(ctx, from.path); err != nil {
		return sighting{}, err // It left in the version that made it.
	}
	start := fate{place: from}
	version, _, err := f.firstEvents(ctx, from, func(events []*client.Event) bool { return start.after(events) != start })
	if err != nil {
		return sighting{}, err
	}
	info, err := f.Client.At(version-1).Stat(ctx, from.path)
	return f.sighting(from.path, info), err
}

// traceMark finds a file that the history no longer tells of, by its mark, which the servers move with it.
// A mark also stays on a file that this mount has put in n's place, so the file must be as n last saw it.
func (f *fileSystem) traceMark(n *node) (fate, error) {
	mark := n.findable.Load()
	if mark == nil {
		return fate{gone: errLost}, nil
	}
	for range maxMoves {
		path, version, err := mark.Find(f.ctx)
		if err != nil || path == "" {
			return fate{gone: errLost}, err
		}
		found := place{path, version}
		info, err := f.view.Stat(f.ctx, path)
		switch {
		case err != nil && !client.Absent(err):
			return fate{}, err
		case !found.holds(info):
			continue // It has moved again.
		case !f.nodes.stateOf(n).saved.mayShareContent(attrsOf(info.Entry, f.owner)):
			return fate{gone: errLost}, nil
		}
		return fate{place: found, itself: true}, nil
	}
	return fate{}, errLost
}

// eventsAround returns as much of a version that touched path as the token may
// see. It may have moved the entry again, out of sight of a watch on path.
func (f *fileSystem) eventsAround(ctx context.Context, path string, version uint64) (events []*client.Event, err error) {
	for end := range len(path) + 1 {
		if end < len(path) && path[end] != '/' {
			continue
		}
		_, events, err = f.firstEvents(ctx, place{path[:max(end, 1)], version - 1}, func([]*client.Event) bool { return true })
		if !errors.Is(err, client.ErrDenied) {
			break
		}
	}
	return events, err
}

// firstEvents returns the first version after p's whose events at p's path are wanted.
func (f *fileSystem) firstEvents(ctx context.Context, p place, wanted func([]*client.Event) bool) (uint64, []*client.Event, error) {
	for page, err := range f.Client.WatchPages(ctx, p.path, p.seen) {
		if err != nil {
			return 0, nil, err
		}
		for events := page.Events; len(events) > 0; {
			n := 1
			for n < len(events) && events[n].Version == events[0].Version {
				n++
			}
			if wanted(events[:n]) {
				return events[0].Version, events[:n], nil
			}
			events = events[n:]
		}
	}
	return 0, nil, errLost
}
