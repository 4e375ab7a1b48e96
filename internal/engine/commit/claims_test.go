package commit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// claimant is a client with a claim lease.
type claimant struct {
	t     *testing.T
	node  *Node
	fence *api.Fence
}

func newClaimant(t *testing.T, n *Node, machine string, seconds uint32) *claimant {
	version := n.DoOps(&api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 1, Seconds: seconds, Machine: machine}}})
	return &claimant{t, n, &api.Fence{Lease: &api.Lease{Version: version, Nonce: 1}}}
}

func (c *claimant) send(ops ...*api.Op) *Call {
	w := WriteOf(ops...)
	w.Fence = c.fence
	w.Since = c.node.Replica.Current().Number
	return c.node.Send(w)
}

func (c *claimant) want(code api.Code, ops ...*api.Op) {
	c.t.Helper()
	wantCode(c.t, c.send(ops...), code)
}

func (c *claimant) waiting(claim uint64) bool {
	c.t.Helper()
	waiting, err := claims.Waiting(catalogOf(c.t, c.node), &api.AwaitLock{Lease: c.fence.GetLease(), Claim: claim}, "")
	if err != nil {
		c.t.Fatal(err)
	}
	return waiting
}

func (c *claimant) end() {
	c.node.DoOps(&api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: c.fence.GetLease()}}})
}

func catalogOf(t *testing.T, n *Node) catalog.Catalog { return n.Log.Catalog(t.Context(), n.Latest()) }

var (
	wholeFile  = &api.LockRange{Last: api.LastByte, Exclusive: true}
	sharedFile = &api.LockRange{Last: api.LastByte}
)

func lock(claim uint64, path string, ranges ...*api.LockRange) *api.Op {
	return &api.Op{Op: &api.Op_Lock{Lock: &api.Lock{Claim: claim, Path: path, Ranges: ranges}}}
}

func waitFor(claim uint64, path string, ranges ...*api.LockRange) *api.Op {
	op := lock(claim, path, ranges...)
	op.GetLock().Wait = true
	return op
}

// save returns a save without edits, by a writer whose name is that of its lease.
func (c *claimant) save(path string, number uint64, stage api.Save_Stage) *api.Op {
	lease := c.fence.GetLease()
	save := &api.Save{Writer: lease.GetVersion(), Number: number, Stage: stage, Lease: lease}
	return &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: path, Save: save}}}
}

func (c *claimant) open(path string) *api.Op { return c.save(path, 1, api.Save_WRITING) }

func finish(path string) *api.Op { return &api.Op{Op: &api.Op_Finish{Finish: &api.Finish{Path: path}}} }

func wantNoClaims(t *testing.T, n *Node) {
	t.Helper()
	b := catalogOf(t, n)
	rows := b.Reader.Seek(b.Tree, "")
	for key, _, ok := rows.Next(); ok; key, _, ok = rows.Next() {
		if slices.Contains([]string{catalog.ClaimLeases.Key(""), catalog.Claims.Key(""), catalog.ClaimNodes.Key(""), catalog.ClaimEdges.Key(""), catalog.ClaimIndex.Key("")}, key[:1]) {
			t.Errorf("row %q is left", key)
		}
	}
}

func wantUnfinished(t *testing.T, n *Node, path string, want bool) {
	t.Helper()
	found, err := n.Reader().Lookup(n.Latest().Root, path)
	if err != nil {
		t.Fatal(err)
	}
	if got := found.Describe("").GetUnfinished(); got != want {
		t.Errorf("%s: unfinished is %v", path, got)
	}
}

func TestLocksFollowTheirFiles(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir -p /a/b; put /a/b/f; put /other")
		holder, rival := newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)
		holder.want(api.Code_NOT_FOUND, lock(1, "/a/b/missing", wholeFile))
		holder.want(api.Code_IS_DIRECTORY, lock(1, "/a", wholeFile))
		holder.want(api.Code_OK, lock(1, "/a/b/f", wholeFile))
		holder.want(api.Code_BUSY, lock(2, "/a/b/f", sharedFile))
		otherKind := lock(9, "/a/b/f", wholeFile)
		otherKind.GetLock().Flock = true
		rival.want(api.Code_OK, otherKind)

		for _, step := range []struct {
			ops, path string
			want      api.Code
		}{
			{"mv /a /z", "/z/b/f", api.Code_BUSY},
			{"mkdir -p /a/b; put /a/b/f", "/a/b/f", api.Code_OK},
			{"mv /z/b/f /g", "/g", api.Code_BUSY},
			{"cp /g /copy", "/copy", api.Code_OK},
			{"put /g rewritten -replace", "/g", api.Code_BUSY},
			{"cp /copy /g -replace", "/g", api.Code_BUSY},
			{"mv /other /g -replace", "/g", api.Code_OK},
		} {
			n.Do("%s", step.ops)
			rival.want(step.want, lock(1, step.path, wholeFile), lock(1, ""))
		}
		holder.end()
		rival.end()
		wantNoClaims(t, n)
	})
}

func TestAMoveCostsTheSameUnderAnyNumberOfClaims(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir /run; put /run/0; put /other")
		holder := newClaimant(t, n, "one", 60)
		rowsOfMove := func() int {
			version := n.Do("mv /run /moved; mv /moved /run")
			return len(n.Latest().Since(version - 1)[0].Rows)
		}
		holder.want(api.Code_OK, lock(0, "/run/0", wholeFile))
		few := rowsOfMove()
		var ops []*api.Op
		for i := uint64(1); i < api.MaxClaims; i++ {
			ops = append(ops, optest.Ops("put /run/%d", i)[0], lock(i, fmt.Sprint("/run/", i), wholeFile))
		}
		holder.want(api.Code_OK, ops...)
		if many := rowsOfMove(); many != few {
			t.Errorf("two moves changed %d rows above one claim, and %d above %d", few, many, api.MaxClaims)
		}
		holder.want(api.Code_OVER_QUOTA, lock(api.MaxClaims, "/other", wholeFile))

		holder.end()
		holder.want(api.Code_FENCED)
		Pass(time.Minute) // The committer removes the rest, in steps.
		wantNoClaims(t, n)
	})
}

func TestWaitersAreGrantedInOrder(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		o := newClaimant(t, n, "one", 60)
		// Their numbers fall, so that the order of the keys would give another result.
		for i, r := range []*api.LockRange{wholeFile, wholeFile, sharedFile, wholeFile, sharedFile} {
			o.want(api.Code_OK, waitFor(uint64(9-i), "/f", r))
		}
		for _, step := range []struct {
			unlock  uint64
			waiting []uint64
		}{{0, []uint64{5, 6, 7, 8}}, {9, []uint64{5, 6, 7}}, {8, []uint64{6}}, {7, []uint64{6}}, {5, nil}} {
			o.want(api.Code_OK, lock(step.unlock, ""))
			got := slices.DeleteFunc([]uint64{5, 6, 7, 8, 9}, func(claim uint64) bool { return !o.waiting(claim) })
			if !slices.Equal(got, step.waiting) {
				t.Errorf("after %d unlocked, %v wait; want %v", step.unlock, got, step.waiting)
			}
		}
	})
}

func TestASilentHolderLosesItsLocksAndIsFenced(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		holder, next := newClaimant(t, n, "one", 8), newClaimant(t, n, "two", 8)
		holder.want(api.Code_OK, lock(1, "/f", wholeFile))
		next.want(api.Code_OK, waitFor(1, "/f", wholeFile))
		for range 10 {
			Pass(7 * time.Second)
			holder.want(api.Code_OK)
			next.want(api.Code_OK)
		}
		Pass(5 * time.Second)
		next.want(api.Code_OK)
		if !next.waiting(1) {
			t.Error("the lock was taken from a live holder")
		}
		Pass(5 * time.Second)
		if next.waiting(1) {
			t.Error("the lock is still the silent holder's")
		}
		// So many in one batch are applied on several cores.
		var calls []*Call
		for i := range 500 {
			calls = append(calls, holder.send(optest.Ops("put /%d", i)...))
		}
		for _, call := range append(calls, holder.send(optest.Ops("rm /f -trash; mkdir /d")...), holder.send(lock(1, "/f", wholeFile))) {
			wantCode(t, call, api.Code_FENCED)
		}
		wantPaths(t, n, "/f")
	})
}

// These epochs are shorter than its lease and the grace together, and some than the grace alone.
func TestADeadHolderLosesItsLockThroughRepeatedFailovers(t *testing.T) {
	for _, epoch := range []time.Duration{10 * time.Second, 5 * time.Second, 3 * time.Second, 1500 * time.Millisecond} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("first", commit.Options{})
			n.Do("put /f")
			holder, next := newClaimant(t, n, "one", 8), newClaimant(t, n, "two", 8)
			holder.want(api.Code_OK, lock(1, "/f", wholeFile))
			next.want(api.Code_OK, waitFor(1, "/f", wholeFile))
			for i := range 20 * time.Second / epoch {
				next.node.Kill()
				next.node = c.Lead(fmt.Sprint("successor", int(i)), commit.Options{})
				for range 2 {
					Pass(epoch / 2)
					next.want(api.Code_OK)
				}
			}
			if next.waiting(1) {
				t.Errorf("with epochs of %v, a holder that has been dead for 20 s still has its lock", epoch)
			}
		})
	}
}

func TestASilentHolderLosesThousandsOfLocksAsSoonAsOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		holder := newClaimant(t, n, "one", 8)
		for batch := range 30 {
			var ops []*api.Op
			for i := batch * 100; i < (batch+1)*100; i++ {
				ops = append(ops, optest.Ops("put /%d", i)[0], lock(uint64(i+1), fmt.Sprint("/", i), wholeFile))
			}
			holder.want(api.Code_OK, ops...)
		}
		Pass(10 * time.Second)
		wantNoClaims(t, n)
	})
}

func TestAWriteCannotLandAfterTheUnlockThatGaveUpOnIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		before := newClaimant(t, n, "one", 60)
		before.want(api.Code_OK, lock(1, "/f", wholeFile))
		after := &claimant{t, n, &api.Fence{Lease: before.fence.GetLease(), Generation: 1}}
		after.want(api.Code_OK, lock(1, ""))
		before.want(api.Code_FENCED, optest.Ops("put /f late -replace")...)
		after.want(api.Code_OK, optest.Ops("put /g")...)
	})
}

// stuckStore holds up every PUT while stuck is set.
type stuckStore struct {
	objstore.Store
	stuck *atomic.Bool
}

func (s stuckStore) Put(ctx context.Context, key string, data []byte) error {
	if s.stuck.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Store.Put(ctx, key, data)
}

func TestKnocksKeepTheirOwnLeaseForAMinuteAfterEachWrite(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		holder, dead := newClaimant(t, n, "one", 8), newClaimant(t, n, "one", 8)
		knockFor := func(seconds int) {
			for range seconds {
				n.Committer.Submit(&commit.Request{Knock: holder.fence.GetLease()}, func(*api.Outcome) {})
				Pass(time.Second)
			}
		}
		knockFor(10)
		dead.want(api.Code_FENCED)
		knockFor(50)
		holder.want(api.Code_OK)
		knockFor(60)
		holder.want(api.Code_OK)
		knockFor(70)
		holder.want(api.Code_FENCED)
	})
}

// A knock shows the name of its lease to anybody on the way.
func TestAnotherTokenCanDoNothingWithTheNameOfALease(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		holder := newClaimant(t, n, "one", 60)
		fenced := WriteOf(optest.Ops("put /f")...)
		fenced.Fence = holder.fence
		end := &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: holder.fence.GetLease()}}}
		for _, w := range []*api.Write{fenced, WriteOf(end)} {
			wantCode(t, n.SendRequest(&commit.Request{Write: w, Who: "another"}), api.Code_DENIED)
		}
		holder.want(api.Code_OK)
	})
}

func TestAnOutageOrFailoverEndsNoLiveLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := stuckStore{objstore.NewMemory(), new(atomic.Bool)}
		c := New(t, store)
		// With so long a timeout, the outage does not end the epoch, which would start the count afresh.
		n := c.Lead("a", commit.Options{StoreTimeout: time.Minute})
		n.Do("put /f")
		holder, dead := newClaimant(t, n, "one", 8), newClaimant(t, n, "two", 8)
		holder.want(api.Code_OK, lock(1, "/f", sharedFile))
		store.stuck.Store(true)
		for range 20 {
			holder.send()
			dead.send()
			Pass(2 * time.Second)
		}
		store.stuck.Store(false)
		n.Kill()
		Pass(time.Hour)

		n = c.Lead("b", commit.Options{Now: func() time.Time { return time.Now().AddDate(1, 0, 0) }})
		holder.node = n
		dead.node = n
		Pass(10 * time.Second)
		holder.want(api.Code_OK)
		Pass(5 * time.Second)
		holder.want(api.Code_OK)
		dead.want(api.Code_FENCED)
	})
}

func TestAFileThatIsBeingWrittenIsNotSwallowed(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir -p /job/out; put /job/out/f; put /job/out/g; put /job/h; put /other; mkdir /empty")
		writer := newClaimant(t, n, "worker7", 60)
		for _, path := range []string{"/job/out/f", "/job/out/g", "/job/h"} {
			writer.want(api.Code_OK, writer.open(path))
		}
		seen := n.Do("mv /job /run")
		for _, ops := range []string{
			fmt.Sprint("rm /run -r seen=", seen), fmt.Sprint("cp /empty /run -replace seen=", seen),
			"put /run/out/f -replace", "mv /other /run/out/f -replace", "cp /other /run/out/f -replace",
		} {
			refusal := n.Send(Write("%s", ops)).Outcome().GetError()
			if refusal.GetCode() != api.Code_BUSY || !strings.Contains(refusal.GetDetail(), "/run/out/f is being written by a client on worker7") {
				t.Errorf("%s: %v", ops, refusal)
			}
		}
		wantPaths(t, n, "/empty", "/other", "/run", "/run/h", "/run/out", "/run/out/f", "/run/out/g")
		wantCode(t, n.Send(Write("put /run/h")), api.Code_EXISTS)

		writer.want(api.Code_OK, optest.Parse("put /run/h more -replace"), writer.save("/run/h", 2, api.Save_WRITING))
		wantUnfinished(t, n, "/run/h", true)
		writer.want(api.Code_OK, &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/run/h", Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: []byte("x")}}}}}})
		wantUnfinished(t, n, "/run/h", true)
		n.Do("cp /run /copy")
		writer.want(api.Code_OK, writer.save("/run/h", 3, api.Save_FINISHED))
		wantUnfinished(t, n, "/run/h", false)
		wantUnfinished(t, n, "/copy/h", true)

		n.Do("put /run/out/g -replace -force")
		wantUnfinished(t, n, "/run/out/g", false)
		n.Do("rm /run -r -force; mkdir -p /run/out; put /run/out/f")
		var trashed []string
		for item, err := range n.Log.TrashReader(t.Context()).Scan(n.Latest().Trash, trash.Range{To: trash.Newest}) {
			if err != nil {
				t.Fatal(err)
			}
			trashed = append(trashed, item.Path)
		}
		slices.Sort(trashed)
		if !slices.Equal(trashed, []string{"/run", "/run/out/g"}) {
			t.Errorf("the trash holds %v", trashed)
		}
		writer.want(api.Code_OK, writer.save("/run/out/f", 2, api.Save_FINISHED))
		writer.end()
		wantNoClaims(t, n)
	})
}

func TestADeadWritersFileStaysUnfinished(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		dead, live := newClaimant(t, n, "one", 1), newClaimant(t, n, "two", 60)
		dead.want(api.Code_OK, dead.open("/f"))
		live.want(api.Code_OK, live.open("/f"))
		Checkpoint()
		live.want(api.Code_OK, live.save("/f", 2, api.Save_FINISHED))
		Checkpoint()
		wantUnfinished(t, c.Start("fresh", commit.Options{}), "/f", true)
		for writer, err := range claims.Writers(catalogOf(t, n), n.Reader(), n.Latest().Root, "/f") {
			t.Errorf("its writer is %v: %v", writer, err)
		}
		live.want(api.Code_OK, finish("/f"))
		wantUnfinished(t, n, "/f", false)
	})
}

func TestAMarkOfAnOlderFormatGoesWithItsLease(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		lease := claims.LeaseKey(&api.Lease{Version: n.Do("put /f"), Nonce: 1})
		claim := lease + "/" + catalog.Ascending(1)
		rows := commit.RowsOf(
			catalog.ClaimLeases.Set(lease, &catalog.ClaimLease{Seconds: 8, Claims: 1}),
			catalog.Claims.Set(claim, &catalog.Claim{Kind: catalog.Claim_MARK, Node: "file"}),
			catalog.ClaimIndex.Set("filecs "+claim, &catalog.Hold{}),
			catalog.ClaimNodes.Set("root", &catalog.ClaimNode{Parent: "marks"}),
			catalog.ClaimEdges.Set("marks/", &catalog.ClaimEdge{Node: "root"}),
			catalog.ClaimNodes.Set("file", &catalog.ClaimNode{Parent: "root", Name: "f", Claims: 1}),
			catalog.ClaimEdges.Set("root/f", &catalog.ClaimEdge{Node: "file"}),
		)
		wantCode(t, n.SendRequest(&commit.Request{Write: WriteOf(), Amendment: &commit.Amendment{Change: rows}}), api.Code_OK)
		n.Do("mv /f /g")
		Pass(time.Minute)
		wantNoClaims(t, n)
	})
}

// Many writes go into each batch, so that moves of claimed files meet those that are applied on several cores.
func TestLocksUnderRandomMoves(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const dirs, owners = 40, 120
		n, dice := c.Lead("a", commit.Options{}), rand.New(rand.NewPCG(3, 4))
		o := newClaimant(t, n, "one", 60)
		for i := range dirs {
			n.Do("mkdir -p /%d/a; put /%d/a/a %d; put /%d/b unlocked", i, i, i, i)
			o.want(api.Code_OK, lock(uint64(owners+i), fmt.Sprintf("/%d/a/a", i), &api.LockRange{First: 100, Last: 100}))
		}
		place := func(dir int) string {
			return fmt.Sprint("/", dir, []string{"/a", "/b", "/c", "/a/a", "/a/b", "/c/a"}[dice.IntN(6)])
		}
		for range 40 {
			var calls []*Call
			for range 300 {
				dir := dice.IntN(dirs)
				calls = append(calls, n.Send(Write("mv %s %s", place(dir), place(dir))))
			}
			for range 100 {
				owner, first := dice.IntN(owners), dice.Uint64N(4)
				op := waitFor(uint64(owner), place(owner%4), &api.LockRange{First: first, Last: first + dice.Uint64N(3), Exclusive: dice.IntN(2) == 0})
				if dice.IntN(3) == 0 {
					op = lock(uint64(owner), "")
				}
				calls = append(calls, o.send(op))
			}
			for _, call := range calls {
				call.Outcome()
			}
			checkLocks(t, n)
			for i := range dirs {
				path, _, err := claims.Target(catalogOf(t, n), o.fence.GetLease(), &api.Lock{Claim: uint64(owners + i)})
				if err != nil {
					t.Fatal(err)
				}
				if found, err := n.Reader().Lookup(n.Latest().Root, path); err != nil || found.Data != fmt.Sprint(i) {
					t.Fatalf("the lock on file %d is at %s, which holds %v: %v", i, path, found.Entry, err)
				}
			}
		}
		o.end()
		Pass(time.Minute)
		wantNoClaims(t, c.Start("fresh", commit.Options{}))
	})
}

// checkLocks checks that no two holders conflict, and that some holder is in the way of each waiter.
func checkLocks(t *testing.T, n *Node) {
	t.Helper()
	byNode := map[string][]*catalog.Claim{}
	for row, err := range catalog.Claims.Scan(catalogOf(t, n), "") {
		if err != nil {
			t.Fatal(err)
		}
		byNode[row.Value.GetNode()] = append(byNode[row.Value.GetNode()], row.Value)
	}
	for _, all := range byNode {
		for _, c := range all {
			blocked := func(ranges []*api.LockRange) bool {
				return slices.ContainsFunc(all, func(other *catalog.Claim) bool { return other != c && api.Blocking(other.GetHeld(), ranges) != nil })
			}
			if blocked(c.GetHeld()) || len(c.GetWanted()) > 0 && !blocked(c.GetWanted()) {
				t.Fatalf("{%v} is wrong among %v", c, all)
			}
		}
	}
}

func TestCostlyLocksPostponeOnlyTheirOwnTokensWrites(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		holder := newClaimant(t, n, "one", 60)
		var calls []*Call
		for claim := range uint64(600) {
			calls = append(calls, holder.send(lock(claim, "/f", &api.LockRange{First: claim, Last: claim, Exclusive: true})))
		}
		other := WriteOf(optest.Ops("put /g; put /h")...)
		other.Since = n.Replica.Current().Number
		outcome := n.SendRequest(&commit.Request{Write: other, Who: "other"}).Outcome()
		var last uint64
		for _, call := range calls {
			wantCode(t, call, api.Code_OK)
			last = max(last, call.Outcome().GetVersion())
		}
		if outcome.GetError() != nil || outcome.GetVersion() >= last {
			t.Errorf("another token's write ended as %v, and the last lock is in version %d", outcome, last)
		}
	})
}
