package workload

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// ColdEntries is what the cold workload starts with, unless told otherwise.
const ColdEntries = 50_000_000

// stock is the job of adding files evenly all over one input set, and looking others up.
type stock struct {
	*inputSet
	writeShare float64
}

func newBigdir(root string, key uint64, c Config) stock {
	s := newStock(root+"/projects/P1/runs/run-1/samples/all/demux/work/00/reads", key, c, 2_000_000, 1)
	s.flat = true
	return s
}

// newLongnames is newBigdir, with names of over 200 characters.
func newLongnames(root string, key uint64, c Config) stock {
	s := newBigdir(root, key, c)
	s.padding = 11
	return s
}

// newScattered has 100,000 leaves, each at the end of its own chain of seven directories.
func newScattered(root string, key uint64, c Config) stock {
	s := newStock(root+"/samples", key, c, 100_000*loneLeafFiles, 0.5)
	s.lone = true
	return s
}

func newCold(root string, key uint64, c Config) stock {
	return newStock(root+"/samples", key, c, ColdEntries, 0.5)
}

func newStock(root string, key uint64, c Config, entries uint64, writeShare float64) stock {
	return stock{writeShare: writeShare, inputSet: &inputSet{
		root: root, key: derive(key, 1), files: cmp.Or(c.Entries, entries),
		added: make([]additions, c.Workers),
	}}
}

func (s stock) prepare(ctx context.Context, ses session) error { return s.fill(ctx, ses) }

func (s stock) worker(i int, ses session) load.Worker {
	return &stocker{session: ses, stock: s, number: i, rng: newRand(s.key, uint64(i))}
}

type stocker struct {
	session
	stock  stock
	number int
	rng    *rand.Rand
}

func (w *stocker) Writes() bool { return w.rng.Float64() < w.stock.writeShare }

func (w *stocker) Step(ctx context.Context, write bool) (load.Kind, load.Outcome) {
	s := w.stock
	if !write {
		return load.Read, s.lookUp(ctx, w.session, w.rng.Uint64N(s.files)).ofRead()
	}
	added := &s.added[w.number]
	id := s.addition(w.number, added.count)
	a := w.create(ctx, s.path(id), s.body(id))
	w.expect(a, api.Code_OK)
	if a.event() == inDoubt {
		added.inDoubt = append(added.inDoubt, added.count)
	}
	if a.event() != never {
		added.count++
	}
	return load.Create, a.ofWrite()
}
