package commit

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// A token sees whether a write is refused as too costly. And it can bring "/" to any total near maxShare, a byte at a time.
func TestTheWorkOfAWriteDoesNotTellTheTotalsOfTheTree(t *testing.T) {
	workWith := func(total uint64) int {
		root := namespace.NewRoot()
		root.Size = total
		state := &commitlog.State{Version: commitlog.Version{Number: 1, Root: root}, Checkpoint: &commitlog.Checkpoint{Number: 1}}
		c := &commitlog.Commit{ID: commitlog.ID{Number: 2}, Checkpoint: state.Checkpoint}
		draft := commitlog.NewDraft(nil, state)
		if err := draft.Begin(c); err != nil {
			t.Fatal(err)
		}
		token := &api.Token{Name: "liver", Grants: []*api.Grant{{Path: "/liver", Write: true}}}
		if err := draft.Set(catalog.Tokens.Set(token.GetName(), token)); err != nil {
			t.Fatal(err)
		}
		w := newWrite(&Request{Who: token.GetName(), Write: &api.Write{Ops: optest.Ops("mkdir /liver; put /liver/f")}})
		if _, err := apply(draft, c, &w); err != nil {
			t.Fatal(err)
		}
		return costOf(draft).work
	}
	if within, beyond := workWith(maxShare), workWith(maxShare+1); within != beyond {
		t.Errorf("the same write has cost %d, and %d once the tree held a byte more", within, beyond)
	}
}
