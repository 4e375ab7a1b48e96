package gc

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

const (
	// showTimeout is how long a collection waits for the store to show a pack before it is abandoned.
	showTimeout    = 2 * time.Minute
	catalogTimeout = 20 * time.Second
	showPause      = 250 * time.Millisecond
)

func (c *collection) storedReader() stored.Reader {
	return stored.Reader{Store: c.cfg.Log.BlockStore.Bulk, Delay: showTimeout}
}

// unlessLost keeps a lost object from being taken for a damaged one, which callers would read again.
func unlessLost(err error) error {
	if stored.VerdictOf(err) != stored.Lost {
		return err
	}
	return fmt.Errorf("%w: %w", api.Errorf(api.Code_UNAVAILABLE, "", "the store does not show %s", stored.Blamed(err)), block.ErrMissing)
}

// awaitPack returns once the store shows each copy of a pack that has just been stored.
func (c *collection) awaitPack(ctx context.Context, id block.PackID) error {
	for _, key := range c.cfg.Log.BlockStore.Layout.Copies(id) {
		if _, err := c.storedReader().Size(ctx, key); err != nil {
			return unlessLost(err)
		}
	}
	return nil
}

// pace waits until the rate allows so many bytes.
func (c *collection) pace(ctx context.Context, bytes int) error {
	for ; bytes > 0; bytes -= c.bytes.Burst() {
		if err := c.bytes.WaitN(ctx, min(bytes, c.bytes.Burst())); err != nil {
			return err
		}
	}
	return nil
}

// get reads from the store, past the block store's cache. Nothing has checked the bytes.
func (c *collection) get(ctx context.Context, id block.PackID, r objstore.Range) ([]byte, error) {
	return c.read(ctx, stored.Object{Keys: c.cfg.Log.BlockStore.Layout.Copies(id), Range: r})
}

func (c *collection) read(ctx context.Context, o stored.Object) ([]byte, error) {
	data, err := c.storedReader().Read(ctx, o)
	if err != nil {
		return nil, unlessLost(err)
	}
	return data, c.pace(ctx, len(data))
}

// recent returns a pack that this server still has in memory, or nil.
func (c *collection) recent(id block.PackID) []byte {
	return c.cfg.Log.BlockStore.Offer(blockstore.Want{Pack: id})
}

// packSource yields the blocks of one pack, from bytes of the object that holds it.
type packSource struct {
	data    []byte
	start   uint32           // of data, in the object
	forward *catalog.Forward // nil if the object is the pack itself
}

// fetchPack reads what is left of a pack, wherever that is. Each further try, after damage, is of another copy.
// Memory comes only first, since a peer may have left a damaged copy there.
func (c *collection) fetchPack(ctx context.Context, id block.PackID, try int) (*packSource, error) {
	if data := c.recent(id); data != nil && try == 0 {
		return &packSource{data: data}, c.pace(ctx, len(data)) // The rate bounds decoding too.
	}
	row, err := catalog.Forwards.Get(c.catalog, id.String())
	if err != nil {
		return nil, err
	}
	src, part := &packSource{forward: row.Value}, objstore.Range{}
	if f := row.Value; f != nil {
		if id, err = target(row); err != nil {
			return nil, err
		}
		last := len(f.GetTo()) - 1
		src.start = f.GetTo()[0]
		part = objstore.Range{Offset: int64(src.start), Length: int64(f.GetTo()[last] + f.GetLength()[last] - src.start)}
	}
	keys := c.cfg.Log.BlockStore.Layout.Copies(id)
	if try%2 == 1 {
		slices.Reverse(keys)
		c.cfg.Log.BlockStore.Suspect(id, nil)
	}
	src.data, err = c.read(ctx, stored.Object{Keys: keys, Range: part})
	if stored.VerdictOf(err) == stored.Damaged { // The object is truncated, but what it lacks may be dead by now.
		src.start = 0
		src.data, err = c.read(ctx, stored.Object{Keys: keys})
	}
	return src, err
}

// target checks a row of forwarding, and returns the object that it leads to.
func target(row catalog.Item[*catalog.Forward]) (block.PackID, error) {
	f := row.Value
	id, ok := block.ParsePackID(f.GetTarget())
	if n := len(f.GetFrom()); !ok || n == 0 || len(f.GetTo()) != n || len(f.GetLength()) != n {
		return id, api.Errorf(api.Code_CORRUPT, "", "the forwarding of pack %s is malformed", row.Key)
	}
	return id, nil
}

// place returns where a block is in the object. If it was not forwarded, its hash will say so.
func (s *packSource) place(offset uint32) uint32 {
	f := s.forward
	if len(f.GetFrom()) == 0 {
		return offset
	}
	i, exact := slices.BinarySearch(f.GetFrom(), offset)
	if !exact {
		i = max(0, i-1)
	}
	return offset + f.GetTo()[i] - f.GetFrom()[i]
}

// refs hashes the blocks of a stripe, and returns refs to them if they are those that were counted.
func (s *packSource) refs(stripe *counts.Stripe) ([]block.Ref, error) {
	refs := make([]block.Ref, len(stripe.Members))
	sum, sound := stripe.Sum, true
	for i, m := range stripe.Members {
		at := uint64(s.place(m.Offset) - s.start)
		hash, err := block.HashOf(s.data[min(at, uint64(len(s.data))):min(at+uint64(m.Length), uint64(len(s.data)))])
		refs[i] = block.Ref{Hash: hash, Pack: stripe.Pack, Offset: m.Offset, Length: m.Length}
		sum -= counts.Digest(hash)
		sound = sound && err == nil
	}
	if sum != 0 || !sound {
		return nil, api.Errorf(api.Code_CORRUPT, "", "a block of pack %s at or soon after %d does not match its hash", stripe.Pack, refs[0].Offset)
	}
	return refs, nil
}

// nodes decodes the blocks of some stripes.
func (s *packSource) nodes(stripes []*counts.Stripe) ([]counts.Node, error) {
	var nodes []counts.Node
	for _, stripe := range stripes {
		refs, err := s.refs(stripe)
		if err != nil {
			return nil, err
		}
		for _, ref := range refs {
			data, err := block.Bytes(s, &ref)
			if err != nil {
				return nil, err
			}
			node, err := counts.ParseNode(ref, data)
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

func (s *packSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	moved := *ref
	moved.Offset = s.place(ref.Offset)
	data, err := moved.Open(s.data, s.start)
	if err != nil {
		return nil, err
	}
	return ref.Parse(data, decode)
}

func (*packSource) Prefetch([]*block.Ref, block.Decoder) {}
