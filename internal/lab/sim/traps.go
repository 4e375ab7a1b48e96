package sim

import (
	"context"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/commit"
	"github.com/coppicefs/coppice/internal/gc"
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

// A sequel is what happens while a process is held.
type sequel func(*world, context.Context, dice, *process)

func atCommitPoint(then sequel) func(*world, context.Context, dice) {
	return atPoint(then, commit.BeforeStore, commit.BeforeSwing, commit.BeforeAnswer, commit.BeforeAnnounce)
}

func atCollectionPoint(then sequel) func(*world, context.Context, dice) {
	return atPoint(then, gc.BeforeExpiry, gc.BeforeHorizon, gc.BeforeTrace, gc.BeforeCopy, gc.BeforeForward,
		gc.BeforeCondemn, gc.BeforeDelete, gc.BeforeSweep, gc.BeforeFinish)
}

func atPoint[Point ~string](then sequel, points ...Point) func(*world, context.Context, dice) {
	return func(w *world, ctx context.Context, d dice) {
		point := string(pick(d, points...))
		if p := w.traps.catch(ctx, point); p != nil {
			p.logger.Info("is held", "at", point)
			w.count("held "+point, 1)
			then(w, ctx, d, p)
		}
	}
}

func (w *world) pauseThere(ctx context.Context, _ dice, _ *process)   { <-ctx.Done() }
func (w *world) crashThere(ctx context.Context, _ dice, p *process)   { keepDown(ctx, p.machine) }
func (w *world) isolateThere(ctx context.Context, _ dice, p *process) { w.isolate(ctx, p.machine) }

// overtakeThere has another server collect while this one sleeps.
func (w *world) overtakeThere(ctx context.Context, d dice, p *process) {
	w.collectOn(ctx, w.machines[(p.index+1+d.IntN(len(w.machines)-1))%len(w.machines)])
	<-ctx.Done()
}

func (w *world) collect(ctx context.Context, d dice) { w.collectOn(ctx, pick(d, w.machines...)) }

// collectOn is an operator who asks for a full collection, and hangs up when ctx ends.
func (w *world) collectOn(ctx context.Context, m *machine) {
	m.logger.Info("is asked to collect")
	conn, _ := w.network.Start("operator").Dial(m.address) // it never fails
	defer conn.Close()
	stream, err := api.NewAdminClient(conn).Collect(ctx, new(api.CollectRequest))
	for err == nil {
		_, err = stream.Recv()
	}
	m.logger.Info("the collection asked for ended", "error", api.AsError(err))
}
