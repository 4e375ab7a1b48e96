package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// Only one write of such a flood fits in a commit. The pins need no more than the right to read.
func TestATokensWritesThatWaitHoldUpNoOtherTokens(t *testing.T) {
	replace := func(int) *api.Write { return Write("put /scratch/hot -replace") }
	pin := func(i int) *api.Write {
		take := &api.TakeLease{Pin: true, Nonce: uint64(i), Seconds: 60}
		return WriteOf(optest.Parse("guard / seen=1"), &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	}
	for text, flood := range map[string]func(int) *api.Write{
		"put /scratch/hot -replace": replace,
		"mv /scratch /aside":        replace,
		"put /result; name release": pin,
	} {
		t.Run(text, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				n := c.Lead("a", commit.Options{})
				n.Do("mkdir /scratch")
				var calls []*Call
				for i := range 400 {
					calls = append(calls, n.SendRequest(&commit.Request{Write: flood(i), Who: []string{"one", "two"}[i%2]}))
				}
				time.Sleep(100 * time.Millisecond)

				sent := n.Latest().Number
				modest := n.SendRequest(&commit.Request{Write: Write("%s", text), Who: "modest"})
				wantCode(t, modest, api.Code_OK)
				if commits := modest.Outcome().GetVersion() - sent; commits > 10 {
					t.Errorf("it took %d commits", commits)
				}
				for _, call := range calls {
					if call.Outcome().GetVersion() == 0 {
						t.Fatalf("a write of the flood ended with {%v}", call.Outcome())
					}
				}
			})
		})
	}
}
