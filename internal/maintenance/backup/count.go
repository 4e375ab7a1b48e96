package backup

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/packs"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// roundNodes is how many nodes are counted at a time.
var roundNodes = 2048

// count brings the counts from the base's roots to the new ones, and takes the dead chunks off the list.
// A damaged tree cannot be counted. Its backup keeps all the chunks of the base.
func (t *taking) count(ctx context.Context) error {
	if err := t.index.apply(ctx); err != nil || t.manifest.Damaged > 0 {
		return err
	}
	stale, err := t.index.AddRoots(t.roots)
	if err != nil {
		return err
	}
	err = t.drain(ctx, counts.Born, t.nodeReader(t.from, t.catalog), t.adopt)
	if errors.Is(err, api.Code_CORRUPT) { // The tree has lost it since the walk. That will show when it is copied.
		return nil
	}
	if err != nil {
		return err
	}
	if t.base != nil {
		if err := t.uncount(ctx, stale); err != nil {
			return unlessUnanswered(err)
		}
	}
	t.index.head.Counted = true
	return nil
}

// uncount reads the dead nodes from the base, since the tree may no longer have them.
func (t *taking) uncount(ctx context.Context, stale counts.References) error {
	dead, err := t.index.DropRoots(stale)
	if err != nil {
		return err
	}
	if err := t.index.remove(ctx, t.chunkKeys(dead)); err != nil {
		return err
	}
	return t.drain(ctx, counts.Dying, t.nodeReader(t.base.store, t.base.catalog), t.release)
}

func (t *taking) nodeReader(store objstore.Store, b catalog.Catalog) *packs.NodeReader {
	read := stored.Reader{Store: patient(store)}.Read
	return &packs.NodeReader{Fetch: func(ctx context.Context, id block.PackID, try int) (*packs.Source, error) {
		return packs.Fetch(ctx, read, t.manifest.Tree, b, id, try)
	}}
}

// drain empties a queue.
func (t *taking) drain(
	ctx context.Context, q counts.Queue, reader *packs.NodeReader, take func(context.Context, []counts.Node) error,
) error {
	for {
		queued, err := t.index.Queued(q, roundNodes)
		if err != nil || len(queued) == 0 {
			return err
		}
		nodes, err := reader.Read(ctx, queued)
		if err != nil {
			return err
		}
		if err := take(ctx, nodes); err != nil {
			return err
		}
		if err := t.index.saveIfLarge(ctx); err != nil {
			return err
		}
	}
}

func (t *taking) adopt(ctx context.Context, nodes []counts.Node) error {
	var chunks counts.References
	for _, n := range nodes {
		t.index.head.Imported.References += n.Imports
		t.index.head.Imported.Bytes += n.ImportedBytes
		for _, ref := range n.References {
			if counts.IsChunk(&ref) {
				chunks = append(chunks, ref)
			}
		}
	}
	for some := range slices.Chunk(chunks, notesAtOnce) {
		if err := t.copyUnlisted(ctx, some); err != nil {
			return err
		}
	}
	return t.index.Adopt(nodes)
}

// copyUnlisted makes sure that the backup has every chunk that it counts, since the next will not look beneath a
// counted node. The walk passes over an item that a node of the trash still holds after it has expired.
func (t *taking) copyUnlisted(ctx context.Context, chunks counts.References) error {
	keys := t.chunkKeys(chunks)
	if err := t.index.PrefetchNotes(keys); err != nil {
		return err
	}
	var unlisted []fsck.Object
	for i, key := range keys {
		value, err := t.index.Note(key)
		if err != nil {
			return err
		}
		if value == "" {
			unlisted = append(unlisted, fsck.Object{Key: key, Size: uint64(chunks[i].Length)})
		}
	}
	g, copying := errgroup.WithContext(ctx)
	g.SetLimit(parallelCopies)
	for _, chunk := range unlisted {
		g.Go(func() error { return t.Visit(copying, chunk) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return t.index.apply(ctx)
}

func (t *taking) release(ctx context.Context, nodes []counts.Node) error {
	for _, n := range nodes {
		t.index.head.Imported.References -= n.Imports
		t.index.head.Imported.Bytes -= n.ImportedBytes
	}
	dead, err := t.index.Release(nodes)
	if err != nil {
		return err
	}
	return t.index.remove(ctx, t.chunkKeys(dead))
}

func (t *taking) chunkKeys(chunks counts.References) []string {
	keys := make([]string, len(chunks))
	for i, chunk := range chunks {
		keys[i] = t.manifest.Tree.Chunk(counts.LeaseOf(chunk.Pack), chunk.Hash)
	}
	return keys
}
