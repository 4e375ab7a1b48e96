package gc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/commit"
	"github.com/coppicefs/coppice/internal/retry"
)

// ticketLife is how long a silent collector keeps routine collections elsewhere waiting.
func (c Config) ticketLife() time.Duration { return min(max(c.History/2, 3*time.Second), time.Minute) }

// ticket is a collection's right to commit, and what its packs are named after.
type ticket struct {
	block.Ticket
	cfg   *Config
	parts uint32 // packs named so far
	taken time.Time
	// firstMs is when it would have expired. Renewals count from that, as the
	// committer's time may be any distance from this server's.
	firstMs int64

	turn  chan struct{} // held for the length of a commit; it guards what follows
	lease *books.Lease  // as the books have it; nil once it is given up
	last  uint64        // the version of its last commit
}

var expectOn = books.Settings.Delete(books.CollectionOffKey)

// lastTicket returns the last collection's lease, if that is live, and the row that names it.
func (c *collection) lastTicket() (lease books.Item[*books.Lease], row books.Change, err error) {
	setting, err := books.Settings.Get(c.books, books.CollectorKey)
	if err != nil || setting.Value == nil {
		return lease, books.Settings.Delete(books.CollectorKey), err
	}
	row = books.Settings.Set(books.CollectorKey, setting.Value)
	for item, err := range books.Leases.Scan(c.books, "") {
		if id, _ := block.ParseTicket(item.Key); err != nil || id.Nonce == setting.Value.GetValue() {
			return item, row, err
		}
	}
	return lease, row, nil
}

func (c *collection) anotherIsAtWork() (bool, error) {
	lease, _, err := c.lastTicket()
	id, _ := block.ParseTicket(lease.Key)
	return lease.Value.GetExpiresMs() > c.nowMs() && id.Nonce != c.nonce, err
}

// begin takes a ticket. A collection that a person asked for tries again if a routine one has just begun.
func (c *collection) begin(ctx context.Context) error {
	err := c.takeTicket(ctx)
	if errors.Is(err, api.Code_CONFLICT) && !c.Routine && c.look(ctx) == nil {
		return c.takeTicket(ctx)
	}
	return err
}

// takeTicket begins the collection, and in the same commit ends any other.
func (c *collection) takeTicket(ctx context.Context) error {
	old, row, err := c.lastTicket()
	if err != nil {
		return err
	}
	c.nonce = chain.Nonce()
	take := &api.TakeLease{Nonce: c.nonce, Seconds: uint32(c.cfg.ticketLife().Seconds())}
	changes := []books.Change{books.Settings.Set(books.CollectorKey, &books.Setting{Value: take.GetNonce()})}
	if old.Value != nil {
		changes = append(changes, books.EndLease(old)...)
	}
	begin := &commit.Amendment{Expect: commit.RowsOf(row, expectOn), Change: commit.RowsOf(changes...)}
	version, err := c.cfg.Commit(ctx, begin, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	taken := time.Now() // before reading the books, which may be slow: every renewal would be that much short
	if err == nil {
		err = c.look(ctx)
	}
	if err != nil {
		return err
	}
	t := &ticket{Ticket: block.Ticket{Number: version, Nonce: take.GetNonce()}, cfg: &c.cfg, turn: make(chan struct{}, 1), last: version}
	lease, err := books.Leases.Get(c.books, t.String())
	if err == nil && lease.Value == nil {
		err = errRevoked
	}
	t.taken, t.firstMs = taken, lease.Value.GetExpiresMs()
	t.lease, c.ticket = lease.Value, t
	return err
}

var errRevoked = api.Errorf(api.Code_CONFLICT, "", "another collection has begun")

func (t *ticket) lock() (unlock func()) {
	t.turn <- struct{}{}
	return func() { <-t.turn }
}

// commit makes an edit if the ticket is live, and renews the ticket.
func (t *ticket) commit(ctx context.Context, e edit) error {
	defer t.lock()()
	if t.lease == nil {
		return errRevoked
	}
	renewed := &books.Lease{Who: t.lease.GetWho(), ExpiresMs: t.firstMs + time.Since(t.taken).Milliseconds()}
	e.change = append(e.change, books.Leases.Set(t.String(), renewed))
	err := t.send(ctx, e)
	if err == nil {
		t.lease = renewed
	}
	return err
}

// finish makes the last change, and gives the ticket up.
func (t *ticket) finish(ctx context.Context, change books.Change) error {
	defer t.lock()()
	defer func() { t.lease = nil }()
	return t.send(ctx, changing(change, books.Leases.Delete(t.String())))
}

func (t *ticket) send(ctx context.Context, e edit) error {
	expect := append(e.expect, expectOn, books.Leases.Set(t.String(), t.lease))
	version, err := t.cfg.Commit(ctx, &commit.Amendment{Expect: commit.RowsOf(expect...), Change: commit.RowsOf(e.change...)})
	t.last = max(t.last, version)
	return err
}

func (t *ticket) version() uint64 {
	defer t.lock()()
	return t.last
}

// keepAlive renews the ticket until stop is called. Losing it abandons the
// collection, which might otherwise wait for packs that its successor has deleted.
func (t *ticket) keepAlive(ctx context.Context, every time.Duration, abandon context.CancelCauseFunc) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for retry.Sleep(ctx, every) {
			if err := t.commit(ctx, edit{}); err != nil && ctx.Err() == nil {
				abandon(err)
			}
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// nextPack names a pack that is written under the ticket.
func (t *ticket) nextPack(kind block.Kind) block.PackID {
	id := t.Pack(kind)
	id.Part, t.parts = t.parts, t.parts+1
	return id
}
