// Package lease lets a mount look directories up without asking a server, and yet never give a stale answer.
//
// The mount has one read lease, which it renews by polling the committer. Under it the mount is granted places, which
// are paths. No write moves, removes or replaces a directory at a place, or changes its mode or owner, until the mount
// has given the place up or its lease has lapsed. The polls also bring questions, such as whether a file is still open.
//
// Invariants:
//   - The clock is read after a lookup has come, and a term counts from before its poll was sent. So no pause of
//     this process, wherever it falls, extends the lease.
//   - A place covers only what was read at the version of its grant, or later.
//   - A notice's recalls are obeyed before its term is used, and before any poll or write says that it was seen.
package lease

import (
	"context"
	"errors"
	"sync"
	"time"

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
	// Now stands in for time.Now, if it is set.
	Now func() time.Time
}

// Cache is the directories that one mount holds. It is safe for concurrent use.
type Cache struct {
	conn    Conn
	options Options
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	news    chan struct{} // There may be something to send.

	mu       sync.RWMutex
	lease    *term
	misled   time.Time // This is when a lease was last found to have ended though it still seemed good.
	seen     uint64    // This is the serial of the last notice.
	byPath   map[string]*place
	byName   map[name]*place
	wanted   []string
	question map[uint64]bool // For each question that the committer may still wait for, whether it has been answered.
}

// term is one lease, and how long it is known to last.
type term struct {
	id    uint64
	until time.Time
}

// name is a name in the directory with some id. An empty name stands for that directory itself.
type name struct{ dir, name string }

// place is a path that is held or wanted, and the directory that was last found there.
type place struct {
	since  uint64 // This is the version of the grant, or 0 if there is none yet.
	answer Answer
	names  []name // These lead to it.
}

// Answer is what a lookup found.
type Answer struct {
	Found   *api.Found // It must not be changed.
	Version uint64
	// Leased says that the answer is from memory. It is then a directory, of which only the id, path, mode and owner
	// are current.
	Leased bool
}

// Ref returns a reference to the entry that was found.
func (a Answer) Ref() *api.Ref {
	return &api.Ref{Id: a.Found.GetEntry().GetId(), Path: a.Found.GetPath(), Version: a.Version}
}

// Start returns a Cache, which polls until it is closed. Call it before the client opens or locks any file.
func Start(c Conn, options Options) *Cache {
	if options.Now == nil {
		options.Now = time.Now
	}
	ctx, stop := context.WithCancel(context.Background())
	cache := &Cache{
		conn: c, options: options, stop: stop, news: make(chan struct{}, 1), lease: &term{},
		byPath: map[string]*place{}, byName: map[name]*place{}, question: map[uint64]bool{},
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

// Held answers for a directory itself, if it is held.
func (c *Cache) Held(dir *api.Ref) (Answer, bool) { return c.find(name{dir: string(dir.GetId())}) }

func (c *Cache) find(n name) (Answer, bool) {
	seen := c.conn.Seen() // If the place is held after this, the directory was there in that version too.
	c.mu.RLock()
	defer c.mu.RUnlock()
	p := c.byName[n]
	if p == nil || p.since == 0 || !c.lasts(c.lease) {
		return Answer{}, false
	}
	if p.answer.Version < p.since && !planted.On(planted.CoverOldAnswers) {
		return Answer{}, false
	}
	return Answer{Found: p.answer.Found, Version: max(seen, p.answer.Version), Leased: true}, true
}

// Lookup finds a name in a directory. With an empty name it finds that entry itself, and always asks a server.
func (c *Cache) Lookup(ctx context.Context, dir *api.Ref, child string) (Answer, error) {
	n := name{string(dir.GetId()), child}
	if answer, ok := c.find(n); ok && child != "" {
		return answer, nil
	}
	var stats *api.Stats
	err := c.under(nil, func(carried *api.ReadLease) (err error) {
		stats, err = c.conn.Stat(ctx, &api.Stat{
			Base: dir, Paths: []string{"/" + child}, Allowances: true, LastBody: true, AsIs: true, ReadLease: carried,
		})
		return err
	})
	if err != nil {
		return Answer{}, err
	}
	answer := Answer{Found: stats.GetFound()[0], Version: stats.GetVersion()}
	if answer.Found.GetEntry().GetKind() == api.Kind_DIRECTORY && !c.options.NoLeases {
		c.note(n, answer)
	}
	return answer, nil
}

// note keeps a directory that a server has found by a name, and asks for its place.
func (c *Cache) note(n name, answer Answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.byPath[answer.Found.GetPath()]
	if p == nil {
		p = c.want(answer.Found.GetPath())
	}
	if p == nil || answer.Version < p.answer.Version {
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
			c.unlink(p)
			delete(c.byPath, path)
		}
	}
}

// Change makes a write whose paths may have been looked up here. Send must make just that one write, with the context
// that it is given, and may be called again. Displaced are the directories that the write moves, removes or replaces,
// or whose mode or owner it changes. Their places go back with the write, which so need not wait for them to be
// recalled.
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
	c.mu.RLock()
	defer c.mu.RUnlock()
	return time.Until(c.misled.Add(longestWalk))
}

// loseLease is for when the committer has ended the lease.
func (c *Cache) loseLease() {
	if c.lasts(c.lease) && !c.options.NoLeases {
		c.misled = time.Now()
	}
	c.lease = &term{}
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
		carried.Returned = append(carried.Returned, dir.GetPath())
		carried.Seen = c.seen
	}
	return c.lease, carried
}
