package commit

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// arriving lacks the first block that it is asked for, which another request has fetched by the next time.
type arriving struct {
	block.Source
	asked bool
}

func (s *arriving) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if !s.asked {
		s.asked = true
		return nil, block.ErrCold
	}
	return s.Source.Load(ref, decode)
}

// A save to the trash takes another name if its path is taken. A block that is not in memory must not be read as "the path is free".
func TestASaveToTheTrashIsNotRefusedBecauseABlockWasLate(t *testing.T) {
	known.Bug(t)
	packs := new(block.Memory)
	editor := namespace.NewEditor(namespace.NewReader(packs), namespace.NewRoot())
	editor.Begin(2, 0)
	if _, err := editor.Do(optest.Parse("put /output newer")); err != nil {
		t.Fatal(err)
	}
	w := block.NewWriter(block.PackID{Number: 2, Kind: block.Nodes}, packs.Store)
	root, err := namespace.NewCheckpointer(namespace.NewReader(packs), w, w).Checkpoint(editor.Freeze())
	if err != nil {
		t.Fatal(err)
	}
	w.Flush()

	state := &commitlog.State{Version: commitlog.Version{Number: 2, Root: &root}, Checkpoint: &commitlog.Checkpoint{Number: 2}}
	c := &commitlog.Commit{ID: commitlog.ID{Number: 3}, Checkpoint: state.Checkpoint}
	draft := commitlog.NewDraft(&arriving{Source: packs}, state)
	if err := draft.Begin(c); err != nil {
		t.Fatal(err)
	}
	save := &api.Patch{Path: "/output", ToTrash: true, Edits: []*api.Edit{{Content: &api.Edit_Data{Data: []byte("older")}}}}
	_, err = apply(draft, c, &Request{Write: &api.Write{Ops: []*api.Op{{Op: &api.Op_Patch{Patch: save}}}}})
	if err != nil && !errors.Is(err, block.ErrCold) {
		t.Errorf("it was neither applied nor set aside, but refused: %v", err)
	}
}
