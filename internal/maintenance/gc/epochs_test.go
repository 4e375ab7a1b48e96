package gc

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

func TestAnEpochsRecordGoesWithItsHistory(t *testing.T) {
	inWorld(t, func(w *world) {
		var records []string
		for _, path := range []string{"/old", "/new"} {
			w.root.Lead()
			time.Sleep(time.Second)
			w.root.Lead("committer")
			_, err := w.submit(w.ctx, new(commit.Request), &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path}}})
			w.must(err)
			root := w.root.Root()
			records = append(records, root.Tree.EpochRecord(root.Epoch.Number))
		}
		w.age()
		w.collect(Request{})
		time.Sleep(storeLag)
		for i, key := range records {
			_, err := w.store.Head(w.ctx, key)
			if kept := err == nil; kept != (i == 1) {
				t.Errorf("looking for %s gave %v", key, err)
			}
		}
	})
}
