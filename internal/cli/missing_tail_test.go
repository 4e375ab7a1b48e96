package cli_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// tailCluster is one server, which can be kept from making checkpoints.
type tailCluster struct {
	*servertest.Cluster
	t      *testing.T
	s3     objstore.Store
	run    func(code int, want string, args ...string)
	held   atomic.Bool  // No checkpoint is announced.
	locked atomic.Bool  // The store refuses the server's writes.
	puts   sync.RWMutex // Each PUT of the server shares this until the store has answered it.
}

// lockableStore lets a test refuse a server's writes, and wait for those that are under way.
type lockableStore struct {
	objstore.Store
	cluster *tailCluster
}

// Put is never cancelled halfway. The slower of two hedged PUTs would then land at some time that nobody knows.
func (s lockableStore) Put(ctx context.Context, key string, data []byte) error {
	s.cluster.puts.RLock()
	defer s.cluster.puts.RUnlock()
	if s.cluster.locked.Load() {
		return errors.New("the test has locked the store")
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.Store.Put(context.WithoutCancel(ctx), key, data)
}

func startTailCluster(t *testing.T) *tailCluster {
	c := &tailCluster{t: t}
	c.Cluster = servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.CheckpointEvery = 50 * time.Millisecond
		cfg.Commit.AtPoint = func(ctx context.Context, point commit.Point) {
			if point == commit.BeforeAnnounce && c.held.Load() {
				<-ctx.Done()
			}
		}
		cfg.MissingAfter = time.Second
		cfg.Store = lockableStore{cfg.Store, c}
	})
	c.s3 = fakestoretest.Open(t, c.Store.Config)
	c.run = runner(t, c.Addresses[0])
	return c
}

// crashAfter makes each directory in a commit of its own, and kills the server before it has a checkpoint of them.
func (c *tailCluster) crashAfter(paths ...string) (versions []uint64) {
	c.held.Store(true)
	for _, dir := range paths {
		versions = append(versions, c.mkdirs(dir))
	}
	for _, version := range versions {
		c.awaitBothCopies(version)
	}
	c.Kill(0)
	c.held.Store(false)
	return versions
}

func (c *tailCluster) awaitBothCopies(version uint64) {
	c.Await(0, func(*api.ServerStatus) bool {
		copies := 0
		for object := range c.s3.List(c.t.Context(), block.AllLogs, "") {
			if strings.HasPrefix(path.Base(object.Key), fmt.Sprintf("%016x", version)) {
				copies++
			}
		}
		return copies == 2
	})
}

// mkdirs returns the version that it has made.
func (c *tailCluster) mkdirs(paths ...string) uint64 {
	var ops []*api.Op
	for _, dir := range paths {
		ops = append(ops, &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: dir}}})
	}
	version, err := c.Client().Apply(c.t.Context(), ops...)
	if err != nil {
		c.t.Fatal(err)
	}
	return version
}

func (c *tailCluster) awaitCheckpoint(version uint64) {
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
}

// keyOf returns the key of an object whose name matches a pattern.
func (c *tailCluster) keyOf(format string, args ...any) string {
	pattern := fmt.Sprintf(format, args...)
	for object, err := range c.s3.List(c.t.Context(), "", "") {
		if err != nil {
			c.t.Fatal(err)
		}
		if matches, _ := path.Match(pattern, path.Base(object.Key)); matches {
			return object.Key
		}
	}
	c.t.Fatalf("no object is named %s", pattern)
	return ""
}

func (c *tailCluster) withStore(args ...string) []string {
	store := c.Store.Config
	return slices.Concat(args, []string{"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey})
}

// loseTailPack starts the server without the pack that holds /d, which its tail changes. It returns a function that puts the pack back.
func (c *tailCluster) loseTailPack(beforehand func()) (show func()) {
	c.awaitCheckpoint(c.mkdirs("/d", "/d/old"))
	key := c.keyOf("*-n00000000")
	c.awaitCheckpoint(c.mkdirs("/sound"))
	beforehand()
	c.crashAfter("/d/new")
	pack, err := c.s3.Get(c.t.Context(), key, objstore.Range{})
	if err != nil {
		c.t.Fatal(err)
	}
	if err := committest.EveryCopy(c.s3).Delete(c.t.Context(), key); err != nil {
		c.t.Fatal(err)
	}
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)
	return func() {
		if err := c.s3.Put(c.t.Context(), key, pack); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestDiscardGivesUpAMissingPackThatTheTailChanges(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	c.loseTailPack(func() {})
	version := c.mkdirs("/sound/new")
	c.run(0, "lost     0 files and 2 directories", "discard", "--visibility-timeout", "100ms", "/d")
	c.run(0, "", "trash", "empty", "/d")
	c.awaitCheckpoint(version)
	c.run(0, "new", "ls", "/sound")
}

// The discard comes before the server has noticed that the pack is back, or else finds nothing to do.
func TestDiscardDoesNotGiveUpAPackThatWasOnlyHidden(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	show := c.loseTailPack(func() {})
	version := c.mkdirs("/sound/new")
	show()
	discard := exec.CommandContext(t.Context(), "coppice", "discard", "/d")
	discard.Env = append(discard.Environ(), "COPPICE_SERVER="+c.Addresses[0])
	out, _ := discard.CombinedOutput()
	if !strings.Contains(string(out), "is back") && !strings.Contains(string(out), "nothing was changed") {
		t.Fatalf("coppice discard: %s", out)
	}
	c.awaitCheckpoint(version)
	c.run(0, "new\nold\n", "ls", "/d")
}

// The server would find the block sound at its next replay, in a few seconds. The discard comes first.
func TestDiscardDoesNotGiveUpWritesToABlockThatHasBeenPutBack(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	c.awaitCheckpoint(c.mkdirs("/d", "/d/old"))
	key := c.keyOf("*-n00000000")
	c.awaitCheckpoint(c.mkdirs("/sound"))
	version := c.crashAfter("/d/new")[0]
	// The pack starts with the block of /d.
	committest.FlipBit(t, committest.EveryCopy(c.s3), key, len(block.PackHeader)+4)
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)
	committest.FlipBit(t, committest.EveryCopy(c.s3), key, len(block.PackHeader)+4)
	c.run(0, "nothing was changed", "discard", "/d")
	c.awaitCheckpoint(version)
	c.run(0, "new\nold\n", "ls", "/d")
}

func TestABackupRepairsAMissingPackThatTheTailChanges(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	bucket := "s3://" + c.Store.Config.Bucket + "/"
	c.loseTailPack(func() { c.run(0, "copied", c.withStore("backup", "--settle", "1ms", bucket+"vault")...) })
	version := c.mkdirs("/sound/new")
	repair := c.withStore("fsck", "--repair-from", bucket+"vault", "--store", bucket+c.Store.Config.Prefix, "--visibility-timeout", "100ms")
	c.run(0, "repaired packs/", repair...)
	c.awaitCheckpoint(version)
	c.run(0, "new\nold\n", "ls", "/d")
}

// No checkpoint can come, so a check must not wait out its timeout for one.
func TestFsckDoesNotWaitForACheckpointWhileChangesAreSkipped(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	c.awaitCheckpoint(c.mkdirs("/d", "/d/old"))
	key := c.keyOf("*-n00000000")
	c.awaitCheckpoint(c.mkdirs("/sound"))
	c.crashAfter("/d/new")
	// The pack starts with the block of /d.
	committest.FlipBit(t, committest.EveryCopy(c.s3), key, len(block.PackHeader)+4)
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)
	c.run(10, "damage   /d in the live tree", "fsck", "--visibility-timeout", "24h")
}

// No backup has the commits of the tail, so all that can be done is to go on from the version before.
func TestRecoverGoesOnFromBeforeADamagedCommit(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	c.awaitCheckpoint(c.mkdirs("/old"))
	versions := c.crashAfter("/before", "/damaged", "/later")
	key := c.keyOf("%016x", versions[1])
	committest.FlipBit(t, c.s3, key, len(block.PackHeader)+40)
	committest.FlipBit(t, c.s3, key+"-spare", len(block.PackHeader)+40)
	c.Wipe(0)
	c.Restart(0)
	rebuild := recoverArgs(c.Cluster, c.Addresses[0])
	c.run(10, fmt.Sprintf("versions %d to", versions[1]), rebuild...)
	c.run(0, "collection is off", append(rebuild, "--accept-loss")...)
	c.Await(0, (*api.ServerStatus).GetReady)
	c.run(0, "before\nold\n", "ls", "/")
	c.run(0, "", "mkdir", "/new")
	c.run(0, "damaged  0", "fsck")
}

// The lost checkpoint changed /d, which is lost too, so it cannot be rebuilt.
func TestRecoverWithoutTheRootAndADirectoryGivesUpOnlyWhatIsDiscarded(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	c.awaitCheckpoint(c.mkdirs("/d", "/d/old"))
	dir := c.keyOf("*-n00000000")
	c.awaitCheckpoint(c.mkdirs("/sound"))
	c.awaitCheckpoint(c.mkdirs("/d/new", "/sound/new"))
	root := dir // It is in the newest pack of nodes.
	for object, err := range c.s3.List(t.Context(), "packs/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if strings.HasSuffix(object.Key, "-n00000000") && path.Base(object.Key) > path.Base(root) {
			root = object.Key
		}
	}
	c.crashAfter("/later")
	if err := committest.EveryCopy(c.s3).Delete(t.Context(), dir, root); err != nil {
		t.Fatal(err)
	}
	c.Wipe(0)
	c.Restart(0)
	rebuild := recoverArgs(c.Cluster, c.Addresses[0])
	c.run(10, dir, rebuild...)
	c.run(0, "collection is off", append(rebuild, "--accept-loss")...)
	c.Await(0, (*api.ServerStatus).GetReady)
	c.run(0, "d\nlater\nsound\n", "ls", "/")
	version := c.mkdirs("/sound/newer")
	c.run(0, "lost     0 files and 2 directories", "discard", "--visibility-timeout", "100ms", "/d")
	c.run(0, "", "trash", "empty", "/d")
	c.awaitCheckpoint(version)
	c.run(0, "new\nnewer\n", "ls", "/sound")
}

// No start needs this commit, so only a check meets it.
func TestALostCopyOfACommitIsRepairedWithoutABackup(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	version := c.mkdirs("/old")
	c.awaitCheckpoint(version)
	key := c.keyOf("%016x", version)
	lose := func() {
		c.puts.Lock()
		defer c.puts.Unlock()
		if err := c.s3.Delete(t.Context(), key); err != nil {
			t.Fatal(err)
		}
	}
	lose()
	c.run(10, key+" is missing; another copy is good", "fsck", "--visibility-timeout", "100ms")
	c.awaitBothCopies(version) // The server repairs what its check has found.
	c.locked.Store(true)       // It would do so again, and might be quicker than the command.
	lose()
	bucket := "s3://" + c.Store.Config.Bucket + "/"
	c.run(0, "repaired "+key, c.withStore("fsck", "--repair-from", bucket+"empty", "--store", bucket+c.Store.Config.Prefix, "--visibility-timeout", "100ms")...)
}

func TestRecoverGoesOnFromBeforeALostPackOfTheCatalog(t *testing.T) {
	t.Parallel()
	c := startTailCluster(t)
	c.awaitCheckpoint(c.mkdirs("/old"))
	key := c.keyOf("%016x-*-k*", c.Status(0).GetCheckpointed())
	c.crashAfter("/later")
	if err := c.s3.Delete(t.Context(), key, key+"-spare"); err != nil {
		t.Fatal(err)
	}
	c.Wipe(0)
	c.Restart(0)
	rebuild := recoverArgs(c.Cluster, c.Addresses[0])
	c.run(10, key, rebuild...)
	c.run(0, "collection is off", append(rebuild, "--accept-loss")...)
	c.Await(0, (*api.ServerStatus).GetReady)
	c.run(0, "old\n", "ls", "/")
	c.run(0, "", "mkdir", "/new")
}
