package commit

import (
	"strings"
	"testing"
)

func TestKeepingADeepEntryInPlaceCostsNoMoreThanAShallowOne(t *testing.T) {
	noted := func(depth int) *batch {
		b := &batch{kept: map[string]bool{}}
		b.keepInPlace(strings.Repeat("/d", depth))
		return b
	}
	deep := noted(5000)
	if got, want := len(deep.kept), len(noted(100).kept); got > want {
		t.Errorf("%d paths were noted, and not %d", got, want)
	}
	for depth := 1; depth <= 5000; depth++ {
		if !deep.mayKeep(strings.Repeat("/d", depth)) {
			t.Fatalf("the entry is not found beneath depth %d", depth)
		}
	}
	if deep.mayKeep("/d/d/other") {
		t.Error("an entry is found beside its path")
	}
}
