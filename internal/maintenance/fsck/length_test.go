package fsck_test

import (
	"testing"

	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestAChunkOfTheWrongLengthIsFoundWithoutReadingIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		key := w.upload("/short", 1)
		Checkpoint()
		if err := w.Store.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
		awaitStore()
		w.wantDamage(w.check(nil), "/short in the live tree: "+key+" has 0 bytes")
	})
}
