package fsck_test

import (
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// bufferInserts makes a directory that is one leaf parent, with loose leaves.
func (w *world) bufferInserts(dir string) {
	w.fill(dir, 2200)
	for _, name := range []string{"00a", "50a"} {
		Checkpoint()
		w.Do("put %s/%s; put %s/z%s", dir, name, dir, name)
	}
	w.collect()
	if n, err := w.Reader().Root(w.entry(dir).Children); err != nil || len(n.Children) < len(n.Keys)+2 {
		w.t.Fatalf("it has %d children for %d keys: %v", len(n.Children), len(n.Keys), err)
	}
}

func TestLooseLeavesAreSoundAndSurviveCollection(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.bufferInserts("/dir")
		w.collect()
		awaitStore()
		w.wantDamage(w.check(nil))
	})
}

// A wrong fingerprint would hide a name from lookups, and let it be made twice.
func TestAWrongFingerprintIsDamage(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.bufferInserts("/dir")
		forged := *w.entry("/dir")
		leafParent := slices.Clone(w.Log.BlockStore.Offer(blockstore.Want{Ref: forged.Children.Ref()}))
		leafParent[len(leafParent)-1]++
		external := new(commit.ExternalSubtree)
		writer := block.NewWriter(block.PackID{Number: w.Latest().Number, Kind: block.Nodes}, func(id block.PackID, pack []byte) {
			w.must(w.Log.BlockStore.Put(t.Context(), id, pack))
			external.Packs = []*commit.ExternalPack{{Id: id.String(), Size: uint64(len(pack))}}
		})
		forged.Children = btree.At[*namespace.Entry](writer.Add(leafParent))
		writer.Flush()
		external.Entry = forged.Append(nil)
		op := &api.Copy{From: "/", To: "/dir", Replace: true, Force: true, At: &api.At{Which: &api.At_Number{Number: 1}}}
		w.SendRequest(&commit.Request{Write: WriteOf(&api.Op{Op: &api.Op_Copy{Copy: op}}), Externals: []*commit.ExternalSubtree{external}}).Outcome()
		for range 2 { // until nothing holds the sound one, whose leaves would not be checked twice
			w.Do("put /other -replace")
			w.collect()
			awaitStore()
		}
		w.wantDamage(w.check(nil), "/dir in the live tree: ...names that a lookup would seek elsewhere")
	})
}
