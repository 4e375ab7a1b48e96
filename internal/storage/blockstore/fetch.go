package blockstore

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// flightTime is how long one search for a block lasts while no bytes come. Whoever still waits then starts another.
	flightTime = 10 * time.Second
	// firstFetchTime is how long a search whose bytes do come goes on before it begins afresh. One that stands still has ended by then.
	firstFetchTime = flightTime + time.Second
	maxPause       = 400 * time.Millisecond
	// otherCopyAfter is how long one copy of a pack may go unanswered before the other is asked for.
	otherCopyAfter = 3 * time.Second
)

// flight is one search for a block, shared by all who wait for it.
type flight struct {
	done  chan struct{}
	block *cached
	err   error
}

type flightKey struct {
	cacheKey
	urgent bool
}

// join returns the flight for key, and whether the caller must fly it.
func (d *Store) join(key flightKey) (f *flight, mine bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f = d.flights[key]; f != nil {
		return f, false
	}
	f = &flight{done: make(chan struct{})}
	d.flights[key] = f
	return f, true
}

// land ends a flight. With neither c nor err, those who wait try again.
func (d *Store) land(key flightKey, c *cached, err error) {
	d.mu.Lock()
	f := d.flights[key]
	delete(d.flights, key)
	d.mu.Unlock()
	f.block, f.err = c, err
	close(f.done)
}

// fly searches until it has an answer, or no bytes come. If they come slowly, one connection may be to blame.
// So it then begins afresh, with the peers, and allows twice the time, in case all are slow.
func (d *Store) fly(key flightKey, ref *block.Ref, decode block.Decoder) {
	// Most blocks have never been moved, so the catalog is not asked yet.
	if data, ok := d.readNearby(placed{ref, ref.Pack, ref.Offset}); ok {
		c, err := d.decodeAndCache(ref, data, decode, true)
		d.land(key, c, err)
		return
	}
	data, ended, err := d.fetchWithin(firstFetchTime, ref, key.urgent)
	for limit := 2 * firstFetchTime; err != nil && errors.Is(ended, errSlow); limit *= 2 {
		data, ended, err = d.fetchWithin(limit, ref, true)
	}
	switch {
	case err == nil:
		c, err := d.decodeAndCache(ref, data, decode, true)
		d.land(key, c, err)
	case ended != nil:
		d.land(key, nil, nil)
	default:
		d.land(key, nil, err)
	}
}

var errSlow = errors.New("the block comes slowly")

// fetchWithin is fetch with a limit on its time. If it is cut off, ended says why.
func (d *Store) fetchWithin(limit time.Duration, ref *block.Ref, urgent bool) (data string, ended, err error) {
	ctx, cancel := context.WithCancelCause(d.lifetime)
	defer cancel(nil)
	ctx, stop := objstore.OnStall(ctx, flightTime, func() { cancel(objstore.ErrUnanswered) })
	defer stop()
	ctx, release := context.WithTimeoutCause(ctx, limit, errSlow)
	defer release()
	data, err = d.fetch(ctx, ref, urgent)
	return data, context.Cause(ctx), err
}

// fetch returns a block that is not in memory.
func (d *Store) fetch(ctx context.Context, ref *block.Ref, urgent bool) (string, error) {
	var data string
	err := d.search(ctx, Want{ref.Pack, ref}, urgent,
		func(offered []byte) bool {
			data = codec.Freeze(offered)
			return block.Sum(offered) == ref.Hash
		},
		func() (err error) {
			data, err = d.readBlock(ctx, ref)
			if err == nil {
				d.damage.forget(ref)
			}
			return err
		})
	if ref.Blamed(err) {
		data, err = d.fetchDamaged(ctx, ref, err)
	}
	return data, err
}

// search takes turns between memory, here and at the peers, and the store, until one has a good copy.
func (d *Store) search(ctx context.Context, want Want, urgent bool, accept func([]byte) bool, read func() error) error {
	var damage retry.Damage
	for try, began := 0, time.Now(); ; try++ {
		if offered := d.Offer(want); len(offered) > 0 && accept(offered) {
			return nil
		}
		if d.Peers != nil && (urgent || try > 0) {
			if offered := d.Peers.Ask(ctx, want, try > 0); len(offered) > 0 && accept(offered) {
				d.PeerReads.Add(1)
				return nil
			}
		}
		switch err := read(); {
		case errors.Is(err, objstore.ErrMissing):
			if planted.On(planted.MissingIsEmpty) && want.Ref != nil {
				return &api.Error{Code: api.Code_NOT_FOUND}
			}
		case !damage.Doubt(err):
			return err
		}
		if d.givesUp(began) || !retry.Sleep(ctx, min(time.Duration(try)*25*time.Millisecond, maxPause)) {
			return api.Errorf(api.Code_UNAVAILABLE, "", "the store does not show %s yet", d.Layout.Pack(want.Pack))
		}
	}
}

// givesUp reports whether a wait has lasted for GiveUpAfter.
func (d *Store) givesUp(began time.Time) bool {
	return d.GiveUpAfter > 0 && time.Since(began) > d.GiveUpAfter
}

// locate asks the newest catalog each time, so a reader that met a 404 learns of a move.
func (d *Store) locate(ctx context.Context, ref *block.Ref) (p placed, err error) {
	if p = (placed{ref, ref.Pack, ref.Offset}); ref.Pack.Kind != block.Catalog {
		p.pack, p.offset, err = d.catalog(ctx).Locate(ref)
	}
	return p, err
}

func (d *Store) readBlock(ctx context.Context, ref *block.Ref) (string, error) {
	p, err := d.locate(ctx, ref)
	if errors.Is(err, api.Code_CORRUPT) {
		// Most blocks have never been moved, and those do not need the damaged part of the catalog.
		stored, _ := d.get(ctx, ref.Pack, objstore.Range{Offset: int64(ref.Offset), Length: int64(ref.Length)}, nil)
		if data, openErr := ref.Open(stored, ref.Offset); openErr == nil {
			return data, nil
		}
	}
	if err != nil {
		return "", err
	}
	if p.pack != ref.Pack {
		if data, ok := d.readNearby(p); ok {
			return data, nil
		}
	}
	d.BlockReads.Add(1)
	start := windowStart(p)
	open := func(stored []byte) (string, error) {
		return ref.Open(stored[min(len(stored), int(p.offset-start)):], ref.Offset)
	}
	stored, err := d.get(ctx, p.pack, objstore.Range{Offset: int64(start), Length: int64(p.end() - start)}, func(stored []byte) bool {
		_, err := open(stored)
		return err == nil
	})
	switch {
	case err == nil:
		d.noteShown(ref.Pack)
		if start < p.offset {
			d.windows.add(p.pack, window{start, stored})
		}
		data, err := open(stored)
		if err == nil {
			d.noteStoreRead(p.pack)
		}
		return data, err
	case errors.Is(err, objstore.ErrRange):
		return "", ref.Corrupt("the pack is too short")
	case errors.Is(err, objstore.ErrMissing) && p.pack.Kind != block.Catalog && d.collected(ctx, ref):
		return "", catalog.Collected(ref)
	case errors.Is(err, objstore.ErrMissing) && p.pack.Kind == block.Catalog && d.outworn(ctx, p.pack):
		return "", api.Errorf(api.Code_UNAVAILABLE, "", "%s belongs to a catalog that has been replaced", ref)
	case errors.Is(err, objstore.ErrMissing):
		d.noteMissed(ref.Pack)
	}
	return "", err
}

// outworn reports whether a catalog pack has been collected, so that its reader must
// start again from a newer catalog. It asks only a catalog that cannot need that pack itself.
func (d *Store) outworn(ctx context.Context, pack block.PackID) bool {
	g := d.newest()
	if pack.Number >= g.since {
		return false
	}
	gone, err := catalog.Open(d.Urgent(ctx), g.catalog).Gone(pack)
	return gone && err == nil
}

// collected consults one state of the catalog: the block may have moved since it was located.
func (d *Store) collected(ctx context.Context, ref *block.Ref) bool {
	b := d.catalog(ctx)
	pack, _, err := b.Locate(ref)
	if err != nil {
		return false
	}
	gone, err := b.Gone(pack)
	return gone && err == nil
}

// get reads from the first copy of a pack that the store gives. The bytes may be damaged.
// If sound is set, a copy must pass it to be taken while the other may still come.
func (d *Store) get(ctx context.Context, pack block.PackID, r objstore.Range, sound func([]byte) bool) (data []byte, err error) {
	err = d.anyCopy(ctx, pack, r, sound, func(stored []byte) error {
		data = stored
		return nil
	})
	return data, err
}

// getOther is getCopy while another copy goes unanswered. It has slots of its own, since copies that hang may have all the others.
// A read that has stalled takes no room on the link, so it gives up its slot, and goes on.
func (d *Store) getOther(ctx context.Context, pack block.PackID, key string, r objstore.Range) ([]byte, error) {
	select {
	case d.otherReads <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	release := sync.OnceFunc(func() { <-d.otherReads })
	defer release()
	ctx, stop := objstore.OnStall(ctx, flightTime, release)
	defer stop()
	return d.ask(ctx, pack, key, r)
}

// getCopy reads from one of the keys of a pack, once a slot is free.
func (d *Store) getCopy(ctx context.Context, pack block.PackID, key string, r objstore.Range) ([]byte, error) {
	select {
	case d.reads <- struct{}{}:
		defer func() { <-d.reads }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return d.ask(ctx, pack, key, r)
}

// ask reads from one of the keys of a pack at once.
func (d *Store) ask(ctx context.Context, pack block.PackID, key string, r objstore.Range) ([]byte, error) {
	data, err := d.Store.Get(ctx, key, r)
	if err == nil || errors.Is(err, objstore.ErrMissing) || errors.Is(err, objstore.ErrRange) || errors.Is(err, objstore.ErrUnanswered) {
		return data, err
	}
	failure := api.Errorf(api.Code_UNAVAILABLE, "", "reading %s: %v", key, err)
	if errors.Is(err, block.ErrMissing) && pack.Kind != block.Catalog { // The store has had its time, and a replay may skip what needs the pack.
		return nil, errors.Join(failure, block.ErrMissing)
	}
	return nil, failure
}

// anyCopy hands each copy of a pack to open, until that succeeds. If it never does, the error is that
// of the first key: an old pack has no spare, so the lack of one says nothing. But a spare that has not been answered for may be good.
func (d *Store) anyCopy(ctx context.Context, pack block.PackID, r objstore.Range, sound func([]byte) bool, open func([]byte) error) error {
	keys := d.Layout.Copies(pack)
	if len(keys) == 1 {
		data, err := d.getCopy(ctx, pack, keys[0], r)
		if err != nil {
			return err
		}
		return open(data)
	}
	err := d.openEither(ctx, pack, keys[0], keys[1], r, sound, open)
	if err == nil {
		return nil
	}
	spareErr := d.openEither(ctx, pack, keys[1], keys[0], r, sound, open)
	if spareErr == nil {
		d.Suspect(pack, nil)
	}
	if spareErr == nil || errors.Is(spareErr, objstore.ErrUnanswered) {
		return spareErr
	}
	return err
}

// openEither hands one copy of a pack to open. The store may never answer for that key, so while it has not, the other is tried now and then.
func (d *Store) openEither(ctx context.Context, pack block.PackID, key, other string, r objstore.Range, sound func([]byte) bool, open func([]byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		data []byte
		err  error
	}
	own, others := make(chan answer, 1), make(chan answer, 1)
	go func() {
		data, err := d.getCopy(ctx, pack, key, r)
		own <- answer{data, err}
	}()
	overdue := time.NewTimer(otherCopyAfter)
	defer overdue.Stop()
	for {
		select {
		case a := <-own:
			if a.err != nil {
				return a.err
			}
			return open(a.data)
		case <-overdue.C:
			go func() {
				data, err := d.getOther(ctx, pack, other, r)
				others <- answer{data, err}
			}()
		case a := <-others:
			if a.err == nil && (sound == nil || sound(a.data)) && open(a.data) == nil {
				return nil
			}
			overdue.Reset(otherCopyAfter)
		}
	}
}

// Pack finds a whole pack that is known to have been stored, and hands it to
// open, which must fail with CORRUPT if the copy is not good.
func (d *Store) Pack(ctx context.Context, id block.PackID, open func([]byte) error) error {
	err := d.search(ctx, Want{Pack: id}, true,
		func(offered []byte) bool { return open(offered) == nil },
		func() error { return d.anyCopy(ctx, id, objstore.Range{}, nil, open) })
	if err != nil {
		return err
	}
	retry.Progressed(ctx)
	return nil
}

// Put keeps a fresh pack, which sends it to the followers, and stores it.
func (d *Store) Put(ctx context.Context, id block.PackID, pack []byte) error {
	d.Keep(id, pack)
	if planted.On(planted.StoreNothing) {
		return nil
	}
	return PutCopies(ctx, d.Bulk, d.Layout, id, pack)
}

// PutCopies stores a pack under each of its keys, side by side. It counts as stored only when all are.
func PutCopies(ctx context.Context, store objstore.Store, tree block.Layout, id block.PackID, pack []byte) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, key := range tree.Copies(id) {
		g.Go(func() error { return store.Put(ctx, key, pack) })
	}
	return g.Wait()
}
