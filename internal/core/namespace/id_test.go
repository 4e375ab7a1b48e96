package namespace_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

var idSeeds = flag.Uint64("id-seeds", 30, "how many histories TestIDsAgreeWithTheModel makes")

// numbered is an entry in a model that numbers whatever is made or copied.
type numbered struct {
	number           int
	dir              bool
	born, generation uint64
	writers          [3]struct{ named, resting bool }
}

func (n numbered) open() bool {
	return slices.Contains(n.writers[:], struct{ named, resting bool }{named: true})
}

// numberedTree has the empty path for its top.
type numberedTree map[string]numbered

func (tree numberedTree) beneath(top string) numberedTree {
	sub := numberedTree{}
	for p, n := range tree {
		if api.Within(p, top) {
			sub[p[len(top):]] = n
		}
	}
	return sub
}

func (tree numberedTree) replace(top string, sub numberedTree) {
	maps.DeleteFunc(tree, func(p string, _ numbered) bool { return api.Within(p, top) })
	for p, n := range sub {
		tree[top+p] = n
	}
}

type idTrial struct {
	*testing.T
	rng                 *rand.Rand
	committer, follower *history
	model               numberedTree
	numbers             int
	ids                 map[int]namespace.ID
	owners              map[namespace.ID]int
	oldRoot             *namespace.Entry
	oldModel            numberedTree
}

// Each version has many operations on three names, so that names are used again within it.
func TestIDsAgreeWithTheModel(t *testing.T) {
	for seed := range *idSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tr := &idTrial{
				T: t, rng: rand.New(rand.NewPCG(seed, 1)), committer: newHistory(t, 64), follower: newHistory(t, 2),
				model: numberedTree{"": {dir: true, born: 1}}, ids: map[int]namespace.ID{}, owners: map[namespace.ID]int{},
			}
			// A restore refers to the committer's blocks, so the two share a store.
			tr.follower.blocks, tr.follower.Source, tr.follower.checkpoints = tr.committer.blocks, tr.committer.blocks, 1<<20
			tr.follower.Editor = namespace.NewEditor(tr.follower.Reader, namespace.NewRoot())
			tr.follower.Begin(2, 2000)
			for i := range 150 {
				if i%10 == 0 {
					tr.oldRoot, tr.oldModel = tr.committer.checkpoint(), maps.Clone(tr.model)
				}
				for range 1 + tr.rng.IntN(16) {
					tr.step()
				}
				if tr.rng.IntN(3) == 0 {
					tr.follower.checkpoint()
				}
				tr.check(tr.committer)
				tr.check(tr.follower)
			}
		})
	}
}

func (tr *idTrial) pick(tree numberedTree) string {
	return slices.Sorted(maps.Keys(tree))[tr.rng.IntN(len(tree))]
}

func (tr *idTrial) step() {
	from, to := tr.pick(tr.model), tr.pick(tr.model)
	if !tr.model[to].dir || tr.rng.IntN(3) == 0 {
		to = path.Dir(to)
	}
	to = path.Join("/", to, string(rune('a'+tr.rng.IntN(3))))
	do := func(format string, args ...any) bool {
		return tr.replay(tr.committer.apply(optest.Parse(fmt.Sprintf(format, args...))))
	}
	switch choice := tr.rng.IntN(25); {
	case choice < 3 || from == "":
		if _, exists := tr.model[to]; !exists && do("mkdir -p %s/a", to) {
			tr.create(to, numberedTree{"": {dir: true}, "/a": {dir: true, born: tr.committer.version}})
		}
	case choice < 8:
		if do("put %s x -replace", to) {
			tr.create(to, numberedTree{"": {}})
		}
	case choice < 16:
		if sub := tr.model.beneath(from); from != to && do("mv %s %s -replace", from, to) {
			tr.model.replace(from, nil)
			tr.model.replace(to, sub)
		}
	case choice < 18 || len(tr.model) > 80:
		do("rm %s -r -force", from)
		tr.model.replace(from, nil)
	case choice < 19:
		if do("cp %s %s -replace -force", from, to) {
			tr.create(to, tr.model.beneath(from))
		}
	case choice < 20:
		tr.restore(tr.pick(tr.oldModel))
	case choice < 21:
		if n := tr.model[from]; do("patch %s y -append", from) && do("patch %s z at=0", from) {
			n.generation++
			tr.model[from] = n
		}
	default:
		tr.editWriter(from)
	}
}

func (tr *idTrial) restore(top string) {
	at := path.Join("/", top)
	old, err := tr.committer.Lookup(tr.oldRoot, at)
	must(tr, err)
	if tr.replay(tr.committer.External(&api.Copy{To: at, Replace: true, Force: true}, old.Entry)) {
		tr.create(top, tr.oldModel.beneath(top))
	}
}

func (tr *idTrial) editWriter(at string) {
	n, name := tr.model[at], tr.rng.Uint64N(3)
	w := &n.writers[name]
	w.named = tr.rng.IntN(3) > 0
	w.resting = w.named && tr.rng.IntN(3) == 0
	tr.model[at] = n
	tr.replay(tr.committer.EditWriters(at, func(like *namespace.Entry) {
		like.RemoveWriter(namespace.Writer{Opened: 2, Name: name})
		if w.named {
			like.SetWriter(namespace.Writer{Opened: 2, Name: name, Resting: w.resting})
		}
	}))
}

// create puts a copy of sub in the model.
func (tr *idTrial) create(at string, sub numberedTree) {
	for p, n := range sub {
		tr.numbers++
		n.number = tr.numbers
		sub[p] = n
	}
	top := sub[""]
	top.born, top.generation = tr.committer.version, 0
	switch old, exists := tr.model[at]; {
	case at == "":
		top.number = old.number
	case exists && !old.dir && !top.dir:
		top.number, top.generation = old.number, old.generation+1
	}
	sub[""] = top
	tr.model.replace(at, sub)
}

// replay reports whether an operation succeeded, and if so passes its change to the follower.
func (tr *idTrial) replay(effect namespace.Effect, err error) bool {
	if err != nil {
		return false
	}
	var change namespace.Change
	in := codec.NewReader(string(effect.Append(nil)))
	change.Decode(in)
	must(tr, in.Close())
	_, err = tr.follower.Replay(&change)
	must(tr, err)
	return true
}

// check ends a version, and compares it with the model.
func (tr *idTrial) check(h *history) {
	root := h.next()
	top, err := h.Reader.Identify(root, "/")
	must(tr, err)
	all := h.list(root, namespace.Listing{Recursive: true, Seed: top.Seed})
	if half := len(all) / 2; half > 0 {
		all = append(all[:half], h.list(root, namespace.Listing{Recursive: true, Seed: top.Seed, After: all[half-1].Name})...)
	}
	if len(all)+1 != len(tr.model) {
		tr.Fatalf("there are %d entries, want %d", len(all)+1, len(tr.model))
	}
	wantOpen, open := map[string]namespace.ID{}, map[string]namespace.ID{}
	for _, e := range append(all, namespace.Named{Entry: root, ID: top.ID}) {
		if tr.checkEntry(h, root, e).open() {
			wantOpen["/"+e.Name] = e.ID
		}
	}
	for e, err := range h.OpenBeneath(top, "/") {
		must(tr, err)
		open[e.Name] = e.ID
	}
	if !maps.Equal(open, wantOpen) || root.Open != uint64(len(open)) {
		tr.Fatalf("%d are counted as open, and %v are found, want %v", root.Open, open, wantOpen)
	}
}

func (tr *idTrial) checkEntry(h *history, root *namespace.Entry, e namespace.Named) numbered {
	want := tr.model[string(namespace.ScopeOf("/"+e.Name))]
	got := numbered{number: want.number, dir: e.IsDir(), born: e.Born(), generation: e.Generation()}
	for w := range e.Named() {
		got.writers[w.Name].named, got.writers[w.Name].resting = true, w.Resting
	}
	if got != want {
		tr.Fatalf("/%s is %+v, want %+v", e.Name, got, want)
	}
	if found, err := h.Reader.Identify(root, "/"+e.Name); err != nil || found.ID != e.ID {
		tr.Fatalf("/%s has another id in a lookup than in a listing: %v", e.Name, err)
	}
	if id, seen := tr.ids[want.number]; seen && id != e.ID {
		tr.Fatalf("the id of /%s has changed", e.Name)
	}
	if owner, seen := tr.owners[e.ID]; seen && owner != want.number {
		tr.Fatalf("/%s has the id of another entry", e.Name)
	}
	tr.ids[want.number], tr.owners[e.ID] = e.ID, want.number
	return want
}
