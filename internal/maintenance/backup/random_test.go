package backup_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/shrink"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var (
	firstHistory = flag.Uint64("first-history", 1, "the seed of the first random history of backups")
	histories    = flag.Uint64("histories", 2, "how many of those to run")
	large        = flag.Bool("large", false, "measure the costs on larger trees")
)

// churn is a tree that changes at random, while its collector runs.
type churn struct {
	*world
	random    *rand.Rand
	collector *gc.Collector
	vault     objstore.Store
	versions  []uint64
	revivals  int

	paths sync.Map // It has the paths of each version at which a backup has begun.
}

func newChurn(t *testing.T, seed uint64) *churn {
	// A failed DELETE that lands later than the settling time is outside what backups assume.
	faults := fakestore.Hostile()
	faults.LandWithin = 15 * time.Second
	w := start(t, objstore.Retry(fakestore.NewInProcess(fakestore.Hostile(), seed)), commitlog.NewRoot())
	c := &churn{world: w, random: rand.New(rand.NewPCG(seed, 0))}
	c.vault = objstore.Retry(fakestore.NewInProcess(faults, seed))
	kept := []time.Duration{20 * time.Second, 20 * time.Minute}[seed%2]
	c.collector = gc.New(gc.Config{
		Options: gc.Options{Every: 20 * time.Second}, History: kept, Trash: kept,
		Log: w.Log, Latest: w.Replica.Latest, Commit: w.commit,
		OnDuty: func(context.Context) bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
	return c
}

// beside runs work until stop is called.
func (c *churn) beside(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// bringBack copies from an old version, as a server would.
func (w *world) bringBack(version uint64, from, to string) error {
	ctx, at := w.t.Context(), &api.At{Which: &api.At_Number{Number: version}}
	v, err := w.Replica.Resolve(ctx, at)
	if err != nil {
		return err
	}
	found, err := w.Reader().Lookup(v.Root, from)
	if err != nil {
		return err
	}
	take := &api.TakeLease{Nonce: commitlog.Nonce(), Seconds: 600}
	lease := &api.Lease{Nonce: take.GetNonce(), Version: w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: take}})}
	source := &commit.ExternalSubtree{Version: v.Number, Base: v.Base, WriteLease: lease}
	packer := w.Log.NewPacker(ctx, namespace.WriteLeaseOf(lease))
	source.Entry, err = packer.Append(nil, found.Entry)
	packer.Flush()
	if err := errors.Join(err, packer.Wait()); err != nil {
		return err
	}
	for _, pack := range packer.Packs {
		source.Packs = append(source.Packs, &commit.ExternalPack{Id: pack.ID.String(), Size: pack.Size})
	}
	write := WriteOf(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: from, To: to, At: at, Replace: true, Force: true}}})
	write.Since = w.Replica.Current().Number
	request := &commit.Request{Write: write, Externals: []*commit.ExternalSubtree{source}}
	if err := w.SendRequest(request).Outcome().GetError(); err != nil {
		return err
	}
	return nil
}

// step makes one change, which may be refused.
func (c *churn) step() {
	a, b := fmt.Sprint("/", c.random.IntN(6)), fmt.Sprint("/", c.random.IntN(6))
	c.versions = append(c.versions, c.Latest().Number)
	past := c.versions[max(0, len(c.versions)-1-c.random.IntN(30))]
	var ops []*api.Op
	switch c.random.IntN(11) {
	case 0, 1, 2:
		c.fill(a + b)
	case 3:
		ops = optest.Ops("rm %s -r -force", a)
	case 4:
		ops = optest.Ops("rm %s -r -force -trash", a+b)
	case 5:
		ops = optest.Ops("%s %s %s", []string{"cp", "mv"}[c.random.IntN(2)], a, b)
	case 6:
		ops = optest.Ops("name v%s %s at=%d", a[1:], []string{"", b}[past%2], past)
	case 7:
		ops = optest.Ops("release v%s", a[1:])
	case 8: // What is left of the pack will be compacted.
		for i := range 16 {
			ops = append(ops, optest.Ops("rm %s/%03d", a+b, i)...)
		}
	default: // This may bring back what no backup has any more.
		if c.bringBack(past, a, b) == nil {
			c.revivals++
		}
	}
	if ops != nil {
		_, _ = c.commit(c.t.Context(), nil, ops...)
	}
	time.Sleep(time.Duration(c.random.IntN(30_000)) * time.Millisecond)
}

// during changes the tree until work has ended. A third of the time, it kills the work.
func (c *churn) during(longest time.Duration, work func(context.Context) error) {
	limit := time.Hour
	if c.random.IntN(3) == 0 {
		limit = longest - time.Duration(c.random.ExpFloat64()*float64(time.Second))
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), limit)
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		err := work(ctx)
		if ctx.Err() != nil {
			err = nil
		}
		ended <- err
	}()
	for len(ended) == 0 {
		c.step()
	}
	c.must(<-ended)
}

// backUp takes a backup under a lease, as the command does. Only the first may be a full one.
func (c *churn) backUp(ctx context.Context, to objstore.Store, follower, full bool) error {
	nonce := commitlog.Nonce()
	hold := func(step api.HoldCollectionRequest_Step) error {
		return c.collector.HoldForBackup(ctx, &api.HoldCollectionRequest{Nonce: nonce, Step: step, Follower: follower})
	}
	if err := hold(api.HoldCollectionRequest_TAKE); err != nil {
		return err
	}
	defer c.beside(func(ctx context.Context) {
		for ctx.Err() == nil && hold(api.HoldCollectionRequest_RENEW) == nil {
			time.Sleep(5 * time.Second)
		}
	})()
	state, root := c.Latest(), c.Register.Root()
	root.Head = state.Head
	c.paths.Store(state.Number, c.PathsOf(&state.Version))
	copier := backup.NewCopier(c.Store, to)
	copier.Followed = follower
	copier.Confirm = func() error { return hold(api.HoldCollectionRequest_RENEW) }
	copier.Release = func() { _ = hold(api.HoldCollectionRequest_DROP) }
	_, err := copier.Take(ctx, root, func(d *api.Damage) { c.t.Errorf("a backup found damage: %v", d) })
	if err == nil && copier.Full != full {
		c.t.Errorf("the backup was full: %v", copier.Full)
	}
	return err
}

// follow changes the tree while a follower runs, for long enough that it prunes.
func (c *churn) follow() {
	var prunes atomic.Int64
	collections := c.collector.Collections.Load()
	stop := c.beside(func(ctx context.Context) {
		err := backup.Follower{
			Store: c.vault, Settle: backup.DefaultSettle, Pause: 20 * time.Second, KeepDays: 1,
			Take: func(ctx context.Context, to objstore.Store) error { return c.backUp(ctx, to, true, false) },
			Pruned: func(pruned *backup.Pruned, err error) {
				prunes.Add(1)
				if err != nil || len(pruned.Backups) == 0 {
					c.t.Errorf("the follower's prune gave %v and %v", pruned, err)
				}
			},
		}.Run(ctx)
		if ctx.Err() == nil {
			c.t.Errorf("the follower gave %v", err)
		}
	})
	for began := time.Now(); prunes.Load() == 0 && time.Since(began) < time.Hour; {
		c.step()
	}
	stop()
	newest, err := backup.Open(c.t.Context(), c.vault, "")
	c.must(err)
	age, collections := time.Since(time.UnixMilli(newest.TimeMs)), c.collector.Collections.Load()-collections
	if age > 5*time.Minute || prunes.Load() == 0 || collections < 5 {
		c.t.Errorf("the newest backup is %v old, after %d prunes and %d collections", age, prunes.Load(), collections)
	}
}

func (c *churn) wantAllRestorable() {
	Pass(time.Minute)
	all, err := backup.List(c.t.Context(), c.vault)
	c.must(err)
	for _, m := range all {
		paths, _ := c.paths.Load(m.Version)
		restored := c.restore(c.vault, m.ID)
		restored.wantSound(paths.([]string))
		restored.Kill()
	}
}

// objectsIn returns the keys of a place: those that all backups of one version share, and those of a backup's own.
func (w *world) objectsIn(place objstore.Store) (shared, own []string) {
	for object, err := range place.List(w.t.Context(), "", "") {
		w.must(err)
		switch class, _, _ := strings.Cut(object.Key, "/"); class {
		case "data", "packs", "backup-sums", "backup-place":
			shared = append(shared, object.Key)
		case "backups-given-up", "prune-search": // The first kind is a few bytes, and must outlast any late manifest.
		default:
			own = append(own, object.Key)
		}
	}
	return shared, own
}

// wantNoGarbage prunes to one backup, and compares the place with one that has only ever had that.
// Its index may be spread over the packs of several backups, but not of the first.
func (c *churn) wantNoGarbage(firstOwn []string) {
	for range 3 {
		Checkpoint()
	}
	fresh := hostile()
	for _, place := range []objstore.Store{c.vault, fresh} {
		_, _, err := c.take(place)
		c.must(err)
	}
	Pass(time.Minute)
	ofIndex := func(key string) bool {
		return strings.HasPrefix(key, "backup-index/") && !slices.Contains(firstOwn, key)
	}
	want, wantOwn := c.objectsIn(fresh)
	wantOwn = slices.DeleteFunc(wantOwn, func(key string) bool {
		return ofIndex(key) || strings.HasPrefix(key, "backups-begun/")
	})
	for prunes := 0; ; prunes++ {
		_, err := c.prune(c.vault, 1)
		c.must(err)
		got, own := c.objectsIn(c.vault)
		own = slices.DeleteFunc(own, func(key string) bool {
			return ofIndex(key) || strings.HasPrefix(key, "prunes-begun/")
		})
		if slices.Equal(got, want) && len(own) == len(wantOwn) {
			return
		}
		if prunes > len(want) {
			c.t.Fatalf("the place has %d and %d objects, and needs %d and %d",
				len(got), len(own), len(want), len(wantOwn))
		}
	}
}

// After any mix of changes, collections, backups, prunes and kills, every listed backup restores whole, and nothing
// that is not needed stays. It does not run in parallel, since it shrinks limits that all tests share.
func TestRandomHistoriesOfBackups(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			_, restore := shrink.Some(seed)
			defer restore()
			synctest.Test(t, func(t *testing.T) { newChurn(t, seed).run() })
		})
	}
}

func (c *churn) run() {
	stopCollector := c.beside(c.collector.Run)
	defer stopCollector()
	c.must(c.backUp(c.t.Context(), c.vault, false, true))
	Pass(time.Minute)
	_, firstOwn := c.objectsIn(c.vault)
	for round := range 20 {
		switch follower := c.random.IntN(2) == 0; {
		case round == 10:
			c.follow()
			c.wantAllRestorable()
		case c.random.IntN(4) == 0:
			o := backup.PruneOptions{Keep: 1 + c.random.IntN(3), Settle: backup.DefaultSettle}
			c.during(2*o.Settle+2*time.Second, func(ctx context.Context) error {
				_, err := backup.Prune(ctx, c.vault, o)
				return err
			})
		default:
			c.during(backup.DefaultSettle+2*time.Second, func(ctx context.Context) error {
				return c.backUp(ctx, c.vault, follower, false)
			})
		}
		for range c.random.IntN(6) {
			c.step()
		}
	}
	stopCollector()
	c.t.Logf("%d directories were brought back from history", c.revivals)
	c.wantAllRestorable()
	c.wantNoGarbage(firstOwn)
}

// cost is what some work took.
type cost struct{ requests, bytes, allocated, seconds float64 }

func (c *cost) measure(stores []*fakestore.InProcess, work func()) {
	read := func(sign float64) {
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		c.allocated += sign * float64(memory.TotalAlloc)
		c.seconds += sign * float64(time.Now().UnixMilli()) / 1e3
		for _, store := range stores {
			for _, traffic := range store.Stats().ByVerb {
				c.requests += sign * float64(traffic.Requests)
				c.bytes += sign * float64(traffic.Bytes)
			}
		}
	}
	read(-1)
	work()
	read(1)
}

// It does not run in parallel, since it measures what the process allocates.
func TestABackupAndAPruneCostTheSameInATreeAHundredTimesAsOld(t *testing.T) {
	const rounds, churned = 4, 5
	measure := func(age int) (backups, prunes cost) {
		synctest.Test(t, func(t *testing.T) {
			stores := []*fakestore.InProcess{
				fakestore.NewInProcess(fakestore.Hostile(), 1), fakestore.NewInProcess(fakestore.Hostile(), 2),
			}
			w, vault := start(t, objstore.Retry(stores[0]), commitlog.NewRoot()), objstore.Retry(stores[1])
			run := func(n int) string { return fmt.Sprintf("/runs/%03d/%05d", n/100, n) }
			write := func(n int) {
				w.fill(run(n))
				w.Do("rm %s/000 -trash", run(n))
				Checkpoint()
			}
			for n := range age {
				write(n)
			}
			w.collect()
			w.collect()
			_, _, err := w.take(vault)
			w.must(err)
			_, err = w.prune(vault, 1)
			w.must(err)
			for n := range rounds * churned {
				for i := 0; *large && i < 100; i++ { // That is a third of what the lab writes between two checkpoints.
					w.fill(fmt.Sprint(run(age+n), "/task", i))
				}
				write(age + n)
				w.Do("rm %[1]s/large; rm %[1]s -r -force", run(n))
				if n%churned < churned-1 {
					continue
				}
				w.collect()
				Pass(time.Minute)
				backups.measure(stores, func() { _, _, err = w.take(vault) })
				w.must(err)
				prunes.measure(stores, func() { _, err = w.prune(vault, 1) })
				w.must(err)
			}
		})
		t.Logf("after %d checkpoints, requests, bytes, allocation and seconds: backups %.0f, prunes %.0f",
			age, backups, prunes)
		return backups, prunes
	}
	age, factor := 10, 3.0 // So young a tree is smaller than the least that a scrub or a search takes.
	if *large {
		age, factor = 200, 2
	}
	youngBackups, youngPrunes := measure(age)
	oldBackups, oldPrunes := measure(100 * age)
	for young, old := range map[cost]cost{youngBackups: oldBackups, youngPrunes: oldPrunes} {
		if old.requests > factor*young.requests || old.seconds > factor*young.seconds {
			t.Error("the cost follows the tree's age")
		}
	}
}
