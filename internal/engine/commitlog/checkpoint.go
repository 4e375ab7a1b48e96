package commitlog

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/core/block"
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

	// CatalogSince is the lowest number of any pack that holds a block of the catalog or of the reply cache.
	CatalogSince uint64
	Renewal      CatalogRenewal

	// Unremoved are the items that have been restored or discarded, but that Trash may still hold, because a node could not
	// be read. They are not stored here: the commit that announces the checkpoint removes them again, and is in its tail.
	Unremoved []trash.ID
	// Rows are not stored here either. That commit sets them, if the checkpoint has placeholders.
	Rows []catalog.Change
}

// Pack is a pack and its size.
type Pack struct {
	ID   block.PackID
	Size uint64
}

func genesis() *Checkpoint {
	return &Checkpoint{Number: 1, Root: namespace.NewRoot(), CatalogSince: 1, Renewal: CatalogRenewal{Since: 1}}
}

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
	b = codec.AppendUint(b, cp.CatalogSince)
	b = codec.AppendUint(b, cp.Renewal.Since)
	b = codec.AppendUint(b, cp.Renewal.Pass.Start)
	return codec.AppendString(b, cp.Renewal.Pass.Next)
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
	cp.CatalogSince = in.Uint()
	cp.Renewal.Since = in.Uint()
	cp.Renewal.Pass.Start = in.Uint()
	cp.Renewal.Pass.Next = strings.Clone(in.Text())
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
	// PutFailed, if it is set, hears of each PUT that fails, and the PUT is then repeated until it succeeds or the context ends.
	PutFailed func(error)
	// Placeholders, if it is set, lets CheckpointState write out a state that has Damage.
	Placeholders *namespace.Placeholders

	writeLease block.WriteLease
	blockStore *blockstore.Store
	writers    []*block.Writer
	emit       func(block.PackID, []byte)
	puts       *errgroup.Group
}

const (
	// A Packer has so many packs on their way to the store for each lane that it may use, and in all.
	lanePuts, maxPuts = 4, 16
	// laneWeight is how much of a tail makes another core worth the two packs that it adds to a checkpoint.
	laneWeight = 64 << 20
	maxLanes   = 6
	// compactTimeout is how long a checkpoint waits, in all, for leaves to compact.
	// What has not come by then is left to the next.
	compactTimeout = 2 * time.Second
	// removalTimeout is how long it waits for a node of the trash, to take an item out of it. That too can be left to the next.
	removalTimeout = 2 * time.Second
	// blockTimeout is how long a checkpoint waits for a block that it cannot do without.
	blockTimeout = 2 * time.Minute

	firstPutTimeout, maxPutTimeout = time.Minute, 16 * time.Minute
	putPause                       = 2 * time.Second
)

// spareLanes is how many cores a checkpoint may take. On a small machine a checkpoint
// at full speed, with the sending of its packs, holds up every commit.
func spareLanes() int { return min(max((runtime.GOMAXPROCS(0)-2)*3/5, 1), maxLanes) }

// NewPacker returns a Packer whose packs are named after t.
func (l Log) NewPacker(ctx context.Context, t block.WriteLease) *Packer {
	p := &Packer{writeLease: t, blockStore: l.BlockStore}
	p.puts, ctx = errgroup.WithContext(ctx)
	p.puts.SetLimit(min(lanePuts*spareLanes(), maxPuts))
	var mu sync.Mutex
	p.emit = func(id block.PackID, pack []byte) {
		mu.Lock()
		defer mu.Unlock()
		p.Packs = append(p.Packs, Pack{id, uint64(len(pack))})
		l.BlockStore.Keep(id, pack) // at once: the caller may read it back before the PUT starts
		p.puts.Go(func() error { return p.put(ctx, id, pack) })
	}
	p.Checkpointer = p.newCheckpointer()
	return p
}

func (p *Packer) put(ctx context.Context, id block.PackID, pack []byte) error {
	if p.PutFailed == nil {
		return p.blockStore.Put(ctx, id, pack)
	}
	// The timeout is there to have a failure reported. It doubles, in case the store is merely very slow.
	for timeout := firstPutTimeout; ; timeout = min(2*timeout, maxPutTimeout) {
		bounded, cancel := p.blockStore.Link.WhileMoving(ctx, uplink.Bulk, timeout)
		err := p.blockStore.Put(bounded, id, pack)
		if errors.Is(err, context.Canceled) {
			err = fmt.Errorf("%w: %w", context.Cause(bounded), err)
		}
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		p.PutFailed(fmt.Errorf("storing %s: %w", p.blockStore.Layout.Pack(id), err))
		retry.Sleep(ctx, putPause)
	}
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
	lanes := []*namespace.Checkpointer{p.Checkpointer}
	for len(lanes) < min(spareLanes(), s.TailWeight/laneWeight) {
		lanes = append(lanes, p.newCheckpointer())
	}
	ctx, cancel := context.WithTimeout(ctx, compactTimeout)
	defer cancel()
	for _, lane := range lanes {
		lane.Use(p.Placeholders)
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
func (p *Packer) CheckpointState(ctx context.Context, s *State, replies *ReplySnapshot) (*Checkpoint, error) {
	root, err := p.checkpointTree(ctx, s)
	if err != nil {
		return nil, err
	}
	trashWriter := trash.Checkpointer{
		Source: p.blockStore.Scan(ctx, blockTimeout), Brief: p.blockStore.Scan(ctx, removalTimeout), Resident: p.blockStore.Passing(),
		Nodes: p.writers[0], Entries: p.Checkpointer,
	}
	storedTrash, unremoved, err := trashWriter.Checkpoint(s.Trash)
	if err != nil {
		return nil, err
	}
	cp := &Checkpoint{Number: s.Number, TimeMs: s.TimeMs, Root: &root, Trash: storedTrash, Unremoved: unremoved}
	if err := p.checkpointCatalog(ctx, s, replies, cp); err != nil {
		return nil, err
	}
	p.Flush()
	cp.Packs = p.Packs
	return cp, nil
}
