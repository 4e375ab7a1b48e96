package server

import (
	"cmp"
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// watchStride is how many commits a watcher that is behind reads at a time.
	watchStride = 64
	// watchQuiet is how many versions may pass before a watcher is told where to resume, events or none.
	watchQuiet = 64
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
	told := at
	for err = stream.Send(&api.Events{Through: at}); err == nil; {
		var commits []*commitlog.Commit
		if commits, err = t.commitsAfter(ctx, at); err != nil {
			break
		}
		for _, c := range commits {
			if events := eventsOf(c, req.GetPath()); err == nil && (len(events) > 0 || c.Number >= told+watchQuiet) {
				told, err = c.Number, stream.Send(&api.Events{Events: events, Through: c.Number})
			}
			at = c.Number
		}
	}
	return api.AsError(err)
}

// commitsAfter waits for the commit after a version, and returns it and some that follow.
func (t *core) commitsAfter(ctx context.Context, version uint64) ([]*commitlog.Commit, error) {
	state, err := t.replica.AtLeast(ctx, version+1)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	horizon, err := t.log.Catalog(ctx, state).Horizon()
	if err != nil {
		return nil, err
	}
	if version < horizon {
		return nil, api.Errorf(api.Code_EXPIRED, "", "the changes after version %d are gone; history starts at %d", version, horizon)
	}
	return t.log.Between(ctx, state, version, min(state.Number, version+watchStride))
}

func eventsOf(c *commitlog.Commit, watched string) (events []*api.Event) {
	for i := range c.Changes {
		change := &c.Changes[i]
		// Whatever but an update or a patch happens to an ancestor changes what the path leads to.
		concerns := func(path string) bool {
			return api.Within(path, watched) || change.Type != namespace.Update && change.Type != namespace.Patch && api.Within(watched, path)
		}
		event := func(path string) *api.Event {
			e := &api.Event{Version: c.Number, TimeMs: c.TimeMs, Who: change.Who, Type: change.Type, Path: path, From: change.From}
			if change.Type == namespace.Put {
				e.Kind = change.Entry.Kind()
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
