package mend

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// A patrol's work is fixed, however large the tree is.
// Under each of two prefixes it lists about 1.4 million keys a day, which finds lost and truncated copies,
// and reads a few objects whole. Only fsck reads them all.
const (
	patrolEvery = 10 * time.Minute
	patrolKeys  = 10_000
	patrolReads = 8
	// oldEvery is how often a server looks whether it should begin on the copies of an old tree.
	oldEvery = 15 * time.Second
)

// patrol gives an old tree its second copies, and then goes round and round the bucket.
func (m *Mender) patrol(ctx context.Context) {
	for done := false; !done && retry.Sleep(ctx, oldEvery); {
		var err error
		done, err = m.copyOld(ctx)
		if err != nil && ctx.Err() == nil {
			m.cfg.Logger.Warn("the tree's old objects do not all have second copies yet", "error", err)
		}
	}
	layout := m.cfg.Log.BlockStore.Layout
	// It begins anywhere among the packs, or a server that is often restarted would never come to the last.
	cursors := map[string]string{
		layout.LogPrefix(): "", layout.PackPrefix(): fmt.Sprintf("%s%02x", layout.PackPrefix(), rand.IntN(256)),
	}
	for retry.Sleep(ctx, patrolEvery) {
		if !m.cfg.MayWrite() || !m.cfg.OnDuty(ctx) {
			continue
		}
		for prefix, after := range cursors {
			s, err := m.list(ctx, prefix, after)
			if err != nil {
				continue // The next patrol tries the same keys.
			}
			m.repairAll(ctx, append(s.odd, s.sample...))
			cursors[prefix] = s.last
		}
	}
}

// copyOld reports whether every object from before second copies has one. If not it sees to that, if it is on duty.
func (m *Mender) copyOld(ctx context.Context) (done bool, err error) {
	single, known := m.hasSingles(ctx)
	if !known || !single {
		return known, nil
	}
	if !m.cfg.MayWrite() || !m.cfg.OnDuty(ctx) {
		return false, nil
	}
	m.cfg.Logger.Info("giving the tree's old commits and directories their second copies")
	blocks := m.cfg.Log.BlockStore
	retry.Sleep(ctx, blocks.MissingAfter) // By then the listing has the last that an older release stored.
	failed := 0
	for _, prefix := range []string{blocks.Layout.PackPrefix(), blocks.Layout.LogPrefix()} {
		for after, more := "", true; more; more = after != "" {
			s, err := m.list(ctx, prefix, after)
			if err != nil {
				return false, err
			}
			failed += len(m.repairAll(ctx, s.odd))
			after = s.last
		}
	}
	if failed > 0 {
		return false, fmt.Errorf("%d are left for another try", failed)
	}
	err = m.cfg.Set(ctx, catalog.Settings.Set(catalog.OldCopiedKey, &catalog.Setting{Value: 1}))
	if err != nil {
		return false, err
	}
	m.cfg.Logger.Info("the tree's old commits and directories have their second copies")
	return true, nil
}

// hasSingles reports whether some old objects may lack a second copy, if the catalog can be read.
func (m *Mender) hasSingles(ctx context.Context) (single, known bool) {
	ctx, cancel := context.WithTimeout(ctx, oldEvery)
	defer cancel()
	s, err := m.cfg.Latest(ctx)
	if err != nil {
		return false, false
	}
	single, err = m.cfg.Log.Catalog(ctx, s).MayBeSingle(block.PackID{})
	return single && s.Number > 1, err == nil
}

// stretch is what a part of the listing shows.
type stretch struct {
	odd    []blockstore.Suspect // These lack a copy, or have two of different sizes.
	sample []blockstore.Suspect // These are a few of the others.
	last   string               // The next stretch begins after this key. It is empty at the end of the listing.
}

// list looks at about patrolKeys keys. The copies of an object are neighbours there.
func (m *Mender) list(ctx context.Context, prefix, after string) (s stretch, err error) {
	layout := m.cfg.Log.BlockStore.Layout
	sizes, keys := map[segment.ID][]int64{}, 0
	for listed, err := range m.store().List(ctx, prefix, after) {
		if err != nil {
			return stretch{}, err
		}
		id, isPack := segment.Parse(layout, listed.Key)
		if !isPack {
			id.Count = 1
			id.First, isPack = layout.ParsePack(listed.Key)
		}
		if keys >= patrolKeys && sizes[id] == nil {
			s.last = after
			break
		}
		if isPack && len(layout.Copies(id.First)) > 1 {
			sizes[id] = append(sizes[id], listed.Size)
		}
		keys++
		after = listed.Key
	}
	for id, found := range sizes {
		if len(found) > 1 && found[0] == found[1] {
			s.sample = append(s.sample, blockstore.Suspect{Pack: id.Commit(rand.IntN(id.Count)), Since: time.Now()})
			continue
		}
		for i := range id.Count { // The commits of a segment are mended one by one, under their own keys.
			s.odd = append(s.odd, blockstore.Suspect{Pack: id.Commit(i), Since: time.Now()})
		}
	}
	rand.Shuffle(len(s.sample), func(i, j int) { s.sample[i], s.sample[j] = s.sample[j], s.sample[i] })
	s.sample = s.sample[:min(len(s.sample), patrolReads)]
	return s, nil
}
