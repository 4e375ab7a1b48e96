// Package depot gets blocks and commits to whoever needs them, from the nearest
// place that has them: the cache, the packs written lately, a peer, the store.
//
// The store may hide a fresh object for any length of time, which is why
// servers keep recent packs and answer each other from memory. All of it may be
// thrown away; that costs only time. Whatever arrives is checked against its
// hash, and a missing object means "not yet" or "moved", never "empty".
package depot

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/objstore"
	"github.com/coppicefs/coppice/internal/wire"
)

// Want is a whole pack or, if Ref is set, one block in its canonical form.
type Want struct {
	Pack block.PackID
	Ref  *block.Ref
}

// Peers asks other servers for what they have in memory: the one nearest the
// committer, or everyone. It answers promptly, with nil if nobody has it.
type Peers interface {
	Ask(ctx context.Context, want Want, everyone bool) []byte
}

// Config describes a Depot.
type Config struct {
	Layout      block.Layout
	Store       objstore.Store // for reads and commits, which someone waits for
	Bulk        objstore.Store // for writing other packs, where hedging less saves bytes
	Peers       Peers          // may be nil
	CacheBytes  int64          // for decoded blocks
	RecentBytes int64          // for whole packs; it should outlast the store's delay
}

// Depot is one server's way to the tree's objects.
type Depot struct {
	Config
	*recent
	life  context.Context
	cache *otter.Cache[cacheKey, *cached]
	reads chan struct{} // a slot for each request to the store

	mu      sync.Mutex
	flights map[flightKey]*flight
	guide   guide

	// BlockReads counts requests to the store for blocks; PeerReads, blocks and commits that a peer supplied.
	BlockReads, PeerReads atomic.Uint64
}

// maxReads bounds the requests that a Depot has open to the store.
const maxReads = 2048

// cacheKey has the kind, since a file's bytes may happen to be those of a node.
type cacheKey struct {
	hash block.Hash
	kind block.Kind
}

func keyOf(ref *block.Ref) cacheKey { return cacheKey{ref.Hash, ref.Pack.Kind} }

type cached struct {
	data   string // which value points into anyway; peers ask for it
	value  any
	weight uint32
}

// guide is the newest books known, which say where compacted blocks went.
type guide struct {
	version uint64
	books   books.Tree
}

// New returns a Depot whose background reads end with ctx.
func New(ctx context.Context, cfg Config) *Depot {
	return &Depot{
		Config: cfg,
		recent: newRecent(cfg.RecentBytes),
		life:   ctx,
		cache: otter.Must(&otter.Options[cacheKey, *cached]{
			MaximumWeight: uint64(max(cfg.CacheBytes, 1)),
			Weigher:       func(_ cacheKey, c *cached) uint32 { return c.weight },
		}),
		reads:   make(chan struct{}, maxReads),
		flights: map[flightKey]*flight{},
	}
}

// Guide gives the depot the books of a confirmed version, unless it has newer ones.
func (d *Depot) Guide(version uint64, t books.Tree) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if version >= d.guide.version {
		d.guide = guide{version, t}
	}
}

func (d *Depot) books(ctx context.Context) books.Books {
	d.mu.Lock()
	defer d.mu.Unlock()
	return books.Open(d.Urgent(ctx), d.guide.books)
}

// Offer returns what a peer wants, if it is in memory.
func (d *Depot) Offer(want Want) []byte {
	if want.Ref == nil {
		return d.pack(want.Pack)
	}
	if c, ok := d.cache.GetEntryQuietly(keyOf(want.Ref)); ok {
		return wire.View(c.Value.data)
	}
	data, _ := want.Ref.Open(d.pack(want.Ref.Pack), 0)
	return wire.View(data)
}

// resident returns a block that is in memory, or block.ErrCold.
func (d *Depot) resident(ref *block.Ref, decode block.Decoder, keep bool) (any, error) {
	if c, ok := d.cache.GetIfPresent(keyOf(ref)); ok {
		return c.value, nil
	}
	if pack := d.pack(ref.Pack); pack != nil {
		if data, err := ref.Open(pack, 0); err == nil {
			return d.admit(ref, data, decode, keep)
		}
	}
	return nil, block.ErrCold
}

// admit decodes a checked block, and caches it if told to keep it.
func (d *Depot) admit(ref *block.Ref, data string, decode block.Decoder, keep bool) (any, error) {
	const overhead = 192 // the cache's own, for each entry
	value, weight, err := decode(data)
	if err != nil {
		return nil, ref.Corrupt(err)
	}
	if keep {
		d.cache.Set(keyOf(ref), &cached{data, value, uint32(overhead + len(data) + weight)})
	}
	return value, nil
}

// Resident returns a Source that never waits: it fails with block.ErrCold instead.
func (d *Depot) Resident() block.Source { return residentSource{d, true} }

// Passing is Resident, for nodes that are about to be replaced by dirty ones, and so are not worth caching.
func (d *Depot) Passing() block.Source { return residentSource{d, false} }

type residentSource struct {
	*Depot
	keep bool
}

func (s residentSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	return s.resident(ref, decode, s.keep)
}

func (residentSource) Prefetch([]*block.Ref, block.Decoder) {}

// Source returns a Source that waits for blocks until ctx ends.
func (d *Depot) Source(ctx context.Context) block.Source { return &source{d, ctx, false} }

// Urgent is Source, for blocks that the committer has just used: it asks a peer before the store.
func (d *Depot) Urgent(ctx context.Context) block.Source { return &source{d, ctx, true} }

type source struct {
	depot  *Depot
	ctx    context.Context
	urgent bool
}
