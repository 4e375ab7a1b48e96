package namespace_test

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

func TestTheSpotsOfOneFileShareOneLookup(t *testing.T) {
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
	for i := range uint64(1000) {
		patch.Edits = append(patch.Edits, &api.Edit{Offset: 2 * i, Content: &api.Edit_Data{Data: []byte("x")}})
	}
	before, _ := blocks.Counts()
	lacking := namespace.NewEditor(reader, &root).Lacking([]namespace.Spots{namespace.SpotsOf(patch)}, blocks)
	after, _ := blocks.Counts()
	if len(lacking) > 0 || after-before > 2*depth {
		t.Errorf("%d blocks were loaded, and %d files lack one", after-before, len(lacking))
	}
}
