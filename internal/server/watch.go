package server

import (
	"cmp"
	"context"
	"iter"
	"math"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
)

// watchQuiet is how many versions may pass before a watcher is told where to resume, events or none.
var watchQuiet uint64 = 64

const (
	// watchPulse is how long it may go untold of fewer, which would in time leave its place behind the horizon.
	// A watch that has had no commit for this long also makes sure that there is none.
	watchPulse = time.Second

	// An event takes about eventBytes of memory. Up to fewEvents of one commit are made without a charge.
	eventBytes, fewEvents = 192, 256
)

// Watch implements api.TreeServer.
func (s *Server) Watch(req *api.WatchRequest, stream api.Tree_WatchServer) error {
	t, err := s.ready()
	if err = cmp.Or(err, api.CheckPath(req.GetPath())); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.draining, cancel)()
	state, err := t.replica.Latest(ctx)
	if err != nil {
		return err
	}
	newest := state.Number // A watch may last for weeks, so it keeps no state, which would keep a whole tail.
	at := cmp.Or(req.GetAfter(), newest)
	if req.GetFromStart() {
		horizon, err := t.log.Catalog(ctx, state).Horizon()
		if err != nil {
			return err
		}
		at = max(req.GetAfter(), horizon)
	}
	if at > newest {
		return api.Errorf(api.Code_INVALID, "", "there is no version %d yet; the newest is %d", at, newest)
	}
	pass := access.From(ctx)
	err = stream.Send(&api.Events{Through: at})
	if err != nil {
		return api.AsError(err)
	}
	told, toldAt := at, time.Now()
	tell := func(page *api.Events) error {
		through := page.GetThrough()
		caughtUp := told < newest && through >= newest // A reader of the history learns so that it has seen all.
		due := through >= told+watchQuiet || through > told && time.Since(toldAt) >= watchPulse
		if len(page.GetEvents()) == 0 && !due && !caughtUp {
			return nil
		}
		told, toldAt = through, time.Now()
		return stream.Send(page)
	}
	feed := t.replica.Feed(req.GetPath(), at)
	memory := pass.NewHolding()
	defer memory.Close()
	feed.Memory = memory
	for {
		commits, through, err := t.nextOrPulse(ctx, feed, at)
		if req.GetFromStart() && api.CodeOf(err) == api.Code_EXPIRED && t.behindHorizon(ctx, at) {
			return nil // The client opens the feed again.
		}
		if err != nil {
			return api.AsError(err)
		}
		at, err = t.tellOf(feed, req.GetPath(), commits, through, tell)
		if err != nil {
			return api.AsError(err)
		}
		memory.Release(math.MaxInt64)
		if rest := pass.WatcherRest(); rest > 0 && at == through && at+watchQuiet > t.replica.Current().Number {
			retry.Sleep(ctx, rest)
		}
	}
}

func (t *core) behindHorizon(ctx context.Context, version uint64) bool {
	horizon, err := t.log.Catalog(ctx, t.replica.Current()).Horizon()
	return err == nil && version < horizon
}

// tellOf passes on the events of commits that a feed has returned, and returns the version that it has got to.
// Telling waits for a client that does not read. Meanwhile nothing is kept that its token is not charged for.
func (t *core) tellOf(feed *replica.Feed, watched string, commits []*commitlog.Commit, through uint64, tell func(*api.Events) error) (uint64, error) {
	for _, c := range commits {
		if !t.touched.mayConcern(c, watched) {
			continue
		}
		events, charged, err := eventsOf(c, watched, feed.Memory)
		if err != nil {
			return 0, err
		}
		if len(events) == 0 {
			continue
		}
		version := c.Number
		page := &api.Events{Events: events, Through: version}
		if feed.GiveBack(version) {
			return version, tell(page)
		}
		if err := tell(page); err != nil {
			return 0, err
		}
		feed.Memory.Release(charged)
	}
	return through, tell(&api.Events{Through: through})
}

// nextOrPulse is Next for a feed that has come to a version, but returns without a commit if none comes soon.
// Silence may mean that this server is cut off, so it then takes a read index. If that fails, the client goes to another.
func (t *core) nextOrPulse(ctx context.Context, feed *replica.Feed, at uint64) ([]*commitlog.Commit, uint64, error) {
	wait, cancel := context.WithTimeout(ctx, watchPulse)
	defer cancel()
	if _, err := t.replica.AtLeast(wait, at+1); err == nil {
		return feed.Next(ctx)
	}
	_, err := t.replica.Latest(ctx)
	return nil, at, cmp.Or(err, ctx.Err())
}

// eventsOf charges for many events before it makes them, since each of thousands of watchers makes its own. It returns that charge.
func eventsOf(c *commitlog.Commit, watched string, memory replica.Budget) (events []*api.Event, charged int64, err error) {
	restored, err := restoredItems(c)
	if err != nil {
		return nil, 0, err
	}
	for index, path := range concerning(c, watched) {
		change := &c.Changes[index]
		if len(events) == fewEvents {
			var count int64
			for range concerning(c, watched) {
				count++
			}
			charged, err = memory.TakePiece(count*eventBytes, true)
			if err != nil {
				return nil, 0, err
			}
		}
		e := &api.Event{
			Version: c.Number, TimeMs: c.TimeMs, Who: change.Who, Origin: change.Origin,
			Type: change.Type, Path: path, From: change.From, Index: uint32(index),
		}
		if path == change.Path { // The other paths are those of parents that it has made.
			e.Trashed, e.Restored = change.Trash && change.Before.Files > 0, restored[index]
		}
		if change.Type == namespace.Put {
			e.Kind = change.Entry.Kind()
		}
		if change.Type == namespace.Patch {
			e.Intact = api.MaxFile
			for _, edit := range change.Edits {
				e.Intact = min(e.Intact, edit.Offset)
			}
		}
		events = append(events, e)
	}
	return events, charged, nil
}

// restoredItems returns the ids of the items that a commit takes from the trash to the tree, by the indexes of their changes.
func restoredItems(c *commitlog.Commit) (map[int]string, error) {
	if len(c.Untrashed) == 0 {
		return nil, nil
	}
	taken := map[string]bool{}
	for _, removal := range c.Untrashed {
		taken[removal.ID.String()] = true
	}
	copies, err := c.Copies()
	if err != nil {
		return nil, err
	}
	ids := map[int]string{}
	for _, made := range copies {
		if id := made.Value.GetTrashId(); taken[id] && c.Changes[made.Index].Type == namespace.Put {
			ids[made.Index] = id
		}
	}
	for _, change := range c.Rows { // A tiny file is not among the copies.
		row, err := catalog.Restores.SetBy(change)
		if err != nil {
			return nil, err
		}
		if id := row.Value.GetTrashId(); id != "" {
			ids[int(row.Value.GetChangeIndex())] = id
		}
	}
	return ids, nil
}

// concerning yields the index of the change and the path of each event that a commit has for a watcher.
func concerning(c *commitlog.Commit, watched string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i := range c.Changes {
			change := &c.Changes[i]
			if change.Type == namespace.ToTrash {
				continue
			}
			// Whatever but an update or a patch happens to an ancestor changes what the path leads to.
			concerns := func(path string) bool {
				return api.Within(path, watched) || change.Type != namespace.Update && change.Type != namespace.Patch && api.Within(watched, path)
			}
			for _, path := range change.Paths() {
				if (concerns(path) || change.Type == namespace.Move && concerns(change.From)) && !yield(i, path) {
					return
				}
			}
		}
	}
}
