package commitlog

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

func TestAReplayLooksUpAPatchesPathOnceForAllItsEdits(t *testing.T) {
	const depth = 100
	dir, blocks := strings.Repeat("/d", depth), new(block.Memory)
	reader := namespace.NewReader(blocks)
	editor := namespace.NewEditor(reader, namespace.NewRoot())
	editor.Begin(2, 0)
	for _, op := range optest.Ops("mkdir -p %s; put %[1]s/f", dir) {
		if _, err := editor.Do(op); err != nil {
			t.Fatal(err)
		}
	}
	w := block.NewWriter(block.PackID{Number: 2, Kind: block.Nodes}, blocks.Store)
	root, err := namespace.NewCheckpointer(reader, w, w).Checkpoint(editor.Freeze())
	if err != nil {
		t.Fatal(err)
	}
	w.Flush()

	patch := &api.Patch{Path: dir + "/f"}
	for i := range uint64(api.MaxEdits) {
		patch.Edits = append(patch.Edits, &api.Edit{Offset: 2 * i, Content: &api.Edit_Data{Data: []byte("x")}})
	}
	editor.Begin(3, 0)
	effect, err := editor.Patch(patch, nil)
	if err != nil {
		t.Fatal(err)
	}
	for step, do := range map[string]func([]namespace.Spots){
		"finding what it lacks": func(spots []namespace.Spots) { namespace.NewEditor(reader, &root).Lacking(spots, blocks) },
		"fetching":              func(spots []namespace.Spots) { Touch(blocks, &root, spots) },
	} {
		before, _ := blocks.Counts()
		do(spotsOf([]namespace.Change{effect.Change}))
		after, _ := blocks.Counts()
		if loads := after - before; loads < depth || loads > 2*depth {
			t.Errorf("%s took %d loads, on a path of %d", step, loads, depth)
		}
	}
}
