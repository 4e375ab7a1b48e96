package sim

import (
	"context"
	"sync"

	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
)

// traps stop whichever process is the next to reach a named point.
type traps struct {
	mu  sync.Mutex
	set []*trap
}

type trap struct {
	point  string
	caught chan *process
	ctx    context.Context // the process is held until it ends
}

// spring holds the calling goroutine if a trap is set at point. Only the death of
// its process frees it early: a paused goroutine does not see its context end.
func (ts *traps) spring(p *process, point string) {
	if t := ts.take(point); t != nil {
		t.caught <- p
		select {
		case <-t.ctx.Done():
		case <-p.host.Context().Done():
		}
	}
}

func (ts *traps) take(point string) *trap {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for i, t := range ts.set {
		if t != nil && t.point == point && t.ctx.Err() == nil {
			ts.set[i] = nil
			return t
		}
	}
	return nil
}

// catch returns the process that it holds at point, or nil if none came before ctx ended.
func (ts *traps) catch(ctx context.Context, point string) *process {
	t := &trap{point, make(chan *process, 1), ctx}
	ts.mu.Lock()
	ts.set = append(ts.set, t)
	ts.mu.Unlock()
	select {
	case p := <-t.caught:
		return p
	case <-ctx.Done():
		return nil
	}
}

func (w *world) atCommitPoint(ctx context.Context, d dice) *machine {
	return w.catch(ctx, string(pick(d, commit.BeforeStore, commit.BeforeSwing, commit.BeforeAnswer, commit.BeforeAnnounce)))
}

func (w *world) atCollectionPoint(ctx context.Context, d dice) *machine {
	return w.catch(ctx, string(pick(d, gc.BeforeExpiry, gc.BeforeHorizon, gc.BeforeTrace, gc.BeforeCopy, gc.BeforeForward, gc.AfterForward,
		gc.BeforeCondemn, gc.BeforeDelete, gc.BeforeSweep, gc.BeforeFinish, gc.BeforeRelease, gc.BeforeCounts)))
}

func (w *world) catch(ctx context.Context, point string) *machine {
	p := w.traps.catch(ctx, point)
	if p == nil {
		return nil
	}
	p.logger.Info("is held", "at", point)
	w.count("held "+point, 1)
	return p.machine
}
