package client

// What was moved into a directory that then went to the trash whole comes back inside that.
// A restore to a version moves it on to the place that it had.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// stray is such an entry. Both its paths are as for a restore in place.
type stray struct {
	holder   *TrashItem
	at, home string
}

// straysIn returns the strays of an item that had a path in the log's version, and then those stays, the last first.
func (log *moveLog) straysIn(item *TrashItem, origin string, stays []stay) (strays []stray) {
	if !slices.ContainsFunc(stays, log.received) {
		return nil
	}
	arrivals := map[string]bool{} // Their paths start from the item.
	for _, s := range slices.Backward(stays) {
		for _, i := range log.beneath[s.path] {
			e := log.events[i]
			if i < s.first || i >= s.end {
				continue
			}
			to := e.Path[len(s.path):]
			arrivals[to] = true
			if e.Kind == api.Kind_FILE || !api.Within(e.From, s.path) {
				continue
			}
			for _, earlier := range slices.Collect(maps.Keys(arrivals)) {
				if rest, carried := strings.CutPrefix(earlier, e.From[len(s.path):]+"/"); carried {
					delete(arrivals, earlier)
					arrivals[to+"/"+rest] = true
				}
			}
		}
	}
	for name := range arrivals {
		home, _ := log.trace(item.Path+name, stays[0].end)
		if home != "" && api.Within(home, log.top) && !api.Within(home, origin) {
			strays = append(strays, stray{item, origin + name, home})
		}
	}
	return strays
}

// sendHome moves strays to their places, the deepest first, so that no move takes another along.
func (r *restorer) sendHome(ctx context.Context, strays []stray) (blocked error) {
	slices.SortFunc(strays, func(a, b stray) int { return cmp.Compare(b.at, a.at) })
	for _, s := range strays {
		if slices.Contains(r.result.Left, s.holder) {
			continue
		}
		from := r.target(&TrashItem{Path: s.at})
		home := &TrashItem{Path: s.home, Id: s.holder.Id, Version: s.holder.Version}
		err := r.moveHome(ctx, from, home)
		switch api.CodeOf(err) {
		case api.Code_OK:
		case ErrExists, ErrNotDirectory:
			blocked = api.Errorf(ErrExists, r.target(home), "what was there in version %d has come back at %s", r.version, from)
		default:
			return err
		}
	}
	return blocked
}

func (r *restorer) moveHome(ctx context.Context, from string, home *TrashItem) error {
	info, err := r.client.Shallow().Stat(ctx, from)
	switch {
	case Absent(err): // It has left the directory again.
		return nil
	case err != nil:
		return err
	case info.Born > r.version:
		return nil
	}
	move := func(tx *Tx) (uint64, error) {
		return tx.IfSame(from, info.Version).Move(from, r.target(home), MoveOptions{}).Commit(ctx)
	}
	version, err := move(r.client.Begin())
	if errors.Is(err, ErrNotFound) {
		tx := r.client.Begin()
		if err := r.makeParents(ctx, tx, home); err != nil {
			return err
		}
		version, err = move(tx)
	}
	r.result.Version = max(r.result.Version, version)
	return err
}
