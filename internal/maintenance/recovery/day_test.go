package recovery_test

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var dayCommits = flag.Int("commits", 0, "the length of the log for TestMeasureALongLog; a day has 5600000")

// TestMeasureALongLog prints, in simulated time, how long a new server's watch and a recovery take on the hostile store.
func TestMeasureALongLog(t *testing.T) {
	if *dayCommits == 0 {
		t.Skip("it needs -commits")
	}
	synctest.Test(t, func(t *testing.T) {
		const deep = "/a/b/c/d/e/f/g/h/i/j"
		fake := fakestore.NewInProcess(fakestore.Calm(), 1)
		c := New(t, fake)
		c.CacheBytes = 16 << 20
		n := c.Lead("a", commit.Options{CheckpointEvery: 4 * time.Second})
		start := n.Do("mkdir %s/quiet -p; mkdir %s/rare", deep, deep)
		w := Write("put /busy -replace")
		for i := range uint64(*dayCommits) {
			if i%uint64(*dayCommits/10) == 0 {
				n.Do("put %s/rare/%d", deep, i)
			}
			w.Sequence = i + 1
			w.Awaited = i + 1
			w.Since = n.Replica.Current().Number
			if err := n.Send(w).Outcome().GetError(); err != nil {
				t.Fatal(err)
			}
		}
		head := n.Latest().Number
		n.Kill()
		Pass(time.Minute)
		fake.SetFaults(fakestore.Hostile())
		hedged := objstore.Hedge(fake, objstore.HedgeConfig{})
		defer hedged.Close()
		c.Store = hedged
		c.Register.Lead()

		for path, until := range map[string]uint64{deep + "/quiet": head, deep + "/rare": head, "/busy": min(head, 100_000)} {
			reader := c.Start("reader", commit.Options{})
			reader.Latest()
			began, read := time.Now(), 0
			for feed, at := reader.Replica.Feed(path, start), start; at < until; {
				commits, through, err := feed.Next(t.Context())
				must(t, err)
				at = through
				read += len(commits)
			}
			t.Logf("a watch of %s reached version %d in %v, and read %d commits", path, until, time.Since(began), read)
			reader.Kill()
		}

		began := time.Now()
		plan, err := recovery.Survey(t.Context(), recovery.Config{Store: objstore.Retry(hedged), Progress: func(step string) {
			t.Logf("%v: %s", time.Since(began), step)
		}})
		must(t, err)
		t.Logf("version %d of %d was found in %v; unchecked: %q", plan.Head.Number, head, time.Since(began), plan.Unchecked)
		Pass(time.Minute)
	})
}
