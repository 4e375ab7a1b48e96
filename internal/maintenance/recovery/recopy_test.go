package recovery_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// sendWithSource makes a write whose source a server has found in s, and returns its version.
func sendWithSource(t *testing.T, n *Node, s *commitlog.State, source *namespace.Entry, op *api.Op) uint64 {
	t.Helper()
	external := &commit.ExternalSubtree{Version: s.Number, Base: s.Base, Entry: source.Append(nil)}
	outcome := n.SendRequest(&commit.Request{Write: WriteOf(op), Externals: []*commit.ExternalSubtree{external}}).Outcome()
	if err := outcome.GetError(); err != nil {
		t.Fatal(err)
	}
	return outcome.GetVersion()
}

func copyFrom(t *testing.T, n *Node, s *commitlog.State, from, to string) uint64 {
	t.Helper()
	found, err := n.Reader().Lookup(s.Root, from)
	must(t, err)
	op := &api.Copy{From: from, To: to, At: &api.At{Which: &api.At_Number{Number: s.Number}}}
	return sendWithSource(t, n, s, found.Entry, &api.Op{Op: &api.Op_Copy{Copy: op}})
}

// restoreFrom puts an item back in its place, or a part of one at the top of the tree.
func restoreFrom(t *testing.T, n *Node, s *commitlog.State, name string) uint64 {
	t.Helper()
	id, part := api.SplitTrashID(name)
	item, err := n.Log.TrashReader(t.Context()).Get(s.Trash, trash.IDOf(id))
	must(t, err)
	found, err := n.Reader().Lookup(item.Entry, cmp.Or(part, "/"))
	must(t, err)
	return sendWithSource(t, n, s, found.Entry, &api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: name, To: part}}})
}

// putScattered makes a file whose extents need a node of their own.
func putScattered(n *Node, path string) {
	patch := &api.Patch{Path: path}
	for i := range uint64(4) {
		patch.Edits = append(patch.Edits, &api.Edit{Offset: i << 20, Content: &api.Edit_Data{Data: []byte(strings.Repeat("x", 100))}})
	}
	n.Do("put %s", path)
	n.DoOps(&api.Op{Op: &api.Op_Patch{Patch: patch}})
}

// Each kind of copy is whole: in the live tree, in the trash, and in the versions that replay it. It stays so when its source has gone.
func TestCopiesFromALostCheckpointAreMadeAgain(t *testing.T) {
	for _, inTail := range []bool{true, false} {
		t.Run(fmt.Sprint("in the tail: ", inTail), func(t *testing.T) {
			simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
				n := c.Lead("a", commit.Options{Memory: 24 * time.Hour})
				n.Do("mkdir /d; mkdir /d/old; put /d/old/f")
				Checkpoint()
				n.Do("put /d/new; mkdir /e; put /e/f; mkdir /e/sub; put /e/sub/f")
				putScattered(n, "/large")
				removed := n.Do("rm /e -r -force -trash")
				Checkpoint()
				s := n.Latest()
				lost := []block.PackID{s.Checkpoint.Root.Children.Ref().Pack}

				copyFrom(t, n, s, "/d", "/copy")
				copyFrom(t, n, s, "/large", "/large2")
				start := &api.Patch{Path: "/saved", ToTrash: true, Start: &api.Patch_FromFile{FromFile: &api.FileAt{Path: "/large", Version: s.Number}}}
				large, err := n.Reader().Lookup(s.Root, "/large")
				must(t, err)
				saved := sendWithSource(t, n, s, large.Entry, &api.Op{Op: &api.Op_Patch{Patch: start}})
				n.Do("rm /d/old/f; rm /d/old; rm /d/new; rm /large")
				n.Do("name precious")
				named := n.Paths()
				copyFrom(t, n, n.Latest(), "/copy", "/copy2")
				n.Do("put /copy/more; rm /copy/old/f")
				restoreFrom(t, n, s, catalog.ChangeKey(removed, 0)+"/sub")
				restoreFrom(t, n, s, catalog.ChangeKey(removed, 0))
				last := Write("put /e/last")
				last.Since = n.Latest().Number
				if code := n.Send(last).Code(); code != api.Code_OK {
					t.Fatal(code)
				}
				if !inTail {
					Checkpoint()
					lost = append(lost, n.Latest().Checkpoint.Root.Children.Ref().Pack)
				}
				paths := n.Paths()
				n.Kill()

				for round := range 3 { // The rebuilt root is lost too, and then the one after it.
					for _, pack := range lost {
						c.Lose(pack)
					}
					c, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true, Damage: func(d *api.Damage) {
						if d.GetPath() != "" {
							t.Errorf("this is lost: {%v}", d)
						}
					}})
					if code := n.Send(last).Code(); code != api.Code_OK {
						t.Errorf("a repeat of the last write got %v", code)
					}
					if round == 1 {
						Checkpoint()
					}
					lost = []block.PackID{n.Latest().Checkpoint.Root.Children.Ref().Pack}
					n.Kill()
				}
				check := func(n *Node) {
					wantPaths(t, n, paths...)
					wantNamed(t, n, "precious", named...)
					file, err := n.Reader().Lookup(n.Latest().Root, "/large2")
					must(t, err)
					item, err := n.Log.TrashReader(t.Context()).Get(n.Latest().Trash, trash.ID{Version: saved})
					must(t, err)
					for _, e := range []*namespace.Entry{file.Entry, item.Entry} {
						_, err := extent.Reader{Source: n.Reader().Source}.Root(e.Extents())
						must(t, err)
					}
				}
				check(restoreBackup(t, c))
				n = wantSoundUnderCollection(t, c, c.Lead("b", commit.Options{}), check)
				writeNames(t, n)
				wantSoundUnderCollection(t, c, n, check)
			})
		})
	}
}

// recoverCopiesAfterASkip loses the root and /dir, and recovers. A write to /dir comes before two copies from the lost checkpoint: one of /d, and one of the whole tree.
// It returns the new committer, the paths that the recovery named, and the means to put back the block of /dir.
func recoverCopiesAfterASkip(t *testing.T, c *Cluster, inTail bool, lose func(block.PackID)) (_ *Cluster, _ *Node,
	named []string, putBack func()) {
	n := c.Lead("a", commit.Options{})
	var packs []block.PackID
	for _, dir := range []string{"/dir", "/base", "/d"} {
		n.Do("mkdir %s; put %s/f", dir, dir)
		if dir == "/d" && !inTail {
			n.Do("put /dir/new")
		}
		Checkpoint()
		packs = append(packs, n.Latest().Checkpoint.Root.Children.Ref().Pack)
	}
	s := n.Latest()
	if inTail {
		n.Do("put /dir/new")
	}
	copyFrom(t, n, s, "/d", "/copy")
	last := copyFrom(t, n, s, "/", "/whole")
	n.Kill()
	key := c.Register.Root().Tree.Pack(packs[0])
	pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
	must(t, err)
	lose(packs[0])
	lose(packs[2])

	c, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true, Damage: func(d *api.Damage) { named = append(named, d.GetPath()) }})
	if plan.Head.Number < last {
		t.Errorf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
	}
	Pass(2 * time.Minute)
	return c, n, named, func() {
		must(t, c.Store.Put(t.Context(), key, pack))
		Pass(2 * time.Minute)
	}
}

// restoreBackup returns the committer of a cluster that is started from a backup, which may be incomplete.
func restoreBackup(t *testing.T, c *Cluster) *Node {
	t.Helper()
	vault, store := objstore.NewMemory(), objstore.NewMemory()
	m, err := backup.NewCopier(c.Store, vault).Take(t.Context(), c.Register.Root(), func(*api.Damage) {})
	if m == nil {
		t.Fatal(err)
	}
	root, err := backup.NewCopier(vault, store).Restore(t.Context(), m)
	must(t, err)
	n := At(t, store, root).Lead("restored", commit.Options{})
	Pass(2 * time.Minute)
	return n
}

func lookUp(t *testing.T, n *Node, path string) error {
	t.Helper()
	_, err := namespace.NewReader(n.Log.BlockStore.Scan(t.Context(), time.Minute)).Lookup(n.Latest().Root, path)
	return err
}

func TestACopyIsMadeAgainThoughAnEarlierChangeIsSkipped(t *testing.T) {
	for _, inTail := range []bool{true, false} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			c, n, named, putBack := recoverCopiesAfterASkip(t, c, inTail, c.Lose)
			if slices.Contains(named, "/copy") || slices.Contains(named, "/whole") == inTail {
				t.Errorf("these are named: %q", named)
			}
			must(t, lookUp(t, n, "/copy/f"))
			must(t, lookUp(t, restoreBackup(t, c), "/copy/f"))
			putBack()
			must(t, lookUp(t, n, "/dir/new"))
			if inTail {
				wantSoundUnderCollection(t, c, n, func(n *Node) { must(t, lookUp(t, n, "/whole/dir/f")) })
			}
		})
	}
}

// The root's pack stays lost. The copy is as whole as its source, in the live tree and in the versions that have it.
func TestACopyComesBackWithItsSource(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		c, n, _, putBack := recoverCopiesAfterASkip(t, c, false, c.Lose)
		must(t, lookUp(t, n, "/whole/d/f"))
		if lookUp(t, n, "/whole/dir/new") == nil {
			t.Error("the copy has what is lost")
		}
		n.Do("put /whole/d/more; rm /base/f")
		n.Do("name precious")
		must(t, lookUp(t, restoreBackup(t, c), "/whole/d/more"))
		putBack()
		paths := strings.Fields(`/base /copy /copy/f /d /d/f /dir /dir/f /dir/new
			/whole /whole/base /whole/base/f /whole/d /whole/d/f /whole/d/more /whole/dir /whole/dir/f /whole/dir/new`)
		check := func(n *Node) {
			wantPaths(t, n, paths...)
			wantNamed(t, n, "precious", paths...)
		}
		check(n)
		collector := gc.New(collectorConfig(n, time.Second))
		must(t, collector.Switch(t.Context(), true))
		writeNames(t, n)
		for range 2 { // History has the copy as it was logged.
			Checkpoint()
			_, _ = collector.Collect(t.Context(), gc.Request{})
		}
		wantSoundUnderCollection(t, c, n, check)
	})
}

func TestALostRootAndALostDirectoryDoNotCostACopyOfThatDirectory(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		_, n, _, _ := recoverCopiesAfterASkip(t, c, false, c.LoseFirstCopy)
		must(t, lookUp(t, n, "/whole/dir/new"))
	})
}

// countedGets counts the reads of the catalog's packs.
type countedGets struct {
	objstore.Store
	count *atomic.Int64
}

func (s countedGets) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.Contains(key, "-k") {
		s.count.Add(1)
	}
	return s.Store.Get(ctx, key, r)
}

// A server with nothing in memory must open such a version within a read's timeout, which a request for each few rows would not.
func TestAVersionWithManyCopiesIsOpenedWithFewReadsOfTheCatalog(t *testing.T) {
	for _, test := range []struct {
		recovered bool
		limit     int64
	}{{false, 10}, {true, 100}} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /f")
			s := n.Latest()
			found, err := n.Reader().Lookup(s.Root, "/f")
			must(t, err)
			var version uint64
			for i := range 10 {
				request := &commit.Request{Write: WriteOf()}
				for j := range uint32(1000) {
					op := &api.Copy{From: "/f", To: fmt.Sprintf("/%d-%d", i, j), At: &api.At{Which: &api.At_Number{Number: s.Number}}}
					request.Write.Ops = append(request.Write.Ops, &api.Op{Op: &api.Op_Copy{Copy: op}})
					request.Externals = append(request.Externals, &commit.ExternalSubtree{Op: j, Version: s.Number, Base: s.Base, Entry: found.Entry.Append(nil)})
				}
				version = n.SendRequest(request).Outcome().GetVersion()
			}
			n.Do("put /later")
			Checkpoint()
			n.Kill()
			if test.recovered {
				c, n, _ = rebuild(t, recovery.Config{Store: c.Store})
				n.Kill()
			}

			reads := new(atomic.Int64)
			c.Store = countedGets{c.Store, reads}
			n = c.Lead("cold", commit.Options{})
			s = n.Latest()
			reads.Store(0)
			v, err := n.Log.Open(t.Context(), s, version, nil, "/")
			must(t, err)
			if got := reads.Load(); v.Root.Files != 10_001 || got > test.limit {
				t.Errorf("%+v: %d files were opened with %d reads of the catalog", test, v.Root.Files, got)
			}
		})
	}
}
