package leases

// A subtree is a place beneath which nothing may change. Every write has to ask about those, and one that meets a
// subtree waits for all its holders. So they are granted only where writes are rare:
//
//   - Nothing in the directory has changed for Config.Quiet.
//   - No write has recalled a subtree there for restlessFor times as long. That covers writes which are refused, and
//     directories that change now and then.
//
// A new epoch does not know the subtrees, and to hold up every write for a mount that has died with the committer
// would be a gap of a whole term. So a holder's row has a version, its quiet, after which none of its subtrees has
// changed. A write in a directory with a later change cannot be in any of them.

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	restlessFor = 6
	// maxRestless bounds the keys that are remembered as restless while no write waits there.
	maxRestless = 1 << 16
	// subtreeTimeout bounds the wait of a poll for the store, to read a directory or to raise its holder's quiet.
	// Recalls to that holder wait meanwhile.
	subtreeTimeout = 250 * time.Millisecond
	quietPause     = 5 * time.Millisecond
)

// restless is a key at or beneath which a write has recalled subtrees.
type restless struct {
	writes int // This many are still waiting.
	until  time.Time
}

// keysAbove yields the keys that could be granted at and above a key, from the top down.
func keysAbove(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range min(len(key), maxPlace+1) {
			if key[i] == '/' && !yield(key[:i+1]) {
				return
			}
		}
	}
}

// InSubtree reports whether some mount may hold a subtree at or above a path. Only while there are holders whose
// subtrees this epoch does not know does it ask for the last change of the nearest directory.
func (t *Table) InSubtree(path string, lastChange func() uint64) bool {
	if planted.On(planted.SkipSubtrees) {
		return false
	}
	if quiet := t.unknownQuiet.Load(); quiet > 0 && lastChange() <= quiet {
		return true
	}
	for i := range min(len(path), maxPlace) + 1 {
		ends := i == len(path) || path[i] == '/'
		if ends && t.subtreeLengths[i+1].Load() > 0 && t.isSubtree(path[:i]) {
			return true
		}
	}
	return false
}

func (t *Table) isSubtree(path string) bool {
	t.subtreeKeys.RLock()
	defer t.subtreeKeys.RUnlock()
	return t.subtrees[path+"/"] != nil
}

// noticeWithSubtrees answers a poll that asks for some. A write may come between the first look at a directory and
// its grant, so there is a second. A grant that is not announced only costs a recall.
func (t *Table) noticeWithSubtrees(ctx context.Context, p *poll) *api.Notice {
	ctx, cancel := context.WithTimeout(ctx, subtreeTimeout)
	defer cancel()
	quiet := t.past.before(t.cfg.Quiet)
	var chosen []string
	var latest uint64
	for _, path := range slices.Sorted(slices.Values(p.subtrees)) {
		covered := slices.ContainsFunc(chosen, func(top string) bool { return api.Within(path, top) })
		if covered || t.isRestless(path) {
			continue
		}
		if changed, err := t.cfg.LastChange(ctx, path, 0); err == nil && changed <= quiet {
			chosen = append(chosen, path)
			latest = max(latest, changed, 1)
		}
	}
	listed := t.raiseQuiet(ctx, p.holder, latest, quiet)
	p.subtrees = nil
	if listed >= latest {
		p.subtrees = chosen
	}
	n := t.notice(p)
	n.Version = t.afterBatch()
	n.Subtrees = slices.DeleteFunc(n.Subtrees, func(path string) bool {
		changed, err := t.cfg.LastChange(ctx, path, n.Version)
		return err != nil || changed > listed
	})
	return n
}

// raiseQuiet returns the quiet in a holder's published row. If that is less than needed it is raised to wanted, as
// far as that can be done before ctx ends.
func (t *Table) raiseQuiet(ctx context.Context, h *holder, needed, wanted uint64) uint64 {
	for asked := false; ; asked = true {
		t.mu.Lock()
		listed := h.quiet
		if h.wantedQuiet < needed && h.state == live && !asked {
			h.wantedQuiet = wanted
			t.unlisted.add(h)
		}
		hopeless := h.wantedQuiet < needed
		t.mu.Unlock()
		if listed >= needed || hopeless || !retry.Sleep(ctx, quietPause) {
			return listed
		}
	}
}

func (t *Table) isRestless(path string) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.restless[keyOf(path)].lasts()
}

func (r restless) lasts() bool { return r.writes > 0 || time.Now().Before(r.until) }

// grantSubtree is grant for a subtree.
func (t *Table) grantSubtree(h *holder, path string) bool {
	key := keyOf(path)
	if t.restless[key].lasts() || !t.grant(h, path) {
		return false
	}
	h.places.ReplaceOrInsert(place{key, h.serial, true})
	if t.subtrees[key] == nil {
		t.subtreeKeys.Lock()
		t.subtrees[key] = map[*holder]bool{}
		t.subtreeKeys.Unlock()
		t.subtreeLengths[len(key)].Add(1)
	}
	t.subtrees[key][h] = true
	return true
}

func (t *Table) revokeSubtree(h *holder, key string) {
	delete(t.subtrees[key], h)
	if len(t.subtrees[key]) == 0 {
		t.subtreeKeys.Lock()
		delete(t.subtrees, key)
		t.subtreeKeys.Unlock()
		t.subtreeLengths[len(key)].Add(-1)
	}
}

func (t *Table) recallSubtrees(key string) *Recall {
	r := &Recall{table: t, key: key, above: true}
	if len(t.restless) > maxRestless {
		maps.DeleteFunc(t.restless, func(_ string, r restless) bool { return r.writes == 0 })
	}
	for above := range keysAbove(key) {
		t.restless[above] = restless{writes: t.restless[above].writes + 1}
		for h := range t.subtrees[above] {
			r.orders = append(r.orders, t.recallFrom(h, above[:max(len(above)-1, 1)]))
		}
	}
	if len(r.orders) == 0 { // Otherwise the write's next attempt tells whether it has to wait for these too.
		r.orders = slices.Collect(maps.Keys(t.unknownSubtrees))
	}
	return r
}

func (t *Table) endRecallOfSubtrees(key string) {
	until := time.Now().Add(restlessFor * t.cfg.Quiet)
	for above := range keysAbove(key) {
		t.restless[above] = restless{t.restless[above].writes - 1, until}
	}
}

// past remembers roughly when versions were applied.
type past struct {
	mu    sync.Mutex
	steps []step // These are oldest first.
}

// step says that no version up to this one was applied after some time.
type step struct {
	began, ended time.Time
	version      uint64
}

// note takes a version that has just been applied. It keeps enough to look back as far as span.
func (p *past) note(version uint64, span time.Duration) {
	const stepsPerSpan = 10
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if len(p.steps) == 0 || now.Sub(p.steps[len(p.steps)-1].began) > span/stepsPerSpan {
		p.steps = append(p.steps, step{began: now})
	}
	last := &p.steps[len(p.steps)-1]
	last.ended, last.version = now, version
	for len(p.steps) > 1 && now.Sub(p.steps[1].ended) >= span {
		p.steps = p.steps[1:]
	}
}

// before returns a version that was applied at least so long ago, or 0.
func (p *past) before(span time.Duration) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range slices.Backward(p.steps) {
		if time.Since(s.ended) >= span {
			return s.version
		}
	}
	return 0
}
