package fsck

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Object is one that a state needs.
type Object struct {
	Key  string
	Size uint64 // This is the size that it should have.
	// Flawed marks a pack that is missing or not as it was written, or whose blocks a damaged node may have kept from being read.
	Flawed bool
	// Missing marks a flawed pack that the store has had its chance to show. Any other has the size Found there.
	Missing bool
	Found   uint64
}

// Taker is whoever an inventory is made for. Its methods are called from many goroutines.
type Taker interface {
	// Visit is told of an object, perhaps twice. If it fails with CORRUPT, that is damage.
	Visit(context.Context, Object) error
	// HasBlock reports whether a block, and all beneath it, can be passed over. HasChunk does the same for a chunk.
	HasBlock(*block.Ref) (bool, error)
	HasChunk(Object) (bool, error)
	// Roots is told of the objects from which the walks start.
	Roots(counts.References)
	// Packs is called after the walks. It returns the packs to visit, by their keys in the catalog, or else all.
	Packs(context.Context) (some []string, all bool, err error)
}

// nobody is the Taker of an ordinary check.
type nobody struct{ Taker }

func (nobody) Visit(context.Context, Object) error { return nil }
func (nobody) HasBlock(*block.Ref) (bool, error)   { return false, nil }
func (nobody) HasChunk(Object) (bool, error)       { return false, nil }
func (nobody) Roots(counts.References)             {}

// Inventory checks a state whose objects are not being collected, and visits each object that a server needs to start
// from it, and that the taker lacks. The state's horizon must be its newest checkpoint. Damage is no error, and hides
// only what lies beneath it.
//
// A pack cannot be checked by itself, so packs are visited last, when it is known which have damaged blocks.
func Inventory(
	ctx context.Context, store objstore.Store, log commitlog.Log, s *commitlog.State, to Taker, found func(*api.Damage),
) (Imported, error) {
	var blamed, needed, lacking sync.Map
	var blind atomic.Bool // A node is damaged, so the blocks beneath it have not been read. Any pack may have some.
	c := newOfflineCheck(ctx, store, log, s, DefaultTimeout, func(d *api.Damage) {
		if ref := BlockOf(d); ref != nil {
			blamed.Store(d.GetObject(), true)
			if ref.Pack.Kind != block.Bodies && !d.GetSpared() {
				blind.Store(true)
			}
		}
		found(d)
	})
	c.taker = to
	c.served = func(pack block.PackID) { needed.LoadOrStore(pack, true) }
	c.unserved = func(key string) { lacking.Store(key, true) }
	for _, part := range []func(context.Context) error{c.checkCatalog, c.checkLive, c.checkCommits, c.checkHolds, c.checkTrash} {
		if err := c.run(ctx, part); err != nil {
			return Imported{}, err
		}
	}
	visit := func(w *walk, id block.PackID, size uint64) error {
		var lost error // This is about a copy that was needed, and is missing.
		var unanswered error
		enough := false // Some copy has every block that is needed, in one half or the other.
		keys := w.copies(id)
		for _, key := range keys {
			_, flawed := blamed.Load(key)
			var found uint64
			err := w.unlessSilent(keys, key, func(key string) (err error) {
				found, err = c.sizeOf(ctx, key)
				return err
			})
			if errors.Is(err, objstore.ErrUnanswered) {
				unanswered = err
				if err := to.Visit(ctx, Object{Key: key, Size: size, Flawed: true, Missing: true}); err != nil {
					return err
				}
				continue
			}
			missing := errors.Is(err, api.Code_CORRUPT)
			if err != nil && !missing {
				return err
			}
			// Every block that is needed has been read by now, or blamed. But one that was read has not been copied yet.
			if _, wasRead := needed.Load(id); wasRead && missing {
				lost = err
			}
			// For the same reason, a pack of the wrong size has lost nothing more.
			flawed = flawed || missing || found != size
			_, lacks := lacking.Load(key)
			enough = enough || !missing && !lacks
			object := Object{Key: key, Size: size, Flawed: flawed || blind.Load(), Missing: missing, Found: found}
			if err := w.judge("", to.Visit(ctx, object)); err != nil {
				return err
			}
		}
		if unanswered != nil && (!enough || blind.Load()) {
			return unanswered
		}
		if lost != nil && enough {
			lost = sparedError{lost}
		}
		return w.judge("", lost)
	}
	some, all, err := to.Packs(ctx)
	if err != nil {
		return Imported{}, err
	}
	if all {
		err = c.eachPack(ctx, visit)
	} else {
		err = c.somePacks(ctx, some, visit)
	}
	if err == nil {
		c.reportSilent()
	}
	return Imported{References: c.references.Load(), Bytes: c.referredBytes.Load()}, err
}

// newOfflineCheck returns a check of a state that no server is changing. The store may hide an object for as long as timeout.
func newOfflineCheck(ctx context.Context, store objstore.Store, log commitlog.Log, s *commitlog.State, timeout time.Duration, found func(*api.Damage)) *check {
	blocks := log.BlockStore
	cfg := Config{Layout: blocks.Layout, Store: store, Replica: unchanging{s}, Rate: offlineRate, Catalog: blocks.Scan(ctx, DefaultTimeout)}
	c := newCheck(cfg, &api.CheckRequest{TimeoutMs: uint32(timeout.Milliseconds())}, func(r *api.CheckReport) {
		if r.GetDamage() != nil {
			found(r.GetDamage())
		}
	})
	c.state = s
	c.start = time.Now()
	return c
}
