package blockstore

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// A request costs as much time as a few megabytes do, so neighbours are read
	// together with whatever lies between them.
	maxGap  = 64 << 10
	maxSpan = 1 << 20
	// maxAhead bounds the requests that all scans together have open, and so leaves room for lookups.
	maxAhead = 256
	// aheadBytes is a generation of the blocks that one scan has read ahead.
	aheadBytes = 64 << 20
)

// placed is a block, and where it is now.
type placed struct {
	ref    *block.Ref
	pack   block.PackID
	offset uint32
}

func (p placed) end() uint32 { return p.offset + p.ref.Length }

// scan is a Source for one who reads a great deal, once. It holds what it has read
// ahead or waited for itself, and so neither needs the cache nor disturbs it.
type scan struct {
	blockStore *Store
	ctx        context.Context
	timeout    time.Duration
	ahead      lately[cacheKey, *flight]
	windows    windows
	room       atomic.Int64 // what it may still add to the cache
}

// Scan returns a Source that reads ahead when asked to, until ctx ends. It waits this long for each block.
// For a command, which has GiveUpAfter, it then waits on while the block's bytes come.
func (d *Store) Scan(ctx context.Context, timeout time.Duration) block.Source {
	s := &scan{blockStore: d, ctx: ctx, timeout: timeout}
	s.ahead.bytes, s.windows.bytes = aheadBytes, aheadBytes/4
	return s
}

func (s *scan) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if f, ok := s.ahead.get(keyOf(ref)); ok {
		if <-f.done; f.block != nil {
			retry.Progressed(s.ctx)
			return f.block.value, nil
		}
	}
	if c, err := s.blockStore.resident(ref, decode, true); err == nil {
		return c.value, nil
	}
	c, err := s.await(ref, decode)
	if err != nil {
		return nil, err
	}
	// Lookups come back to the same nodes, and a small cache may not have taken this one.
	f := &flight{done: make(chan struct{}), block: c}
	close(f.done)
	s.ahead.put(keyOf(ref), f, int(c.weight))
	return c.value, nil
}

func (s *scan) await(ref *block.Ref, decode block.Decoder) (*cached, error) {
	if s.blockStore.GiveUpAfter > 0 {
		return (&source{blockStore: s.blockStore, ctx: s.ctx, patience: s.timeout}).await(ref, decode)
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout)
	defer cancel()
	return (&source{blockStore: s.blockStore, ctx: ctx}).await(ref, decode)
}

// fetch is a block being read ahead.
type fetch struct {
	placed
	*flight
}

func (s *scan) Prefetch(refs []*block.Ref, decode block.Decoder) {
	const expansion = 6 // from a stored node to a decoded one, about
	var cold []fetch
	for _, ref := range refs {
		key, size := keyOf(ref), expansion*int(ref.Length)+cacheOverhead
		if f, have := s.ahead.get(key); have {
			s.ahead.put(key, f, cacheOverhead) // still wanted; were it charged again, it would push out others that are
			continue
		}
		if _, warm := s.blockStore.cache.GetEntryQuietly(key); warm {
			continue
		}
		f := &flight{done: make(chan struct{})}
		s.ahead.put(key, f, size)
		cold = append(cold, fetch{placed{ref: ref}, f})
	}
	if len(cold) > 0 {
		go s.prefetch(cold, decode)
	}
}

// prefetch makes one try. What fails is left to Load, which knows how to wait and what to report.
func (s *scan) prefetch(cold []fetch, decode block.Decoder) {
	ctx, cancel := context.WithTimeout(s.ctx, flightTime)
	defer cancel()
	s.room.Store(s.blockStore.CacheBytes/2 - int64(s.blockStore.cache.WeightedSize()))
	cold = slices.DeleteFunc(cold, func(f fetch) bool { return s.finishFromCache(ctx, f.ref, f.flight, decode) })
	for i := range cold {
		cold[i].placed, _ = s.blockStore.locate(ctx, cold[i].ref) // a wrong place fails the hash
	}
	slices.SortFunc(cold, func(a, b fetch) int {
		return cmp.Or(cmp.Compare(a.pack.Number, b.pack.Number), cmp.Compare(a.pack.Nonce, b.pack.Nonce),
			cmp.Compare(a.pack.Part, b.pack.Part), cmp.Compare(a.offset, b.offset))
	})
	for len(cold) > 0 {
		n := 1
		for n < len(cold) && cold[n].pack == cold[0].pack &&
			cold[n].offset <= cold[n-1].end()+maxGap && cold[n].end()-cold[0].offset <= maxSpan {
			n++
		}
		go s.readSpan(cold[:n], decode)
		cold = cold[n:]
	}
}

// finishFromCache ends a flight, if that needs no request for its block.
func (s *scan) finishFromCache(ctx context.Context, ref *block.Ref, f *flight, decode block.Decoder) bool {
	var err error
	if f.block, err = s.blockStore.resident(ref, decode, false); err == nil {
		s.land(ref, f)
	} else if p, err := s.blockStore.locate(ctx, ref); err != nil {
		s.land(ref, f)
	} else if data, ok := s.windows.open(p); ok {
		s.take(ref, f, data, decode)
	} else {
		return false
	}
	return true
}

// take ends a flight with a block that has been read.
func (s *scan) take(ref *block.Ref, f *flight, data string, decode block.Decoder) {
	f.block, _ = s.blockStore.decodeAndCache(ref, data, decode, false)
	s.land(ref, f)
}

// land ends a flight. The cache gets its block only if it is half empty, or if another
// scan read the same not long ago: one that is larger than the cache cannot flush it.
func (s *scan) land(ref *block.Ref, f *flight) {
	defer close(f.done)
	if d, key, c := s.blockStore, keyOf(ref), f.block; c != nil {
		if _, again := d.scanned.get(key); again || s.room.Add(-int64(c.weight)) > 0 {
			d.cache.Set(key, c)
		} else {
			d.scanned.put(key, struct{}{}, int(c.weight))
		}
	}
}

func (s *scan) readSpan(span []fetch, decode block.Decoder) {
	d, pack := s.blockStore, span[0].pack
	ctx, cancel := context.WithTimeout(s.ctx, flightTime)
	defer cancel()
	w := window{start: windowStart(span[0].placed)}
	r := objstore.Range{Offset: int64(w.start), Length: int64(span[len(span)-1].end() - w.start)}
	select {
	case d.ahead <- struct{}{}:
		w.bytes = d.Disk.Read(pack, r.Offset, r.Length)
		if w.bytes == nil {
			d.BlockReads.Add(1)
			w.bytes, _ = d.get(ctx, pack, r, nil)
		}
		<-d.ahead
		s.windows.add(pack, w)
	case <-ctx.Done():
	}
	var hidden []fetch
	for _, f := range span {
		if data, ok := w.open(f.placed); ok {
			s.take(f.ref, f.flight, data, decode)
		} else {
			hidden = append(hidden, f)
		}
	}
	s.askPeers(ctx, hidden, decode)
}

// askPeers is for blocks of a pack so fresh that the store does not show it yet. Their
// neighbours will be wanted too, so it asks for the whole pack, and only one scan does.
func (s *scan) askPeers(ctx context.Context, hidden []fetch, decode block.Decoder) {
	d := s.blockStore
	if len(hidden) > 0 && d.Peers != nil && ctx.Err() == nil {
		id := hidden[0].pack
		_, _, _ = d.borrowing.Do(id.String(), func() (any, error) {
			if d.pack(id) != nil {
				return nil, nil
			}
			if pack := d.Peers.Ask(ctx, Want{Pack: id}, false); len(pack) > 0 {
				d.PeerReads.Add(1)
				d.Keep(id, pack)
			}
			return nil, nil
		})
	}
	for _, f := range hidden {
		f.block, _ = d.resident(f.ref, decode, false)
		s.land(f.ref, f.flight)
	}
}
