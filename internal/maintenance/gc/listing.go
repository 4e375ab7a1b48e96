package gc

// One listing yields about 30,000 keys a second, since each page is asked for when the last has come. A day of the
// lab has 15 million chunks. So the range of lease numbers is cut into stripes, which are listed side by side and
// yielded in order. The width of a stripe follows the density of the keys that have been met so far.

import (
	"context"
	"iter"
	"sync"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	parallelStripes = 32
	// stripeKeys is how many keys a stripe should have. Most of its last page is wasted.
	stripeKeys = 4000
	// maxStripeKeys bounds the keys of a stripe that are in memory. The rest are listed when its turn comes.
	maxStripeKeys = 3 * stripeKeys
	// maxWidth keeps the arithmetic of widths from overflowing.
	maxWidth = 1 << 48
)

// A stripe is the keys between two others.
type stripe struct {
	after, before string
	width         uint64 // in lease numbers

	listed  chan struct{} // It is closed once the fields below are set.
	objects []objstore.Object
	err     error
}

// chunkLister lists the chunks of a range of lease numbers.
type chunkLister struct {
	store  objstore.Store
	layout block.Layout
}

func (c *collection) lister() chunkLister {
	return chunkLister{c.cfg.Log.BlockStore.Bulk, c.cfg.Log.BlockStore.Layout}
}

// listLeases begins to list the chunks of some write leases side by side, and returns a listing for each.
func (l chunkLister) listLeases(ctx context.Context, leases []block.WriteLease) []iter.Seq2[objstore.Object, error] {
	var listings []iter.Seq2[objstore.Object, error]
	var filling sync.WaitGroup
	for _, lease := range leases {
		prefix := l.layout.DataPrefix() + lease.String()
		s := &stripe{after: prefix, before: prefix + "0", listed: make(chan struct{})} // That character follows the slash.
		filling.Go(func() { l.fill(ctx, s) })
		listings = append(listings, l.drain(ctx, s))
	}
	filling.Wait()
	return listings
}

// list yields, in order, the objects among the chunks whose leases are numbered from first up to end.
func (l chunkLister) list(ctx context.Context, first, end uint64) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		// A short range takes one plain listing. In a longer one, that measures the density.
		count, last := 0, first
		for o, err := range l.between(ctx, l.layout.BeforeChunks(first), l.layout.BeforeChunks(end)) {
			if lease, _, ok := l.layout.ParseChunk(o.Key); ok {
				if count >= stripeKeys && lease.Number > last {
					l.listStripes(ctx, lease.Number, end, nextWidth(lease.Number-first, count), yield)
					return
				}
				last = lease.Number
			}
			if !yield(o, err) {
				return
			}
			count++
		}
	}
}

// nextWidth returns a width that should give stripeKeys keys, if the density stays as it was in the last stripe.
// After an empty stretch it widens by steps, since one stripe that is too wide would be listed serially.
func nextWidth(width uint64, keys int) uint64 {
	return max(1, min(width, maxWidth)*stripeKeys/uint64(max(keys, stripeKeys/4)))
}

func (l chunkLister) listStripes(ctx context.Context, next, end, width uint64, yield func(objstore.Object, error) bool) {
	var listing sync.WaitGroup
	defer listing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []*stripe
	for next < end || len(ahead) > 0 {
		for next < end && len(ahead) < parallelStripes {
			s := &stripe{after: l.layout.BeforeChunks(next), width: min(width, end-next), listed: make(chan struct{})}
			next += s.width
			s.before = l.layout.BeforeChunks(next)
			ahead = append(ahead, s)
			listing.Go(func() { l.fill(ctx, s) })
		}
		s := ahead[0]
		ahead[0] = nil
		ahead = ahead[1:]
		count := 0
		for o, err := range l.drain(ctx, s) {
			if !yield(o, err) || err != nil {
				return
			}
			count++
		}
		width = nextWidth(s.width, count)
	}
}

func (l chunkLister) fill(ctx context.Context, s *stripe) {
	defer close(s.listed)
	for o, err := range l.between(ctx, s.after, s.before) {
		if err != nil {
			s.err = err
			return
		}
		s.objects = append(s.objects, o)
		if len(s.objects) == maxStripeKeys {
			return
		}
	}
}

// drain yields all of a stripe, once it has been filled.
func (l chunkLister) drain(ctx context.Context, s *stripe) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		<-s.listed
		if s.err != nil {
			yield(objstore.Object{}, s.err)
			return
		}
		for _, o := range s.objects {
			if !yield(o, nil) {
				return
			}
		}
		if len(s.objects) == maxStripeKeys {
			l.between(ctx, s.objects[maxStripeKeys-1].Key, s.before)(yield)
		}
	}
}

// between does not trust the store to start where it is told to: a scratch table has counts for only some of the chunks.
func (l chunkLister) between(ctx context.Context, after, before string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for o, err := range l.store.List(ctx, l.layout.DataPrefix(), after) {
			if err == nil && o.Key >= before {
				return
			}
			if err == nil && o.Key <= after {
				continue
			}
			if !yield(o, err) || err != nil {
				return
			}
		}
	}
}
