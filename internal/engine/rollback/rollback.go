// Package rollback keeps a register that has gone back in time from serving an older tree.
//
// The register outlasts one old disk. If more come back from snapshots, no member can tell. But the bucket still has
// what was committed since. So whenever the members have had to go by their disks, which gives the register a new
// lineage, each server looks there before it uses the root. If nothing but disks stands behind the root, it looks
// again once the store has had time to show all that it took before the start: see delay.go.
//
// Invariants:
//   - A look can only refuse, or send a swing that was due: see sequel.go. No answer rests on what it finds, or fails to find.
//   - A server stops only on proof: the bucket has shown something that a root which was read afterwards rules out.
//   - Writes wait for a look that the store has answered in full. So do reads, if nothing but disks stands behind the root.
//     Otherwise they wait for one attempt, so that they go on while the store is down.
//   - A stopped server neither swings the root nor deletes, so a restart finds the same proof.
package rollback

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// A request of a look may stand still for firstTimeout, and twice as long after each look that failed.
	firstTimeout, maxTimeout = 3 * time.Second, time.Minute
	retryPause               = 50 * time.Millisecond
)

// stage is how far the check of one lineage has come.
type stage int

const (
	looking    stage = iota // Reads and writes wait.
	unanswered              // The store has failed a look at a root that rests on more than disks. Writes wait for another.
	passed
	stopped // This is for good.
)

// verdict is immutable.
type verdict struct {
	lineage  uint64
	stage    stage
	waited   bool   // The store's delay has been waited out, so the next look is thorough.
	failure  error  // This is why the last look failed, if it did.
	evidence string // This is why the stage is stopped.
	replaced chan struct{}
}

// Guard checks a register on behalf of one server.
type Guard struct {
	// AllowPublish must agree before a swing. It may be replaced before Run.
	AllowPublish func(context.Context) error

	store    objstore.Store // It does not repeat requests.
	register register.Register
	loaded   func() bool
	verdict  atomic.Pointer[verdict]
}

// NewGuard returns a Guard that allows nothing until it is Run. Loaded reports whether the server has a tree to read from.
func NewGuard(store objstore.Store, reg register.Register, loaded func() bool) *Guard {
	g := &Guard{store: store, register: reg, loaded: loaded}
	g.AllowPublish = func(context.Context) error { return nil }
	g.verdict.Store(&verdict{replaced: make(chan struct{})})
	return g
}

func (g *Guard) set(v verdict) {
	v.replaced = make(chan struct{})
	close(g.verdict.Swap(&v).replaced)
}

// current returns the verdict on the register's present lineage, and a channel that is closed when that may have changed.
func (g *Guard) current() (verdict, <-chan struct{}) {
	view, changed := g.register.Watch()
	v := *g.verdict.Load()
	if v.lineage != view.Lineage && v.stage != stopped {
		v = verdict{lineage: view.Lineage, replaced: v.replaced}
	}
	return v, changed
}

// Run checks each lineage, until one has gone back in time or ctx ends.
func (g *Guard) Run(ctx context.Context) {
	for timeout := firstTimeout; ctx.Err() == nil; {
		v, changed := g.current()
		switch v.stage {
		case stopped:
			return
		case passed:
			timeout = firstTimeout
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		case looking, unanswered:
		}
		v, err := g.check(ctx, v, timeout)
		if err != nil {
			retry.Sleep(ctx, retryPause)
			continue
		}
		g.set(v)
		if v.failure != nil {
			timeout = min(2*timeout, maxTimeout)
			retry.Sleep(ctx, 10*retryPause)
		}
	}
}

// check makes one look, and returns the verdict that follows v. It fails if the register cannot be read.
func (g *Guard) check(ctx context.Context, v verdict, timeout time.Duration) (verdict, error) {
	root, err := g.readRoot(ctx)
	if err != nil {
		return v, err
	}
	if now, _ := g.current(); now.lineage != v.lineage {
		return now, nil
	}
	view, _ := g.register.Watch()
	found, unseen := look(ctx, g.store, root, timeout, v.waited)
	root, err = g.readRoot(ctx)
	if err != nil {
		return v, err
	}
	evidence, err := g.proof(ctx, root, found.signs)
	if err != nil {
		return v, err
	}
	if evidence != "" && !planted.On(planted.VoteFromOldDisk) {
		return verdict{stage: stopped, evidence: evidence}, nil
	}
	if unseen != nil {
		return g.failed(v, fmt.Errorf("the bucket cannot be searched for commits that the members' disks lack: %w", unseen)), ctx.Err()
	}
	if evidence == "" && view.Unchecked && !v.waited {
		if err := awaitShown(ctx, g.store, root); err != nil {
			return g.failed(v, fmt.Errorf("the store cannot be asked whether it shows the last commits: %w", err)), ctx.Err()
		}
		v.waited, v.failure = true, nil
		return v, nil
	}
	if evidence == "" && root == found.root && len(found.sequel) > 0 {
		if err := g.publish(ctx, root, found.sequel, timeout); err != nil {
			return g.failed(v, fmt.Errorf("the last commits in the bucket cannot be published: %w", err)), ctx.Err()
		}
	}
	return verdict{lineage: v.lineage, stage: passed}, nil
}

// failed returns the verdict that follows v if the store has failed.
func (g *Guard) failed(v verdict, err error) verdict {
	v.failure = err
	if view, _ := g.register.Watch(); g.loaded() && !view.Unchecked {
		v.stage = unanswered
	}
	return v
}

// proof returns what the first of some signs that rules a root out says against it, or "".
func (g *Guard) proof(ctx context.Context, root commitlog.Root, signs []sign) (string, error) {
	reader := &search{store: impatient(g.store, maxTimeout), root: root}
	lastWritten := sync.OnceValues(func() (int64, error) { return reader.lastWritten(ctx) })
	for _, s := range signs {
		evidence := s.against(root)
		if evidence == "" {
			continue
		}
		writtenMs, err := lastWritten()
		if err != nil {
			return evidence, err
		}
		abandoned, err := s.abandoned(ctx, reader, writtenMs)
		if err != nil || !abandoned {
			return evidence, err
		}
	}
	return "", nil
}

func (g *Guard) readRoot(ctx context.Context) (commitlog.Root, error) {
	value, err := g.register.Read(ctx)
	if err != nil {
		return commitlog.Root{}, err
	}
	return commitlog.DecodeRoot(value)
}

// Evidence returns what shows that the register has gone back in time, or "".
func (g *Guard) Evidence() string { return g.verdict.Load().evidence }

// Stopped returns the answer of a server whose register has gone back in time, or nil.
func (g *Guard) Stopped() error {
	if g.Evidence() == "" {
		return nil
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "this cluster has stopped until 'coppice recover' is run, "+
		"because the members' disks are older than the bucket: %s", g.Evidence())
}

// Failure returns why writes still wait for a look, if one has failed.
func (g *Guard) Failure() error { return g.verdict.Load().failure }

// Waiting reports whether the check of a start that rests on disks is still under way.
func (g *Guard) Waiting() bool {
	view, _ := g.register.Watch()
	v, _ := g.current()
	return view.Unchecked && v.stage < passed
}

// AllowsReads reports whether a read would be let through now.
func (g *Guard) AllowsReads() bool {
	v, _ := g.current()
	return v.stage == unanswered || v.stage == passed
}

// await returns nil once the present lineage has reached a stage.
func (g *Guard) await(ctx context.Context, least stage) error {
	for {
		v, changed := g.current()
		if v.stage >= least {
			return g.Stopped()
		}
		select {
		case <-v.replaced:
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("the root has yet to be compared with the bucket: %w", ctx.Err())
		}
	}
}

// ForReads returns the register as readers may use it.
func (g *Guard) ForReads() register.Register { return guarded{g.register, g, unanswered} }

// ForWrites returns the register as a committer may use it.
func (g *Guard) ForWrites() register.Register { return guarded{g.register, g, passed} }

// guarded checks after each request, since that may have been answered by a new lineage.
type guarded struct {
	register.Register
	guard *Guard
	least stage
}

func (r guarded) Read(ctx context.Context) ([]byte, error) {
	for {
		before, _ := r.guard.current()
		value, err := r.Register.Read(ctx)
		if err != nil {
			return nil, err
		}
		if err := r.guard.await(ctx, r.least); err != nil {
			return nil, err
		}
		// A check that has ended meanwhile may have moved the root.
		if after, _ := r.guard.current(); before.stage >= r.least && after.lineage == before.lineage {
			return value, nil
		}
	}
}

func (r guarded) Swap(ctx context.Context, old, next []byte) error {
	return r.SwapCarrying(ctx, old, next, register.Cargo{})
}

func (r guarded) SwapCarrying(ctx context.Context, old, next []byte, cargo register.Cargo) error {
	if err := r.guard.await(ctx, r.least); err != nil {
		return fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	if v, _ := r.guard.current(); v.stage == passed {
		cargo.Checked = v.lineage
	}
	if err := r.Register.SwapCarrying(ctx, old, next, cargo); err != nil {
		return err
	}
	if err := r.guard.await(ctx, r.least); err != nil {
		return fmt.Errorf("%w: %w", register.ErrUnknown, err)
	}
	return nil
}
