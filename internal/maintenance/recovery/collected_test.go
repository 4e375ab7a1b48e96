package recovery_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func collectorConfig(n *Node, history time.Duration) gc.Config {
	return gc.Config{
		Options: gc.Options{Miscounted: func(err error) { panic(err) }},
		History: history, Trash: time.Second, Log: n.Log, Latest: n.Replica.Latest, Logger: slog.New(slog.DiscardHandler),
		Commit: func(_ context.Context, a *commit.Amendment, ops ...*api.Op) (uint64, error) {
			write := WriteOf(ops...)
			write.Since = n.Replica.Current().Number
			outcome := n.SendRequest(&commit.Request{Write: write, Amendment: a}).Outcome()
			if err := outcome.GetError(); err != nil {
				return 0, err
			}
			return outcome.GetVersion(), nil
		},
	}
}

func collect(t *testing.T, n *Node, history time.Duration) *api.Collection {
	t.Helper()
	report, err := gc.New(collectorConfig(n, history)).Collect(t.Context(), gc.Request{})
	must(t, err)
	return report
}

// Since the root was last written, compaction has moved an old file. An earlier catalog does not know where to.
func TestALostRootDoesNotCostTheOldFilesThatWereMovedSince(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		for _, name := range []string{"old", "a", "b", "c"} {
			n.Send(Write("put /%s %s", name, rand.Text()+rand.Text()+rand.Text()))
		}
		Checkpoint()
		for _, name := range []string{"a", "b", "c"} {
			n.DoOps(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/" + name, Replace: true, SkipTrash: true}}})
		}
		Pass(20 * time.Minute)
		n.Do("put /recent")
		Checkpoint()
		if collect(t, n, 10*time.Minute).GetCopiedBytes() == 0 {
			t.Fatal("nothing was moved")
		}
		Checkpoint()
		key := c.Register.Root().Tree.Pack(n.Latest().Checkpoint.Root.Children.Ref().Pack)
		n.Kill()
		pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
		must(t, err)
		must(t, EveryCopy(c.Store).Delete(t.Context(), key))

		_, _, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		must(t, c.Store.Put(t.Context(), key, pack))
		_, err = recovery.Survey(t.Context(), recovery.Config{Store: c.Store, DryRun: true, Damage: func(d *api.Damage) { t.Log(d) }})
		if err != nil {
			t.Errorf("it went back past %d commits, and with the pack put back: %v", plan.Stranded, err)
		}
	})
}
