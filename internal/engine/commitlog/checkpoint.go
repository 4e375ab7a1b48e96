package commitlog

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// Checkpoint is the tree, the trash, the catalog and the reply cache as of one commit, in blocks.
type Checkpoint struct {
	Number     uint64
	TimeMs     int64
	Root       *namespace.Entry
	Trash      trash.Stored
	Catalog    *block.Ref
	ReplyCache *block.Ref
	Packs      []Pack // those that it wrote

	// The catalog's packs cannot be compacted, so now and then a checkpoint writes the
	// catalog out whole, and no older pack of it is needed from then on.
	CatalogSince uint64 // the last checkpoint that did so
	CatalogWhole uint64 // the bytes that it wrote
	CatalogMore  uint64 // the bytes of catalog blocks written since
}

// Pack is a pack and its size.
type Pack struct {
	ID   block.PackID
	Size uint64
}

func genesis() *Checkpoint { return &Checkpoint{Number: 1, Root: namespace.NewRoot(), CatalogSince: 1} }

func (cp *Checkpoint) append(b []byte) []byte {
	b = cp.Root.Append(codec.AppendFixed(codec.AppendUint(b, cp.Number), uint64(cp.TimeMs)))
	b = cp.Trash.Append(b)
	for _, ref := range []*block.Ref{cp.Catalog, cp.ReplyCache} {
		if ref == nil {
			b = append(b, 0)
		} else {
			b = ref.Append(append(b, 1))
		}
	}
	b = codec.AppendUint(b, uint64(len(cp.Packs)))
	for _, p := range cp.Packs {
		b = codec.AppendUint(p.ID.Append(b), p.Size)
	}
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, cp.CatalogSince), cp.CatalogWhole), cp.CatalogMore)
}

func decodeCheckpoint(in *codec.Reader) *Checkpoint {
	cp := &Checkpoint{Number: in.Uint(), TimeMs: int64(in.Fixed()), Root: new(namespace.Entry)}
	if cp.Root.Decode(in); !cp.Root.IsDir() {
		in.Fail()
	}
	cp.Trash = trash.DecodeStored(in)
	for _, ref := range []**block.Ref{&cp.Catalog, &cp.ReplyCache} {
		if in.Byte() != 0 {
			*ref = new(block.Ref)
			(*ref).Decode(in)
		}
	}
	cp.Packs = make([]Pack, in.Count(12))
	for i := range cp.Packs {
		cp.Packs[i] = Pack{block.DecodePackID(in), in.Uint()}
	}
	cp.CatalogSince, cp.CatalogWhole, cp.CatalogMore = in.Uint(), in.Uint(), in.Uint()
	return cp
}

// CheckpointAt returns the newest checkpoint at or before a version, or nil if the catalog has none.
func CheckpointAt(b catalog.Catalog, version uint64) (*Checkpoint, error) {
	row, err := catalog.Checkpoints.First(b, catalog.Descending(version))
	if err != nil || row.Value == nil {
		return nil, err
	}
	return DecodeCheckpoint(row.Value)
}

// DecodeCheckpoint reads a row of catalog.Checkpoints.
func DecodeCheckpoint(row *catalog.Checkpoint) (*Checkpoint, error) {
	in := codec.NewReader(codec.Freeze(row.GetRecord()))
	cp := decodeCheckpoint(in)
	if err := in.Close(); err != nil {
		return nil, api.Errorf(api.Code_CORRUPT, "", "a checkpoint in the catalog: %v", err)
	}
	return cp, nil
}

// rows returns the catalog rows that record cp. They cannot be in the catalog that cp wrote, so
// every server derives them, from the commit that first names cp.
func (cp *Checkpoint) rows() []catalog.Change {
	rows := []catalog.Change{catalog.Checkpoints.Set(catalog.Descending(cp.Number), &catalog.Checkpoint{Record: cp.append(nil)})}
	for _, p := range cp.Packs {
		rows = append(rows, catalog.Packs.Set(p.ID.String(), &catalog.Pack{Added: cp.Number, Size: p.Size}))
	}
	return rows
}

// Packer writes entries out into packs, and stores each pack as it fills.
type Packer struct {
	*namespace.Checkpointer
	Packs []Pack // so far

	writeLease block.WriteLease
	blockStore *blockstore.Store
	source     block.Source
	writers    []*block.Writer
	emit       func(block.PackID, []byte)
	puts       *errgroup.Group
}

const (
	// A Packer has so many packs on their way to the store for each lane that it may use, and in all.
	lanePuts, maxPuts = 4, 16
	// laneChanges is how many changes make another core worth the two packs that it adds to a checkpoint.
	laneChanges = 50_000
	maxLanes    = 6
	// compactTimeout is how long a checkpoint waits, in all, for leaves to compact.
	// What has not come by then is left to the next.
	compactTimeout = 2 * time.Second
)

// spareLanes is how many cores a checkpoint may take. On a small machine a checkpoint
// at full speed, with the sending of its packs, holds up every commit.
func spareLanes() int { return min(max((runtime.GOMAXPROCS(0)-2)*3/5, 1), maxLanes) }

// NewPacker returns a Packer whose packs are named after t.
func (l Log) NewPacker(ctx context.Context, t block.WriteLease) *Packer {
	p := &Packer{writeLease: t, blockStore: l.BlockStore, source: l.BlockStore.Scan(ctx, scanTimeout)}
	p.puts, ctx = errgroup.WithContext(ctx)
	p.puts.SetLimit(min(lanePuts*spareLanes(), maxPuts))
	var mu sync.Mutex
	p.emit = func(id block.PackID, pack []byte) {
		mu.Lock()
		defer mu.Unlock()
		p.Packs = append(p.Packs, Pack{id, uint64(len(pack))})
		l.BlockStore.Keep(id, pack) // at once: the caller may read it back before the PUT starts
		p.puts.Go(func() error { return l.BlockStore.Put(ctx, id, pack) })
	}
	p.Checkpointer = p.newCheckpointer()
	return p
}

// newWriter returns a writer with part numbers of its own.
func (p *Packer) newWriter(kind block.Kind) *block.Writer {
	first := p.writeLease.Pack(kind)
	first.Part = uint32(len(p.writers)/2) << 20
	p.writers = append(p.writers, block.NewWriter(first, p.emit))
	return p.writers[len(p.writers)-1]
}

func (p *Packer) newCheckpointer() *namespace.Checkpointer {
	// It reads only to merge a small node with its neighbour, which is not worth waiting for.
	return namespace.NewCheckpointer(namespace.NewReader(p.blockStore.Passing()), p.newWriter(block.Nodes), p.newWriter(block.Bodies))
}

// Flush sends off the packs that are partly filled.
func (p *Packer) Flush() {
	for _, w := range p.writers {
		w.Flush()
	}
}

// checkpointTree uses several cores if there is much to do: the longer a checkpoint takes,
// the more commits every server has to replay on top of it.
func (p *Packer) checkpointTree(ctx context.Context, s *State) (namespace.Entry, error) {
	changes := 0
	for _, c := range s.Since(s.Base) {
		changes += len(c.Changes)
	}
	lanes := []*namespace.Checkpointer{p.Checkpointer}
	for len(lanes) < min(spareLanes(), changes/laneChanges) {
		lanes = append(lanes, p.newCheckpointer())
	}
	ctx, cancel := context.WithTimeout(ctx, compactTimeout)
	defer cancel()
	for _, lane := range lanes {
		lane.CompactFrom(p.blockStore.Scan(ctx, compactTimeout))
	}
	if len(lanes) > 1 {
		if err := namespace.Share(s.Root, lanes); err != nil {
			return namespace.Entry{}, err
		}
	}
	return p.Checkpoint(s.Root)
}

// Wait returns once every flushed pack is in the store.
func (p *Packer) Wait() error { return p.puts.Wait() }

// CheckpointState writes s out, with a Snapshot of its reply cache.
// The checkpoint may be named in a commit once Wait returns.
func (p *Packer) CheckpointState(ctx context.Context, s *State, replyCache []byte) (*Checkpoint, error) {
	root, err := p.checkpointTree(ctx, s)
	if err != nil {
		return nil, err
	}
	trashWriter := trash.Checkpointer{Source: p.source, Resident: p.blockStore.Passing(), Nodes: p.writers[0], Entries: p.Checkpointer}
	storedTrash, err := trashWriter.Checkpoint(s.Trash)
	if err != nil {
		return nil, err
	}
	last, catalogWriter := s.Checkpoint, p.newWriter(block.Catalog)
	rows := btree.Checkpointer[catalog.Row]{
		Reader:  catalog.Open(p.source, s.Catalog).Reader,
		Writer:  catalogWriter,
		Append:  func(b []byte, row catalog.Row) ([]byte, error) { return row.Append(b, p.Append) },
		Rewrite: last.CatalogMore >= last.CatalogWhole,
	}
	checkpointed, err := rows.Checkpoint(s.Catalog)
	if err != nil {
		return nil, err
	}
	cp := &Checkpoint{Number: s.Number, TimeMs: s.TimeMs, Root: &root, Trash: storedTrash, Catalog: checkpointed.Ref(), ReplyCache: catalogWriter.Add(replyCache)}
	p.Flush()
	cp.Packs = p.Packs
	var written uint64
	for _, pack := range cp.Packs {
		if pack.ID.Kind == block.Catalog {
			written += pack.Size
		}
	}
	if rows.Rewrite {
		cp.CatalogSince, cp.CatalogWhole = cp.Number, written
	} else {
		cp.CatalogSince, cp.CatalogWhole, cp.CatalogMore = last.CatalogSince, last.CatalogWhole, last.CatalogMore+written
	}
	return cp, nil
}
