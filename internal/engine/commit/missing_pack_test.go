package commit_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// hide takes every copy of a pack out of the store, and returns a function that puts the first back.
func hide(t *testing.T, c *Cluster, id block.PackID) (show func()) {
	t.Helper()
	return hideKeys(t, c, c.Register.Root().Tree.Copies(id)...)
}

func hideKeys(t *testing.T, c *Cluster, keys ...string) (show func()) {
	t.Helper()
	pack, err := c.Store.Get(t.Context(), keys[0], objstore.Range{})
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Store.Delete(t.Context(), keys...); err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := c.Store.Put(t.Context(), keys[0], pack); err != nil {
			t.Fatal(err)
		}
	}
}

// hideTail leaves a cluster with no server, whose tail changes a directory in a pack that is missing.
func hideTail(t *testing.T, c *Cluster) (id block.PackID, show func()) {
	a := c.Lead("a", commit.Options{})
	a.Do("mkdir /hidden; put /hidden/f old; put /hidden/out 12345")
	Checkpoint()
	a.Do("mkdir /sound; put /sound/f")
	Checkpoint()
	id = childrenOf(t, a, "/hidden").Ref().Pack
	show = hide(t, c, id)
	a.Do("put /hidden/g; put /hidden/f newer -replace -trash")
	a.Do("mv /hidden/out /sound/out")
	a.Kill()
	return id, show
}

func TestAMissingPackThatTheTailChangesDoesNotStopAStart(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		id, show := hideTail(t, c)
		nodes := []*Node{c.Lead("b", commit.Options{}), c.Start("c", commit.Options{})}
		b := nodes[0]
		Pass(2 * time.Minute)
		for _, n := range nodes {
			s := n.Replica.Current()
			if s == nil {
				t.Fatal("a server has not started")
			}
			wantLookups(t, n, &s.Version, api.Code_UNAVAILABLE, "/hidden/f", "/hidden/g", "/hidden/out", "/sound/out")
			wantLookups(t, n, &s.Version, api.Code_OK, "/hidden", "/sound/f")
			if len(s.Missing) != 1 || s.Missing[0].Pack != id || !strings.Contains(fmt.Sprint(s.Damage), id.String()) {
				t.Errorf("what is missing is given as %v, and as %q", s.Missing, s.Damage)
			}
		}
		wantCode(t, b.Send(Write("put /hidden/h")), api.Code_UNAVAILABLE)
		during := b.Do("put /sound/g")
		epochs := b.Committer.Epochs.Load()
		Pass(10 * time.Minute)

		show()
		Pass(mendsWithin)
		for _, n := range nodes {
			wantPaths(t, n, "/hidden", "/hidden/f", "/hidden/g", "/sound", "/sound/f", "/sound/g", "/sound/out")
		}
		Checkpoint()
		if s := b.Latest(); s.Base < during || s.Missing != nil || b.Committer.Epochs.Load() != epochs {
			t.Errorf("after %d epochs, checkpoints have not resumed: {%v}", b.Committer.Epochs.Load(), b.Committer.DescribeCheckpoints(s))
		}
	})
}

func TestAStartWaitsForAPackThatIsHiddenForAWhile(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		_, show := hideTail(t, c)
		b := c.Start("b", commit.Options{})
		Pass(25 * time.Second)
		if s := b.Replica.Current(); s != nil {
			t.Fatalf("it has started without the pack: %v", s.Damage)
		}
		show()
		if s := b.Latest(); s.Damage != nil {
			t.Error(s.Damage)
		}
	})
}

// No change can be skipped here, since nothing says what the commit had changed.
func TestALostCommitIsNamedAndCanBePutBack(t *testing.T) {
	for name, harm := range harmsToAPack {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				a.Do("put /first")
				id := a.Latest().Head.Pack()
				a.Do("put /second")
				a.Kill()
				mend := harm(t, c, c.Register.Root().Tree.Copies(id)...)

				var log bytes.Buffer
				c.Logger = slog.New(slog.NewTextHandler(&log, nil))
				b := c.Start("b", commit.Options{})
				Pass(5 * time.Minute)
				mend()
				wantPaths(t, b, "/first", "/second")
				b.Kill()
				if !strings.Contains(log.String(), c.Register.Root().Tree.Pack(id)) || !strings.Contains(log.String(), "docs/operate/troubleshooting.md") {
					t.Errorf("the log does not give the object and the way out: %.500s", log.String())
				}
			})
		})
	}
}

// Each of harmsToAPack returns a function that undoes it for the first key.
var harmsToAPack = map[string]func(*testing.T, *Cluster, ...string) func(){
	"missing": hideKeys,
	"damaged": func(t *testing.T, c *Cluster, keys ...string) func() {
		for _, key := range keys {
			FlipBit(t, c.Store, key, len(block.PackHeader))
		}
		return func() { FlipBit(t, c.Store, keys[0], len(block.PackHeader)) }
	},
}

func TestADamagedCommitDoesNotStopAStart(t *testing.T) {
	for name, harm := range harmsToAPack {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				a.Do("put /first")
				id := a.Latest().Head.Pack()
				a.Do("put /second")
				head := a.Latest().Head.Pack()
				a.Kill()
				harm(t, c, c.Register.Root().Tree.Pack(id))
				harm(t, c, c.Register.Root().Tree.Pack(head))
				wantPaths(t, wantStart(t, c), "/first", "/second")
			})
		})
	}
}

func TestAMissingPackOfTheCatalogDoesNotStopAStart(t *testing.T) {
	replaceBy := func(data []byte) func(*testing.T, *Cluster, *block.Ref, []string) {
		return func(t *testing.T, c *Cluster, _ *block.Ref, keys []string) {
			if err := c.Store.Put(t.Context(), keys[0], data); err != nil {
				t.Fatal(err)
			}
		}
	}
	for name, harm := range map[string]func(t *testing.T, c *Cluster, ref *block.Ref, keys []string){
		"missing":   func(t *testing.T, c *Cluster, _ *block.Ref, keys []string) { hideKeys(t, c, keys[0]) },
		"cut short": replaceBy([]byte(block.PackHeader)),
		"zeroed":    replaceBy(make([]byte, 1<<20)),
		"missing, and a bit of its spare flipped": func(t *testing.T, c *Cluster, ref *block.Ref, keys []string) {
			hideKeys(t, c, keys[0])
			FlipBit(t, c.Store, keys[1], int(ref.Offset+ref.Length-1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				a.Do("put /first")
				Checkpoint()
				ref := a.Latest().Checkpoint.Catalog
				harm(t, c, ref, c.Register.Root().Tree.Copies(ref.Pack))
				a.Kill()
				b := wantStart(t, c)
				b.Do("put /second")
				wantPaths(t, b, "/first", "/second")
			})
		})
	}
}

func wantStart(t *testing.T, c *Cluster) *Node {
	t.Helper()
	b := c.Lead("b", commit.Options{})
	Pass(10 * time.Minute)
	if b.Replica.Current() == nil {
		t.Fatal("the server has not started after ten minutes")
	}
	return b
}

// The time for which a pack has been missing starts again when the store shows it.
func TestAnOldVersionWaitsForAPackThatWasHiddenOnceBefore(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /e; put /e/f; mkdir /d")
		for i := range 100 { // These keep the root of /d from being read along with that of /e.
			a.Do("put /d/%040d; put /e/%040d", i, i)
		}
		Checkpoint()
		id := childrenOf(t, a, "/d").Ref().Pack
		old := a.Do("put /d/g")
		a.Do("put /d/h")
		Checkpoint()
		a.Kill()

		b := c.Lead("b", commit.Options{})
		latest := b.Latest()
		time.AfterFunc(time.Second, hide(t, c, id))
		wantLookups(t, b, &latest.Version, api.Code_OK, "/e/f")
		Pass(time.Hour)

		time.AfterFunc(time.Second, hide(t, c, id))
		v, err := b.Replica.Resolve(t.Context(), &api.At{Which: &api.At_Number{Number: old}})
		if err != nil {
			t.Fatal(err)
		}
		wantLookups(t, b, v, api.Code_OK, "/d/g")
		Pass(time.Second)
	})
}
