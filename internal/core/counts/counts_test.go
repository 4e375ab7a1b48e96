package counts

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

var seeds = flag.Uint64("seeds", 40, "how many random graphs to count")

// graph is objects that refer to older ones, and a table that counts them.
type graph struct {
	t       *testing.T
	rand    *rand.Rand
	objects References
	edges   map[block.Ref]References
	packs   block.Memory
	saves   uint64
	reads   int
	table   *Table
}

func newGraph(t *testing.T, seed uint64) *graph {
	g := &graph{t: t, rand: rand.New(rand.NewPCG(seed, 0)), edges: map[block.Ref]References{}}
	g.open(&catalog.Counts{Since: 1})
	return g
}

func (g *graph) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

// Load fails for a pack that the table has let go of.
func (g *graph) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Pack.Number < g.table.Row.GetSince() {
		g.t.Errorf("%s was read, though the table starts at %d", ref, g.table.Row.GetSince())
	}
	return g.packs.Load(ref, decode)
}

func (*graph) Prefetch([]*block.Ref, block.Decoder) {}

func (g *graph) open(row *catalog.Counts) {
	table, err := Open(g, row)
	g.must(err)
	g.table = table
}

func (g *graph) save() {
	g.saves++
	w := block.NewWriter(block.PackID{Number: g.saves, Kind: block.Counts}, g.packs.Store)
	g.must(g.table.Write(w, g.saves))
	w.Flush()
	g.open(g.table.Row)
}

func (g *graph) add(kind block.Kind, references ...block.Ref) block.Ref {
	const perPack, length = 200, 300
	n := len(g.objects)
	hash, lease := block.Sum(fmt.Append(nil, n)), block.WriteLease{Number: uint64(1 + n/perPack)}
	object := block.Ref{Hash: hash, Pack: lease.Pack(kind), Offset: uint32(n % perPack * length), Length: length}
	if kind == chunkKind {
		object = Chunk(lease, hash, length)
	}
	g.objects = append(g.objects, object)
	g.edges[object] = references
	return object
}

// some draws objects, the young ones most often, and perhaps one twice.
func (g *graph) some(most int) (drawn References) {
	for range g.rand.IntN(min(most, len(g.objects)) + 1) {
		drawn = append(drawn, g.objects[len(g.objects)-1-g.rand.IntN(1+g.rand.IntN(len(g.objects)))])
	}
	return drawn
}

func (g *graph) next(q Queue, limit int) (nodes []Node) {
	queued, err := g.table.Queued(q, limit)
	g.must(err)
	for _, ref := range queued {
		nodes = append(nodes, Node{Ref: ref, References: g.edges[ref]})
	}
	g.reads += len(nodes)
	return nodes
}

// count moves the table to new roots, with so many rounds for the dying. It returns the chunks that have died.
func (g *graph) count(roots References, rounds int, between func()) References {
	stale, err := g.table.AddRoots(roots)
	g.must(err)
	for nodes := g.next(Born, 7); len(nodes) > 0; nodes = g.next(Born, 7) {
		g.must(g.table.Adopt(nodes))
		between()
	}
	dead, err := g.table.DropRoots(stale)
	g.must(err)
	for range rounds {
		nodes := g.next(Dying, 7)
		if len(nodes) == 0 {
			break
		}
		more, err := g.table.Release(nodes)
		g.must(err)
		dead = append(dead, more...)
		between()
	}
	return dead
}

func (g *graph) trace(roots References) (reached map[block.Ref]bool, nodes []Node) {
	reached = map[block.Ref]bool{}
	for waiting := slices.Clone(roots); len(waiting) > 0; waiting = waiting[1:] {
		if object := waiting[0]; !reached[object] {
			reached[object] = true
			waiting = append(waiting, g.edges[object]...)
			nodes = append(nodes, Node{Ref: object, References: g.edges[object]})
		}
	}
	return reached, nodes
}

func (g *graph) auditStep(rows int) error {
	return g.table.Audit(rows, func(stripes []*Stripe, visit func(Node)) error {
		for _, s := range stripes {
			sum := s.Sum
			for _, m := range s.Members {
				i := slices.IndexFunc(g.objects, func(o block.Ref) bool { return o.Pack == s.Pack && o.Offset == m.Offset })
				visit(Node{Ref: g.objects[i], References: g.edges[g.objects[i]]})
				sum -= Digest(g.objects[i].Hash)
			}
			if sum != 0 {
				g.t.Errorf("the sum of a stripe of %s is wrong", s.Pack)
			}
		}
		return nil
	})
}

// Roots come and go, and dying or dead objects come back. An audit is under way throughout, and the table is stored
// anywhere.
func TestCountsAgreeWithATrace(t *testing.T) {
	defer func(usual int) { format.Fanout = usual }(format.Fanout)
	for seed := range *seeds {
		format.Fanout = 4 << (seed % 4)
		g, audits := newGraph(t, seed), 0
		saveOrNot := func() {
			if g.rand.IntN(8) == 0 {
				g.save()
			}
		}
		var roots References
		for range 40 {
			for range 20 {
				g.add(block.Nodes, g.some(5)...)
				g.add([]block.Kind{block.Bodies, chunkKind}[g.rand.IntN(2)])
			}
			roots = append(roots[g.rand.IntN(len(roots)+1):], g.some(6)...)
			rounds := []int{1, math.MaxInt}[g.rand.IntN(2)]
			dead := g.count(roots, rounds, saveOrNot)
			reached, nodes := g.trace(roots)
			g.must(g.table.Compare(roots, nodes))
			uncounted, err := g.table.Uncounted(g.objects)
			g.must(err)
			if slices.ContainsFunc(slices.Concat(dead, uncounted), func(o block.Ref) bool { return reached[o] }) {
				t.Fatalf("seed %d: a live object is taken for dead", seed)
			}
			if rounds > 1 && len(uncounted)+len(reached) != len(g.objects) {
				t.Fatalf("seed %d: a dead object is counted", seed)
			}
			if !g.table.Auditing() {
				g.table.BeginAudit()
				audits++
			}
			g.must(g.auditStep(6))
		}
		if audits < 2 {
			t.Errorf("seed %d: no audit has ended", seed)
		}

		g.must(g.table.Adopt([]Node{{References: References{g.add(block.Bodies)}}}))
		g.table.BeginAudit()
		g.must(g.auditStep(math.MaxInt))
		if err := g.auditStep(math.MaxInt); !errors.Is(err, ErrMiscount) {
			t.Errorf("seed %d: with one count too many, the audit gave %v", seed, err)
		}
	}
}

func TestSharedNodesAreReadOnceAtAnyDepth(t *testing.T) {
	const depth = 50_000 // There are 2^50,000 paths.
	g := newGraph(t, 1)
	root := g.add(chunkKind)
	for range depth {
		root = g.add(block.Nodes, root, root)
	}
	g.count(References{root}, 0, func() {})
	dead := g.count(nil, math.MaxInt, func() {})
	if g.reads != 2*depth || len(dead) != 1 {
		t.Errorf("%d nodes were read %d times, and %d chunks died", depth, g.reads, len(dead))
	}
}

func TestNoCountIsTakenAwayUnlessItIsThereAndFinal(t *testing.T) {
	g := newGraph(t, 1)
	body := g.add(block.Bodies)
	if _, err := g.table.DropRoots(References{body}); !errors.Is(err, ErrMiscount) {
		t.Errorf("uncounting what was never counted gave %v", err)
	}
	_, err := g.table.AddRoots(References{body, g.add(block.Nodes, body)})
	g.must(err)
	if _, err := g.table.DropRoots(References{body}); !errors.Is(err, errBornWait) {
		t.Errorf("uncounting before the born were read gave %v", err)
	}
}

func TestListsOfTheDeadAreReadByVersionAndDropped(t *testing.T) {
	g := newGraph(t, 1)
	for version := range uint64(10) {
		for range 100 {
			g.must(g.table.ListDead(version, References{g.add(chunkKind)}))
		}
		g.save()
	}
	for from, want := range map[uint64]int{0: 1000, 3: 700, 8: 200, 10: 0} {
		listed := 0
		g.must(g.table.Dead(from, 64, func(chunks References) error {
			listed += len(chunks)
			return nil
		}))
		if listed != want {
			t.Errorf("%d chunks are listed from version %d, want %d", listed, from, want)
		}
	}
	g.must(g.table.ForgetDead())
	g.must(g.table.Dead(0, 64, func(References) error { return errors.New("a list is left") }))
}

func FuzzStripe(f *testing.F) {
	key := string(appendRowKey(nil, &block.Ref{Pack: block.PackID{Number: 3, Kind: block.Nodes}}))
	f.Add((&Stripe{key: key, Sum: 77, Members: []Member{{15, 90, 1}, {200, 9, 3}, {209, 1, 0}}}).encode())
	f.Fuzz(func(t *testing.T, value string) {
		first, err := decodeStripe(row{key, value})
		if err != nil {
			return
		}
		second, err := decodeStripe(row{key, first.encode()})
		if err != nil || first.Sum != second.Sum || !slices.Equal(first.Members, second.Members) {
			t.Error("it does not survive being stored again")
		}
	})
}
