package server

import (
	"cmp"
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
)

const (
	// watchQuiet is how many versions may pass before a watcher is told where to resume, events or none.
	watchQuiet = 64
	// watchPulse is how long it may go untold of fewer, which would in time leave its place behind the horizon.
	// A watch that has had no commit for this long also makes sure that there is none.
	watchPulse = time.Second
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
	at := cmp.Or(req.GetAfter(), state.Number)
	if at > state.Number {
		return api.Errorf(api.Code_INVALID, "", "there is no version %d yet; the newest is %d", at, state.Number)
	}
	err = stream.Send(&api.Events{Through: at})
	if err != nil {
		return api.AsError(err)
	}
	told, toldAt := at, time.Now()
	pass := access.From(ctx)
	tell := func(events []*api.Event, through uint64) error {
		caughtUp := told < state.Number && through >= state.Number // A reader of the history learns so that it has seen all.
		due := through >= told+watchQuiet || through > told && time.Since(toldAt) >= watchPulse
		if len(events) == 0 && !due && !caughtUp {
			return nil
		}
		told, toldAt = through, time.Now()
		return stream.Send(&api.Events{Events: events, Through: through})
	}
	feed := t.replica.Feed(req.GetPath(), at)
	for {
		commits, through, err := t.nextOrPulse(ctx, feed, at)
		if err != nil {
			return api.AsError(err)
		}
		for _, c := range commits {
			if !t.touched.mayConcern(c, req.GetPath()) {
				continue
			}
			err = tell(eventsOf(c, req.GetPath()), c.Number)
			if err != nil {
				return api.AsError(err)
			}
		}
		at = through
		err = tell(nil, through)
		if err != nil {
			return api.AsError(err)
		}
		if rest := pass.WatcherRest(); rest > 0 && through+watchQuiet > t.replica.Current().Number {
			retry.Sleep(ctx, rest)
		}
	}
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

func eventsOf(c *commitlog.Commit, watched string) (events []*api.Event) {
	for i := range c.Changes {
		change := &c.Changes[i]
		if change.Type == namespace.ToTrash {
			continue
		}
		// Whatever but an update or a patch happens to an ancestor changes what the path leads to.
		concerns := func(path string) bool {
			return api.Within(path, watched) || change.Type != namespace.Update && change.Type != namespace.Patch && api.Within(watched, path)
		}
		event := func(path string) *api.Event {
			e := &api.Event{Version: c.Number, TimeMs: c.TimeMs, Who: change.Who, Type: change.Type, Path: path, From: change.From}
			if change.Type == namespace.Put {
				e.Kind = change.Entry.Kind()
			}
			if change.Type == namespace.Patch {
				e.Intact = api.MaxFile
				for _, edit := range change.Edits {
					e.Intact = min(e.Intact, edit.Offset)
				}
			}
			return e
		}
		for _, path := range change.Paths() {
			if concerns(path) || change.Type == namespace.Move && concerns(change.From) {
				events = append(events, event(path))
			}
		}
	}
	return events
}
