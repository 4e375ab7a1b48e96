package server

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// Retention belongs to the tree. Its first commit takes it from the committer's flags. After that
// a server's flags can lengthen it, when the server starts, and only SetRetention can shorten it.

// usualRetention returns the least that a tree keeps while it states no times.
func usualRetention() catalog.Retention {
	return catalog.Retention{HistoryMs: DefaultHistory.Milliseconds(), TrashMs: DefaultTrash.Milliseconds()}
}

// askedRetention returns what the server's flags state.
func (c Config) askedRetention() catalog.Retention {
	return catalog.Retention{HistoryMs: c.History.Milliseconds(), TrashMs: c.Trash.Milliseconds()}
}

// foundingRetention returns the retention of a tree whose first commit this server makes.
func (c Config) foundingRetention() catalog.Retention {
	return catalog.Retention{HistoryMs: cmp.Or(c.History, DefaultHistory).Milliseconds(), TrashMs: cmp.Or(c.Trash, DefaultTrash).Milliseconds()}
}

// knownHistory is the length of the history and its horizon, as a server knew them at a version.
type knownHistory struct{ version, ms, horizon uint64 }

// history returns what tells clients how soon to pin a version.
// It never waits for the store: what was last known, or else the server's flag, stands in for a row that is not in memory.
func (s *Server) history(t *core) *knownHistory {
	state, last := t.replica.Current(), t.history.Load()
	if last == nil {
		last = &knownHistory{ms: uint64(s.cfg.foundingRetention().HistoryMs)}
	}
	if last.version == state.Number {
		return last
	}
	known := &knownHistory{version: state.Number, ms: last.ms, horizon: last.horizon}
	b := catalog.Open(t.log.BlockStore.Resident(), state.Catalog)
	if horizon, err := b.Horizon(); err == nil {
		known.horizon = horizon
	}
	kept, err := b.Retention()
	if err == nil && kept.HistoryMs > 0 {
		known.ms = uint64(kept.HistoryMs)
	}
	t.history.Store(known)
	return known
}

// lengthenRetention sees to it, once, that the tree keeps at least what this server's flags ask for.
func (s *Server) lengthenRetention(ctx context.Context, t *core) {
	asked := s.cfg.askedRetention()
	if asked == (catalog.Retention{}) {
		return
	}
	for {
		kept, err := t.retainAtLeast(ctx, asked)
		if err == nil {
			s.cfg.Logger.Info("the tree's retention", "history_ms", kept.HistoryMs, "trash_ms", kept.TrashMs)
			return
		}
		if !retry.Sleep(ctx, time.Second) {
			return
		}
	}
}

// retainAtLeast waits for the tree's first commit, so that a tree which nobody has written to stays as it is.
func (t *core) retainAtLeast(ctx context.Context, asked catalog.Retention) (catalog.Retention, error) {
	if _, err := t.replica.AtLeast(ctx, 2); err != nil {
		return catalog.Retention{}, err
	}
	return t.collector.RetainAtLeast(ctx, asked, usualRetention())
}

// SetRetention implements api.AdminServer.
func (s *Server) SetRetention(ctx context.Context, req *api.Retention) (*api.Retention, error) {
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	if max(req.GetHistoryMs(), req.GetTrashMs()) > uint64(math.MaxInt64/time.Millisecond) {
		return nil, api.Errorf(api.Code_INVALID, "", "a retention is at most %v", time.Duration(math.MaxInt64))
	}
	want := catalog.Retention{HistoryMs: int64(req.GetHistoryMs()), TrashMs: int64(req.GetTrashMs())}
	kept, err := t.collector.Retain(ctx, want, usualRetention(), req.GetShorten())
	if err != nil {
		return nil, err
	}
	if want == (catalog.Retention{}) { // The caller only asks.
		return describeRetention(kept), nil
	}
	return describeRetention(kept), s.awaitEarlierTries(ctx)
}

func describeRetention(r catalog.Retention) *api.Retention {
	return &api.Retention{HistoryMs: uint64(r.HistoryMs), TrashMs: uint64(r.TrashMs)}
}
