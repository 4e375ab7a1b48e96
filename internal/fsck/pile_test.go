package fsck_test

import (
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/commit"
	. "github.com/coppicefs/coppice/internal/commit/committest"
	"github.com/coppicefs/coppice/internal/depot"
	"github.com/coppicefs/coppice/internal/namespace"
	"github.com/coppicefs/coppice/internal/tree"
)

// pileUp makes a directory that is one twig, with loose leaves.
func (w *world) pileUp(dir string) {
	w.fill(dir, 2200)
	for _, name := range []string{"00a", "50a"} {
		Fold()
		w.Do("put %s/%s; put %s/z%s", dir, name, dir, name)
	}
	w.collect()
	if n, err := w.Reader().Root(w.entry(dir).Children); err != nil || len(n.Children) < len(n.Keys)+2 {
		w.t.Fatalf("it has %d children for %d keys: %v", len(n.Children), len(n.Keys), err)
	}
}

func TestLooseLeavesAreSoundAndSurviveCollection(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.pileUp("/dir")
		w.collect()
		settle()
		w.wantDamage(w.check(nil))
	})
}

// A wrong print would hide a name from lookups, and let it be made twice.
func TestAWrongPrintIsDamage(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.pileUp("/dir")
		forged := *w.entry("/dir")
		twig := slices.Clone(w.Log.Depot.Offer(depot.Want{Ref: forged.Children.Ref()}))
		twig[len(twig)-1]++
		graft := new(commit.Graft)
		writer := block.NewWriter(block.PackID{Number: w.Latest().Number, Kind: block.Nodes}, func(id block.PackID, pack []byte) {
			w.must(w.Log.Depot.Put(t.Context(), id, pack))
			graft.Packs = []*commit.GraftPack{{Id: id.String(), Size: uint64(len(pack))}}
		})
		forged.Children = tree.At[*namespace.Entry](writer.Add(twig))
		writer.Flush()
		graft.Entry = forged.Append(nil)
		op := &api.Copy{From: "/", To: "/dir", Replace: true, Force: true, At: &api.At{Which: &api.At_Number{Number: 1}}}
		w.SendRequest(&commit.Request{Write: WriteOf(&api.Op{Op: &api.Op_Copy{Copy: op}}), Grafts: []*commit.Graft{graft}}).Outcome()
		for range 2 { // until nothing holds the sound one, whose leaves would not be checked twice
			w.Do("put /other -replace")
			w.collect()
			settle()
		}
		w.wantDamage(w.check(nil), "/dir in the live tree: ...names that a lookup would seek elsewhere")
	})
}
