package chain

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/depot"
	"github.com/coppicefs/coppice/internal/namespace"
	"github.com/coppicefs/coppice/internal/tree"
	"github.com/coppicefs/coppice/internal/wire"
)

// Fold is the tree, the books and the ledger as of one commit, in blocks.
type Fold struct {
	Number uint64
	TimeMs int64
	Root   *namespace.Entry
	Books  *block.Ref
	Ledger *block.Ref
	Packs  []Pack // those that it wrote

	// Packs of books cannot be compacted, so now and then a fold writes the
	// books out whole, and no older pack of them is needed from then on.
	BooksSince uint64 // the last fold that did so
	BooksWhole uint64 // the bytes that it wrote
	BooksMore  uint64 // the bytes of books written since
}

// Pack is a pack and its size.
type Pack struct {
	ID   block.PackID
	Size uint64
}

func genesis() *Fold { return &Fold{Number: 1, Root: namespace.NewRoot(), BooksSince: 1} }

func (f *Fold) append(b []byte) []byte {
	b = f.Root.Append(wire.AppendFixed(wire.AppendUint(b, f.Number), uint64(f.TimeMs)))
	for _, ref := range []*block.Ref{f.Books, f.Ledger} {
		if ref == nil {
			b = append(b, 0)
		} else {
			b = ref.Append(append(b, 1))
		}
	}
	b = wire.AppendUint(b, uint64(len(f.Packs)))
	for _, p := range f.Packs {
		b = wire.AppendUint(p.ID.Append(b), p.Size)
	}
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.BooksSince), f.BooksWhole), f.BooksMore)
}

func decodeFold(in *wire.Reader) *Fold {
	f := &Fold{Number: in.Uint(), TimeMs: int64(in.Fixed()), Root: new(namespace.Entry)}
	if f.Root.Decode(in); !f.Root.IsDir() {
		in.Fail()
	}
	for _, ref := range []**block.Ref{&f.Books, &f.Ledger} {
		if in.Byte() != 0 {
			*ref = new(block.Ref)
			(*ref).Decode(in)
		}
	}
	f.Packs = make([]Pack, in.Count(12))
	for i := range f.Packs {
		f.Packs[i] = Pack{block.DecodePackID(in), in.Uint()}
	}
	f.BooksSince, f.BooksWhole, f.BooksMore = in.Uint(), in.Uint(), in.Uint()
	return f
}

// FoldAt returns the newest fold at or before a version, or nil if the books have none.
func FoldAt(b books.Books, version uint64) (*Fold, error) {
	row, err := books.Folds.First(b, books.Descending(version))
	if err != nil || row.Value == nil {
		return nil, err
	}
	return DecodeFold(row.Value)
}

// DecodeFold reads a row of books.Folds.
func DecodeFold(row *books.Fold) (*Fold, error) {
	in := wire.NewReader(wire.Freeze(row.GetRecord()))
	f := decodeFold(in)
	if err := in.Close(); err != nil {
		return nil, api.Errorf(api.Code_CORRUPT, "", "a fold in the books: %v", err)
	}
	return f, nil
}

// rows enters f in the books. They cannot be among the books that f wrote, so
// every server derives them, from the commit that first names f.
func (f *Fold) rows() []books.Change {
	rows := []books.Change{books.Folds.Set(books.Descending(f.Number), &books.Fold{Record: f.append(nil)})}
	for _, p := range f.Packs {
		rows = append(rows, books.Packs.Set(p.ID.String(), &books.Pack{Added: f.Number, Size: p.Size}))
	}
	return rows
}

// Packer folds entries into packs, and stores each pack as it fills.
type Packer struct {
	*namespace.Folder
	Packs []Pack // so far

	ticket  block.Ticket
	depot   *depot.Depot
	source  block.Source
	writers []*block.Writer
	emit    func(block.PackID, []byte)
	puts    *errgroup.Group
}

const (
	// A Packer has so many packs on their way to the store for each lane that it may use, and in all.
	lanePuts, maxPuts = 4, 16
	// laneChanges is how many changes make another core worth the two packs that it adds to a fold.
	laneChanges = 50_000
	maxLanes    = 6
	// tidyPatience is how long a fold waits, in all, for leaves to tidy. What has not come by then is left to the next.
	tidyPatience = 2 * time.Second
)

// spareLanes is how many cores a fold may take. On a small machine a fold
// at full speed, with the sending of its packs, holds up every commit.
func spareLanes() int { return min(max((runtime.GOMAXPROCS(0)-2)*3/5, 1), maxLanes) }

// NewPacker returns a Packer whose packs are named after t.
func (l Log) NewPacker(ctx context.Context, t block.Ticket) *Packer {
	p := &Packer{ticket: t, depot: l.Depot, source: l.Depot.Scan(ctx, scanPatience)}
	p.puts, ctx = errgroup.WithContext(ctx)
	p.puts.SetLimit(min(lanePuts*spareLanes(), maxPuts))
	var mu sync.Mutex
	p.emit = func(id block.PackID, pack []byte) {
		mu.Lock()
		defer mu.Unlock()
		p.Packs = append(p.Packs, Pack{id, uint64(len(pack))})
		l.Depot.Keep(id, pack) // at once: the caller may read it back before the PUT starts
		p.puts.Go(func() error { return l.Depot.Put(ctx, id, pack) })
	}
	p.Folder = p.newFolder()
	return p
}

// newWriter returns a writer with part numbers of its own.
func (p *Packer) newWriter(kind block.Kind) *block.Writer {
	first := p.ticket.Pack(kind)
	first.Part = uint32(len(p.writers)/2) << 20
	p.writers = append(p.writers, block.NewWriter(first, p.emit))
	return p.writers[len(p.writers)-1]
}

func (p *Packer) newFolder() *namespace.Folder {
	// It reads only to merge a small node with its neighbour, which is not worth waiting for.
	return namespace.NewFolder(namespace.NewReader(p.depot.Passing()), p.newWriter(block.Nodes), p.newWriter(block.Bodies))
}

// Flush sends off the packs that are partly filled.
func (p *Packer) Flush() {
	for _, w := range p.writers {
		w.Flush()
	}
}

// foldTree uses several cores if there is much to do: the longer a fold takes,
// the more commits every server has to replay on top of it.
func (p *Packer) foldTree(ctx context.Context, s *State) (namespace.Entry, error) {
	changes := 0
	for _, c := range s.Since(s.Base) {
		changes += len(c.Changes)
	}
	lanes := []*namespace.Folder{p.Folder}
	for len(lanes) < min(spareLanes(), changes/laneChanges) {
		lanes = append(lanes, p.newFolder())
	}
	ctx, cancel := context.WithTimeout(ctx, tidyPatience)
	defer cancel()
	for _, lane := range lanes {
		lane.TidyFrom(p.depot.Scan(ctx, tidyPatience))
	}
	if len(lanes) > 1 {
		if err := namespace.Share(s.Root, lanes); err != nil {
			return namespace.Entry{}, err
		}
	}
	return p.Fold(s.Root)
}

// Wait returns once every flushed pack is in the store.
func (p *Packer) Wait() error { return p.puts.Wait() }

// FoldState writes s out, with a Snapshot of its ledger. The fold may be named in a commit once Wait returns.
func (p *Packer) FoldState(ctx context.Context, s *State, ledger []byte) (*Fold, error) {
	root, err := p.foldTree(ctx, s)
	if err != nil {
		return nil, err
	}
	last, booksWriter := s.Fold, p.newWriter(block.Books)
	rows := tree.Folder[books.Row]{
		Reader:  books.Open(p.source, s.Books).Reader,
		Writer:  booksWriter,
		Append:  func(b []byte, row books.Row) ([]byte, error) { return row.Append(b, p.Append) },
		Rewrite: last.BooksMore >= last.BooksWhole,
	}
	folded, err := rows.Fold(s.Books)
	if err != nil {
		return nil, err
	}
	f := &Fold{Number: s.Number, TimeMs: s.TimeMs, Root: &root, Books: folded.Ref(), Ledger: booksWriter.Add(ledger)}
	p.Flush()
	f.Packs = p.Packs
	var written uint64
	for _, pack := range f.Packs {
		if pack.ID.Kind == block.Books {
			written += pack.Size
		}
	}
	if rows.Rewrite {
		f.BooksSince, f.BooksWhole = f.Number, written
	} else {
		f.BooksSince, f.BooksWhole, f.BooksMore = last.BooksSince, last.BooksWhole, last.BooksMore+written
	}
	return f, nil
}
