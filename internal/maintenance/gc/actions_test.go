package gc

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func (w *world) try(ops ...*api.Op) (uint64, error) {
	return w.submit(w.ctx, &commit.Request{}, ops...)
}

func (w *world) do(ops ...*api.Op) uint64 {
	w.t.Helper()
	version, err := w.try(ops...)
	w.must(err)
	return version
}

func (w *world) noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(w.rand.Uint32())
	}
	return data
}

func mkdir(path string) *api.Op {
	return &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Parents: true}}}
}

func (w *world) put(path string) *api.Op {
	return &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Replace: true, SkipTrash: true, Content: &api.Put_Data{Data: w.noise(300)}}}}
}

func remove(path string) *api.Op {
	return &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: path, Recursive: true, Force: true}}}
}

func name(name string, version uint64) *api.Op {
	return &api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: name, Version: version}}}
}

func release(name string) *api.Op {
	return &api.Op{Op: &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: name}}}
}

// fill makes directories of so many small files each, and returns the last version.
func (w *world) fill(files int, dirs ...string) (version uint64) {
	var ops []*api.Op
	for _, dir := range dirs {
		ops = append(ops, mkdir(dir))
		for i := range files {
			ops = append(ops, w.put(fmt.Sprintf("%s/%d", dir, i)))
		}
	}
	return w.do(ops...)
}

// destroy removes a directory, and empties the trash.
func (w *world) destroy(path string) {
	id := catalog.ChangeKey(w.do(remove(path)), 0)
	w.do(&api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: id}}})
}

// trashed yields all that is in the trash now.
func (w *world) trashed() iter.Seq2[trash.Item, error] {
	return w.log.TrashReader(w.ctx).Scan(w.latest().Trash, trash.Range{To: trash.Newest})
}

func (w *world) lease(take *api.TakeLease) *api.Lease {
	take.Nonce = commitlog.Nonce()
	return &api.Lease{Version: w.do(&api.Op{Op: &api.Op_TakeLease{TakeLease: take}}), Nonce: take.GetNonce()}
}

// upload stores one chunk under a new write lease, and returns the chunk's key and the write that would make it a file.
func (w *world) upload(path string, lifetime time.Duration) (string, *api.Op) {
	writeLease, data := w.lease(&api.TakeLease{Seconds: uint32(lifetime.Seconds())}), w.noise(5000)
	hash := block.Sum(data)
	key := w.log.BlockStore.Layout.Chunk(namespace.WriteLeaseOf(writeLease), hash)
	w.must(w.store.Put(w.ctx, key, data))
	u := &api.Upload{WriteLease: writeLease, Chunks: []*api.Chunk{{Sha256: hash[:], Size: uint64(len(data))}}}
	return key, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Replace: true, SkipTrash: true, Content: &api.Put_Upload{Upload: u}}}}
}

// external prepares an external subtree as a server would, and returns the means to commit op with it later.
func (w *world) external(op *api.Op, entry *namespace.Entry, from *commitlog.Version) func() error {
	g := w.prepare(op.GetCopy().GetFrom(), entry, from)
	return func() error {
		_, err := w.submit(w.ctx, &commit.Request{Externals: []*commit.ExternalSubtree{g}}, op)
		return err
	}
}

func (w *world) prepare(path string, entry *namespace.Entry, from *commitlog.Version) *commit.ExternalSubtree {
	g := &commit.ExternalSubtree{Path: path, Version: from.Number, Base: from.Base, WriteLease: w.lease(&api.TakeLease{Seconds: 3600})}
	packer := w.log.NewPacker(w.ctx, namespace.WriteLeaseOf(g.GetWriteLease()))
	var err error
	g.Entry, err = packer.Append(nil, entry)
	packer.Flush()
	w.must(errors.Join(err, packer.Wait()))
	for _, pack := range packer.Packs {
		g.Packs = append(g.Packs, &commit.ExternalPack{Id: pack.ID.String(), Size: pack.Size})
	}
	return g
}

func (w *world) restore(version uint64, from, to string) func() error {
	at := &api.At{Which: &api.At_Number{Number: version}}
	v, err := w.replica.Resolve(w.ctx, at)
	w.must(err)
	found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(v.Root, from)
	w.must(err)
	return w.external(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: from, To: to, At: at, Replace: true, Force: true}}}, found.Entry, v)
}

// contents is every path of a tree, with a hash of its bytes.
type contents map[string]block.Hash

// read reads every byte beneath an entry, chunks too if deep.
func (w *world) read(src block.Source, root *namespace.Entry, deep bool) (contents, error) {
	r, all := namespace.NewReader(src), contents{}
	var visit func(path string, e *namespace.Entry) error
	visit = func(path string, e *namespace.Entry) error {
		if e.IsDir() {
			all[path+"/"] = block.Hash{}
			children := r.Seek(e.Children, "")
			for name, child, ok := children.Next(); ok; name, child, ok = children.Next() {
				if err := visit(path+"/"+name, child); err != nil {
					return err
				}
			}
			return children.Err()
		}
		data, err := r.Data(e)
		all[path] = block.Sum([]byte(data))
		if err == nil && deep {
			err = w.findChunks(r, e)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	}
	return all, visit("", root)
}

// findChunks fails unless the store has every chunk of a file.
func (w *world) findChunks(r namespace.Reader, file *namespace.Entry) error {
	for x, err := range r.ExtentReader().Range(file.Extents(), 0, file.Size) {
		if x.Chunk != nil {
			key := w.log.BlockStore.Layout.Chunk(x.Chunk.Lease, x.Chunk.Hash)
			w.found.Store(key, true)
			_, err = w.store.Head(w.ctx, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// neededChunks returns the keys of the chunks in the newest version, the trash, and each version that is replayed on the way to a held one.
func (w *world) neededChunks() map[string]bool {
	w.found.Clear()
	s, src := w.latest(), w.log.BlockStore.Source(w.ctx)
	b := w.log.Catalog(w.ctx, s)
	roots := []*namespace.Entry{s.Root}
	for item, err := range w.trashed() {
		w.must(err)
		roots = append(roots, item.Entry)
	}
	for hold, err := range catalog.Holds.Scan(b, "") {
		w.must(err)
		var near *commitlog.Version
		last := catalog.Number(hold.Key)
		held, err := w.log.Open(w.ctx, s, last, nil, "/")
		w.must(err)
		for version := held.Base; version < last; version++ {
			if written, _ := catalog.NamedTrees.Has(b, catalog.Ascending(last)); written {
				break
			}
			near, err = w.log.Open(w.ctx, s, version, near, "/")
			w.must(err)
			roots = append(roots, near.Root)
		}
		roots = append(roots, held.Root)
	}
	for _, root := range roots {
		_, err := w.read(src, root, true)
		w.must(err)
	}
	needed := map[string]bool{}
	for key := range w.found.Range {
		needed[fmt.Sprint(key)] = true
	}
	return needed
}

// snapshot is what a version held when it was the newest.
type snapshot struct {
	version uint64
	contents
}

func (w *world) snapshot() snapshot {
	s := w.latest()
	all, err := w.read(w.log.BlockStore.Source(w.ctx), s.Root, false)
	w.must(err)
	return snapshot{s.Number, all}
}

// readsBack checks versions, and all the trash, through a server that starts
// with nothing, once the store has stopped showing what was deleted.
func (w *world) readsBack(snapshots ...snapshot) {
	w.t.Helper()
	time.Sleep(storeLag)
	ctx, cancel := context.WithTimeout(w.ctx, time.Hour)
	defer cancel()
	log := w.newLog(nil)
	s, err := log.StateAt(ctx, nil, w.root.Root().Head)
	w.must(err)
	for _, want := range snapshots {
		v, err := log.Open(ctx, s, want.version, nil, "/")
		var got contents
		if err == nil {
			got, err = w.read(log.BlockStore.Source(ctx), v.Root, true)
		}
		if err != nil || !maps.Equal(got, want.contents) {
			w.t.Fatalf("version %d reads back %d paths of %d: %v", want.version, len(got), len(want.contents), err)
		}
	}
	for item, err := range log.TrashReader(ctx).Scan(s.Trash, trash.Range{To: trash.Newest}) {
		w.must(err)
		_, err = w.read(log.BlockStore.Source(ctx), item.Entry, true)
		w.must(err)
	}
}

func (w *world) stored(key string) bool {
	time.Sleep(storeLag)
	_, err := w.store.Head(w.ctx, key)
	return !errors.Is(err, objstore.ErrMissing)
}

// leaksNothing collects until time has nothing more to do, and then requires
// that the bucket's packs are exactly those that the catalog names, and its chunks those that kept versions need.
func (w *world) leaksNothing() {
	w.t.Helper()
	time.Sleep(time.Hour)  // a refused external subtree leaves its write lease live, and its packs are no leak until that ends
	var countsSince uint64 // A collection frees the packs of counts that the one before has replaced.
	for range 2 {
		time.Sleep(2 * time.Minute)
		countsSince = w.counts().GetSince()
		w.collect(Request{})
	}
	time.Sleep(2 * time.Minute)
	b, layout, named := w.log.Catalog(w.ctx, w.latest()), w.log.BlockStore.Layout, map[string]bool{}
	for row, err := range catalog.Packs.Scan(b, "") {
		id, err := packOf(row.Key, err)
		w.must(err)
		for _, key := range layout.Copies(id) {
			named[key] = true
		}
	}
	for row, err := range catalog.Forwards.Scan(b, "") {
		w.must(err)
		if id, _ := catalog.Target(row); !named[layout.Pack(id)] {
			w.t.Errorf("pack %s is forwarded to %s, which the catalog does not have", row.Key, id)
		}
	}
	for o, err := range w.store.List(w.ctx, layout.PackPrefix(), "") {
		w.must(err)
		if id, _ := layout.ParsePack(o.Key); !named[o.Key] && (id.Kind != block.Counts || id.Number < countsSince) {
			w.t.Errorf("%s is left behind", o.Key)
		}
		delete(named, o.Key)
	}
	for key := range named {
		w.t.Errorf("%s is in the catalog and not in the store", key)
	}
	needed := w.neededChunks()
	for o, err := range w.store.List(w.ctx, layout.DataPrefix(), "") {
		w.must(err)
		if !needed[o.Key] {
			w.t.Errorf("%s is left behind", o.Key)
		}
		delete(needed, o.Key)
	}
	for key := range needed {
		w.t.Errorf("%s is needed and not in the store", key)
	}
}
