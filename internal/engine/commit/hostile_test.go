package commit_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var (
	hostileSeed = flag.Uint64("hostile-seed", 0, "the first seed of TestHostileWrites")
	hostileFor  = flag.Duration("hostile-for", 0, "how long TestHostileWrites goes on to further seeds")
)

// TestHostileWrites is a structured fuzzer. It sends rounds of well-formed writes of every kind, some with a hostile field and some that ask for
// much work, to warm and cold committers. Each write must be answered, the bounds on work, memory and the size of a commit
// must hold, and a new server must come to the same tree, trash and catalog for no more than it cost to make them.
//
//	go test ./internal/engine/commit -run TestHostileWrites -hostile-seed 1000 -hostile-for 30m -timeout 1h
func TestHostileWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out long tests")
	}
	began := time.Now()
	for seed := *hostileSeed; seed < *hostileSeed+3 || time.Since(began) < *hostileFor; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				s := &siege{t: t, store: store, cluster: New(t, store), succeeded: map[string]int{}}
				s.Rand = rand.New(rand.NewPCG(seed, 0))
				s.run()
			})
		})
	}
}

// siege is one run of TestHostileWrites.
type siege struct {
	attacker
	t         *testing.T
	store     *objstore.Memory
	cluster   *Cluster
	servers   int
	applying  uint64         // These bytes were allocated to commit the tail.
	succeeded map[string]int // These are counts of operations, by their names.
}

func (s *siege) run() {
	defer func(old *btree.Format[*namespace.Entry]) { namespace.Format = old }(namespace.Format)
	namespace.Format = namespace.NewFormat(oneOf(&s.attacker, 4, 64))
	s.cluster.CacheBytes = oneOf[int64](&s.attacker, 16<<10, 4<<20)
	s.takeOver()
	s.node.Do("mkdir /a; put /a/f0 data; put /a/f1; mkdir -p /d/d/d; put /d/d/d/f data; put /z; rm /z -trash")
	for range 8 {
		s.round()
		switch s.IntN(4) {
		case 0:
			Checkpoint()
		case 1:
			s.takeOver()
		case 2:
			Checkpoint()
			s.takeOver()
		}
		if latest := s.node.Latest(); latest.Base >= s.state.Number {
			s.applying = 0
		}
	}
	s.takeOver()
	s.t.Log(s.succeeded)
	if s.succeeded["lock"] == 0 || s.succeeded["finish"] == 0 {
		s.t.Error("no lock, or no finish, has succeeded")
	}
	if failures := s.node.Committer.CheckpointFailures.Load(); failures > 0 {
		s.t.Errorf("%d checkpoints have failed", failures)
	}
	s.node.Kill()
	Pass(time.Minute) // Reads that are still under way end.
}

// takeOver replaces the committer by a server with nothing in memory, which must replay the tail to the same state.
func (s *siege) takeOver() {
	s.servers++
	name := fmt.Sprint("server", s.servers)
	if s.node == nil {
		s.node = s.cluster.Lead(name, commit.Options{})
		return
	}
	s.cluster.Register.Lead() // Nothing more is committed meanwhile.
	Pass(time.Second)
	want := s.digest(s.node.Latest())
	s.node.Kill()

	var replayed *commitlog.State
	replaying := allocatedBy(func() {
		s.node = s.cluster.Start(name, commit.Options{})
		replayed = s.node.Latest()
	})
	if replaying > 4*s.applying+64<<20 {
		s.t.Errorf("the tail was committed with %d MiB of allocations, and replayed with %d", s.applying>>20, replaying>>20)
	}
	if s.digest(replayed) != want {
		s.t.Fatalf("a new server has another state at version %d", replayed.Number)
	}
	s.cluster.Register.Lead(name)
	synctest.Wait()
}

// look renews the attacker's leases, and what it knows of the tree and the trash.
func (s *siege) look() {
	s.node.Send(Write("mkdir -p /a; put /a/f0; put /a/f1")).Outcome()
	if len(s.fences) > 1 {
		s.fences = s.fences[1:]
	}
	s.fences = append(s.fences, newClaimant(s.t, s.node, "machine", 60).fence)
	s.writeLease = &api.Lease{Nonce: 1}
	s.writeLease.Version = s.node.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: 1, Seconds: 3600}}})
	s.state = s.node.Latest()
	s.trashed = nil
	for item, err := range s.node.Log.TrashReader(s.t.Context()).Scan(s.state.Trash, trash.Range{To: trash.Newest, NewestFirst: true}) {
		if err != nil {
			s.t.Fatal(err)
		}
		s.trashed = append(s.trashed, item)
		if len(s.trashed) == 20 {
			break
		}
	}
}

// round sends writes all at once, so that they share commits.
func (s *siege) round() {
	s.look()
	requests := make([]*commit.Request, 150)
	for i := range requests {
		requests[i] = s.request()
	}
	calls := make([]*Call, len(requests))
	heap, stored := liveHeap(), s.store.Stats().PutBytes
	allocated := allocatedBy(func() {
		for i, req := range requests {
			calls[i] = s.node.SendRequest(req)
		}
		for _, call := range calls {
			call.Outcome()
		}
	})
	s.applying += allocated
	for i, call := range calls {
		s.note(requests[i], call)
	}

	before, after := s.state, s.node.Latest()
	s.state = after
	if after.Base != before.Base {
		return // A checkpoint has taken the place of some of the commits.
	}
	commits := after.Since(before.Number)
	for _, c := range commits {
		told := 0
		for i := range c.Changes {
			for _, path := range c.Changes[i].Paths() {
				told += len(path) + len(c.Changes[i].From)
			}
		}
		if max(c.Size, told) > api.MaxFrame {
			s.t.Errorf("commit %d has %d MiB, and its events %d MiB", c.Number, c.Size>>20, told>>20)
		}
	}
	if each := allocated / uint64(len(commits)); each > 1<<30 {
		s.t.Errorf("a commit took %d MiB of allocations", each>>20)
	}
	// The store is in this process too, and the server keeps its fresh commits in a cache.
	grown := liveHeap() - heap - 2*int(s.store.Stats().PutBytes-stored)
	if weighed := after.TailWeight - before.TailWeight; grown > 2*weighed+8<<20 {
		s.t.Errorf("the writes keep %d KiB alive, and weigh %d KiB", grown>>10, weighed>>10)
	}
}

func (s *siege) note(req *commit.Request, call *Call) {
	code := call.Code()
	if code == api.Code_CORRUPT || code == api.Code_UNKNOWN {
		s.t.Errorf("{%.300v} was answered {%.300v}", req, call.Outcome())
	}
	if code != api.Code_OK {
		return
	}
	for _, op := range req.GetWrite().GetOps() {
		name := plan.StepOf(op).Name
		s.succeeded[name]++
	}
}

// digest returns a hash of all that a state holds, whichever parts of it are in blocks.
func (s *siege) digest(state *commitlog.State) string {
	d := digester{t: s.t, reader: s.node.Reader(), directories: map[any][]byte{}}
	sum := sha256.New()
	d.addEntry(sum, state.Root)
	for item, err := range s.node.Log.TrashReader(s.t.Context()).Scan(state.Trash, trash.Range{To: trash.Newest}) {
		if err != nil {
			s.t.Fatal(err)
		}
		sum.Write(fmt.Append(nil, item.Position, item.Path, item.Replaced))
		d.addEntry(sum, item.Entry)
	}
	b := s.node.Log.Catalog(s.t.Context(), state)
	rows := b.Reader.Seek(b.Tree, "")
	for key, row, ok := rows.Next(); ok; key, row, ok = rows.Next() {
		sum.Write([]byte(key + row.Value))
	}
	if rows.Err() != nil {
		s.t.Fatal(rows.Err())
	}
	return string(sum.Sum(nil))
}

// digester reads each directory once, however many clones share it.
type digester struct {
	t           *testing.T
	reader      namespace.Reader
	directories map[any][]byte // These are keyed by the hash of a root that is in a block, or else by the tree.
}

func (d digester) addEntry(sum hash.Hash, e *namespace.Entry) {
	data, err := d.reader.Data(e)
	if err != nil {
		d.t.Fatal(err)
	}
	sum.Write(fmt.Append(nil, e.Form, e.Mode, e.Mtime, e.Moved, e.Arrived, e.Changed, e.Attached, e.Totals(), e.Extra, data))
	var key any = e.Children
	if ref := e.Children.Ref(); ref != nil {
		key = ref.Hash
	}
	if d.directories[key] == nil {
		within := sha256.New()
		children := d.reader.Seek(e.Children, "")
		for name, child, ok := children.Next(); ok; name, child, ok = children.Next() {
			within.Write([]byte(name))
			d.addEntry(within, child)
		}
		if children.Err() != nil {
			d.t.Fatal(children.Err())
		}
		d.directories[key] = within.Sum(nil)
	}
	sum.Write(d.directories[key])
}
