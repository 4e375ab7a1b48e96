// Package replica follows the root, and holds the versions that a server reads from.
//
// Commits reach a server before they are confirmed, and some never are. So
// nothing is shown until a root from the register leads to it by hash, and
// what is shown only ever moves forward.
package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
)

// An attempt to reach a root ends if it makes no progress for a while, since what it waits for may have
// been collected while this server slept, and a newer root would not need it.
// That time doubles, in case the store is merely slow.
const (
	firstTimeout = 2 * time.Second
	maxTimeout   = time.Minute
	retryPause   = 50 * time.Millisecond
	feedTimeout  = 2 * time.Second
)

// Replica is one server's copy of the tree.
type Replica struct {
	// IndexRequestGap spaces read index requests under load. It may be replaced before Run.
	IndexRequestGap func() time.Duration
	// LeastIndexGap does so however few readers there are, and may be replaced too.
	LeastIndexGap func() time.Duration
	// FeedTimeout is how long a reload waits for the next pack of a checkpoint. It may be replaced before Run.
	FeedTimeout time.Duration
	// Now tells the time by which commits are dated. It may be replaced before Run.
	Now func() time.Time

	log          commitlog.Log
	loader       commitlog.Loader // Only Run uses it.
	register     register.Register
	logger       *slog.Logger
	current      atomic.Pointer[commitlog.State]
	wake         chan struct{}
	readIndex    readIndex
	versionCache *versionCache
	locator      *locator
	decoders     chan struct{}                // It has a slot for each commit that is being decoded for a Feed.
	missed       commitlog.ID                 // the last target that Run failed to reach
	confirmed    atomic.Pointer[commitlog.ID] // It is at least the target. Changing it takes the mutex.
	stuck        atomic.Pointer[error]

	mu      sync.Mutex
	target  commitlog.ID       // the newest head known to be confirmed
	offers  []*commitlog.State // from a committer in this process; nil if there is none
	changed chan struct{}      // closed, and replaced, when current changes
}

// New returns a Replica that holds nothing until it is Run.
func New(log commitlog.Log, reg register.Register, logger *slog.Logger) *Replica {
	log.Skims = commitlog.NewSkims(log.BlockStore.CacheBytes)
	return &Replica{
		IndexRequestGap: func() time.Duration { return indexRequestGap },
		LeastIndexGap:   func() time.Duration { return 0 },
		FeedTimeout:     feedTimeout,
		Now:             time.Now,
		log:             log, loader: commitlog.Loader{Log: log}, register: reg, logger: logger,
		wake: make(chan struct{}, 1), changed: make(chan struct{}),
		readIndex:    readIndex{wake: make(chan struct{}, 1)},
		locator:      newLocator(),
		decoders:     make(chan struct{}, maxDecoders),
		versionCache: newVersionCache(defaultVersionBytes),
	}
}

// Current returns the newest confirmed state here, or nil before there is one.
func (r *Replica) Current() *commitlog.State { return r.current.Load() }

// Replayed returns the counts of what has been replayed to follow the root.
func (r *Replica) Replayed() *commitlog.ReplayCounts { return &r.loader.Counts }

// Stuck returns why the replica cannot reach the root, from the second failed attempt in a row. Otherwise it returns nil.
func (r *Replica) Stuck() error {
	if err := r.stuck.Load(); err != nil {
		return *err
	}
	return nil
}

// Learn tells the replica of a head that the register has confirmed.
func (r *Replica) Learn(head commitlog.ID) {
	r.Hear(head)
	r.mu.Lock()
	defer r.mu.Unlock()
	if head.Number > r.target.Number {
		r.target = head
		signal(r.wake)
	}
}

// Hear notes a head that the committer has confirmed, for Confirmed alone. The replica follows only the register.
func (r *Replica) Hear(head commitlog.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if head.Number > r.Confirmed().Number {
		r.confirmed.Store(new(head))
	}
}

// Confirmed returns the newest head that has been learnt or heard of.
func (r *Replica) Confirmed() commitlog.ID {
	if head := r.confirmed.Load(); head != nil {
		return *head
	}
	return commitlog.ID{}
}

// Offer hands over a state that this server's committer has built, to save
// building it again if it is confirmed. While offers come, reloading is left to
// the committer too. A nil state ends that.
func (r *Replica) Offer(s *commitlog.State) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s == nil {
		r.offers = nil
	} else {
		r.offers = append(r.offers, s)
	}
	if s == nil || s.Number <= r.target.Number {
		signal(r.wake)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// AtLeast waits for a version to be here, and returns the newest state.
func (r *Replica) AtLeast(ctx context.Context, version uint64) (*commitlog.State, error) {
	for {
		r.mu.Lock()
		changed := r.changed
		r.mu.Unlock()
		if s := r.Current(); s != nil && s.Number >= version {
			return s, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, api.Errorf(api.Code_UNAVAILABLE, "", "this server has not caught up with version %d", version)
		}
	}
}

func (r *Replica) publish(s *commitlog.State) {
	r.log.BlockStore.Guide(s.Number, s.Catalog, s.CatalogSince)
	r.versionCache.publish(s)
	r.locator.publish(s)
	r.log.Skims.Tidy()
	r.current.Store(s)
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.changed)
	r.changed = make(chan struct{})
}

// Run follows the register until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.runReadIndex(ctx) })

	var reloaded chan *commitlog.State // not nil while a reload runs
	reload := func(from *commitlog.State) {
		result := make(chan *commitlog.State, 1)
		wg.Go(func() { result <- r.reload(ctx, from) })
		reloaded = result
	}
	for timeout := firstTimeout; ctx.Err() == nil; {
		view, viewChanged := r.register.Watch()
		if root, err := commitlog.DecodeRoot(view.Value); err == nil {
			r.Learn(root.Head)
		}
		led, err := r.follow(ctx, timeout)
		if err != nil {
			if timeout > firstTimeout {
				r.stuck.Store(new(err))
			}
			r.retreat(ctx, err)
			timeout = min(2*timeout, maxTimeout)
			continue
		}
		r.stuck.Store(nil)
		timeout = firstTimeout
		if s := r.Current(); s != nil && s.NeedsReload() && !led && reloaded == nil {
			reload(nil)
		}
		select {
		case s := <-reloaded:
			if reloaded = nil; s != nil && !r.adopt(s) {
				reload(s)
			}
		case <-viewChanged:
		case <-r.wake:
		case <-ctx.Done():
		}
	}
}

func (r *Replica) retreat(ctx context.Context, err error) {
	if ctx.Err() == nil {
		r.logger.Warn("cannot follow the root yet", "error", err, "advice", `if this lasts, see "No server can start" in docs/operate/troubleshooting.md`)
	}
	retry.Sleep(ctx, retryPause)
}

// follow brings current up to the target. It reports whether a committer is making offers.
func (r *Replica) follow(ctx context.Context, timeout time.Duration) (led bool, err error) {
	target, s, led := r.takeOffer()
	now := r.Current()
	switch {
	case s != nil && (now == nil || s.Number > now.Number || s.Base > now.Base || now.Damage != nil):
	case target.Number == 0 || now != nil && now.Number == target.Number:
		return led, nil
	default:
		// Damage is taken for real only once an attempt has failed: the store may have garbled its answers.
		r.loader.PastDamage = timeout > firstTimeout || now != nil && now.Damage != nil
		if timeout > firstTimeout {
			now = nil // its blocks may be what is missing
		}
		ctx, cancel := retry.WhileProgressing(ctx, timeout)
		defer cancel()
		if target == r.missed {
			// The root seems to stand still, as it does to a server that is cut off. If it moves, that is the better chance.
			go func() {
				defer cancel()
				r.awaitRootAfter(ctx, target)
			}()
		}
		if s, err = r.loader.StateAt(ctx, now, target); err != nil {
			r.missed = target
			return led, err
		}
	}
	r.loader.Forget()
	r.publish(s)
	return led, nil
}

func (r *Replica) awaitRootAfter(ctx context.Context, head commitlog.ID) {
	for ctx.Err() == nil {
		view, changed := r.register.Watch()
		if root, err := commitlog.DecodeRoot(view.Value); err == nil && root.Head.Number > head.Number {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// takeOffer returns the target and the last state offered for it, and drops the offers up to the target.
func (r *Replica) takeOffer() (target commitlog.ID, offer *commitlog.State, led bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offers = slices.DeleteFunc(r.offers, func(s *commitlog.State) bool {
		if s.Head == r.target {
			offer = s
		}
		return s.Number <= r.target.Number
	})
	return r.target, offer, r.offers != nil
}

// reload returns nil if it fails; it is then simply started again.
func (r *Replica) reload(ctx context.Context, from *commitlog.State) *commitlog.State {
	ctx, cancel := retry.WhileProgressing(ctx, maxTimeout)
	defer cancel()
	var base uint64
	if from == nil {
		r.awaitCheckpoint(ctx)
		base = r.Current().Checkpoint.Number
	} else {
		base = from.Base
	}
	// Once the horizon has passed that checkpoint, whatever is missing of it may never come.
	kept, stop := r.WhileReplayable(ctx, base)
	defer stop()
	s, err := r.log.Reload(kept, from, r.Current)
	if err != nil {
		r.retreat(ctx, err)
		return nil
	}
	return s
}

// awaitCheckpoint gives the newest checkpoint's packs time to be fed here. A reload without
// them would ask the committer for one block after another, and so would every server's.
// It goes on waiting for as long as they keep coming: a slow feed is no time to add to the traffic.
func (r *Replica) awaitCheckpoint(ctx context.Context) {
	if r.awaitPacks(ctx, r.Current().Checkpoint) {
		r.awaitPacks(ctx, r.Current().Checkpoint) // A newer one may have come meanwhile.
	}
}

// awaitPacks reports whether all of a checkpoint's packs have come.
func (r *Replica) awaitPacks(ctx context.Context, c *commitlog.Checkpoint) bool {
	for _, p := range c.Packs {
		bounded, cancel := context.WithTimeout(ctx, r.FeedTimeout)
		r.log.BlockStore.Await(bounded, p.ID)
		late := bounded.Err() != nil
		if cancel(); late {
			return false
		}
		retry.Progressed(ctx)
	}
	return true
}

// adopt reports false if the last few commits need a block that is not here. Readers must not wait for it.
func (r *Replica) adopt(reloaded *commitlog.State) bool {
	if reloaded.Damage != nil && r.Current().Damage == nil {
		return true // It has been mended meanwhile.
	}
	s, err := r.log.CatchUpAtOnce(reloaded, r.Current())
	if err == nil {
		r.publish(s)
	}
	return err == nil
}
