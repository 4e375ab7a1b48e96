package mend_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestOneLostObjectLosesNoWrite")
	seeds     = flag.Uint64("seeds", 12, "how many seeds it runs")
)

// Each round keeps a tree busy, loses or damages one object of its metadata whose second copy is due, and kills every
// server in the middle of writes. Sometimes the register is lost too.
func TestOneLostObjectLosesNoWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out long tests")
	}
	t.Run("stored", func(t *testing.T) { loseObjects(t, false) })
	t.Run("replicated", func(t *testing.T) { loseObjects(t, true) })
}

func loseObjects(t *testing.T, replicated bool) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				root := commitlog.NewRoot()
				root.Replicated = replicated
				b := &busy{world: newWorldAt(t, seed, root), dice: rand.New(rand.NewPCG(seed, 0)), files: map[string][]string{}}
				b.start()
				for round := 0; round < 5 && !t.Failed(); round++ {
					b.round(round)
				}
			})
		})
	}
}

type busy struct {
	*world
	dice *rand.Rand

	mu sync.Mutex
	// files has what each path may hold: what was last acknowledged, and then any write whose outcome is unknown.
	// "" is no file.
	files map[string][]string
}

func (b *busy) round(round int) {
	b.Do("mkdir /%d", round)
	var writers sync.WaitGroup
	for i := range 4 {
		n, dice := b.Node, rand.New(rand.NewPCG(b.dice.Uint64(), 0))
		writers.Go(func() { b.writeUntilRefused(n, dice, i, round) })
	}
	time.Sleep(7*time.Second + time.Duration(b.dice.IntN(5000))*time.Millisecond)
	if b.dice.IntN(3) == 0 {
		b.collect()
	}
	key := b.victim()
	b.crash()
	writers.Wait()
	how := slices.Sorted(maps.Keys(harms))[b.dice.IntN(len(harms))]
	good := b.store.recordOf(key).data
	b.harm(key, harms[how](good, b.dice.IntN(len(good))))
	b.t.Logf("round %d: %s is %s", round, key, how)
	if b.dice.IntN(3) == 0 {
		b.recover()
	}

	b.start()
	b.wantFiles()
	version := b.Do("mkdir /%d/after", round)
	Pass(30 * time.Second)
	if s := b.Latest(); s.Checkpoint.Number < version {
		b.t.Fatalf("checkpoints have stopped: {%v}", b.Committer.DescribeCheckpoints(s))
	}
	b.repairFindings(key)
}

// writeUntilRefused changes files that no other writer does, most of them in the newest directory.
func (b *busy) writeUntilRefused(n *Node, dice *rand.Rand, writer, round int) {
	for {
		path := fmt.Sprintf("/%d/%d-%d", min(round, dice.IntN(20*round+1)), writer, dice.IntN(1+dice.IntN(60)))
		content := fmt.Sprint(dice.Uint64())
		ops := optest.Ops("put %s %s -replace -trash", path, content)
		b.mu.Lock()
		if b.files[path] == nil {
			b.files[path] = []string{""}
		}
		if b.files[path][0] != "" && dice.IntN(4) == 0 {
			content, ops = "", optest.Ops("rm %s -trash", path)
		}
		b.files[path] = append(b.files[path], content)
		b.mu.Unlock()
		if _, err := committing(n)(b.t.Context(), nil, ops...); err != nil {
			if code := api.CodeOf(err); code != api.Code_UNKNOWN && code != api.Code_UNAVAILABLE {
				b.t.Errorf("%s: %v", path, err)
			}
			return
		}
		b.mu.Lock()
		b.files[path] = []string{content}
		b.mu.Unlock()
		time.Sleep(time.Duration(dice.IntN(300)) * time.Millisecond)
	}
}

func (b *busy) collect() {
	collector := gc.New(gc.Config{
		History: time.Second, Trash: time.Minute, Log: b.Log, Logger: b.Logger,
		Latest: b.Replica.Latest, Commit: committing(b.Node),
	})
	b.must(collector.Switch(b.t.Context(), true))
	_, err := collector.Collect(b.t.Context(), gc.Request{})
	b.must(err)
}

// victim chooses a kind of object first, and prefers the newer ones, which a start is likelier to need.
func (b *busy) victim() string {
	byKind := map[block.Kind][]string{}
	for k := range b.store.first.Range {
		key := fmt.Sprint(k)
		id, isPack := b.Log.BlockStore.Layout.ParsePack(key)
		if _, inLog := segment.Parse(b.Log.BlockStore.Layout, key); inLog {
			id.Kind = block.Commit
		} else if !isPack {
			id.Kind = 0 // It is an epoch's record.
		}
		if time.Since(b.store.recordOf(key).at) >= commitlog.SecondCopyDue && b.fake.Usage(key).Objects > 0 {
			byKind[id.Kind] = append(byKind[id.Kind], key)
		}
	}
	kinds := []block.Kind{0, block.Catalog, block.Catalog, block.Commit, block.Commit, block.Nodes, block.Nodes,
		block.Nodes}
	kinds = slices.DeleteFunc(kinds, func(k block.Kind) bool { return byKind[k] == nil })
	keys := byKind[kinds[b.dice.IntN(len(kinds))]]
	slices.SortFunc(keys, func(x, y string) int { return b.store.recordOf(y).at.Compare(b.store.recordOf(x).at) })
	if b.dice.IntN(3) > 0 {
		keys = keys[:min(2, len(keys))]
	}
	return keys[b.dice.IntN(len(keys))]
}

func (b *busy) recover() {
	store := objstore.Retry(b.store)
	note := func(d *api.Damage) { b.t.Logf("recover: {%v}", d) }
	cfg := recovery.Config{Store: store, Damage: note}
	if root := b.Register.Root(); root.Replicated {
		cfg.Disks = []register.Remains{{Value: root.Encode(), Parcels: b.Register.Parcels()}}
	}
	plan, err := recovery.Survey(b.t.Context(), cfg)
	b.must(err)
	root, err := plan.Root(b.t.Context(), store)
	b.must(err)
	root.Replicated = plan.Replicated
	b.Cluster = At(b.t, b.store, root)
	b.Hedge = true
}

func (b *busy) wantFiles() {
	root := b.Latest().Root
	for path, allowed := range b.files {
		content := ""
		found, err := b.Reader().Lookup(root, path)
		if err == nil {
			content = found.Data
		} else if !namespace.Absent(err) {
			b.t.Fatalf("%s: %v", path, err)
		}
		if !slices.Contains(allowed, content) {
			b.t.Errorf("%s holds %q, want one of %q", path, content, allowed)
		}
		b.files[path] = []string{content}
	}
}
