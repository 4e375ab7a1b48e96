package mend

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

var errMayNotWrite = errors.New("the bucket is full, or the tree awaits 'coppice upgrade'")

// object is a commit or a pack that the tree keeps, and what is known of its bytes.
type object struct {
	id     block.PackID
	size   uint64               // It is 0 for a commit.
	old    bool                 // It may have no checksum.
	blocks map[block.Ref]uint32 // These are some of its blocks, and where they lie now.
	keys   []string
	copies [][]byte // This is what the store has under each key, or nil if that is lost.
}

// repair reads both copies of a suspect, and mends each from the other.
func (m *Mender) repair(ctx context.Context, suspect blockstore.Suspect) error {
	if !m.cfg.MayWrite() {
		return errMayNotWrite
	}
	o, err := m.describe(ctx, suspect)
	if o == nil {
		return err
	}
	if err := m.read(ctx, o, suspect.Since); err != nil {
		return err
	}
	var source []byte
	if i := slices.IndexFunc(o.copies, o.intact); i >= 0 {
		source = o.copies[i]
	} else if remembered := m.cfg.Log.BlockStore.Remembered(ctx, o.id); o.intact(remembered) {
		source = remembered
	}
	if source == nil && o.id.Kind == block.Commit {
		kept, err := m.describe(ctx, suspect)
		if kept != nil {
			m.cfg.Log.BlockStore.NoteDamage(&block.Ref{Pack: o.id}, false)
		}
		return err
	}
	for i, key := range o.keys {
		mended := source
		if mended == nil {
			mended = o.piece(o.copies[i], o.copies[1-i])
		}
		if bytes.Equal(mended, o.copies[i]) {
			continue
		}
		if kept, err := m.describe(ctx, suspect); kept == nil { // A copy may be missing because it has been collected.
			return err
		}
		if err := m.store().Put(ctx, key, mended); err != nil {
			return err
		}
		m.Written.Add(1)
		m.cfg.Log.BlockStore.ForgetDamage(suspect.Blocks)
		if !o.old || o.copies[i] != nil || i == 0 {
			m.cfg.Logger.Warn("repaired a copy that the store had lost or damaged", "key", key)
		}
	}
	return nil
}

func (m *Mender) store() objstore.Store {
	return objstore.Limit(m.cfg.Log.BlockStore.Bulk, 2*stored.DefaultDelay)
}

// describe returns nil if the tree does not keep a suspect, or that has only one key.
func (m *Mender) describe(ctx context.Context, suspect blockstore.Suspect) (*object, error) {
	o := &object{id: suspect.Pack, keys: m.cfg.Log.BlockStore.Layout.Copies(suspect.Pack)}
	ctx, cancel := context.WithTimeout(ctx, stored.DefaultDelay)
	defer cancel()
	s, err := m.cfg.Latest(ctx)
	if err != nil || len(o.keys) == 1 {
		return nil, err
	}
	b := m.cfg.Log.Catalog(ctx, s)
	o.old, err = b.PredatesCopies(o.id)
	if err != nil {
		return nil, err
	}
	if o.id.Kind == block.Commit {
		kept, err := fsck.Replayed(b, o.id)
		if err != nil || !kept || o.id.Number > s.Number {
			return nil, err
		}
		return o, nil
	}
	row, err := catalog.Packs.Get(b, o.id.String())
	if err != nil || row.Value == nil {
		return nil, err
	}
	o.size, o.blocks = row.Value.GetSize(), map[block.Ref]uint32{}
	for _, ref := range suspect.Blocks {
		if pack, offset, err := b.Locate(&ref); err == nil && pack == o.id {
			o.blocks[ref] = offset
		}
	}
	return o, nil
}

// read sets the copies of an object that had been stored by a time.
func (m *Mender) read(ctx context.Context, o *object, since time.Time) error {
	reader := stored.Reader{Store: m.store(), Delay: m.cfg.Log.BlockStore.MissingAfter, Since: since}
	for _, key := range o.keys {
		twice := stored.Twice(key)
		data, err := reader.Read(ctx, stored.Object{Keys: []string{key}, Check: func(data []byte) error {
			retry.Sleep(ctx, m.pace.ReserveN(time.Now(), min(len(data), block.PackSize)).Delay())
			if o.intact(data) {
				return nil
			}
			return twice(data)
		}})
		if err != nil && stored.VerdictOf(err) != stored.Lost {
			return err
		}
		o.copies = append(o.copies, data)
	}
	return nil
}

// intact reports whether data is known to be the whole object.
func (o *object) intact(data []byte) bool {
	if o.id.Kind == block.Commit {
		_, err := commitlog.OpenCommit(commitlog.IDOf(o.id), data)
		return err == nil
	}
	for ref, offset := range o.blocks {
		if !holds(data, &ref, offset) {
			return false
		}
	}
	return uint64(len(data)) == o.size && o.id.Kind.Intact(data)
}

// piece returns one copy with what it can gain from the other, when neither is known to be whole.
func (o *object) piece(own, other []byte) []byte {
	mended := slices.Clone(own)
	if o.old && uint64(len(other)) == o.size && len(own) < len(other) {
		mended = append(mended, other[len(own):]...) // Nothing can vouch for these bytes, but they replace none.
	}
	for ref, offset := range o.blocks {
		if holds(other, &ref, offset) && int(offset+ref.Length) <= len(mended) {
			copy(mended[offset:], other[offset:][:ref.Length])
		}
	}
	return mended
}

// holds reports whether a pack has a block at an offset.
func holds(pack []byte, ref *block.Ref, offset uint32) bool {
	_, err := ref.Open(pack[min(int(offset), len(pack)):], ref.Offset)
	return err == nil
}
