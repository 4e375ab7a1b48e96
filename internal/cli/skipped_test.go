package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// conflict is the exit code of that refusal.
const conflict = 5

// lossy is a lone server whose packs of directories can be spoilt, and put back.
type lossy struct {
	*servertest.Cluster
	t     *testing.T
	run   func(code int, want string, args ...string)
	store objstore.Store
	packs map[string][]byte
}

func startLossy(t *testing.T, options ...servertest.Option) *lossy {
	often := func(_ int, cfg *server.NodeConfig) {
		cfg.Tick, cfg.Commit.CheckpointEvery, cfg.Collect.Every, cfg.MissingAfter = 0, 50*time.Millisecond, -1, time.Second
	}
	c := servertest.Start(t, 1, append(options, often)...)
	return &lossy{c, t, runner(t, c.Addresses[0]), fakestoretest.Open(t, c.Store.Config), map[string][]byte{}}
}

func (l *lossy) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *lossy) do(format string, args ...any) uint64 {
	l.t.Helper()
	c := l.Client()
	defer c.Close()
	version, err := c.Apply(l.t.Context(), optest.Ops(format, args...)...)
	l.must(err)
	return version
}

// checkpoint makes a write, and returns the keys of the packs of directories that its checkpoint adds.
func (l *lossy) checkpoint(ops string) (keys []string) {
	version := l.do("%s", ops)
	l.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	for object, err := range l.store.List(l.t.Context(), "packs/", "") {
		l.must(err)
		if strings.Contains(object.Key, "-n0") && l.packs[object.Key] == nil {
			keys = append(keys, object.Key)
			l.packs[object.Key], err = l.store.Get(l.t.Context(), object.Key, objstore.Range{})
			l.must(err)
		}
	}
	return keys
}

func (l *lossy) restart(checkpointEvery time.Duration) {
	l.Configure(0, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = checkpointEvery })
	l.Restart(0)
	l.Await(0, (*api.ServerStatus).GetReady)
}

// collect returns once a collection has left all but the newest checkpoint behind.
func (l *lossy) collect() {
	for last := l.Status(0).GetCheckpointed(); l.Status(0).GetHorizon() < last; {
		l.run(0, "horizon", "gc")
	}
}

// putBack stores some packs again, and waits until some paths can be read.
func (l *lossy) putBack(keys []string, paths ...string) {
	for _, key := range keys {
		l.must(l.store.Put(l.t.Context(), key, l.packs[key]))
	}
	c, began := l.Client(), time.Now()
	for _, path := range paths {
		for _, err := c.Stat(l.t.Context(), path); err != nil; _, err = c.Stat(l.t.Context(), path) {
			if time.Sleep(100 * time.Millisecond); time.Since(began) > 3*time.Minute {
				l.t.Fatal(err)
			}
		}
	}
}

// skipWrites loses the block of /small after some writes to it, and makes twice as many other writes as the tail can hold.
func skipWrites(t *testing.T) (l *lossy, lost []string, name string) {
	const tail = 40
	l = startLossy(t, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.MaxTailCommits, cfg.History = tail, 200*time.Millisecond
	})
	lost = l.checkpoint("mkdir /small; put /small/f former; put /small/out leaves")
	l.collect() // Later collections can pass a damaged block only if it has been counted.
	l.checkpoint("mkdir /sound; mkdir /busy")
	l.restart(time.Hour)
	l.do("put /small/g later; put /small/f newer -replace -trash; mv /small/out /sound/out")
	l.Kill(0)
	for _, key := range lost {
		committest.FlipBit(t, l.store, key, len(block.PackHeader)+20) // A pack has children before their parents.
	}
	l.restart(50 * time.Millisecond)
	for i := range 2 * tail {
		l.run(0, "", "mkdir", "--timeout", "2m", fmt.Sprint("/busy/", i))
	}
	l.restart(50 * time.Millisecond)
	l.run(10, "damaged or missing block", "cat", "/small/g")
	l.run(10, "damaged or missing block", "mkdir", "/small/g")
	l.run(10, "damaged or missing block", "cat", "/sound/out")
	l.run(0, "skipped-writes-", "version", "list")
	name = l.Status(0).GetSkippedWrites()
	l.run(0, "kept by the version "+name, "status")
	return l, lost, name
}

func TestALostDirectoryStopsNoOtherWriteAndComesBackWhole(t *testing.T) {
	t.Parallel()
	l, lost, name := skipWrites(t)
	l.collect()
	l.run(10, "/small", "fsck")
	l.do("mv /small /moved")
	l.do("cp /moved /clone")
	l.run(0, "", "rm", "-r", "--force", "/sound")
	l.run(0, "", "trash", "restore", "/sound")

	l.do("mkdir /above; cp /moved /above/inner; cp /above /above2; cp /above /gone")
	l.run(0, "", "rm", "-r", "--force", "/gone")
	l.run(0, "", "version", "create", "meanwhile")
	l.run(conflict, "still needs it: put its block back", "version", "release", name)

	l.putBack(lost, "/moved/g", "/sound/out", "/clone/g", "/above/inner/g", "/above2/inner/g")
	l.run(conflict, "the trash's /small/f still needs it", "version", "release", name)
	l.run(0, "/small/f", "trash", "list")
	l.run(0, "", "mkdir", "/small")
	l.run(0, "", "trash", "restore", "/small/f")
	l.run(conflict, "the trash's /gone/inner still needs it", "version", "release", name)
	l.run(0, "", "trash", "restore", "/gone", "/elsewhere")
	l.run(0, "", "cp", "--at", "meanwhile", "/above", "/former")
	l.putBack(nil, "/elsewhere/inner/g", "/former/inner/g")
	l.run(conflict, "in the version meanwhile still needs it", "version", "release", name)
	l.run(0, "", "version", "release", "meanwhile")
	l.run(0, "", "version", "release", name)
	l.checkpoint("mkdir /last")
	l.collect()
	l.restart(50 * time.Millisecond)
	l.run(0, "newerlaterlaterleavesformer", "cat", "/moved/f", "/moved/g", "/clone/g", "/sound/out", "/small/f")
	l.run(0, "damaged  0", "fsck", "--data")
}

func TestSkippedWritesCanBeGivenUp(t *testing.T) {
	t.Parallel()
	l, _, name := skipWrites(t)
	l.run(0, "", "version", "create", "meanwhile")
	l.run(0, "lost     2 files", "discard", "/small")
	l.run(0, "lost     1 files", "discard", "/sound")
	l.run(0, "", "mkdir", "/small/g", "/sound/out")
	c := l.Client()
	for range 3 { // These are the former /small/f, and the two directories as they were.
		_, err := c.ReleaseVersion(t.Context(), name)
		item := regexp.MustCompile(`restore item (\S+),`).FindStringSubmatch(fmt.Sprint(err))
		if item == nil {
			t.Fatalf("the release names no item: %v", err)
		}
		l.run(0, "", "trash", "empty", item[1])
	}
	l.run(0, "", "version", "release", name)
}

func TestACopyThatARecoveryLeftDamagedComesBackWithItsPacks(t *testing.T) {
	t.Parallel()
	l := startLossy(t)
	older := l.checkpoint("mkdir /dir; put /dir/f")
	l.checkpoint("mkdir /base")
	newest := l.checkpoint("put /dir/new acknowledged")
	l.restart(time.Hour)
	l.run(0, "", "cp", "--at", fmt.Sprint(l.Status(0).GetVersion()), "/", "/whole")
	l.Kill(0)
	l.Wipe(0)
	l.must(l.store.Delete(t.Context(), append(newest, older...)...))
	// The server then leads for a whole round of refills before it has loaded the tree.
	l.Configure(0, func(_ int, cfg *server.NodeConfig) { cfg.MissingAfter = 11 * time.Second })
	l.Restart(0)
	l.run(0, "", append(recoverArgs(l.Cluster, l.Addresses[0]), "--accept-loss", "--check-for", "1s")...)
	l.Await(0, (*api.ServerStatus).GetReady)

	l.putBack(append(newest, older...), "/dir/new", "/whole/dir/new")
	l.run(0, "acknowledged", "cat", "/whole/dir/new")
}
