// Package leases is the committer's table of read leases, under which mounts look directories up without a server.
//
// A mount has one lease, which its polls renew. Under it the mount is granted places, which are paths. A write that
// would change what a lookup finds at a place waits until the place has been recalled. The same polls carry questions
// to a mount, such as whether a file is still open. The messages are in api/readleases.proto, and model/leases.pml
// is a model of these rules.
//
// Invariants:
//   - A place covers only reads that hold every write which could break it, of the batches begun before its grant.
//   - No place is granted where a write is waiting, so no write starves.
//   - A lease has a row in the catalog before its holder hears of it. Places are only in this table, which lasts one
//     epoch. So the next epoch takes each listed mount to hold every directory, and recalls "/" from it.
//     The mount may first ask for its places again: see inherit.go.
//   - A poll is answered only after the register has shown, since the poll arrived, that this epoch is the newest.
//     So no lease outlasts the epoch by more than a Term.
//   - A lease does not outlast, by more than a Term, an order that its holder has not acknowledged.
//   - A lease that lapses counts until the removal of its row has committed. Requests that carry it are refused from
//     then on, so a holder whose clock has stood still can change nothing by a stale lookup.
//   - A lease's row bounds the last change of every subtree that it holds. So the next epoch need not hold up a write
//     in a directory that has changed since. See subtrees.go.
package leases

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

const (
	// Term is how long a poll renews a lease for.
	Term = 4 * time.Second
	// margin is how much longer the table waits than the holder counts, since their clocks may differ in rate.
	margin = Term / 40
	// maxHolders bounds the leases. One token may have a quarter of them.
	maxHolders = 1 << 16
	// unread is the id of a lease that stands for all whose rows could not be read. Nobody renews it.
	unread = 0
)

// Config connects a Table to its committer.
type Config struct {
	// Confirm fails unless a read of the register that begins now shows this epoch.
	Confirm func(context.Context) error
	// Commit changes rows in this epoch or never, and returns nil once that has been published.
	Commit func(context.Context, []catalog.Change) error
	// Committing reports false if commits have been waiting since it was last called, and none has been published.
	Committing func() bool
	// AskTimeout bounds the wait for holders that renew their leases and do not answer.
	AskTimeout time.Duration
	// Quiet is how long a directory must have gone without a change to be granted as a subtree.
	Quiet time.Duration
	// LastChange returns the version that last changed anything at or beneath a directory, in the newest applied
	// state, which is to be of that version or a later one.
	LastChange func(ctx context.Context, dir string, version uint64) (uint64, error)
	// Published returns a version that has been published.
	Published func() uint64
}

// Table holds the read leases of one epoch.
type Table struct {
	cfg   Config
	start time.Time
	count atomic.Int64 // This is the number of holders, so that a write takes no lock while there are none.

	applying  sync.Mutex // It is held while a batch is filled, and is taken before mu.
	applied   uint64     // This is the newest version, published or not.
	past      past
	displaced displaced
	// lastEpochStart is the first version of the last epoch that committed before this one, or 0 if that is not known.
	lastEpochStart uint64

	// These let most writes pass without the mutex. They change under it.
	unknownQuiet   atomic.Uint64              // This is the highest quiet of the holders in unknownSubtrees, or more.
	subtreeLengths [maxPlace + 2]atomic.Int32 // It counts the keys of subtrees by their length.
	// A key is added to subtrees, or removed, under this too. Writes take only this, since polls keep mu busy.
	subtreeKeys sync.RWMutex

	// Those who make notices queue here, so that a poll or a write waits at mu for only one of them.
	noticing sync.Mutex

	mu       sync.RWMutex
	closed   bool
	holders  map[uint64]*holder // These are by the ids of their leases.
	byClient map[string]*holder // It lacks those that have lapsed.
	byToken  map[string]int     // It counts the leases that were taken in this epoch.
	grants   *btree.BTreeG[grant]
	unknown  map[*order]bool // These recall "/" from the holders of earlier epochs.
	recalls  map[string]*Recall
	subtrees map[string]map[*holder]bool // These are by key.
	restless map[string]restless         // These keys are not granted as subtrees.
	// These are those of unknown whose holders may have subtrees, each with its quiet.
	unknownSubtrees map[*order]uint64
	due             worklist[*poll]
	unlisted        worklist[*holder] // Their rows are to be added or removed.

	inboxes   map[string]*inbox // These are by client.
	unmounted map[string]bool   // These clients have lately said that they will not poll again.
	reachable time.Time         // The register has confirmed this epoch ever since then.
	asked     chan struct{}
	silence   silence
}

// state is where a lease is in its life. It only moves forward.
type state int

const (
	listing state = iota // Its row is on its way, and its polls wait for that.
	live
	lapsed // It is not renewed, but its places count until its row has been removed.
)

// holder is a mount with a lease.
type holder struct {
	lease  uint64
	client string
	who    *string // This is the name of its token, unless the lease is of an earlier epoch.
	state  state
	listed bool // It has been live.
	absence
	// Writes tell the table nothing while it has no holder. All that are after this version have.
	heededFrom uint64
	until      time.Time // By its own clock, the mount uses the lease no longer than this.
	expiry     *time.Timer

	// Notices are numbered from a random start, so that the serials of another epoch or lease acknowledge nothing.
	first, serial uint64
	orders        []*order // These are unacknowledged, oldest first.
	places        *btree.BTreeG[place]
	weight        int // This is about the memory that the places take.
	held          *poll
	lastNotice    time.Time

	quiet       uint64 // Its published row has this.
	wantedQuiet uint64 // The row is to have this.
}

// order is a recall or a question.
type order struct {
	recall   string
	question *api.Question
	made     time.Time
	serial   uint64        // It is that of the first notice that carried it, or 0.
	done     chan struct{} // It is closed when the order has been obeyed, or no longer matters.
}

// New returns the table of an epoch that has just taken over at a version. Call Inherit next, and then Run.
func New(cfg Config, version uint64) *Table {
	t := &Table{
		subtrees: map[string]map[*holder]bool{}, restless: map[string]restless{}, unknownSubtrees: map[*order]uint64{},
		cfg: cfg, start: time.Now(), applied: version, displaced: displaced{seed: maphash.MakeSeed()},
		holders: map[uint64]*holder{}, byClient: map[string]*holder{}, byToken: map[string]int{},
		grants: btree.NewG(32, grant.less), unknown: map[*order]bool{}, recalls: map[string]*Recall{},
		due: newWorklist[*poll](), unlisted: newWorklist[*holder](),
		inboxes: map[string]*inbox{}, unmounted: map[string]bool{}, asked: make(chan struct{}, 1),
		silence: silence{heard: map[string]time.Duration{}},
	}
	t.past.note(version, cfg.Quiet)
	return t
}

// Run answers polls until ctx ends, and then fails those that it holds.
func (t *Table) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { t.keepRows(ctx) })
	tasks.Go(func() { t.noteAbsences(ctx) })
	tasks.Go(func() { t.answerPolls(ctx) })
	tasks.Go(func() { t.timeQuestions(ctx) })
	tasks.Wait()

	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for _, h := range t.holders {
		h.expiry.Stop()
		t.release(h)
	}
	for client := range t.inboxes {
		t.settleAll(client, errClosed())
	}
	for _, p := range t.due.take() {
		p.done(nil, errClosed())
	}
}

func errClosed() *api.Error { return api.Errorf(api.Code_UNAVAILABLE, "", "the committer has changed") }

// Holders returns the number of leases.
func (t *Table) Holders() int { return int(t.count.Load()) }

// add makes a holder. Its first order is to give up all that it has from before.
func (t *Table) add(lease uint64, client string) *holder {
	h := &holder{
		lease: lease, client: client, until: time.Now().Add(Term), first: rand.Uint64N(1 << 62),
		places: btree.NewG(8, func(a, b place) bool { return a.key < b.key }),
	}
	h.serial = h.first
	h.expiry = time.AfterFunc(Term+margin, func() { t.expire(h) })
	t.holders[lease] = h
	t.byClient[client] = h
	t.count.Add(1)
	t.give(h, &order{recall: "/"})
	t.passQuestions(h)
	return h
}

// renew extends a lease for a poll that has just arrived.
func (h *holder) renew(now time.Time) {
	from := now
	if len(h.orders) > 0 {
		from = h.orders[0].made
	}
	if until := from.Add(Term); until.After(h.until) {
		h.until = until
		h.expiry.Reset(until.Sub(now) + margin)
	}
}

func (t *Table) expire(h *holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed && time.Since(h.until) >= margin {
		t.lapse(h)
	}
}

// lapse begins to end a lease that its holder no longer uses.
func (t *Table) lapse(h *holder) {
	if h.state == lapsed {
		return
	}
	h.state = lapsed
	h.expiry.Stop()
	if t.byClient[h.client] == h {
		delete(t.byClient, h.client)
	}
	t.release(h)
	t.unlisted.add(h)
}

// remove forgets a lapsed holder that has no row, and so frees all who wait for it.
func (t *Table) remove(h *holder) {
	if t.holders[h.lease] == nil {
		return
	}
	t.revoke(h, "/", h.serial)
	for _, o := range h.orders {
		t.acknowledge(h, o)
	}
	h.orders = nil
	delete(t.holders, h.lease)
	t.count.Add(-1)
	if h.who == nil {
		return
	}
	t.byToken[*h.who]--
	if t.byToken[*h.who] == 0 {
		delete(t.byToken, *h.who)
	}
}

// worklist is the work for one goroutine. Its items are under the table's mutex.
type worklist[T any] struct {
	items []T
	ready chan struct{}
}

func newWorklist[T any]() worklist[T] { return worklist[T]{ready: make(chan struct{}, 1)} }

func (w *worklist[T]) add(item T) {
	w.items = append(w.items, item)
	select {
	case w.ready <- struct{}{}:
	default:
	}
}

func (w *worklist[T]) take() []T {
	items := w.items
	w.items = nil
	return items
}
