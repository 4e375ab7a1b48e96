package commit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var full = flag.Bool("full", false, "use trees of millions of entries, and faults that last for hours")

// scaled returns n under -full, and otherwise a hundredth of it.
func scaled(n int) int {
	if *full {
		return n
	}
	return n / 100
}

// What reaches the store for one lone write: its commit, the next checkpoint, and the commit that announces that.
func TestWhatALoneWriteStores(t *testing.T) {
	const dir = "/1/2/3/4/5/6/7/8/9/10/11"
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		n := New(t, store).Lead("a", commit.Options{Memory: time.Second})
		n.Do("mkdir -p %s", dir)
		random, entries := rand.New(rand.NewPCG(1, 2)), scaled(2_000_000)
		for range entries / api.MaxOps {
			ops := make([]*api.Op, api.MaxOps)
			for i := range ops {
				ops[i] = &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: fmt.Sprintf("%s/sample-%016x.vcf", dir, random.Uint64())}}}
			}
			n.DoOps(ops...)
		}
		Checkpoint()
		for _, op := range []string{"put " + dir + "/sample-8.vcf data", "name v", "cp " + dir + " " + dir + "b", "rm -r -force " + dir} {
			before := store.Stats()
			n.Do("%s", op)
			acknowledged := store.Stats().PutBytes - before.PutBytes
			Checkpoint()
			all, puts := store.Stats().PutBytes-before.PutBytes, store.Stats().Puts-before.Puts
			t.Logf("%-4s among %d entries: %d bytes to be acknowledged; %d in %d objects with its checkpoint", strings.Fields(op)[0], entries, acknowledged, all, puts)
			if all >= 64<<10 {
				t.Errorf("%s stored %d bytes", op, all)
			}
		}
	})
}

func TestMonstrousTreesSurviveCheckpointsAndRestarts(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a, depth := c.Lead("a", commit.Options{}), scaled(1_000_000)
		a.Do("mkdir /deep; mkdir /wide")
		for i := range 70 {
			if code := a.Send(Write("cp /wide /wide/%d", i)).Code(); code != api.Code_OK && (i < 60 || code != api.Code_OVER_QUOTA) {
				t.Errorf("copy %d: %v", i, code)
			}
		}
		wrap := optest.Ops("%s", strings.Repeat("mkdir /b; mv /deep /b/d; mv /b /deep;", 2500)+"guard / seen=1")
		for range depth / 2500 {
			a.DoOps(wrap...)
		}
		want := a.Latest().Root.Dirs
		b := c.Start("b", commit.Options{})
		b.Latest()
		a.Do("cp /deep /copy; rm -r /deep -force; rm -r /wide/60 -force") // the catalog now holds them too
		Checkpoint()
		a.Kill()
		for _, n := range []*Node{b, c.Start("c", commit.Options{})} {
			s := n.Latest()
			if _, err := n.Reader().Lookup(s.Root, "/copy"+strings.Repeat("/d", depth)); err != nil || s.Root.Dirs != want-1<<60 {
				t.Errorf("%d of %d directories are left: %.100v", s.Root.Dirs, want, err)
			}
		}
	})
}
