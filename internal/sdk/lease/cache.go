// Package lease lets a mount look names up without asking a server, and yet never give a stale answer.
//
// The mount has one read lease, which it renews by polling the committer. Under it the mount is granted places, which
// are paths. No write moves, removes or replaces a directory at a place, or changes its mode or owner, until the mount
// has given the place up or its lease has lapsed. The polls also bring questions, such as whether a file is still open.
// A quiet directory may be granted as a subtree, in which nothing changes at all: see subtree.go.
// A server may vouch for directories that are no places: see vouch.go.
//
// Invariants:
//   - The clock is read after a lookup has come, and a term counts from before its poll was sent. So no pause of
//     this process, wherever it falls, extends the lease.
//   - A place covers only what was read at the version that its grant names, or later.
//   - A notice's recalls are obeyed before its term is used, and before any poll or write says that it was seen.
//     Places that outlast a new committer's recall are the exception: see keep.go.
package lease

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/google/btree"
	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Conn is what a Cache needs of a conn.Conn.
type Conn interface {
	Stat(context.Context, *api.Stat) (*api.Stats, error)
	Poll(context.Context, *api.Poll) (*api.Notice, error)
	WillPoll()
	Seen() uint64
}

// Options describe a Cache.
type Options struct {
	// NoLeases sends every lookup to a server, so that no answer rests on a clock. Questions are still answered.
	NoLeases bool
	// Asked returns once those of a question's files whose last close has returned are finished and unlocked.
	// Each call has a goroutine of its own.
	Asked func(context.Context, *api.Question)
	// Lingering is set if the kernel may keep some answers. It returns a channel that is closed once all that it may
	// now have at or beneath a path have expired, or nil if there are none. It must not use the Cache.
	Lingering func(top string) <-chan struct{}
	// Times is set if the times of held directories are used until they are so old. Requests then renew them on the side.
	Times time.Duration
	// Now stands in for time.Now, if it is set.
	Now func() time.Time
}

// Cache is what one mount holds. It is safe for concurrent use.
type Cache struct {
	conn    Conn
	options Options
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	news    chan struct{} // There may be something to send.

	mu         sync.Mutex
	lease      *term
	misled     time.Time // This is when a lease was last found to have ended though it still seemed good.
	seen       uint64    // This is the serial of the last notice.
	byPath     map[string]*place
	byName     map[name]*place
	held       *btree.BTreeG[*place] // These have been granted, and are in the order of their paths.
	early      []*place              // These were granted after their answers were read, and wait for a request to ride with.
	lastWorked []work                // These are newest first.
	ways       map[string]way        // These are by the ids of recalled directories.
	uses       uint64                // This counts the answers that places have given.
	question   map[uint64]bool       // For each question that the committer may still wait for, whether it has been answered.

	published, quiet uint64 // These are as in the latest notice.
	kept             kept
	vouched          *vouched      // It is nil unless the last notice told a term.
	readTime         time.Duration // This is about how long the last request took,
	hasRead          bool          // which was since the last poll if this is set.
	unobeyed         []unobeyed    // These are oldest first.
	keeping          *keeping      // It is nil unless a new committer is being asked for the places.

	// The next poll asks for the first two, and gives up the third.
	wanted, wantedSubtrees, unused []string
	asks                           *rate.Limiter
	mayAsk, willAsk                bool // The next poll may ask, or a timer will see to that.
	lastAsk, swept                 time.Time
}

// term is one lease, and how long it is known to last.
type term struct {
	id    uint64
	until time.Time
}

// name is a name in the directory with some id. An empty name stands for that directory itself.
type name struct{ dir, name string }

// place is a path at which a directory has been found, and the last answer that showed it.
type place struct {
	path   string
	since  uint64    // This is the version of the grant, or 0 if there is none.
	asked  bool      // A poll is to ask for it, or is doing so.
	used   bool      // It has been looked up since the last sweep.
	use    uint64    // This is Cache.uses as of its last answer.
	worked time.Time // The mount last added a name at or beneath it then.
	answer Answer
	names  []name // These lead to it.

	subtree *subtree // It is nil unless the place is held as one.
	demand  demand
}

// Answer is what a lookup found.
type Answer struct {
	Found   *api.Found // It must not be changed.
	Version uint64
	Asked   time.Time // A server was asked for it then. It is zero if the answer is Still.
	// Leased says that the answer is from memory. Unless it is also Still, it is then a directory of which only the
	// id, path, mode and owner are current.
	Leased bool
	// Still says that it is from a subtree, so that all of it is current but its allowance.
	Still bool
	Until time.Time // The lease of an answer from memory lasts at least until then, unless this is zero.
}

// Start returns a Cache, which polls until it is closed. Call it before the client opens or locks any file.
func Start(c Conn, options Options) *Cache {
	if options.Now == nil {
		options.Now = time.Now
	}
	ctx, stop := context.WithCancel(context.Background())
	cache := &Cache{
		conn: c, options: options, stop: stop, news: make(chan struct{}, 1), lease: &term{},
		byPath: map[string]*place{}, byName: map[name]*place{}, question: map[uint64]bool{}, ways: map[string]way{},
		held: btree.NewG(8, func(a, b *place) bool { return a.path < b.path }),
		asks: rate.NewLimiter(asksPerSecond, asksAtOnce), swept: time.Now(),
	}
	c.WillPoll()
	cache.tasks.Go(func() { cache.run(ctx) })
	return cache
}

// lasts reports whether a lease may be used now. It heeds the wall clock too, since the other stops during a suspend.
func (c *Cache) lasts(t *term) bool {
	now := c.options.Now()
	return now.Before(t.until) && now.Round(0).Before(t.until) || planted.On(planted.LeaseForEver)
}

// Held answers for a name in the directory with some id, or for that entry itself if the name is empty, if that takes
// no server.
func (c *Cache) Held(id, child string) (Answer, bool) {
	seen := c.conn.Seen() // If the place is held after this, the entry was there in that version too.
	c.mu.Lock()
	defer c.mu.Unlock()
	answer, held := c.inPlace(name{id, child})
	if !held || child == "" {
		if still, ok := c.inSubtree(name{id, child}); ok {
			answer, held = still, true
		}
	}
	if !held {
		return c.inVouched(name{id, child}, max(seen, c.published))
	}
	if !c.lasts(c.lease) {
		return Answer{}, false
	}
	answer.Version = max(answer.Version, seen, c.published)
	answer.Leased = true
	recalled := func(u unobeyed) bool { return u.covers(answer.Found.GetPath()) }
	if !slices.ContainsFunc(c.unobeyed, recalled) {
		answer.Until = c.lease.until
	}
	return answer, true
}

func (c *Cache) inPlace(n name) (Answer, bool) {
	p := c.byName[n]
	if p == nil || !p.covered() {
		return Answer{}, false
	}
	c.uses++
	p.used, p.use = true, c.uses
	return p.answer, true
}

// covered reports whether the place is held, and vouches for its answer.
func (p *place) covered() bool {
	return p.since != 0 && (p.answer.Version >= p.since || planted.On(planted.CoverOldAnswers))
}

// Lookup finds a name in a directory. With an empty name it finds that entry itself, with current attributes.
func (c *Cache) Lookup(ctx context.Context, dir *api.Ref, child string) (Answer, error) {
	id := string(dir.GetId())
	if child != "" && c.mayConfirmListing(dir) {
		_, _ = c.Ask(ctx, dir, "") // The lookup itself will fail as this does.
	}
	if answer, ok := c.Held(id, child); ok && (child != "" || answer.Still) {
		return answer, nil
	}
	return c.Ask(ctx, dir, child)
}

// Ask is Lookup, but always asks a server.
func (c *Cache) Ask(ctx context.Context, dir *api.Ref, child string) (Answer, error) {
	var stats *api.Stats
	asked := time.Now()
	riders, early := c.riders(dir.GetPath(), child == "")
	nearby := child != "" && c.Around(dir) != nil // In a subtree they can be kept with no further grant.
	asking := c.beginAsking()
	err := c.under(nil, func(carried *api.ReadLease) (err error) {
		stats, err = c.conn.Stat(ctx, &api.Stat{
			Base: dir, Paths: []string{"/" + child}, Allowances: true, LastBody: true, AsIs: true, ReadLease: carried,
			Directories: riders, Nearby: nearby, Settled: asking.settled,
		})
		return err
	})
	if err != nil {
		return Answer{}, err
	}
	if err := c.endAsking(asking, name{string(dir.GetId()), child}, stats, asked); err != nil {
		return Answer{}, err
	}
	answer := Answer{Found: stats.GetFound()[0], Version: stats.GetVersion(), Asked: asked}
	if !c.options.NoLeases && answer.Found.GetPath() != "" {
		c.note(name{string(dir.GetId()), child}, answer)
		c.noteRiders(stats.GetDirectories(), early, answer)
	}
	return answer, nil
}

// note keeps what a server has found by a name, and asks for what would have saved the request.
func (c *Cache) note(n name, answer Answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.subtreeOver(answer.Found.GetPath(), 1); s != nil {
		c.keep(s, n, answer)
	} else if answer.Found.GetEntry().GetKind() == api.Kind_DIRECTORY {
		c.noteDirectory(n, answer)
	}
}

// noteDirectory wants a place at its second lookup, and hurries at its third. Most directories that others work in
// are looked up only once, and few of the rest again within a second.
func (c *Cache) noteDirectory(n name, answer Answer) {
	path := answer.Found.GetPath()
	p := c.byPath[path]
	switch {
	case p == nil && len(c.byPath) >= maxKnown:
		return
	case p == nil:
		p = &place{path: path}
		c.byPath[path] = p
	case p.asked && n.name != "" && slices.Contains(c.wanted, path): // A check of permissions is no further lookup.
		c.askSoon()
	default:
		c.want(p)
	}
	p.used = true
	c.show(p, n, answer)
	c.followWay(p)
}

// want has a place asked for with the next poll that has room, unless it is held or has been asked for.
func (c *Cache) want(p *place) {
	if p.since == 0 && !p.asked && len(c.wanted) < api.MaxPlaces {
		p.asked = true
		c.wanted = append(c.wanted, p.path)
	}
}

// WorksIn is told of a directory to which the mount has added a name. More are likely to follow, so it asks at once
// for the whole way there.
func (c *Cache) WorksIn(dir string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	others := slices.DeleteFunc(c.lastWorked, func(w work) bool { return w.dir == dir })
	c.lastWorked = slices.Insert(others[:min(len(others), maxWorked-1)], 0, work{dir, now})
	for above := range wayTo(dir) {
		p := c.byPath[above]
		if p == nil {
			continue
		}
		p.worked = now
		if p.since == 0 && !p.asked {
			c.want(p)
			c.askSoon()
		}
	}
}

// wayTo yields the root, and then each longer path up to dir.
func wayTo(dir string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := 1; end <= len(dir); end++ {
			whole := end == 1 || end == len(dir) || dir[end] == '/'
			if whole && !yield(dir[:end]) {
				return
			}
		}
	}
}

// show gives a place an answer that a name has led to, unless it has a later one.
func (c *Cache) show(p *place, n name, answer Answer) {
	if answer.Version < p.answer.Version {
		return
	}
	if p.since == 0 || p.answer.Version < p.since {
		c.unlink(p) // Another directory, or another parent, may have been there.
	}
	p.answer = answer
	c.link(p, n)
	c.link(p, name{dir: string(answer.Found.GetEntry().GetId())})
}

func (c *Cache) link(p *place, n name) {
	if c.byName[n] != p {
		c.byName[n] = p
		p.names = append(p.names, n)
	}
}

func (c *Cache) unlink(p *place) {
	for _, n := range p.names {
		if c.byName[n] == p {
			delete(c.byName, n)
		}
	}
	p.names = nil
}

// drop gives up the places at and beneath a path.
func (c *Cache) drop(top string) {
	for path, p := range c.byPath {
		if api.Within(path, top) {
			c.forget(path, p)
		}
	}
}

func (c *Cache) forget(path string, p *place) {
	c.unlink(p)
	delete(c.byPath, path)
	c.held.Delete(p)
	if p.subtree != nil {
		p.subtree.ended = true
	}
}

// sweep now and then forgets the directories that have not been looked up since the last time. Those that are held are
// given up only while there are many, since each is in the committer's memory and delays a move.
func (c *Cache) sweep() {
	if time.Since(c.swept) < sweepEvery {
		return
	}
	c.swept = time.Now()
	for path, p := range c.byPath {
		switch {
		case p.used || p.asked || p.subtree != nil || len(c.byPath) <= fewPlaces:
			p.used = false
		case p.since != 0:
			c.unused = append(c.unused, path)
			fallthrough
		default:
			c.forget(path, p)
		}
	}
}

// Change makes a write whose paths may have been looked up here. Send must make just that one write, with the context
// that it is given, and may be called again. Displaced are the directories that the write moves, removes or replaces,
// or whose mode or owner it changes, and the subtrees that it is made in. Their places go back with the write, which
// so need not wait for them to be recalled.
func (c *Cache) Change(ctx context.Context, send func(context.Context) error, displaced ...*api.Ref) error {
	err := c.under(displaced, func(carried *api.ReadLease) error {
		if c.distrust() > 0 {
			return errMisled
		}
		return send(conn.WithReadLease(ctx, carried))
	})
	if errors.Is(err, errMisled) || errors.Is(err, api.Code_LAPSED) {
		retry.Sleep(ctx, c.distrust()) // Linux walks the path again at once, and only once.
		return api.Errorf(api.Code_LAPSED, "", "%v", errMisled)
	}
	return err
}

var errMisled = errors.New("the path may have been looked up under a lease that had ended")

// distrust returns for how much longer a write may follow a walk that began while the mount was misled.
func (c *Cache) distrust() time.Duration {
	const longestWalk = time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Until(c.misled.Add(longestWalk))
}

// loseLease is for when the committer has ended the lease.
func (c *Cache) loseLease() {
	if c.lasts(c.lease) && !c.options.NoLeases {
		c.misled = time.Now()
	}
	c.lease, c.vouched = &term{}, nil
}

// under makes a request that carries the lease. A lease that ends on the way does no harm, since it was good for the
// lookups before. But if it has ended and still seems good here, then this machine's clock has stood still, and those
// lookups may have been stale. The request then fails as LAPSED.
func (c *Cache) under(displaced []*api.Ref, send func(*api.ReadLease) error) error {
	lease, carried := c.carry(displaced)
	err := send(carried)
	if !errors.Is(err, api.Code_LAPSED) {
		return err
	}
	c.mu.Lock()
	misled := c.lasts(lease)
	if c.lease == lease {
		c.loseLease()
	}
	c.mu.Unlock()
	if misled {
		return err
	}
	return send(nil)
}

func (c *Cache) carry(displaced []*api.Ref) (*term, *api.ReadLease) {
	c.mu.Lock()
	defer c.mu.Unlock()
	carried := &api.ReadLease{}
	if c.lasts(c.lease) && !c.options.NoLeases {
		carried.Lease = c.lease.id
	}
	for _, dir := range displaced {
		c.drop(dir.GetPath())
		if c.lingering(dir.GetPath()) == nil {
			carried.Returned = append(carried.Returned, dir.GetPath())
			carried.Seen = c.seen
		}
	}
	return c.lease, carried
}
