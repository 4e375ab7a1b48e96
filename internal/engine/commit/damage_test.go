package commit_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// pathTo returns the blocks of the newest checkpoint's catalog that lead to a key, from the root down.
func pathTo(t *testing.T, n *Node, key string) (refs []*block.Ref) {
	s := n.Latest()
	reader := n.Log.Catalog(t.Context(), s).Reader
	for tree := catalog.TreeAt(s.Checkpoint.Catalog); ; {
		refs = append(refs, tree.Ref())
		node, err := reader.Root(tree)
		if err != nil {
			t.Fatal(err)
		}
		if len(node.Children) == 0 {
			return refs
		}
		for i, child := range node.Children {
			if i == 0 || node.Keys[i].Text <= key {
				tree = child
			}
		}
	}
}

func wantDamage(t *testing.T, n *Node, ref *block.Ref, spared bool) {
	t.Helper()
	damage := n.Log.BlockStore.Damage()
	if !slices.ContainsFunc(damage, func(d blockstore.Damage) bool { return d.Ref == *ref && d.Spared == spared }) {
		t.Errorf("%v is not reported with spared %v: %v", ref, spared, damage)
	}
}

// goOn wants writes to succeed, and to get into checkpoints, with no failure on the way.
func goOn(t *testing.T, n *Node, name string) {
	t.Helper()
	for i := range 12 {
		version := n.Do("put /%s%d", name, i)
		Checkpoint()
		if s := n.Latest(); s.Base < version || n.Committer.CheckpointFailures.Load() > 0 {
			t.Fatalf("version %d is in no checkpoint: {%v}", version, n.Committer.DescribeCheckpoints(s))
		}
	}
}

// One flipped bit once failed every checkpoint, or every start.
func TestAnyOneBlockOfTheCatalogMayBeDamaged(t *testing.T) {
	const rows = 2000 // They make three levels.
	for _, key := range []string{catalog.Checkpoints.Key(""), catalog.Packs.Key("g"), setRow(rows / 2).Key} {
		for depth := range 3 {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				amendRows(t, a, rows, setRow)
				Checkpoint()
				ref := pathTo(t, a, key)[depth]
				c.Flip(ref)
				a.Kill()

				b := c.Lead("b", commit.Options{})
				goOn(t, b, "f")
				wantDamage(t, b, ref, true)
				if since := b.Latest().Checkpoint.CatalogSince; since <= ref.Pack.Number {
					t.Errorf("the catalog still needs the damaged pack: it starts at %d", since)
				}
			})
		}
	}
}

func TestALostPartOfTheCatalogFailsOnlyWhatNeedsIt(t *testing.T) {
	const rows = 2000
	for _, key := range []string{setRow(rows * 3 / 4).Key, catalog.Forwards.Key("")} {
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			a.Do("mkdir /cold; put /cold/f")
			amendRows(t, a, rows, setRow)
			Checkpoint()
			ref := pathTo(t, a, key)[2]
			c.Destroy(ref)
			a.Kill()

			b := c.Lead("b", commit.Options{})
			goOn(t, b, "f")
			b.Kill()
			b = c.Lead("c", commit.Options{})
			goOn(t, b, "g")
			wantDamage(t, b, ref, false)
			b.Do("rm /cold/f")
			change := commit.RowsOf(catalog.Change{Key: key})
			call := b.SendRequest(&commit.Request{Write: WriteOf(), Amendment: &commit.Amendment{Change: change}})
			if wantCode(t, call, api.Code_CORRUPT); !strings.Contains(call.Outcome().GetError().GetDetail(), ref.String()) {
				t.Errorf("{%v} does not name %v", call.Outcome(), ref)
			}
			// The collector frees only packs from before CatalogSince.
			if since := b.Latest().Checkpoint.CatalogSince; since > ref.Pack.Number {
				t.Errorf("the catalog lets go of packs before %d, though the damaged block is in %v", since, ref.Pack)
			}
		})
	}
}

func TestADamagedDirectoryFailsOnlyWhatNeedsIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		puts := []string{"mkdir /d"}
		for i := range 1000 {
			puts = append(puts, fmt.Sprintf("put /d/%04d", i))
		}
		a.Do("%s", strings.Join(puts, ";"))
		Checkpoint()
		dir, err := a.Reader().Lookup(a.Latest().Root, "/d")
		if err != nil {
			t.Fatal(err)
		}
		node, err := a.Reader().Root(dir.Children)
		if err != nil {
			t.Fatal(err)
		}
		ref := node.Children[0].Ref()
		c.Flip(ref)
		a.Kill()

		b := c.Lead("b", commit.Options{})
		wantCode(t, b.Send(Write("rm /d/0000")), api.Code_CORRUPT)
		if _, err := b.Reader().Lookup(b.Latest().Root, "/d/0001"); !errors.Is(err, api.Code_CORRUPT) || !strings.Contains(err.Error(), ref.String()) {
			t.Errorf("a read got %v", err)
		}
		wantDamage(t, b, ref, false)
		goOn(t, b, "d/x")
		b.Do("mv /d/0999 /rescued; mv /d /damaged")
		b.Kill()
		b = c.Lead("c", commit.Options{})
		b.Do("rm -r /damaged -force")
		goOn(t, b, "g")
	})
}
