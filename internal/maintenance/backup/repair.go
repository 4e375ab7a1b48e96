package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// ErrMayBeHidden is the refusal to put part of a pack in the place of one that is missing.
var ErrMayBeHidden = errors.New("only part of it is known to be good, and that would replace the whole if the store is only hiding that")

// Repair mends one object from the backups, and reports whether it has written anything. Calls must not overlap.
//
// If the tree has a second copy of the object, that is tried first, and may make a backup needless.
//
// A chunk or a commit has a hash, and is replaced whole. A pack has none, and any other copy of it may
// have rotted too. So only the blocks that the findings blame are replaced, each by bytes that match its hash.
//
// A pack that is missing may only be hidden. So it is written only if all its bytes are known to be right, or with AcceptLoss.
func (c *Copier) Repair(ctx context.Context, key string, findings ...*api.Damage) (bool, error) {
	tree := treeOf(key)
	other, err := c.otherCopy(ctx, key)
	if err != nil {
		return false, err
	}
	id, isPack := tree.ParsePack(key)
	if isPack && id.Kind == block.Nodes && len(findings) > 0 && id.Kind.Intact(other) {
		return c.putMended(ctx, key, other)
	}
	if isPack && id.Kind != block.Commit {
		return c.repairPack(ctx, tree, key, other, findings)
	}
	if other != nil && sound(tree, key, other, nil) {
		return c.putMended(ctx, key, other)
	}
	var failure error
	for _, from := range copiesOf(key) {
		err := c.repairWhole(ctx, tree, key, from)
		switch {
		case err == nil:
			return true, nil
		case errors.Is(err, objstore.ErrUnanswered), errors.Is(err, api.Code_CORRUPT):
			failure = worse(failure, err)
		case !errors.Is(err, objstore.ErrMissing):
			return false, err
		}
	}
	return false, failure
}

// worse returns the one of two failures to read a copy that is to be reported. One that has not been answered for may be good.
func worse(first, second error) error {
	if first == nil || errors.Is(second, objstore.ErrUnanswered) {
		return second
	}
	return first
}

// repairWhole replaces a chunk or a commit by what the backups have under the key from.
func (c *Copier) repairWhole(ctx context.Context, tree block.Layout, key, from string) error {
	object, err := patient(c.from).Head(ctx, from)
	if err != nil {
		return err
	}
	return c.copy(ctx, c.from, tree, item{Key: from, Size: uint64(object.Size)}, key)
}

// otherCopy returns what the tree has under an object's second key, unchecked, or nil.
func (c *Copier) otherCopy(ctx context.Context, key string) ([]byte, error) {
	for _, other := range copiesOf(key) {
		if other == key {
			continue
		}
		data, err := whole(ctx, c.to, other)
		if errors.Is(err, api.Code_CORRUPT) {
			continue // It may just have been mended, so that the store still shows it in two ways.
		}
		if errors.Is(err, objstore.ErrUnanswered) {
			continue // It stays as it is, and the next check says so.
		}
		return data, err
	}
	return nil, nil
}

// intact reports whether a pack of the catalog can stand in for its missing copy. The findings give its size, and each block that a check has sought there.
// That its halves agree proves less, since both may be damaged alike.
func intact(data []byte, findings []*api.Damage) bool {
	for _, d := range findings {
		ref := fsck.BlockOf(d)
		if ref != nil && (d.GetObjectSize() != uint64(len(data)) || blockIn(data, d.GetOffset(), ref) == nil) {
			return false
		}
	}
	return block.HalvesAgree(data)
}

func (c *Copier) repairPack(ctx context.Context, tree block.Layout, key string, other []byte, findings []*api.Damage) (bool, error) {
	if len(findings) == 0 {
		return false, nil
	}
	pack, err := whole(ctx, c.to, key)
	if err != nil {
		return false, err
	}
	if pack == nil && !slices.ContainsFunc(findings, (*api.Damage).GetMissing) {
		return false, api.Errorf(api.Code_UNAVAILABLE, "", "the check found %s, and the store does not show it now", key)
	}
	if pack == nil && intact(other, findings) && (c.AcceptLoss || c.doubts.allowStandIn(key)) {
		return c.putMended(ctx, key, other)
	}
	twin, err := c.twinOf(ctx, key)
	if err != nil {
		return false, err
	}
	var size uint64
	for _, d := range findings {
		size = max(size, d.GetObjectSize())
	}
	// Where the pack has no bytes there is nothing to spoil. It gets those of a copy, or else zeros, until a check blames them.
	mended := make([]byte, max(size, uint64(len(pack))))
	copy(mended, other)
	copy(mended, twin)
	copy(mended, pack)
	copy(mended, block.PackHeader)

	verified := map[uint32]int{} // It has the length of each block that has been put in, by its offset.
	for _, d := range findings {
		ref := fsck.BlockOf(d)
		if ref == nil || uint64(d.GetOffset())+uint64(ref.Length) > uint64(len(mended)) {
			continue
		}
		offsets := []uint32{d.GetOffset()}
		if ref.Pack.Kind == block.Catalog {
			mended = mended[:size] // Readers find the second half by the pack's length.
			offsets = []uint32{ref.Offset, ref.Offset + uint32((size-uint64(len(block.PackHeader)))/2)}
		}
		stored := blockAtAny(offsets, ref, pack, other, twin)
		if stored == nil {
			stored, err = c.findBlock(ctx, tree, ref, offsets)
			if err != nil {
				return false, err
			}
		}
		if stored == nil {
			continue
		}
		for _, offset := range offsets {
			copy(mended[offset:], stored)
			verified[offset] = len(stored)
		}
	}
	if len(verified) == 0 {
		return false, nil
	}
	id, _ := tree.ParsePack(key)
	known := id.Kind.Overhead()
	for _, length := range verified {
		known += length
	}
	if id.Kind == block.Nodes && known == len(mended) { // No block is as short as the checksum, so only that is left.
		return c.putMended(ctx, key, block.Seal(id.Kind, mended[:known-id.Kind.Overhead()+len(block.PackHeader)]))
	}
	if pack == nil && !c.AcceptLoss {
		if err := c.wantExact(ctx, key, mended, verified); err != nil {
			return false, err
		}
	}
	return c.putMended(ctx, key, mended)
}

// twinOf returns what the backups have under the first of a pack's keys that they show, unchecked, or nil.
func (c *Copier) twinOf(ctx context.Context, key string) ([]byte, error) {
	var failure error
	for _, from := range copiesOf(key) {
		twin, err := whole(ctx, c.from, from)
		if twin != nil || err != nil && !errors.Is(err, objstore.ErrUnanswered) {
			return twin, err
		}
		failure = worse(failure, err)
	}
	return nil, failure
}

func (c *Copier) putMended(ctx context.Context, key string, mended []byte) (bool, error) {
	if err := put(ctx, c.to, key, mended); err != nil {
		return false, err
	}
	c.Objects.Add(1)
	c.Bytes.Add(uint64(len(mended)))
	return true, nil
}

// wantExact fails unless a pack consists of verified blocks, or has the hash that it had when it was backed up.
func (c *Copier) wantExact(ctx context.Context, key string, pack []byte, verified map[uint32]int) error {
	known := len(block.PackHeader)
	for _, length := range verified {
		known += length
	}
	if known == len(pack) && bytes.HasPrefix(pack, []byte(block.PackHeader)) {
		return nil
	}
	sum := block.Sum(pack)
	for _, copyKey := range copiesOf(key) {
		want, err := whole(ctx, c.from, sumPrefix+copyKey)
		if err != nil || bytes.Equal(sum[:], want) {
			return err
		}
	}
	return ErrMayBeHidden
}

// whole returns an object as two reads agree on it, or nil if the store does not show it.
func whole(ctx context.Context, store objstore.Store, key string) ([]byte, error) {
	size, shown, err := head(ctx, store, key)
	if err != nil || !shown {
		return nil, err
	}
	var previous []byte
	return read(ctx, store, key, func(data []byte) bool {
		good := uint64(len(data)) == size && bytes.Equal(data, previous)
		previous = data
		return good
	})
}

// blockIn returns the stored form of a block from an offset of a pack, or nil if that does not match its hash.
func blockIn(pack []byte, offset uint32, ref *block.Ref) []byte {
	rest := pack[min(int(offset), len(pack)):]
	if _, err := ref.Open(rest, ref.Offset); err != nil {
		return nil
	}
	return rest[:ref.Length]
}

// blockAtAny is blockIn for several offsets and several copies of a pack.
func blockAtAny(offsets []uint32, ref *block.Ref, packs ...[]byte) []byte {
	for _, pack := range packs {
		for _, offset := range offsets {
			if stored := blockIn(pack, offset, ref); stored != nil {
				return stored
			}
		}
	}
	return nil
}

// opened is a backup in which a repair looks for blocks.
type opened struct {
	*Manifest
	catalog *catalog.Catalog
	failure error // This is why the catalog could not be loaded.
}

// findBlock returns the stored form of a block from any backup that has it, or nil.
// Compaction may have moved it before or after each backup, so each one's own catalog says where it was then.
// A block of the catalog never moves, but is at each of the offsets in each copy of its pack.
func (c *Copier) findBlock(ctx context.Context, tree block.Layout, ref *block.Ref, offsets []uint32) ([]byte, error) {
	if ref.Pack.Kind == block.Catalog {
		return c.findCatalogBlock(ctx, tree, ref, offsets)
	}
	for _, key := range tree.Copies(ref.Pack) {
		stored, err := c.blockAt(ctx, key, ref.Offset, ref)
		if err != nil || stored != nil {
			return stored, err
		}
	}
	if err := c.listBackups(ctx, tree); err != nil {
		return nil, err
	}
	for _, b := range c.backups {
		pack, offset, err := b.locate(ctx, c.from, ref)
		if errors.Is(err, objstore.ErrUnanswered) {
			return nil, err
		}
		if err != nil { // Its catalog cannot say, so the block may be where it was first written.
			pack, offset = ref.Pack, ref.Offset
		}
		for _, key := range tree.Copies(pack) {
			for _, aside := range []bool{false, true} {
				stored, err := c.blockAt(ctx, b.keyOf(item{Key: key, Aside: aside}), offset, ref)
				if err != nil || stored != nil {
					return stored, err
				}
			}
		}
	}
	return nil, nil
}

func (c *Copier) findCatalogBlock(ctx context.Context, tree block.Layout, ref *block.Ref, offsets []uint32) ([]byte, error) {
	if err := c.listBackups(ctx, tree); err != nil {
		return nil, err
	}
	keys := tree.Copies(ref.Pack)
	for _, b := range c.backups {
		for _, key := range tree.Copies(ref.Pack) {
			keys = append(keys, b.keyOf(item{Key: key, Aside: true}))
		}
	}
	for _, key := range keys {
		for _, offset := range offsets {
			stored, err := c.blockAt(ctx, key, offset, ref)
			if err != nil || stored != nil {
				return stored, err
			}
		}
	}
	return nil, nil
}

func (c *Copier) listBackups(ctx context.Context, tree block.Layout) error {
	if c.backups != nil {
		return nil
	}
	all, err := List(ctx, c.from)
	if err != nil && !errors.Is(err, api.Code_CORRUPT) { // The other backups may have the block.
		return err
	}
	for _, m := range slices.Backward(all) {
		if m.Tree == tree {
			c.backups = append(c.backups, &opened{Manifest: m})
		}
	}
	return nil
}

// locate returns where a backup would have a block.
func (b *opened) locate(ctx context.Context, store objstore.Store, ref *block.Ref) (block.PackID, uint32, error) {
	if b.catalog == nil && b.failure == nil {
		b.catalog, b.failure = b.loadCatalog(ctx, store)
	}
	if b.failure != nil {
		return block.PackID{}, 0, b.failure
	}
	return b.catalog.Locate(ref)
}

func (b *opened) loadCatalog(ctx context.Context, store objstore.Store) (*catalog.Catalog, error) {
	log, state, err := b.load(ctx, finished{store, b.Manifest})
	if err != nil {
		return nil, err
	}
	return new(log.Catalog(ctx, state)), nil
}

// finished is the objects of one backup, those that were set aside too. Nobody should wait for one that is missing.
type finished struct {
	objstore.Store
	manifest *Manifest
}

func (s finished) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	if errors.Is(err, objstore.ErrMissing) {
		data, err = s.Store.Get(ctx, s.manifest.keyOf(item{Key: key, Aside: true}), r)
	}
	if errors.Is(err, objstore.ErrMissing) {
		return nil, fmt.Errorf("it is missing: %w", block.ErrMissing)
	}
	return data, err
}

// blockAt returns the stored form of a block from one place in the backups, or nil if no good copy is there.
func (c *Copier) blockAt(ctx context.Context, key string, offset uint32, ref *block.Ref) ([]byte, error) {
	for range retry.MaxDamaged {
		data, err := patient(c.from).Get(ctx, key, objstore.Range{Offset: int64(offset), Length: int64(ref.Length)})
		if errors.Is(err, objstore.ErrMissing) || errors.Is(err, objstore.ErrRange) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		if stored := blockIn(data, 0, ref); stored != nil {
			return stored, nil
		}
	}
	return nil, nil
}
