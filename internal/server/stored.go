package server

// Servers count the bytes that each family of tokens sends to the bucket, if a quota binds it: see cushion.go.
// The count fades at the pace at which the history and the trash let go, so at a steady rate it is what those keep.
// The trash does not total its items by token, so a discard counts only once the whole trash holds less than that.
// It is an estimate. It includes what was refused or sent twice, and a server that stops forgets its last step.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// A server adds to a family's row in steps of this part of its quota, within these bounds.
	stepsPerQuota    = 16
	minStep, maxStep = 1 << 20, 1 << 30
	// countTimeout bounds a look at a family's rows and quotas, and an upload's wait for the cushion.
	countTimeout = 2 * time.Second
)

// family is what one server knows of a token that descends from none, and of its descendants.
type family struct {
	founder   string
	uncounted atomic.Uint64 // So many bytes have yet to be added to its row,
	step      atomic.Uint64 // which is done once they are so many.
	beyond    atomic.Bool   // It was then beyond its quota.
	refused   atomic.Bool   // It is beyond its quota, and the bucket is tight.
}

// standing is how much a family has stored of late, and how much it may have in the tree.
type standing struct {
	row   catalog.Item[*catalog.Stored]
	now   *catalog.Stored // This is the row, brought up to the present. It is nil if no quota binds the family.
	quota uint64
}

// excess returns about how many bytes the bucket keeps of the family's beyond its quota.
func (s standing) excess() uint64 {
	recent := s.now.GetForHistory()
	kept := max(recent, min(s.now.GetForTrash(), recent+s.now.GetInTrash()))
	return kept - min(kept, s.quota)
}

// storedCounter keeps the counts of the families that write through one server.
type storedCounter struct {
	*cushion
	families sync.Map // It leads from a founder's name to its *family.
	due      chan *family
}

// familyOf returns nil for a caller without a token.
func (c *storedCounter) familyOf(pass *access.Pass) *family {
	founder := cmp.Or(pass.Founder(), pass.Name())
	if founder == "" {
		return nil
	}
	fresh := &family{founder: founder}
	fresh.step.Store(minStep)
	f, _ := c.families.LoadOrStore(founder, fresh)
	return f.(*family)
}

func (f *family) refusal(code api.Code) *api.Error {
	const text = "the bucket is nearly full, and token %s has of late stored more than its quota: see 'coppice status'"
	err := api.Errorf(code, "", text, f.founder)
	err.BucketFull = code == api.Code_OVERLOADED
	return err
}

// admitWrite counts a write that adds to the tree, or refuses it as a full bucket does.
func (f *family) admitWrite(size int) *api.Error {
	if f == nil {
		return nil
	}
	if f.refused.Load() {
		return f.refusal(api.Code_OVERLOADED)
	}
	f.uncounted.Add(uint64(size))
	return nil
}

// admitUpload counts chunks that have been signed, or refuses them. It goes by the latest state, since uploads are fast.
func (c *storedCounter) admitUpload(ctx context.Context, latest *commitlog.State, size uint64) error {
	f := c.familyOf(access.From(ctx))
	if f == nil || size == 0 {
		return nil
	}
	if c.refuses(ctx, latest, f) {
		return f.refusal(api.Code_OVER_QUOTA)
	}
	if f.uncounted.Add(size) < f.step.Load() {
		return nil
	}
	var wait time.Duration
	if f.beyond.Load() { // It must not outrun the cushion.
		wait = countTimeout
	}
	select {
	case c.due <- f:
		return nil
	default:
	}
	select {
	case c.due <- f:
	case <-time.After(wait):
	}
	return nil
}

// refuses reports whether the bucket is tight, and the family beyond its quota. If it cannot tell, it lets the family be.
func (c *storedCounter) refuses(ctx context.Context, state *commitlog.State, f *family) bool {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	row, _ := catalog.Cushions.Get(c.tree.log.Catalog(ctx, state), "")
	if !row.Value.GetTight() {
		return false
	}
	s, err := c.standingOf(ctx, state, f.founder)
	return err == nil && s.excess() > 0
}

func (c *cushion) standingOf(ctx context.Context, state *commitlog.State, founder string) (s standing, err error) {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	rows := c.tree.log.Catalog(ctx, state)
	token, err := catalog.Tokens.Get(rows, founder)
	if err != nil {
		return s, err
	}
	paths := access.OwnPaths(token.Value)
	if len(paths) == 0 {
		paths = []string{"/"}
	}
	s.quota, err = namespace.NewReader(c.tree.log.BlockStore.Source(ctx)).ByteQuota(state.Root, paths)
	if err != nil || s.quota == 0 {
		return s, err
	}
	kept, err := rows.Retention()
	if err != nil {
		return s, err
	}
	s.row, err = catalog.StoredBytes.Get(rows, founder)
	old := s.row.Value
	s.now = &catalog.Stored{
		TimeMs: c.server.clock.Now().UnixMilli(), Discarded: state.Trash.Discarded.Bytes, Trashed: state.Trash.End.Earlier.Bytes,
	}
	faded := func(bytes uint64, keptMs int64) uint64 {
		ageMs := max(0, s.now.GetTimeMs()-old.GetTimeMs())
		return uint64(float64(bytes) * math.Exp(-float64(ageMs)/float64(keptMs)))
	}
	s.now.ForHistory = faded(old.GetForHistory(), cmp.Or(kept.HistoryMs, usualRetention().HistoryMs))
	s.now.ForTrash = faded(old.GetForTrash(), cmp.Or(kept.TrashMs, usualRetention().TrashMs))
	unexpired := state.Trash.End.Earlier.Minus(state.Trash.Floor.Earlier).Bytes
	undiscarded := old.GetInTrash() + (s.now.GetTrashed() - old.GetTrashed()) - (s.now.GetDiscarded() - old.GetDiscarded())
	s.now.InTrash = min(unexpired, undiscarded, math.MaxInt64)
	return s, err
}

// greatestExcess returns that of the family which is furthest beyond its quota.
func (c *cushion) greatestExcess(ctx context.Context) (most uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, spaceTimeout)
	defer cancel()
	state := c.tree.replica.Current()
	for row, err := range catalog.StoredBytes.Scan(c.tree.log.Catalog(ctx, state), "") {
		if err != nil {
			return 0, err
		}
		s, err := c.standingOf(ctx, state, row.Key)
		if err != nil && !block.Unreadable(err) { // A family whose directory is lost is not refused either.
			return 0, err
		}
		most = max(most, s.excess())
	}
	return most, nil
}

// run adds to the rows, and notes which families are refused, until ctx ends.
func (c *storedCounter) run(ctx context.Context) {
	tick := time.NewTicker(spaceEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case f := <-c.due:
			c.update(ctx, f)
		case <-tick.C:
			for _, f := range c.families.Range {
				c.update(ctx, f.(*family))
			}
		}
	}
}

func (c *storedCounter) update(ctx context.Context, f *family) {
	if f.uncounted.Load() >= f.step.Load() {
		if err := c.add(ctx, f); err != nil && ctx.Err() == nil {
			c.server.cfg.Logger.Debug("counting what a token has stored", "token", f.founder, "error", err)
		}
	}
	f.refused.Store(c.refuses(ctx, c.tree.replica.Current(), f))
}

// add moves a family's uncounted bytes to its row, and has the cushion cover them. If the row was not changed, they stay.
func (c *storedCounter) add(ctx context.Context, f *family) error {
	s, err := c.standingOf(ctx, c.tree.replica.Current(), f.founder)
	if err != nil {
		return err
	}
	more := f.uncounted.Swap(0)
	f.step.Store(min(max(s.quota/stepsPerQuota, minStep), maxStep))
	if s.quota == 0 {
		f.beyond.Store(false)
		return nil
	}
	s.now.ForHistory += more
	s.now.ForTrash += more
	f.beyond.Store(s.excess() > 0)
	err = c.tree.replaceRow(ctx, catalog.StoredBytes.AsIs(f.founder, s.row), catalog.StoredBytes.Set(f.founder, s.now))
	if errors.Is(err, api.Code_CONFLICT) {
		f.uncounted.Add(more)
	}
	if err != nil || s.excess() == 0 {
		return err
	}
	return c.grow(ctx, c.piecesFor(s.excess()))
}

// refusedTokens returns some of the founders whose families this server refuses. Only an admin is told of others.
func (c *storedCounter) refusedTokens(caller *access.Pass) (names []string) {
	const most = 16
	for _, value := range c.families.Range {
		if f := value.(*family); f.refused.Load() && (caller.Administers() || f == c.familyOf(caller)) {
			names = append(names, f.founder)
		}
	}
	slices.Sort(names)
	return names[:min(len(names), most)]
}
