package namespace_test

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// patchy lacks about one block in eight.
type patchy struct{ block.Source }

func (p patchy) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Hash[0] < 32 {
		return nil, block.ErrCold
	}
	return p.Source.Load(ref, decode)
}

// The batches are large enough to be divided among goroutines, and move and
// remove the directories that their later operations were prepared to go through.
func TestPreparingChangesNoMeaning(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, h := newModel(), newHistory(t, 3)
		versions := map[*namespace.Entry]*model{}
		for range 3 {
			var ops []*api.Op
			var want []api.Code
			var paths []string
			for range rapid.IntRange(1, 100).Draw(t, "operations") {
				text := drawOp(t, m)
				ops = append(ops, optest.Parse(text))
				want = append(want, m.do(ops[len(ops)-1]))
				for word := range strings.FieldsSeq(text) {
					if word[0] == '/' {
						paths = append(paths, word, word)
					}
				}
			}
			h.Prepare(paths, rapid.SampledFrom([]block.Source{h.blocks, patchy{h.blocks}}).Draw(t, "source"))
			for i, op := range ops {
				if _, err := h.apply(op); api.CodeOf(err) != want[i] {
					t.Fatalf("{%v}: got %v, want %v", op, err, want[i])
				}
			}
			if rapid.Bool().Draw(t, "checkpoint") {
				h.checkpoint()
			}
			versions[h.next()] = m.clone()
			m.version++
		}
		for root, m := range versions {
			h.check(root, m)
		}
	})
}
