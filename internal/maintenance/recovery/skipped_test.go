package recovery_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Servers that lack a block which the tail changes go on without checkpoints, for hours if need be. Then the register is lost too.
func TestWritesThatWereMadeWithoutABlockComeBack(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, objstore.Store, string, *block.Ref){
		"missing": func(t *testing.T, s objstore.Store, key string, _ *block.Ref) { must(t, s.Delete(t.Context(), key)) },
		"damaged": func(t *testing.T, s objstore.Store, key string, ref *block.Ref) {
			FlipBit(t, s, key, int(ref.Offset)+4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
				n := c.Lead("a", commit.Options{})
				n.Do("mkdir /d; put /d/old")
				Checkpoint()
				n.Do("mkdir /sound")
				Checkpoint()
				dir, err := n.Reader().Lookup(n.Latest().Root, "/d")
				must(t, err)
				n.Do("put /d/new")
				n.Kill()
				key := c.Register.Root().Tree.Pack(dir.Children.Ref().Pack)
				pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
				must(t, err)
				spoil(t, EveryCopy(c.Store), key, dir.Children.Ref())

				n = c.Lead("b", commit.Options{})
				Pass(2 * time.Minute)
				last := n.Do("put /sound/later")
				n.Kill()

				wantLoss(t, c.Store, dir.Children.Ref().Pack.String())
				_, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
				if plan.Head.Number < last {
					t.Fatalf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
				}
				Pass(2 * time.Minute)
				n.Do("put /sound/recovered")
				must(t, c.Store.Put(t.Context(), key, pack))
				Pass(time.Minute)
				wantPaths(t, n, "/d", "/d/new", "/d/old", "/sound", "/sound/later", "/sound/recovered")
			})
		})
	}
}

// The newest version would have no name that can be read, and the log can rebuild all that the pack held.
func TestATreeWhoseRootIsLostGoesOnFromTheCheckpointBefore(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /early")
		Checkpoint()
		n.Do("put /late")
		Checkpoint()
		s, err := n.Log.Start(t.Context(), n.Latest().Checkpoint)
		must(t, err)
		pack := s.Root.Children.Ref().Pack
		n.Do("put /last")
		n.Kill()
		must(t, EveryCopy(c.Store).Delete(t.Context(), c.Register.Root().Tree.Pack(pack)))

		wantLoss(t, c.Store, pack.String())
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		Pass(2 * time.Minute)
		n.Do("put /recovered")
		wantPaths(t, n, "/early", "/last", "/late", "/recovered")
	})
}

// Only the catalog changes between the last checkpoints, so going back one does not get round the lost pack.
func TestTheTailIsNotGivenUpForATreeThatLacksTheSameRoot(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir /sound")
		Checkpoint()
		first := n.Do("name a")
		for _, name := range []string{"b", "c", "d"} {
			n.Do("name %s", name)
			Checkpoint()
		}
		s, err := n.Log.Start(t.Context(), n.Latest().Checkpoint)
		must(t, err)
		must(t, EveryCopy(c.Store).Delete(t.Context(), c.Register.Root().Tree.Pack(s.Root.Children.Ref().Pack)))
		last := n.Do("put /last")
		n.Kill()
		plan, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, AcceptLoss: true, DryRun: true})
		must(t, err)
		if first <= plan.Head.Number && plan.Head.Number < last {
			t.Errorf("it gave up version %d for %d, whose root is lost too", last, plan.Head.Number)
		}
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		n.Do("put /recovered")
		wantPaths(t, n, "/last", "/recovered", "/sound")
	})
}

// The commits that could rebuild the root have been collected. So nothing is gained by going back, and the block may yet be found.
func TestNothingIsGivenUpIfNoVersionHasItsRoot(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir /sound")
		Checkpoint()
		old := n.Latest()
		for _, name := range []string{"a", "b"} {
			n.Do("name %s", name)
			Checkpoint()
		}
		s, err := n.Log.Start(t.Context(), n.Latest().Checkpoint)
		must(t, err)
		last := n.Do("put /last")
		n.Kill()
		tree := c.Register.Root().Tree
		key := tree.Pack(s.Root.Children.Ref().Pack)
		pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
		must(t, err)
		must(t, EveryCopy(c.Store).Delete(t.Context(), key))
		for id := old.Head; id.Number > 1; id.Number-- {
			c.Lose(id.Pack())
		}

		_, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		if plan.Head.Number < last || plan.Stranded > 0 {
			t.Fatalf("it went back from version %d to %d, past %d commits", last, plan.Head.Number, plan.Stranded)
		}
		must(t, c.Store.Put(t.Context(), key, pack))
		Pass(time.Minute)
		wantPaths(t, n, "/last", "/sound")
	})
}

// The log has every commit, and can rebuild all that the lost pack held.
func TestALostRootCostsNoVersionThatTheLogHas(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /early")
		Checkpoint()
		last := n.Do("name precious")
		Checkpoint()
		pack := n.Latest().Checkpoint.Root.Children.Ref().Pack
		n.Kill()
		must(t, EveryCopy(c.Store).Delete(t.Context(), c.Register.Root().Tree.Pack(pack)))

		_, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		if plan.Head.Number < last {
			t.Fatalf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
		}
		wantPaths(t, n, "/early")
	})
}
