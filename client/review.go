package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// maxSearch bounds the entries read to put a name to an arrival.
const maxSearch = 250_000

// ArrivalError refuses to remove or replace an entry because it, or
// something in it, was moved there during the last minute. It matches ErrConflict.
// Once a person has agreed, try again with Guarded{Seen: e.Seen}.
type ArrivalError struct {
	Path    string // what was to go
	Arrival string // what was moved; if not Exact, a directory that something was moved into
	Exact   bool
	Ago     time.Duration
	Seen    uint64 // the version that was looked at
}

// What says what arrived, in words.
func (e *ArrivalError) What() string {
	if e.Exact {
		return fmt.Sprintf("%s was moved there %v ago", e.Arrival, e.Ago)
	}
	return fmt.Sprintf("something was moved into %s %v ago", e.Arrival, e.Ago)
}

func (e *ArrivalError) Error() string { return e.Unwrap().Error() }

// Unwrap returns the refusal as an *Error.
func (e *ArrivalError) Unwrap() error { return api.Errorf(ErrConflict, e.Path, "%s", e.What()) }

// RemoveAll sends a directory with all that is in it to the trash. With
// LookFirst it looks, as [Client.Review] does, and removes only what it saw.
func (c *Client) RemoveAll(ctx context.Context, path string, g Guarded) (uint64, error) {
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	if err := g.check(path); err != nil {
		return 0, err
	}
	if g.LookFirst {
		info, err := c.Review(ctx, path)
		if err != nil {
			return info.Version, err
		}
		g.Seen = info.Version
	}
	return c.Begin().RemoveAll(path, g).Commit(ctx)
}

// Restore puts a path back as it was in a version. What is there now goes to
// the trash, guarded as in [Client.RemoveAll].
func (c *Client) Restore(ctx context.Context, from View, path string, g Guarded) (uint64, error) {
	return c.RestoreMoved(ctx, from, path, path, g)
}

// RestoreMoved is Restore for what had another path in that version.
func (c *Client) RestoreMoved(ctx context.Context, from View, former, path string, g Guarded) (uint64, error) {
	ctx, end := c.conn.BeginWrite(ctx)
	defer end()
	if err := g.check(path); err != nil {
		return 0, err
	}
	o := CopyOptions{From: from, Replace: true, Force: g.Force}
	if g.Seen != 0 {
		o.Seen = &g.Seen
	}
	if g.LookFirst {
		info, err := c.Review(ctx, path)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return info.Version, err
		}
		o.Replace = err == nil
		if o.Replace {
			o.Seen = &info.Version
		}
	}
	return c.Copy(ctx, former, path, o)
}

// Review is Stat for one who is about to delete: it fails with an
// *ArrivalError if the entry, or something in it, was moved there during the last minute.
// Time in which nobody could commit does not count. Only the committer knows that, so an older move costs a write.
func (c *Client) Review(ctx context.Context, path string) (Info, error) {
	stats, err := c.stat(ctx, []string{path})
	if err != nil {
		return Info{}, err
	}
	found := stats.Found[0]
	info := Info{Entry: found.Entry, Version: stats.Version}
	when := max(info.GetArrivedS(), found.PathMovedS)
	if found.Error != nil || when == 0 {
		return info, conn.Err(found.Error)
	}
	e := &ArrivalError{Path: path, Ago: time.Duration(max(stats.NowS-when, 0)) * time.Second, Seen: info.Version}
	if e.Ago > api.RecentArrival {
		guard := &api.Guard{Path: path, Seen: info.Version, Settled: true}
		_, err := c.Begin().Add(&api.Op{Op: &api.Op_Guard{Guard: guard}}).Commit(ctx)
		if !errors.Is(err, ErrBusy) {
			return info, err
		}
	}
	if view := c.At(info.Version); when == found.PathMovedS {
		e.Arrival, e.Exact = view.movedAncestor(ctx, path, when), true
	} else {
		e.Arrival, e.Exact = view.findArrival(ctx, path, when)
	}
	return info, e
}

// movedAncestor returns the entry, at or above dir, that was moved at a time.
// The refusal stands without a name, so errors only make this and findArrival vaguer.
func (v View) movedAncestor(ctx context.Context, dir string, when int64) string {
	var paths []string
	for p := dir; p != "/"; p = path.Dir(p) {
		paths = append(paths, p)
	}
	infos, _ := v.Shallow().StatAll(ctx, paths)
	for i, info := range infos {
		if info.GetMovedS() == when {
			return paths[i]
		}
	}
	return dir
}

// findArrival follows the marks that a move left on the ancestors of its
// destination, down to the entry that was moved. That may be gone by now.
func (v View) findArrival(ctx context.Context, dir string, when int64) (arrival string, exact bool) {
	budget := maxSearch
	arrival = dir
	for marked := []string{dir}; len(marked) > 0 && budget > 0; marked = marked[1:] {
		for info, err := range v.List(ctx, marked[0], ListOptions{Limit: uint64(budget)}) {
			budget--
			switch {
			case err != nil:
				return arrival, false
			case info.MovedS == when:
				return api.Join(marked[0], info.Name), true
			case info.MovedS > when && !exact: // it may have been renamed since
				arrival, exact = api.Join(marked[0], info.Name), true
			}
			if info.ArrivedS >= when {
				marked = append(marked, api.Join(marked[0], info.Name))
			}
		}
	}
	return arrival, exact
}
