package commit_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var besideSeeds = flag.Uint64("beside-seeds", 3, "how many histories TestABatchIsItsWritesOneByOne makes")

// Large batches of small transactions, with guards, bases and quotas, go to warm and cold committers. One Editor then
// does them in the order of the log. It must give the same answers, and the same tree as the committer and a follower.
func TestABatchIsItsWritesOneByOne(t *testing.T) {
	defer func(old *btree.Format[*namespace.Entry]) { namespace.Format = old }(namespace.Format)
	for seed := range *besideSeeds {
		namespace.Format = namespace.NewFormat([]int{3, 8, 64}[seed%3])
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &oneByOne{t: t, Rand: rand.New(rand.NewPCG(seed, 0))}
				m.tree = namespace.NewEditor(namespace.NewReader(nil), namespace.NewRoot())
				m.run(committest.New(t, objstore.NewMemory()))
			})
		})
	}
}

// oneByOne is one history of TestABatchIsItsWritesOneByOne.
type oneByOne struct {
	*rand.Rand
	t    *testing.T
	tree *namespace.Editor
}

func (m *oneByOne) run(c *committest.Cluster) {
	n, follower := c.Lead("a", commit.Options{}), c.Start("follower", commit.Options{})
	version := uint64(1)
	for round := range 8 {
		writes, calls := map[commitlog.ClientID]*api.Write{}, map[commitlog.ClientID]*committest.Call{}
		for range 500 {
			w := m.draw(version)
			id := commitlog.ClientID(w.GetClient())
			writes[id], calls[id] = w, n.Send(w)
		}
		for _, call := range calls {
			call.Outcome()
		}
		latest := n.Latest()
		commits, err := n.Log.Between(m.t.Context(), latest, version, latest.Number)
		if err != nil {
			m.t.Fatal(err)
		}
		for _, logged := range commits {
			m.tree.Begin(logged.Number, logged.TimeMs)
			for _, o := range logged.Outcomes {
				m.check(writes[o.Client], calls[o.Client].Outcome())
			}
		}
		version = latest.Number
		want := m.entries(namespace.NewReader(nil), m.tree.Freeze())
		for _, node := range []*committest.Node{n, follower} {
			got := m.entries(node.Reader(), node.Latest().Root)
			for i := range min(len(got), len(want)) {
				if !proto.Equal(got[i], want[i]) {
					m.t.Fatalf("version %d has {%v}, want {%v}; replayed: %v", version, got[i], want[i], node == follower)
				}
			}
			if len(got) != len(want) {
				m.t.Fatalf("version %d has %d entries, want %d", version, len(got), len(want))
			}
		}
		if m.IntN(2) == 0 {
			committest.Checkpoint()
		}
		if m.IntN(3) == 0 {
			n.Kill()
			n = c.Lead(fmt.Sprint("a", round), commit.Options{})
		}
	}
}

// draw picks from few names, so that writes collide, and from ones that sort awkwardly around "/".
func (m *oneByOne) draw(version uint64) *api.Write {
	pick := func(from ...string) string { return from[m.IntN(len(from))] }
	below := func() string { return pick("/a", "/a-b", "/b") + pick("", "/a", "/b") }
	dir := pick(below(), below()+below(), fmt.Sprint("/a/", m.IntN(60)), fmt.Sprint("/a/", m.IntN(60), "-b"))
	var base *api.Ref
	cut := strings.LastIndexByte((dir + "/")[:1+m.IntN(len(dir)+1)], '/')
	if found, err := m.tree.Identify(cmp.Or(dir[:cut], "/")); err == nil && m.IntN(2) == 0 {
		base = &api.Ref{Id: found.ID[:], Path: cmp.Or(dir[:cut], "/"), Version: version}
		dir = dir[cut:]
	}
	near := func() string { return cmp.Or(dir+pick("", below(), below(), below()), "/") }
	// No write puts one file twice. An attempt at that uses up an id even if it is undone, and the log does not say so.
	adds := func(file string) string {
		return pick("mkdir -p "+near(), "mkdir -p "+near(),
			"put "+dir+below()+"/f xy", "put "+dir+file+" z -replace -trash",
			"touch "+near()+" mtime=7", fmt.Sprint("quota ", near(), " entries=", 4*m.IntN(4)))
	}
	var ops []string
	for m.IntN(4) == 0 {
		path, seen := pick("/", cmp.Or(dir, "/"), near()), version-m.Uint64N(min(version, 3))
		ops = append(ops, fmt.Sprint("guard ", path, " seen=", seen, pick("", "", " -unchanged")))
	}
	ops = append(ops, pick(adds("/g"), adds("/g")+";"+adds("/h"), adds("/h")+";"+adds("/i")+";"+adds("/g"), pick(
		"rm "+dir+below(), "rm "+dir+"/g", "patch "+dir+"/g x -append -create",
		"mv "+dir+below()+" "+dir+below()+" -replace", "mv "+dir+"/g "+dir+below()+"/f -replace",
	)))
	w := committest.Write("%s", strings.Join(ops, ";"))
	w.Describe, w.Since = m.IntN(2) == 0, version
	for _, op := range w.GetOps() {
		op.Base = base
		if op.GetMove() != nil {
			op.ToBase = base
		}
	}
	return w
}

func (m *oneByOne) check(w *api.Write, got *api.Outcome) {
	undo := m.tree.Mark()
	last, err := m.do(proto.CloneOf(w).GetOps())
	if api.CodeOf(err) != got.GetError().GetCode() {
		m.t.Fatalf("{%v} gave {%v}, want %v", w, got, err)
	}
	if err != nil {
		undo()
		return
	}
	var want *api.Entry
	if found, err := m.tree.Identify(last); err == nil && w.GetDescribe() {
		want = found.Describe(got.GetEntry().GetName())
	}
	if !proto.Equal(got.GetEntry(), want) {
		m.t.Fatalf("{%v} gave {%v}, want {%v}", w, got, want)
	}
}

// do returns the last path of the operations, which all have the same base or none.
func (m *oneByOne) do(ops []*api.Op) (last string, err error) {
	p := plan.Of(ops)
	if base := ops[0].GetBase(); base != nil {
		path := m.locate(base)
		if path == "" {
			return "", api.Code_STALE
		}
		for place := range p.Places() {
			place.Base.Path = path
		}
		p.Bind()
	}
	for _, op := range ops {
		if _, err := m.tree.Do(op); err != nil {
			return "", err
		}
	}
	return p.LastPath(), nil
}

func (m *oneByOne) locate(ref *api.Ref) string {
	if there, _ := m.tree.Holds(ref.GetPath(), namespace.ID(ref.GetId())); there {
		return ref.GetPath()
	}
	for _, e := range m.entries(m.tree.View()) {
		if bytes.Equal(e.GetId(), ref.GetId()) {
			return "/" + e.GetName()
		}
	}
	return ""
}

func (m *oneByOne) entries(r namespace.Reader, root *namespace.Entry) []*api.Entry {
	all := []*api.Entry{root.Describe("")}
	for e, err := range r.List(root, namespace.Listing{Recursive: true, Seed: root.ID(namespace.ID{}, "")}) {
		if err != nil {
			m.t.Fatal(err)
		}
		all = append(all, e.Describe(e.Name))
	}
	return all
}
