package commit

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
)

func TestNotingADeepMarkCostsNoMoreThanAShallowOne(t *testing.T) {
	noted := func(depth int) *batch {
		b := &batch{marked: map[string]bool{}}
		mark := &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Path: strings.Repeat("/d", depth)}}}
		b.noteMarks(&pending{write: newWrite(&Request{Write: &api.Write{Ops: []*api.Op{mark}}})})
		return b
	}
	deep := noted(5000)
	if got, want := len(deep.marked), len(noted(100).marked); got > want {
		t.Errorf("%d paths were noted, and not %d", got, want)
	}
	for depth := 1; depth <= 5000; depth++ {
		if !deep.mayHaveMarked(strings.Repeat("/d", depth)) {
			t.Fatalf("the mark is not found beneath depth %d", depth)
		}
	}
	if deep.mayHaveMarked("/d/d/other") {
		t.Error("a mark is found beside its path")
	}
}
