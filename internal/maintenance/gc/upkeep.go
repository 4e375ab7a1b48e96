package gc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// A task is one of the things that a Collector does by itself.
type task int

const (
	collecting task = iota
	expiring
	writingNames
	applyingRules
	tasks
)

// taskNames are the labels of the tasks in the status and the metrics.
var taskNames = [tasks]string{
	collecting: "collection", expiring: "expiry", writingNames: "names", applyingRules: "rules",
}

var (
	// The pause between expiries of the trash, and between looks for new names, is that between collections, within these bounds.
	// Their commits share batches with clients' writes, and neither gains anything by being made more often.
	minSmallPause = 4 * time.Second
	maxSmallPause = time.Minute
)

const (
	// watchEvery is how often every server judges whether the tasks keep up, whoever has them to do.
	watchEvery = 30 * time.Second
	// grace is how long work may wait beyond its schedule before its task counts as late.
	grace = 10 * time.Minute
	// A failover fails a task once or twice. It counts as failing after so many tries, and so long.
	failingTries = 3
	failingFor   = time.Minute
)

// Run does the routine work whenever it falls to this server, and watches that it is done, until ctx ends.
func (g *Collector) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	if every := g.cfg.Every; every > 0 {
		loops.Go(func() { g.repeat(ctx, collecting, every, g.collectRoutinely) })
		loops.Go(func() { g.repeat(ctx, expiring, min(max(every, minSmallPause), maxSmallPause), g.tendTrash) })
		loops.Go(func() { g.repeat(ctx, writingNames, min(max(every, minSmallPause), maxSmallPause), g.writeNames) })
		loops.Go(func() { g.repeat(ctx, applyingRules, min(max(every, minSmallPause), maxSmallPause), g.applyRules) })
	}
	for retry.Sleep(ctx, watchEvery) {
		_ = g.watch(ctx) // What it last found goes on ageing.
	}
}

func (g *Collector) collectRoutinely(ctx context.Context) error {
	_, err := g.Collect(ctx, Request{Routine: true})
	return err
}

func (g *Collector) repeat(ctx context.Context, t task, every time.Duration, do func(context.Context) error) {
	tick := time.NewTicker(every)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
		if !g.cfg.OnDuty(ctx) {
			g.upkeep.note(t, nil) // Its failures are past, and another server has the task now.
			continue
		}
		err := g.unlessRelieved(ctx, do)
		if ctx.Err() != nil {
			return
		}
		g.upkeep.note(t, err)
		if err != nil {
			g.cfg.Logger.Warn("routine work was abandoned", "task", taskNames[t], "error", err)
		}
	}
}

// unlessRelieved runs a task, and ends it if this server has for some time lacked the store and another has had the duty.
// Its lease would keep that one waiting. While all lack the store the duty stays, and the task keeps its progress.
func (g *Collector) unlessRelieved(ctx context.Context, do func(context.Context) error) error {
	const looks = 4 // Servers do not notice an outage at the same time.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for inARow := 0; inARow < looks && retry.Sleep(ctx, min(max(g.cfg.Every, minSmallPause), maxSmallPause)); {
			inARow++
			if g.cfg.LacksStore == nil || !g.cfg.LacksStore() || g.cfg.OnDuty(ctx) {
				inARow = 0
			}
		}
	}()
	return do(ctx)
}

// upkeep is what one server knows of how the tasks are going.
type upkeep struct {
	mu    sync.Mutex
	tasks [tasks]taskState
	ended uint64 // This is Schedule.Ended as last seen. It changes when a collection finishes, on any server.

	counts             *catalog.Counts // This is the row as last seen.
	behind, audited    time.Time       // These are Schedule.BehindSinceMs and Counts.AuditedMs on this server's clock, or zero.
	backedUp, followed time.Time       // These date the newest backup, and the newest of a follower, or are zero.
}

type taskState struct {
	deadline time.Time // From then on the task is late. It is zero if no work is waiting.
	failure  error
	tries    int // This many in a row have failed, the first of them at since.
	since    time.Time
}

// note records how a try at a task has ended.
func (u *upkeep) note(t task, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	s := &u.tasks[t]
	s.failure = err
	if err == nil {
		s.tries = 0
		return
	}
	if s.tries == 0 {
		s.since = time.Now()
	}
	s.tries++
}

// watch finds out from the catalog what work is waiting. So it notices a task that hangs, or that no server does.
func (g *Collector) watch(ctx context.Context) error {
	c := &collection{Collector: g}
	on, err := c.lookIfOn(ctx)
	if err != nil {
		return err
	}
	last, err := c.lastSchedule()
	if err != nil {
		return err
	}
	horizon, next, err := c.nextHorizon(c.horizonLimit())
	if err != nil {
		return err
	}
	name, err := catalog.NewNames.First(c.catalog, "")
	if err != nil {
		return err
	}
	stored, err := c.storedCounts()
	if err != nil {
		return err
	}
	backedUp, err := catalog.Settings.Get(c.catalog, catalog.BackedUpKey)
	if err != nil {
		return err
	}
	followed, err := catalog.Settings.Get(c.catalog, catalog.FollowedKey)
	if err != nil {
		return err
	}
	rulesDueMs, err := c.rulesDueMs()
	if err != nil {
		return err
	}
	owed := horizon.Number > max(1, last.GetHorizon()) || (&kept{horizon: next}).changedSince(last)
	now, nowMs := time.Now(), c.nowMs()

	u := &g.upkeep
	u.mu.Lock()
	defer u.mu.Unlock()
	timeOf := func(ms int64) time.Time {
		if ms == 0 {
			return time.Time{}
		}
		return now.Add(time.Duration(min(0, ms-nowMs)) * time.Millisecond)
	}
	u.behind, u.audited = timeOf(last.GetBehindSinceMs()), timeOf(stored.GetAuditedMs())
	u.followed = timeOf(int64(followed.Value.GetValue()))
	u.backedUp = timeOf(int64(max(backedUp.Value.GetValue(), followed.Value.GetValue())))
	collection := &u.tasks[collecting]
	if stored.GetPacksJudged() == 0 && !bytes.Equal(stored.GetRoot(), u.counts.GetRoot()) {
		collection.deadline = time.Time{} // The first count of an old tree may take days. It is late only if it stands still.
	}
	u.counts = stored
	if last.GetEnded() != u.ended {
		u.ended = last.GetEnded()
		*collection = taskState{}
	}
	if !on || !owed {
		collection.deadline = time.Time{}
	} else if collection.deadline.IsZero() {
		collection.deadline = now.Add(3*max(g.cfg.Every, g.cfg.usualEvery()) + grace)
	}
	u.tasks[expiring].deadline = time.Time{}
	if overdue := c.trashOverdue(nowMs); on && overdue >= 0 {
		u.tasks[expiring].deadline = now.Add(grace - overdue)
	}
	u.tasks[applyingRules].deadline = time.Time{}
	if on && rulesDueMs <= nowMs {
		u.tasks[applyingRules].deadline = timeOf(rulesDueMs).Add(rulesGrace)
	}
	u.tasks[writingNames].deadline = time.Time{}
	if on && name.Value != nil {
		waited := time.Duration(nowMs-name.Value.GetTimeMs()) * time.Millisecond
		u.tasks[writingNames].deadline = now.Add(g.cfg.nameDelay() + grace - waited)
	}
	return nil
}

// Describe says how each task is going. It answers from memory.
func (g *Collector) Describe() []*api.Upkeep {
	u := &g.upkeep
	u.mu.Lock()
	defer u.mu.Unlock()
	var all []*api.Upkeep
	for t, s := range u.tasks {
		status := &api.Upkeep{Task: taskNames[t]}
		if !s.deadline.IsZero() {
			status.LateMs = uint64(max(0, time.Since(s.deadline).Milliseconds()))
		}
		if errors.Is(s.failure, api.Code_CORRUPT) || s.tries >= failingTries && time.Since(s.since) >= failingFor {
			status.Failure = strings.ToValidUTF8(s.failure.Error(), "?")
		}
		all = append(all, status)
	}
	if failure := cmp.Or(u.counts.GetMiscount(), u.counts.GetAuditFailure()); failure != "" {
		all = append(all, &api.Upkeep{Task: "audit", Failure: failure})
	}
	return all
}

// Backlog is what the catalog said of the collectors' long work, when a server last looked.
type Backlog struct {
	GarbageWaiting time.Duration // For so long, every collection has left garbage to the next.
	AuditAge       time.Duration // The counts were last audited, or begun, so long ago.
	Miscounted     bool          // The counts are wrong, so nothing is deleted.
	// These are the ages of the newest complete backup, and of the newest that a follower took. They are 0 for none.
	BackupAge, FollowerAge time.Duration
}

// Backlog answers from memory.
func (g *Collector) Backlog() Backlog {
	u := &g.upkeep
	u.mu.Lock()
	defer u.mu.Unlock()
	b := Backlog{Miscounted: u.counts.GetMiscount() != ""}
	if !u.behind.IsZero() {
		b.GarbageWaiting = time.Since(u.behind)
	}
	if !u.audited.IsZero() {
		b.AuditAge = time.Since(u.audited)
	}
	if !u.backedUp.IsZero() {
		b.BackupAge = max(time.Millisecond, time.Since(u.backedUp))
	}
	if !u.followed.IsZero() {
		b.FollowerAge = max(time.Millisecond, time.Since(u.followed))
	}
	return b
}
