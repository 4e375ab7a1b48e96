package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"path"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Files reads one version straight from the place of the backups. It needs no server, and reads only what is asked for.
type Files struct {
	Version uint64

	manifest *Manifest
	store    objstore.Store
	reader   namespace.Reader
	scope    catalog.Scope
	root     *namespace.Entry
	memory   *semaphore.Weighted
}

// Files opens the version of a backup that has a name or, if that is empty, its newest.
func (m *Manifest) Files(ctx context.Context, store objstore.Store, name string) (*Files, error) {
	log, state, err := m.load(ctx, finished{store, m})
	if err != nil {
		return nil, err
	}
	f := &Files{
		Version: m.Version, manifest: m, store: store, root: state.Root, memory: semaphore.NewWeighted(bytesInFlight),
		reader: namespace.NewReader(log.BlockStore.Scan(ctx, fsck.DefaultTimeout)),
	}
	if name == "" {
		return f, nil
	}
	row, err := catalog.Names.Get(log.Catalog(ctx, state), name)
	if row.Value == nil {
		unknown := api.Errorf(api.Code_NOT_FOUND, "", "backup %s has no version named %q", m.ID, name)
		return nil, cmp.Or[error](err, unknown)
	}
	named, err := log.Open(ctx, state, row.Value.GetVersion(), nil, "/")
	if err != nil {
		return nil, err
	}
	f.Version, f.root = named.Number, named.Root
	f.scope = catalog.ScopeOf(row.Value.GetPath())
	return f, nil
}

// Lookup returns the entry at a valid path.
func (f *Files) Lookup(path string) (*namespace.Entry, error) {
	if err := f.scope.Check(path); err != nil {
		return nil, err
	}
	found, err := f.reader.Lookup(f.root, path)
	return found.Entry, err
}

// Above yields the directories above a valid path.
func (f *Files) Above(at string) iter.Seq2[*namespace.Entry, error] {
	return func(yield func(*namespace.Entry, error) bool) {
		for dir := at; dir != "/"; {
			dir = path.Dir(dir)
			found, err := f.reader.Lookup(f.root, dir)
			if !yield(found.Entry, err) {
				return
			}
		}
	}
}

// List yields the entries of a directory. If it meets damage it yields that error, and goes on with all that is sound.
func (f *Files) List(dir *namespace.Entry) iter.Seq2[namespace.Named, error] {
	return func(yield func(namespace.Named, error) bool) {
		var rest namespace.Listing
		var damaged bool
		for child, err := range f.reader.List(dir, namespace.Listing{}) {
			if !yield(child, err) {
				return
			}
			rest.After = cmp.Or(child.Name, rest.After)
			damaged = block.Unreadable(err)
		}
		if !damaged {
			return
		}
		salvaged, err := namespace.NewReader(lostIfMissing{f.reader.Source}).Salvage(dir, nil)
		if err != nil {
			yield(namespace.Named{}, err)
			return
		}
		f.reader.List(salvaged.Entry, rest)(yield)
	}
}

// lostIfMissing takes a missing block for a damaged one, since nothing more comes into a finished backup.
type lostIfMissing struct{ block.Source }

func (s lostIfMissing) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	value, err := s.Source.Load(ref, decode)
	if errors.Is(err, block.ErrMissing) {
		return nil, ref.Corrupt(err)
	}
	return value, err
}

// Copy writes the bytes of a file, but for its holes. Each has been checked against its hash.
func (f *Files) Copy(ctx context.Context, out io.WriterAt, file *namespace.Entry) error {
	if file.Size == 0 {
		return nil
	}
	content, err := f.reader.Content(file)
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(16)
	var end uint64
	for x, err := range f.reader.ExtentReader().Range(content, 0, content.Size) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(g.Wait(), err)
		}
		at := io.NewOffsetWriter(out, int64(end))
		end += x.Size
		g.Go(func() error { return f.copyExtent(ctx, at, x) })
	}
	return g.Wait()
}

// ErrImported is the error for a file that refers to an object outside the tree.
var ErrImported = errors.New("it refers to an object outside the tree, which no backup has")

func (f *Files) copyExtent(ctx context.Context, out io.Writer, x extent.Extent) error {
	switch x.Kind {
	case extent.Hole:
		return nil
	case extent.Foreign:
		return ErrImported
	case extent.Inline:
		_, err := io.WriteString(out, x.Data)
		return err
	}
	weight := int64(min(x.Chunk.ObjectSize(), bytesInFlight))
	if err := f.memory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer f.memory.Release(weight)
	key := f.manifest.Tree.Chunk(x.Chunk.Lease, x.Chunk.Hash)
	data, err := read(ctx, f.store, key, func(data []byte) bool {
		return uint64(len(data)) == x.Chunk.ObjectSize() && sound(f.manifest.Tree, key, data, nil)
	})
	if err != nil {
		return err
	}
	_, err = out.Write(data[x.Offset:][:x.Size])
	return err
}
