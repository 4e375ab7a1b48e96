package replica

import (
	"testing"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

func TestTheVersionCacheHoldsManySmallVersionsOrAFewLargeOnes(t *testing.T) {
	for changes, want := range map[int]int{0: maxOpened, maxOpenedChanges / 20: 20, maxOpenedChanges: minOpened} {
		var s versionCache
		for number := range uint64(100) {
			s.keep(&commitlog.Version{Number: number, Changes: changes})
		}
		if len(s.opened) != want || s.nearest(99).Number != 99 {
			t.Errorf("it holds %d versions of %d changes; want the last %d", len(s.opened), changes, want)
		}
	}
}
