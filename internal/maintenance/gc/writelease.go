package gc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// writeLeaseLifetime is how long a silent collector keeps routine collections elsewhere waiting.
func (c Config) writeLeaseLifetime() time.Duration {
	return min(max(c.History/2, 3*time.Second), time.Minute)
}

// maxRenewalPause is the longest time between two renewals of a write lease, in a full bucket.
const maxRenewalPause = 20 * time.Minute

// writeLease is a collection's right to commit, and what its packs are named after.
type writeLease struct {
	block.WriteLease
	cfg   *Config
	parts uint32 // packs named so far
	taken time.Time
	// firstMs is when it would have expired. Renewals count from that, as the
	// committer's time may be any distance from this server's.
	firstMs int64

	turn  chan struct{}  // held for the length of a commit; it guards what follows
	lease *catalog.Lease // as the catalog has it; nil once it is given up
	last  uint64         // the version of its last commit
	extra time.Duration  // A renewal lasts so much longer than usual, since the next will be that late.
}

// expectOn is the rows that are absent while collection may go on.
var expectOn = []catalog.Change{
	catalog.Settings.Delete(catalog.CollectionOffKey), catalog.Backups.Delete(catalog.SingleBackups),
}

// lastWriteLease returns the last collection's lease, if that is live, and the row that names it.
func (c *collection) lastWriteLease() (lease catalog.Item[*catalog.Lease], row catalog.Change, err error) {
	setting, err := catalog.Settings.Get(c.catalog, catalog.CollectorKey)
	if err != nil || setting.Value == nil {
		return lease, catalog.Settings.Delete(catalog.CollectorKey), err
	}
	row = catalog.Settings.Set(catalog.CollectorKey, setting.Value)
	for item, err := range catalog.Leases.Scan(c.catalog, "") {
		if id, _ := block.ParseWriteLease(item.Key); err != nil || id.Nonce == setting.Value.GetValue() {
			return item, row, err
		}
	}
	return lease, row, nil
}

func (c *collection) anotherIsAtWork() (bool, error) {
	lease, _, err := c.lastWriteLease()
	id, _ := block.ParseWriteLease(lease.Key)
	return lease.Value.GetExpiresMs() > c.nowMs() && id.Nonce != c.nonce, err
}

// begin takes a write lease. A collection that a person asked for tries again if a routine one has just begun.
func (c *collection) begin(ctx context.Context) error {
	err := c.takeWriteLease(ctx)
	if errors.Is(err, api.Code_CONFLICT) && !c.Routine && c.look(ctx) == nil {
		return c.takeWriteLease(ctx)
	}
	return err
}

// takeWriteLease begins the collection, and in the same commit ends any other.
func (c *collection) takeWriteLease(ctx context.Context) error {
	old, row, err := c.lastWriteLease()
	if err != nil {
		return err
	}
	c.nonce = commitlog.Nonce()
	changes := []catalog.Change{catalog.Settings.Set(catalog.CollectorKey, &catalog.Setting{Value: c.nonce})}
	if old.Value != nil {
		changes = append(changes, catalog.EndLease(old)...)
	}
	return c.lease(ctx, c.nonce, edit{expect: []catalog.Change{row}, change: changes})
}

// lease takes a write lease, in the same commit as an edit.
func (c *collection) lease(ctx context.Context, nonce uint64, e edit) error {
	take := &api.TakeLease{Nonce: nonce, Seconds: uint32(c.cfg.writeLeaseLifetime().Seconds())}
	begin := &commit.Amendment{Expect: commit.RowsOf(append(e.expect, expectOn...)...), Change: commit.RowsOf(e.change...)}
	version, err := c.cfg.Commit(ctx, begin, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	taken := time.Now() // before reading the catalog, which may be slow: every renewal would be that much short
	if err == nil {
		err = c.look(ctx)
	}
	if err != nil {
		return err
	}
	l := &writeLease{WriteLease: block.WriteLease{Number: version, Nonce: take.GetNonce()}, cfg: &c.cfg, turn: make(chan struct{}, 1), last: version}
	lease, err := catalog.Leases.Get(c.catalog, l.String())
	if err == nil && lease.Value == nil {
		err = errRevoked
	}
	l.taken, l.firstMs = taken, lease.Value.GetExpiresMs()
	l.lease, c.writeLease = lease.Value, l
	return err
}

var errRevoked = api.Errorf(api.Code_CONFLICT, "", "another collection has begun")

func (l *writeLease) lock() (unlock func()) {
	l.turn <- struct{}{}
	return func() { <-l.turn }
}

// commit makes an edit if the write lease is live, and renews it.
func (l *writeLease) commit(ctx context.Context, e edit) error {
	defer l.lock()()
	if l.lease == nil {
		return errRevoked
	}
	renewed := &catalog.Lease{Who: l.lease.GetWho(), ExpiresMs: l.firstMs + (time.Since(l.taken) + l.extra).Milliseconds()}
	renewed.DowntimeMs = l.lease.GetDowntimeMs()
	e.change = append(e.change, catalog.Leases.Set(l.String(), renewed))
	err := l.send(ctx, e)
	if err == nil {
		l.lease = renewed
	}
	return err
}

// finish makes the last edit, and gives the write lease up.
func (l *writeLease) finish(ctx context.Context, e edit) error {
	defer l.lock()()
	defer func() { l.lease = nil }()
	e.change = append(e.change, catalog.Leases.Delete(l.String()))
	return l.send(ctx, e)
}

func (l *writeLease) send(ctx context.Context, e edit) error {
	expect := slices.Concat(e.expect, expectOn, []catalog.Change{catalog.Leases.Set(l.String(), l.lease)})
	version, err := l.cfg.Commit(ctx, &commit.Amendment{Expect: commit.RowsOf(expect...), Change: commit.RowsOf(e.change...)})
	l.last = max(l.last, version)
	return err
}

func (l *writeLease) version() uint64 {
	defer l.lock()()
	return l.last
}

// keepAlive renews the write lease until stop is called. Losing it abandons the
// collection, which might otherwise wait for packs that its successor has deleted.
func (l *writeLease) keepAlive(ctx context.Context, every time.Duration, abandon context.CancelCauseFunc) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for pause := every; retry.Sleep(ctx, pause); {
			pause = l.nextPause(every)
			if err := l.commit(ctx, edit{}); err != nil && ctx.Err() == nil {
				abandon(err)
			}
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// nextPause returns the time from this renewal to the next, and makes renewals last accordingly.
//
// Each renewal brings a checkpoint, whose packs only a later collection frees. In a full bucket
// those would use up the reserve within days. So there a collection renews ever less often as it ages.
func (l *writeLease) nextPause(usual time.Duration) time.Duration {
	defer l.lock()()
	l.extra = 0
	if l.cfg.Full() {
		l.extra = max(0, min(time.Since(l.taken), maxRenewalPause)-usual)
	}
	return usual + l.extra
}

// nextPack names a pack that is written under the write lease.
func (l *writeLease) nextPack(kind block.Kind) block.PackID {
	id := l.Pack(kind)
	id.Part, l.parts = l.parts, l.parts+1
	return id
}
