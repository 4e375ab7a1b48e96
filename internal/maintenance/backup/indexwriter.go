package backup

import (
	"context"
	"errors"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// maxUnsaved bounds the nodes of an index that wait in memory to be stored.
var maxUnsaved = 4096

// indexWriter makes the index of one backup, and keeps the totals in its manifest.
type indexWriter struct {
	*index
	store    objstore.Store
	manifest *Manifest
	next     block.PackID

	turn    chan struct{} // It guards add, which may wait for the store.
	pending []counts.Note
}

func newIndexWriter(src *indexSource, from indexHead, m *Manifest) (*indexWriter, error) {
	x, err := src.at(from)
	if err != nil {
		return nil, err
	}
	first := block.PackID{Number: max(m.Version, x.Row.GetWritten()+1), Nonce: commitlog.Nonce(), Kind: block.Counts}
	return &indexWriter{index: x, store: src.store, manifest: m, next: first, turn: make(chan struct{}, 1)}, nil
}

// add lists an object, at the latest in the next call of apply. It is the only method that may be called side by side.
func (w *indexWriter) add(ctx context.Context, it item) error {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	w.pending = append(w.pending, it.note())
	if len(w.pending) < notesAtOnce {
		return nil
	}
	return w.apply(ctx)
}

// remove takes objects off the list.
func (w *indexWriter) remove(ctx context.Context, keys []string) error {
	for _, key := range keys {
		w.pending = append(w.pending, counts.Note{Key: key})
	}
	return w.apply(ctx)
}

// apply makes the pending changes.
func (w *indexWriter) apply(ctx context.Context) error {
	for len(w.pending) > 0 {
		notes := w.pending[:min(len(w.pending), notesAtOnce)]
		w.pending = w.pending[len(notes):]
		keys := make([]string, len(notes))
		for i, n := range notes {
			keys[i] = n.Key
		}
		if err := w.PrefetchNotes(keys); err != nil {
			return err
		}
		for _, n := range notes {
			if err := w.set(n); err != nil {
				return err
			}
		}
		if err := w.saveIfLarge(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w *indexWriter) set(n counts.Note) error {
	former, err := w.SetNote(n)
	if err != nil {
		return err
	}
	m := w.manifest
	var chunks uint64
	if strings.HasPrefix(n.Key, m.Tree.DataPrefix()) {
		chunks = 1
	}
	if former != "" {
		m.Objects--
		m.Bytes -= itemOf(counts.Note{Value: former}).Size
		w.head.Chunks -= chunks
	}
	if n.Value != "" {
		m.Objects++
		m.Added++
		m.Bytes += itemOf(n).Size
		w.head.Chunks += chunks
	}
	return nil
}

func (w *indexWriter) saveIfLarge(ctx context.Context) error {
	if w.Unsaved() <= maxUnsaved {
		return nil
	}
	return w.save(ctx)
}

// save stores the nodes that have changed.
func (w *indexWriter) save(ctx context.Context) error {
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(8)
	out := block.NewWriter(w.next, func(id block.PackID, pack []byte) {
		w.next.Part = id.Part + 1
		for _, key := range indexKeys(id) {
			puts.Go(func() error { return put(ctx, w.store, key, pack) })
		}
	})
	err := w.Write(out, w.next.Number)
	out.Flush()
	w.Row.Written = w.next.Number
	return errors.Join(err, puts.Wait())
}

// finish stores the rest of the index, and then its head.
func (w *indexWriter) finish(ctx context.Context) (err error) {
	if err := w.save(ctx); err != nil {
		return err
	}
	w.head.Table, err = proto.Marshal(w.Row)
	if err != nil {
		return err
	}
	w.manifest.Indexed, w.manifest.Lists = true, 1
	return putJSON(ctx, w.store, w.manifest.listKey(0), w.head)
}
