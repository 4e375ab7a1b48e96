package commit_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// A write that would displace a directory visits all that its own client has open there, even if it is then refused.
// A burst of those must not make another token's write wait for all of them. The wait is counted in
// allocations, which a busy machine does not change.
func TestRefusedWritesOverOwnOpenFilesDoNotHoldUpOtherTokens(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		greedy := newClaimant(t, n, "one", 60)
		puts, opens := []string{"mkdir /d"}, []*api.Op(nil)
		for i := range uint64(api.MaxClaims) {
			puts = append(puts, fmt.Sprintf("put /d/%d", i))
			opens = append(opens, greedy.open(fmt.Sprintf("/d/%d", i)))
		}
		n.Do("%s", strings.Join(puts, ";"))
		for some := range slices.Chunk(opens, api.MaxPatches) {
			greedy.want(api.Code_OK, some...)
		}

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		var calls []*Call
		for range 1000 {
			calls = append(calls, greedy.send(Write("put /d -replace").GetOps()...))
		}
		time.Sleep(time.Millisecond)
		wantCode(t, n.SendRequest(&commit.Request{Write: Write("put /other"), Who: "another"}), api.Code_OK)
		runtime.ReadMemStats(&after)
		if allocations := after.Mallocs - before.Mallocs; allocations > 20e6 {
			t.Errorf("another token's write waited for %d million allocations", allocations/1e6)
		}
		for _, call := range calls[:20] { // They take several batches.
			wantCode(t, call, api.Code_IS_DIRECTORY)
		}
	})
}

// A batch applies its one-step writes first. If those keep using up their token's share, its other writes must still get a turn.
func TestCostlyWritesDoNotStarveAnOlderOneOfTheirToken(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		patch := &api.Patch{Path: "/f"}
		for i := range uint64(20_000) {
			patch.Edits = append(patch.Edits, &api.Edit{Content: &api.Edit_Size{Size: 1<<20 + i}})
		}
		hold := n.StopAt(commit.BeforeSwing)
		n.Send(Write("put /first"))
		hold.Await() // The next batch is not due yet, so it gets all that follows.
		older := n.Send(Write("put /g; put /h"))
		var last *Call
		for range 12 {
			last = n.Send(WriteOf(&api.Op{Op: &api.Op_Patch{Patch: patch}}))
		}
		hold.Release()
		wantCode(t, older, api.Code_OK)
		wantCode(t, last, api.Code_OK)
		if got, end := older.Outcome().GetVersion(), n.Latest().Number; got > last.Outcome().GetVersion() {
			t.Errorf("the older write came in version %d of %d, after all the later ones", got, end)
		}
	})
}
