package commitlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// twins have the same CRC-32C, and so have any two names that differ only in which they contain.
var twins = []string{"gchzlqq", "zkzqmln"}

// request is some guards, and then one operation.
type request struct {
	ops   []*api.Op
	scope namespace.Scope
}

func (r request) do(e *namespace.Editor) (effect namespace.Effect, err error) {
	for _, op := range r.ops {
		if effect, err = e.Do(op); err != nil {
			break
		}
	}
	return effect, err
}

// drawPath picks names whose fingerprints collide, and ones that sort awkwardly around "/".
func drawPath(rng *rand.Rand) string {
	of := func(choices ...string) string { return choices[rng.IntN(len(choices))] }
	return fmt.Sprint(of("/a/", "/a/", "/a/", "/a-b/", "/b/c/", "/"), rng.IntN(12), of(twins...), of(twins...), of(twins...),
		of("", "", "", "", "-b", "/f", "/d/f"))
}

func drawRequest(rng *rand.Rand, version uint64, forms ...string) request {
	path := drawPath(rng)
	parent, seen := max(path[:strings.LastIndexByte(path, '/')], "/"), version-1-rng.Uint64N(min(version-1, 3))
	text := strings.NewReplacer("PATH", path, "OTHER", drawPath(rng), "PARENT", parent, "SEEN", fmt.Sprint(seen),
		"ROOM", fmt.Sprint(100*rng.IntN(20))).Replace(forms[rng.IntN(len(forms))])
	r := request{optest.Ops("%s", text), namespace.ScopeOf(path)}
	for _, op := range r.ops {
		for _, other := range []string{op.GetGuard().GetPath(), op.GetMove().GetTo(), op.GetUpdate().GetPath()} {
			if other != "" {
				r.scope = r.scope.With(other)
			}
		}
	}
	return r
}

// drawBatch returns jobs, in order of scope, and then a few requests that must be done one by one.
func drawBatch(rng *rand.Rand, version uint64) (batch []request, jobs int) {
	forms := []string{
		"put PATH x", "put PATH data -replace", "mkdir PATH -p", "rm PATH", "rm PATH seen=SEEN", "touch PATH mtime=7",
		"mv PATH OTHER", "mv PATH OTHER -replace", "mv PATH PATH-b", "guard PARENT seen=SEEN; mkdir PATH -p",
		"guard PATH seen=SEEN -unchanged; put PATH new -replace", "guard OTHER seen=SEEN; rm PATH",
		"put PATH over -replace -trash", "rm PATH -trash", "mv PATH OTHER -replace -trash", "rm PATH -r -force",
	}
	forms = append(forms, slices.Repeat([]string{forms[rng.IntN(4)]}, 20)...) // so that directories swell and shrink
	for range rng.IntN(400) {
		batch = append(batch, drawRequest(rng, version, forms...))
	}
	batch = append(batch, drawRequest(rng, version, "quota PARENT entries=ROOM", "quota PARENT entries=0", "touch PARENT mtime=9"))
	slices.SortFunc(batch, func(a, b request) int { return a.scope.Compare(b.scope) })
	return append(batch, drawRequest(rng, version, "cp /a /a-b -replace -force", "cp PARENT PATH", "rm PATH -r -force", "put PATH x -replace -trash")), len(batch)
}

// patchy lacks a share of the blocks.
type patchy struct {
	block.Source
	salt, share byte
}

func (p patchy) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Hash[0]+p.salt < p.share {
		return nil, block.ErrCold
	}
	return p.Source.Load(ref, decode)
}

// server has blocks of its own, and a fanout of its own.
type server struct {
	*rand.Rand
	reader namespace.Reader
	blocks *block.Memory
	state  *State
}

func newServer(rng *rand.Rand, fanout int) *server {
	s := &server{Rand: rng, blocks: new(block.Memory), state: genesis().state()}
	s.reader = namespace.NewReader(s.blocks)
	s.reader.Format = namespace.NewFormat(fanout)
	return s
}

func (s *server) patchy() block.Source {
	return patchy{s.blocks, byte(s.Uint32()), []byte{0, 0, 4, 40}[s.IntN(4)]}
}

func (s *server) draft(src block.Source) *Draft {
	d, r := NewDraft(s.blocks, s.state), s.reader
	r.Source = src
	d.Tree, d.quick = namespace.NewEditor(r, s.state.Root), s.patchy()
	return d
}

// checkpoint works in lanes, and some of its compaction fails for want of a leaf.
func (s *server) checkpoint(t *testing.T) {
	var lanes []*namespace.Checkpointer
	var writers []*block.Writer
	for i := range uint32(3) {
		w := block.NewWriter(block.PackID{Number: s.state.Number, Part: i << 20}, s.blocks.Store)
		writers, lanes = append(writers, w), append(lanes, namespace.NewCheckpointer(s.reader, w, w))
		lanes[i].CompactFrom(s.patchy())
	}
	shared := namespace.Share(s.state.Root, lanes)
	root, err := lanes[0].Checkpoint(s.state.Root)
	if shared != nil || err != nil {
		t.Fatal(shared, err)
	}
	for _, w := range writers {
		w.Flush()
	}
	s.state.Root = &root
}

// commit does as the committer does. A request that lacks a block is left out, and its error says so.
func (s *server) commit(c *Commit, batch []request, jobs int) []error {
	d := s.draft(s.patchy())
	_ = d.Begin(c)
	scopes, growth := make([]namespace.Scope, jobs), namespace.Totals{}
	for i, r := range batch[:jobs] {
		scopes[i], growth = r.scope, growth.Plus(namespace.Growth(r.ops[len(r.ops)-1]))
	}
	effects, errs := make([]namespace.Effect, len(batch)), make([]error, len(batch))
	do := func(e *namespace.Editor, i int) bool {
		effects[i], errs[i] = batch[i].do(e)
		return !errors.Is(errs[i], block.ErrCold)
	}
	left := d.Tree.Spread(scopes, growth, d.quick, do)
	for i := range batch {
		if i >= jobs || slices.Contains(left, i) {
			do(d.Tree, i)
		}
		if errs[i] == nil {
			_ = d.Record(effects[i], "") // the catalog is all in memory
		}
	}
	s.state = d.Freeze()
	return errs
}

// describe tells all that there is to know of the tree, and of how it differs from an earlier one.
func (s *server) describe(t *testing.T, earlier *namespace.Entry, after string) (lines []string) {
	line := func(name string, e namespace.Entry) string {
		return fmt.Sprint(name, e.Form, e.Mode, e.Mtime, e.Totals(), e.Attached, e.Changed, e.Moved, e.Arrived, e.Data, e.Extra)
	}
	lines = append(lines, line("/", *s.state.Root))
	for _, listing := range []namespace.Listing{{Recursive: true}, {Recursive: true, After: after}} {
		for e, err := range s.reader.List(s.state.Root, listing) {
			if err != nil {
				t.Fatal(err)
			}
			lines = append(lines, line(e.Name, *e.Entry))
		}
	}
	for d, err := range s.reader.Diff("/", earlier, s.state.Root) {
		lines = append(lines, fmt.Sprint(d.Path, d.Before == nil, d.After == nil, err))
	}
	return lines
}

// trash describes every item of the trash, which is all in memory.
func (s *server) trash() (lines []string) {
	for item, err := range trash.NewReader(s.blocks).Scan(s.state.Trash, trash.Range{To: trash.Newest}) {
		lines = append(lines, fmt.Sprint(item.Position, item.Path, item.Replaced, item.Entry.Totals(), item.Entry.Changed, err))
	}
	return lines
}

// The plain server does one thing at a time, keeps each directory in one node, and never writes a checkpoint.
func TestTheCommitterAndAReplayAgreeWithAPlainServer(t *testing.T) {
	for seed := range uint64(5) {
		rng, fanouts := rand.New(rand.NewPCG(seed, 0)), []int{2, 3, 4, 8, 16}
		plain := newServer(rng, 1<<20)
		committer, follower := newServer(rng, fanouts[rng.IntN(5)]), newServer(rng, fanouts[rng.IntN(5)])
		for version := uint64(2); version < 30; version++ {
			earlier := []*namespace.Entry{committer.state.Root, follower.state.Root, plain.state.Root}
			c := &Commit{ID: ID{Number: version}, Parent: ID{Number: version - 1}, TimeMs: int64(version) * 1000,
				Checkpoint: plain.state.Checkpoint}
			batch, jobs := drawBatch(rng, version)
			d, replay := plain.draft(plain.blocks), follower.draft(follower.blocks)
			_ = d.Begin(c)
			for i, got := range committer.commit(c, batch, jobs) {
				if errors.Is(got, block.ErrCold) {
					continue
				}
				if _, want := batch[i].do(d.Tree); fmt.Sprint(got) != fmt.Sprint(want) {
					t.Fatalf("seed %d, version %d: %v gave %v, want %v", seed, version, batch[i].ops, got, want)
				}
			}
			if err := replay.Replay(c); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			plain.state, follower.state = d.Freeze(), replay.Freeze()

			if got, want := follower.trash(), committer.trash(); !slices.Equal(got, want) || len(want) == 0 && version == 29 {
				t.Fatalf("seed %d, version %d: the follower's trash has %d items and the committer's %d, or other ones", seed, version, len(got), len(want))
			}

			after := drawPath(rng)[1:]
			want := plain.describe(t, earlier[2], after)
			for i, s := range []*server{committer, follower} {
				if rng.IntN(2) == 0 {
					s.checkpoint(t)
				}
				if !slices.Equal(s.describe(t, earlier[i], after), want) {
					t.Fatalf("seed %d, version %d: server %d has another tree", seed, version, i)
				}
			}
		}
	}
}
