package commit_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

var saveSeeds = flag.Uint64("save-seeds", 2, "how many histories of each kind TestSavesAgreeWithTheModel makes")

// Each round sends one write for each directory, all at once. Some rounds lose their committer on the way.
func TestSavesAgreeWithTheModel(t *testing.T) {
	for name, c := range map[string]struct {
		desks, rounds int
		serial        bool
	}{
		"divided among editors": {desks: 300, rounds: 40},
		"in a small batch":      {desks: 10, rounds: 400},
		"in transactions":       {desks: 40, rounds: 100, serial: true},
	} {
		for seed := range *saveSeeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					o := newOffice(t, seed, c.desks)
					o.serial = c.serial
					for range c.rounds {
						o.round()
					}
					if len(o.results) != len(api.Save_Result_name) {
						t.Errorf("the only results were %v", o.results)
					}
				})
			})
		}
	}
}

// office is many desks and their cluster.
type office struct {
	*testing.T
	rng     *rand.Rand
	cluster *committest.Cluster
	node    *committest.Node
	desks   []*desk
	session *session
	serial  bool // Each write gets a second operation, which keeps it from being done beside others.
	results map[api.Save_Result]int
}

func newOffice(t *testing.T, seed uint64, desks int) *office {
	o := &office{T: t, rng: rand.New(rand.NewPCG(seed, 0)), results: map[api.Save_Result]int{}}
	o.cluster = committest.New(t, fakestore.NewInProcess(fakestore.Calm(), seed))
	o.node = o.cluster.Lead("first", commit.Options{})
	for i := range desks {
		d := &desk{dir: fmt.Sprint("/run", i%3, "/", i), rng: o.rng, files: map[string]*inode{}}
		o.desks = append(o.desks, d)
		o.node.Do("mkdir -p %s", d.dir)
	}
	o.newSession()
	return o
}

func (o *office) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o *office) newSession() {
	if o.session != nil {
		o.session.ended = true
		o.node.DoOps(&api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: o.session.id}}})
	}
	take := &api.TakeClaimLease{Nonce: 1, Seconds: uint32(api.MaxClaimLease.Seconds())}
	version := o.node.DoOps(&api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: take}})
	o.session = &session{id: &api.Lease{Version: version, Nonce: 1}}
}

func (o *office) round() {
	switch o.rng.IntN(12) {
	case 0:
		o.newSession()
	case 1:
		committest.Checkpoint()
		o.newSession()
	}
	since := o.node.Latest().Number
	steps, writes := make([]step, len(o.desks)), make([]*api.Write, len(o.desks))
	for i, d := range o.desks {
		steps[i] = d.next(o.session)
		if base := steps[i].op.GetBase(); base != nil {
			base.Version = since
		}
		writes[i] = committest.WriteOf(steps[i].op)
		writes[i].Since, writes[i].Describe = since, true
		if o.serial {
			writes[i].Ops = []*api.Op{optest.Parse("mkdir -p " + d.dir), steps[i].op}
		}
	}
	calls := o.send(writes)
	if o.rng.IntN(8) == 0 {
		time.Sleep(time.Duration(o.rng.IntN(10)) * time.Millisecond)
		o.node.Kill()
		o.node = o.cluster.Lead(fmt.Sprint("after ", since), commit.Options{})
		committest.Pass(time.Second)
		calls = o.send(writes)
	}
	for i, call := range calls {
		o.checkOutcome(steps[i], o.complete(writes[i], call.Outcome()))
	}
	o.checkTree()
}

func (o *office) send(writes []*api.Write) (calls []*committest.Call) {
	for _, w := range writes {
		calls = append(calls, o.node.Send(proto.CloneOf(w)))
	}
	return calls
}

// complete does what a server and its client do until a write has an outcome. The committer may ask for the start
// of a save. It may also ask for a newer Ref, if a checkpoint has passed the version of the one that was sent.
func (o *office) complete(w *api.Write, outcome *api.Outcome) *api.Outcome {
	req, base := &commit.Request{Write: w}, w.GetOps()[len(w.GetOps())-1].GetBase()
	for outcome.GetError().GetCode() == api.Code_UNAVAILABLE {
		latest := o.node.Latest()
		switch {
		case outcome.GetNeedsStart() && req.Starts == nil:
			req.Starts = []*commit.ExternalSubtree{o.startOf(w)}
		case base != nil && base.GetVersion() < latest.Checkpoint.Number:
			base.Version = latest.Number
		default:
			return outcome
		}
		outcome = o.node.SendRequest(proto.CloneOf(req)).Outcome()
	}
	return outcome
}

func (o *office) startOf(w *api.Write) *commit.ExternalSubtree {
	index := len(w.GetOps()) - 1
	start := w.GetOps()[index].GetPatch().GetSave().GetStart()
	v, err := o.node.Replica.Resolve(o.Context(), &api.At{Which: &api.At_Number{Number: start.GetVersion()}})
	o.must(err)
	file, err := o.node.Reader().Lookup(v.Root, start.GetPath())
	o.must(err)
	return &commit.ExternalSubtree{Op: uint32(index), Entry: file.Append(nil), Version: v.Number, Base: v.Base}
}

func (o *office) checkOutcome(st step, outcome *api.Outcome) {
	patched := outcome.GetPatched()
	o.results[patched.GetResult()]++
	if outcome.GetError().GetCode() != st.code || patched.GetResult() != st.result {
		o.Fatalf("%v gave %v, not %v and %v", st.op, outcome, st.code, st.result)
	}
	if (patched.GetTrashId() != "") != (st.item != nil) {
		o.Fatalf("%v gave %v, and its item should be %+v", st.op, outcome, st.item)
	}
	if st.item != nil {
		o.checkContent(patched.GetTrashId(), o.item(trash.IDOf(patched.GetTrashId())).Entry, st.item)
	}
	if st.loser != nil {
		o.checkContent("what was at "+outcome.GetPath(), o.loser(outcome), st.loser)
	}
	p := st.pen
	if p == nil {
		return
	}
	entry, size := outcome.GetEntry(), uint64(len(p.file.data))
	if outcome.GetPath() != p.file.path || entry.GetSize() != size || patched.GetSize() != size ||
		!p.file.admits(entry.GetUnfinished()) {
		o.Fatalf("%v gave %v, and left %+v at %s", st.op, outcome, p.file.content, p.file.path)
	}
	p.ref = &api.Ref{Id: entry.GetId(), Path: outcome.GetPath(), Version: outcome.GetVersion()}
	p.born = entry.GetBorn()
}

func (o *office) item(id trash.ID) trash.Item {
	item, err := trash.NewReader(o.node.Reader().Source).Get(o.node.Latest().Trash, id)
	o.must(err)
	return item
}

// loser returns the item of the trash that a write displaced.
func (o *office) loser(outcome *api.Outcome) *namespace.Entry {
	r, all := trash.NewReader(o.node.Reader().Source), o.node.Latest().Trash
	for index := range uint32(3 * len(o.desks)) {
		item, err := r.Get(all, trash.ID{Version: outcome.GetVersion(), Index: index})
		o.must(err)
		if item.Path == outcome.GetPath() {
			return item.Entry
		}
	}
	return nil
}

func (o *office) checkContent(what string, file *namespace.Entry, want *content) {
	if file == nil {
		o.Fatalf("%s is missing", what)
	}
	extents, err := o.node.Reader().Content(file)
	o.must(err)
	var data string
	for x, err := range o.node.Reader().ExtentReader().Range(extents, 0, file.Size) {
		o.must(err)
		data += x.Data + string(make([]byte, int(x.Size)-len(x.Data))) // A hole has no data.
	}
	if data != want.data || !want.admits(file.Unfinished()) {
		o.Fatalf("%s has %q (unfinished: %v), not %+v", what, data, file.Unfinished(), want)
	}
}

func (o *office) checkTree() {
	s := o.node.Latest()
	files, want, got := 0, map[uint64]string{}, map[uint64]string{}
	for _, d := range o.desks {
		files += len(d.files)
		for path, file := range d.files {
			found, err := o.node.Reader().Lookup(s.Root, path)
			o.must(err)
			o.checkContent(path, found.Entry, file.content)
			if uint32(found.Mode) != file.mode {
				o.Fatalf("%s has mode %o, not %o", path, found.Mode, file.mode)
			}
			for p, session := range file.writing {
				if session.live() {
					want[p.name] = path
				}
			}
		}
	}
	for open, err := range claims.Writers(o.node.Log.Catalog(o.Context(), s), o.node.Reader(), s.Root, "/") {
		o.must(err)
		got[open.Writer] = open.Path
	}
	if !maps.Equal(got, want) || s.Root.Files != uint64(files) {
		o.Fatalf("%d files have the live writers %v; %d should have %v", s.Root.Files, got, files, want)
	}
}
