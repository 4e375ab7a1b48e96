package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

// Log returns the last changes at or beneath a path that the history still has, up to a limit, the oldest first.
//
// If something was moved to the path, its changes at its former places are included. If the last thing there was
// moved away, so are its changes since. If it was removed before the history starts, the trash may still tell of that.
func (c *Client) Log(ctx context.Context, path string, limit int) ([]*Event, error) {
	if limit <= 0 {
		return nil, api.Errorf(ErrInvalid, "", "a log's limit is at least 1")
	}
	now, absence := c.Stat(ctx, path)
	if absence != nil && !Absent(absence) {
		return nil, absence
	}
	t := trail{client: c, limit: limit}
	own, err := t.eventsAt(ctx, path, leg{through: now.Version})
	if err != nil {
		return nil, err
	}
	if len(own) == 0 && absence != nil {
		return c.removalInTrash(ctx, path, absence)
	}
	earlier, earlierErr := t.before(ctx, path, own)
	later, laterErr := t.after(ctx, path, own, now.Version)
	if err := cmp.Or(earlierErr, laterErr); err != nil {
		return nil, err
	}
	all := slices.Concat(without(earlier, own), own, without(later, own))
	slices.SortStableFunc(all, byVersion)
	return all[max(0, len(all)-limit):], nil
}

func byVersion(a, b *Event) int { return cmp.Compare(a.Version, b.Version) }

// without removes the events that are among others, as a change to a common ancestor of two places is.
func without(events, others []*Event) []*Event {
	return slices.DeleteFunc(events, func(e *Event) bool {
		first, _ := slices.BinarySearchFunc(others, e, byVersion)
		end, _ := slices.BinarySearchFunc(others, &Event{Version: e.Version + 1}, byVersion)
		return slices.ContainsFunc(others[first:end], func(other *Event) bool { return proto.Equal(e, other) })
	})
}

func (c *Client) removalInTrash(ctx context.Context, path string, otherwise error) ([]*Event, error) {
	for item, err := range c.ListTrash(ctx, TrashOptions{Path: path, Holders: true, NewestFirst: true}) {
		if err != nil {
			return nil, err
		}
		if item.Entry != nil {
			return []*Event{{
				Version: item.Version, TimeMs: item.TimeMs, Who: item.Who, Origin: item.Origin,
				Type: api.Event_REMOVE, Path: item.Path,
			}}, nil
		}
	}
	return nil, otherwise
}

// trail follows an entry through its moves.
type trail struct {
	client *Client
	limit  int
}

// moves are those that a trail has followed in one direction.
type moves map[moveKey]bool

type moveKey struct {
	version  uint64
	from, to string
}

// add fails if the trail would go round in a circle, since equal events of one version cannot be told apart.
func (m moves) add(e *Event) error {
	key := moveKey{e.Version, e.From, e.Path}
	if m[key] {
		return api.Errorf(ErrInvalid, e.From, "it cannot be followed through version %d, which has the same move twice", e.Version)
	}
	m[key] = true
	return nil
}

// vacates reports whether an event takes away what is at a path.
func vacates(e *Event, path string) bool {
	moved := e.Type == api.Event_MOVE && api.Within(path, e.From)
	return moved || e.Type == api.Event_REMOVE && api.Within(path, e.Path)
}

func lastIndex(events []*Event, matches func(*Event) bool) int {
	for i, e := range slices.Backward(events) {
		if matches(e) {
			return i
		}
	}
	return -1
}

// before returns the events at the former places of what was last moved to a path, given those of the path itself.
func (t trail) before(ctx context.Context, path string, events []*Event) (earlier []*Event, err error) {
	for followed := (moves{}); len(earlier) < t.limit; {
		i := lastIndex(events, func(e *Event) bool { return e.Type == api.Event_MOVE && api.Within(path, e.Path) })
		if i < 0 {
			break
		}
		move := events[i]
		if err := followed.add(move); err != nil {
			return nil, err
		}
		path = move.From + path[len(move.Path):]
		if events, err = t.eventsAt(ctx, path, leg{through: move.Version, leaves: move}); err != nil {
			return earlier, unlessDenied(err)
		}
		events = events[:max(0, lastIndex(events, func(e *Event) bool { return proto.Equal(e, move) }))]
		events = events[1+lastIndex(events, func(e *Event) bool { return vacates(e, path) }):]
		earlier = slices.Concat(events, earlier)
	}
	return earlier, nil
}

// after returns the events at the later places of what the last of a path's events has moved away.
func (t trail) after(ctx context.Context, path string, events []*Event, now uint64) (later []*Event, err error) {
	for followed := (moves{}); len(events) > 0; {
		move := events[len(events)-1]
		if move.Type != api.Event_MOVE || !vacates(move, path) {
			break
		}
		if err := followed.add(move); err != nil {
			return nil, err
		}
		path = move.Path + path[len(move.From):]
		if events, err = t.eventsAt(ctx, path, leg{arrives: move, through: now}); err != nil {
			return later, unlessDenied(err)
		}
		later = append(later, events...)
	}
	return later, nil
}

// unlessDenied lets a trail end at a place that the token may not read.
func unlessDenied(err error) error {
	if errors.Is(err, ErrDenied) {
		return nil
	}
	return err
}

// passesBy reports whether an event is of a directory above a path that was not in it, before or after.
func (t trail) passesBy(ctx context.Context, e *Event, path string) bool {
	absentAt := func(version uint64) bool {
		_, err := t.client.At(version).Stat(ctx, path)
		return Absent(err)
	}
	return !api.Within(e.Path, path) && !api.Within(e.From, path) && absentAt(e.Version-1) && absentAt(e.Version)
}

// leg is a part of a path's history, up to a version.
type leg struct {
	arrives, leaves *Event // These are the moves that are being followed. Either may be nil.
	through         uint64
}

// inTransit reports whether an event moves or removes something in the version of one of those moves.
// No version need show an entry at a place that it reaches and leaves in one transaction.
func (s leg) inTransit(e *Event) bool {
	displaces := e.Type == api.Event_MOVE || e.Type == api.Event_REMOVE
	return displaces && (e.Version == s.arrives.GetVersion() || e.Version == s.leaves.GetVersion())
}

// eventsAt returns the last events of a path. With no arrival they are from the whole history.
// Otherwise they are those of what arrived, until it left.
func (t trail) eventsAt(ctx context.Context, path string, s leg) (events []*Event, err error) {
	arrived := s.arrives == nil
	request := &api.WatchRequest{Path: path, FromStart: arrived}
	if !arrived {
		request.After = s.arrives.Version - 1
	}
	for page, err := range t.client.watch(ctx, request) {
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			if e.Version > s.through {
				return events, nil
			}
			if !arrived && e.Version == s.arrives.Version {
				arrived = proto.Equal(e, s.arrives)
				continue
			}
			if !s.inTransit(e) && t.passesBy(ctx, e, path) {
				continue
			}
			events = append(events[max(0, len(events)-t.limit):], e)
			if s.arrives != nil && vacates(e, path) {
				return events, nil
			}
		}
		if page.Through >= s.through {
			break
		}
	}
	return events, nil
}
