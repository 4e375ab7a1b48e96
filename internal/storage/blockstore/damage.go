package blockstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// maxDamage bounds the damaged blocks that a Store remembers. Fsck finds them all.
	maxDamage = 16
	// damageMemory is how long a damaged block is reported after it was last read.
	damageMemory = time.Hour
)

// Damage is a block whose bytes in the store do not match its hash.
type Damage struct {
	Ref    block.Ref
	Spared bool // Its spare copy is good, so no request fails.
	seen   time.Time
}

// damageLog is the damaged blocks that reads have met lately.
type damageLog struct {
	mu     sync.Mutex
	blocks map[block.Ref]Damage
}

func (l *damageLog) note(ref *block.Ref, spared bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.blocks == nil {
		l.blocks = map[block.Ref]Damage{}
	}
	l.blocks[*ref] = Damage{*ref, spared, time.Now()}
	if len(l.blocks) > maxDamage {
		oldest := slices.MinFunc(slices.Collect(maps.Values(l.blocks)), func(a, b Damage) int { return a.seen.Compare(b.seen) })
		delete(l.blocks, oldest.Ref)
	}
}

func (l *damageLog) forget(ref *block.Ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.blocks, *ref)
}

// Damage returns the blocks that reads have lately found damaged in the store, and have not found mended since.
func (d *Store) Damage() []Damage {
	l := &d.damage
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.blocks, func(_ block.Ref, b Damage) bool { return time.Since(b.seen) > damageMemory })
	return slices.SortedFunc(maps.Values(l.blocks), func(a, b Damage) int { return cmp.Compare(a.Ref.String(), b.Ref.String()) })
}

// NoteDamage adds a block that somebody else has found damaged or missing in the store.
func (d *Store) NoteDamage(ref *block.Ref, spared bool) { d.damage.note(ref, spared) }

// ForgetDamageBefore drops the blocks that have not been found damaged since a time.
func (d *Store) ForgetDamageBefore(t time.Time) {
	l := &d.damage
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.blocks, func(_ block.Ref, b Damage) bool { return b.seen.Before(t) })
}

// Rescue returns a block, checked, from anywhere but the store: from memory, the disk or another server.
func (d *Store) Rescue(ctx context.Context, ref *block.Ref) (data string, ok bool) {
	want := Want{ref.Pack, ref}
	if offered := d.Offer(want); block.Sum(offered) == ref.Hash {
		return string(offered), true
	}
	if p, err := d.locate(ctx, ref); err == nil {
		if data, ok := d.readNearby(p); ok {
			return data, true
		}
	}
	if d.Peers == nil {
		return "", false
	}
	offered := d.Peers.Ask(ctx, want, true)
	return string(offered), block.Sum(offered) == ref.Hash
}

// fetchDamaged is for a block that the store has only given damaged.
// It notes that, and returns another copy if there is a good one.
func (d *Store) fetchDamaged(ctx context.Context, ref *block.Ref, damage error) (data string, err error) {
	if len(d.Layout.Copies(ref.Pack)) == 1 {
		d.damage.note(ref, false)
		return "", damage
	}
	pack := ref.Pack
	err = d.search(ctx, Want{ref.Pack, ref}, false, func([]byte) bool { return false }, func() (err error) {
		if ref.Pack.Kind == block.Catalog {
			data, err = d.readEitherHalf(ctx, ref)
			return err
		}
		p, err := d.locate(ctx, ref)
		if err != nil {
			return err
		}
		pack = p.pack
		data, err = d.readEitherCopy(ctx, p, damage)
		return err
	})
	if err == nil || errors.Is(err, api.Code_CORRUPT) {
		d.damage.note(ref, err == nil)
	}
	if err == nil {
		d.Suspect(pack, ref)
	}
	return data, err
}

// readEitherHalf reads a block of the catalog. Only the pack's length says where its second half is,
// so all of it is read.
func (d *Store) readEitherHalf(ctx context.Context, ref *block.Ref) (data string, err error) {
	err = d.anyCopy(ctx, ref.Pack, objstore.Range{}, nil, func(pack []byte) (err error) {
		data, err = ref.Open(pack, 0)
		if err != nil {
			data, err = ref.OpenSpare(pack)
		}
		return err
	})
	return data, err
}

// readEitherCopy returns a node from a copy that has it whole. If none does, nor may yet, it returns damage.
func (d *Store) readEitherCopy(ctx context.Context, p placed, damage error) (string, error) {
	for _, key := range slices.Backward(d.Layout.Copies(p.pack)) {
		bytes, err := d.getCopy(ctx, p.pack, key, objstore.Range{Offset: int64(p.offset), Length: int64(p.ref.Length)})
		switch {
		case err == nil:
			if data, err := p.ref.Open(bytes, p.ref.Offset); err == nil {
				return data, nil
			}
		case errors.Is(err, objstore.ErrRange), errors.Is(err, block.ErrMissing):
		case !errors.Is(err, objstore.ErrMissing) || d.mayYetShow(ctx, p.pack):
			damage = err
		}
	}
	return "", damage
}

// mayYetShow reports whether it is worth waiting for the missing copy of a pack whose other one is damaged.
func (d *Store) mayYetShow(ctx context.Context, pack block.PackID) bool {
	if single, _ := d.catalog(ctx).MayBeSingle(pack); single {
		return false
	}
	first, known := d.awaited.get(pack)
	if !known {
		d.awaited.put(pack, time.Now(), 1)
	}
	return !known || time.Since(first) < d.MissingAfter
}

// ForgetDamage drops blocks that have been repaired.
func (d *Store) ForgetDamage(refs []block.Ref) {
	for _, ref := range refs {
		d.damage.forget(&ref)
	}
}
