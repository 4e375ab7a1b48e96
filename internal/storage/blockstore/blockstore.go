// Package blockstore gets blocks and commits to whoever needs them, from the nearest
// place that has them: the cache, the packs written lately, the local disk, a peer, the store.
//
// The store may hide a fresh object for any length of time, which is why
// servers keep recent packs and answer each other from memory. All of it may be
// thrown away; that costs only time. Whatever arrives is checked against its
// hash, and a missing object means "not yet" or "moved", never "empty".
package blockstore

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/storage/diskcache"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
	"github.com/coppicefs/coppice/internal/storage/stored"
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

// Config describes a Store.
type Config struct {
	Layout      block.Layout
	Store       objstore.Store   // for reads and commits, which someone waits for
	Bulk        objstore.Store   // for writing other packs, where hedging less saves bytes
	Link        *uplink.Link     // that those two count their PUTs on; may be nil
	Peers       Peers            // may be nil
	Disk        *diskcache.Cache // likewise
	CacheBytes  int64            // for decoded blocks
	RecentBytes int64            // for whole packs
	FreshBytes  int64            // the same, if more are needed to outlast the store's delay
	// Carried returns a commit that this server's part of the register holds, or nil. It may be nil itself.
	Carried func(block.PackID) []byte
	// MissingAfter is how long the store may hide a pack before an Impatient stops waiting for it. Zero means 30 s.
	MissingAfter time.Duration
	// GiveUpAfter is how long to wait for one block, or for a pack to show, in a command whose context has no end. Zero means no limit.
	GiveUpAfter time.Duration
}

// Store is one server's way to the tree's objects.
type Store struct {
	Config
	*recent
	lifetime context.Context
	cache    *otter.Cache[cacheKey, *cached]
	reads    chan struct{} // a slot for each request to the store
	// otherReads has the slots for reading one copy of a pack while the other goes unanswered.
	otherReads chan struct{}

	ahead chan struct{} // and for each of those that a scan makes

	// edited is the blocks that commits have changed lately. Followers replay those
	// commits, and so does every server on top of the next checkpoint, while clients wait.
	// That must not take a trip to the store, however small or busy the cache is.
	edited    lately[cacheKey, string]
	scanned   lately[cacheKey, struct{}] // read by a scan, and not cached
	windows   windows
	borrowing singleflight.Group
	damage    damageLog
	suspects  suspects
	// storeReads counts the lookups that went to the store for each pack. Those in wanted wait to be copied to the disk.
	storeReads lately[block.PackID, int]
	wanted     chan block.PackID
	// This is since when a pack has had one copy damaged, and the other missing.
	awaited lately[block.PackID, time.Time]
	missed  lately[block.PackID, time.Time] // This is since when the store has failed to show each pack. Zero means that it does again.

	mu      sync.Mutex
	flights map[flightKey]*flight
	guide   guide

	// BlockReads counts requests to the store for blocks; PeerReads, blocks and commits that a peer supplied.
	BlockReads, PeerReads atomic.Uint64
}

const (
	// maxReads bounds the requests that a Store has open to the object store.
	maxReads = 2048
	// maxOtherReads is low, since on a thin link every read is overdue.
	maxOtherReads = 4
	// A generation of Store.edited should outlast a checkpoint.
	editedBytes    = 192 << 20
	editedLifetime = 4 * time.Second
	// windowBytes is a generation of the windows of lookups, which use them at once or never.
	windowBytes   = 4 << 20
	cacheOverhead = 192 // for each entry
)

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

// guide is the newest catalog known, which says where compacted blocks went.
type guide struct {
	version uint64
	catalog catalog.Tree
	since   uint64
}

// New returns a Store whose background reads end with ctx.
func New(ctx context.Context, cfg Config) *Store {
	if cfg.Link == nil {
		cfg.Link = new(uplink.Link)
	}
	cfg.MissingAfter = cmp.Or(cfg.MissingAfter, stored.DefaultDelay)
	cfg.Store, cfg.Bulk = segment.Unpack(cfg.Store), segment.Unpack(cfg.Bulk)
	return &Store{
		Config:   cfg,
		recent:   newRecent(cfg.RecentBytes, cfg.FreshBytes),
		lifetime: ctx,
		cache: otter.Must(&otter.Options[cacheKey, *cached]{
			MaximumWeight: uint64(max(cfg.CacheBytes, 1)),
			Weigher:       func(_ cacheKey, c *cached) uint32 { return c.weight },
		}),
		reads:      make(chan struct{}, maxReads),
		otherReads: make(chan struct{}, maxOtherReads),
		ahead:      make(chan struct{}, maxAhead),
		edited:     lately[cacheKey, string]{bytes: editedBytes, maxAge: editedLifetime},
		scanned:    lately[cacheKey, struct{}]{bytes: int(cfg.CacheBytes / 4)},
		windows:    windows{lately[page, window]{bytes: windowBytes}},
		missed:     lately[block.PackID, time.Time]{bytes: maxMissed},
		awaited:    lately[block.PackID, time.Time]{bytes: maxMissed},
		suspects:   suspects{waiting: map[block.PackID]*Suspect{}, arrival: make(chan struct{}, 1)},
		storeReads: lately[block.PackID, int]{bytes: maxWanted},
		wanted:     make(chan block.PackID, maxWanted),
		flights:    map[flightKey]*flight{},
	}
}

// Guide gives the block store the catalog of a confirmed version, unless it has a newer one.
// None of the catalog's own blocks may lie in a pack with a lower number than since.
func (d *Store) Guide(version uint64, t catalog.Tree, since uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if version >= d.guide.version {
		d.guide = guide{version, t, since}
	}
}

func (d *Store) newest() guide {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.guide
}

func (d *Store) catalog(ctx context.Context) catalog.Catalog {
	return catalog.Open(d.Urgent(ctx), d.newest().catalog)
}

// Lifetime returns the context that the Store was made with.
func (d *Store) Lifetime() context.Context { return d.lifetime }

// wholePack returns a pack that is in this server's memory, or nil.
func (d *Store) wholePack(id block.PackID) []byte {
	if pack := d.pack(id); pack != nil || id.Kind != block.Commit || d.Carried == nil {
		return pack
	}
	return d.Carried(id)
}

// Offer returns what a peer wants, if it is in memory.
func (d *Store) Offer(want Want) []byte {
	if want.Ref == nil {
		return d.wholePack(want.Pack)
	}
	if c, ok := d.cache.GetEntryQuietly(keyOf(want.Ref)); ok {
		return codec.View(c.Value.data)
	}
	if data, ok := d.edited.get(keyOf(want.Ref)); ok {
		return codec.View(data)
	}
	pack := d.pack(want.Ref.Pack)
	if pack == nil {
		return nil
	}
	data, _ := want.Ref.Open(pack, 0)
	return codec.View(data)
}

// resident returns a block that is in memory, or block.ErrCold.
func (d *Store) resident(ref *block.Ref, decode block.Decoder, keep bool) (*cached, error) {
	if c, ok := d.cache.GetIfPresent(keyOf(ref)); ok {
		return c, nil
	}
	if pack := d.pack(ref.Pack); pack != nil {
		if data, err := ref.Open(pack, 0); err == nil {
			return d.decodeAndCache(ref, data, decode, keep)
		}
	}
	if data, ok := d.edited.get(keyOf(ref)); ok {
		return d.decodeAndCache(ref, data, decode, keep)
	}
	return nil, block.ErrCold
}

// decodeAndCache decodes a checked block, and offers it to the cache if told to keep it.
func (d *Store) decodeAndCache(ref *block.Ref, data string, decode block.Decoder, keep bool) (*cached, error) {
	value, weight, err := decode(data)
	if err != nil {
		return nil, ref.Corrupt(err)
	}
	c := &cached{data, value, uint32(cacheOverhead + len(data) + weight)}
	if keep {
		d.cache.Set(keyOf(ref), c)
	}
	return c, nil
}

// noteEdit holds on to a block that a commit is about to change. See Store.edited.
func (d *Store) noteEdit(ref *block.Ref, c *cached) {
	if !d.staying(ref.Pack) {
		d.holdEdited(keyOf(ref), c.data)
	}
}

func (d *Store) holdEdited(key cacheKey, data string) {
	d.edited.put(key, data, len(data)+cacheOverhead)
}
