package commit_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func withFanout(t *testing.T, fanout int) {
	old := namespace.Format
	t.Cleanup(func() { namespace.Format = old })
	namespace.Format = namespace.NewFormat(fanout)
}

// childrenOf returns the tree of a directory's entries.
func childrenOf(t *testing.T, n *Node, path string) btree.Tree[*namespace.Entry] {
	t.Helper()
	dir, err := n.Reader().Lookup(n.Latest().Root, path)
	if err != nil {
		t.Fatal(err)
	}
	return dir.Children
}

func TestAWriteBeneathASkippedInnerNodeIsRefused(t *testing.T) {
	withFanout(t, 4)
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /d; %s", eachName("put", 0, 100))
		Checkpoint()
		node, err := a.Reader().Root(childrenOf(t, a, "/d"))
		if err != nil {
			t.Fatal(err)
		}
		c.Flip(node.Children[0].Ref())
		a.Do("put /d/0001 newer -replace")
		a.Kill()

		b := c.Lead("b", commit.Options{})
		Pass(time.Minute)
		for _, op := range []string{"put /d/0002 x -replace", "rm /d/0002", "mv /d/0002 /out", "mv /d/0099 /d/0002 -replace", "cp /d/0099 /d/0002 -replace", "patch /d/0002 x -append"} {
			before := b.Send(Write("touch /d/0098 mtime=7"))
			wantCode(t, b.Send(Write("%s", op)), api.Code_CORRUPT)
			wantCode(t, before, api.Code_OK)
			wantCode(t, b.Send(Write("touch /d/0098 mtime=8; %s", op)), api.Code_CORRUPT)
		}
	})
}

// A discard gives up all that is unknown, so that must not take in the sound files that share a leaf with it.
func TestASkippedMoveIntoALargeDirectorySparesItsNeighbours(t *testing.T) {
	withFanout(t, 8)
	simulate(t, func(t *testing.T, c *Cluster) {
		const files = 60
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /damaged; put /damaged/f 123; mkdir /d; %s", eachName("put", 0, files))
		Checkpoint()
		c.Flip(childrenOf(t, a, "/damaged").Ref())
		a.Do("mv /damaged/f /d/0020 -replace")
		a.Kill()

		b := c.Lead("b", commit.Options{})
		Pass(time.Minute)
		for i := range files {
			want := api.Code_OK
			if i == 20 {
				want = api.Code_CORRUPT
			}
			wantLookups(t, b, &b.Latest().Version, want, fmt.Sprintf("/d/%04d", i))
		}
	})
}

// A directory cannot be discarded while one beneath it has unknown names.
func TestTheDeepestUnknownDirectoryIsNamedFirst(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /damaged; put /damaged/f 123")
		Checkpoint()
		c.Flip(childrenOf(t, a, "/damaged").Ref())
		a.Do("mv /damaged/f /out")
		a.Kill()

		b := c.Lead("b", commit.Options{})
		Pass(time.Minute)
		if damage := fmt.Sprint(b.Latest().Damage); !strings.Contains(damage, "coppice discard /damaged'") {
			t.Errorf("the way out is given as %q", damage)
		}
	})
}

// The later writes need no damaged block, so a discard must not give them up.
func TestASkippedMoveSparesTheLaterWritesBesideIt(t *testing.T) {
	withFanout(t, 8)
	for _, files := range []int{0, 3, 20, 60} { // These give no node, a leaf, a plain parent and an insert buffer.
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			a.Do("mkdir /damaged; put /damaged/f 123; mkdir /d")
			for i := range files {
				a.Do("put /d/%04d", i)
			}
			Checkpoint()
			c.Flip(childrenOf(t, a, "/damaged").Ref())
			a.Do("mv /damaged/f /d/moved")
			a.Do("put /d/later; put /d/next")
			a.Kill()

			b := c.Lead("b", commit.Options{})
			Pass(time.Minute)
			wantLookups(t, b, &b.Latest().Version, api.Code_CORRUPT, "/d/moved")
			wantLookups(t, b, &b.Latest().Version, api.Code_OK, "/d/later", "/d/next")
			wantCode(t, b.Send(Write("put /d/other")), api.Code_OK)
			dir, err := b.Reader().Lookup(b.Latest().Root, "/d")
			if err != nil {
				t.Fatal(err)
			}
			salvaged, err := b.Reader().Salvage(dir.Entry, nil)
			if err != nil {
				t.Fatal(err)
			}
			losses := salvaged.Losses
			if lost := dir.Files - salvaged.Files; lost != 1 || len(losses) != 1 || losses[0].From != "moved" {
				t.Errorf("beside %d files, a discard would give up %d, in %+v", files, lost, losses)
			}
		})
	}
}

// The path of the skipped move leads through the range of an emptied leaf, whose neighbour is unknown.
func TestASkipDoesNotLookInTheNeighbourOfAnEmptiedLeaf(t *testing.T) {
	withFanout(t, 8)
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /d; %s", eachName("put", 0, 20))
		Checkpoint()
		node, err := a.Reader().Root(childrenOf(t, a, "/d"))
		if err != nil {
			t.Fatal(err)
		}
		c.Flip(node.Children[0].Ref())
		a.Do("rm /d/0000; %s; mkdir /d/0010; put /d/0010/sound; put /d/0011", eachName("rm", 8, 16))
		a.Do("mv /d/0001 /d/0010/moved")
		a.Kill()

		b := c.Lead("b", commit.Options{})
		Pass(time.Minute)
		wantLookups(t, b, &b.Latest().Version, api.Code_OK, "/d/0010/sound")
	})
}
