package gc

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/core/catalog"
)

// The world's committer states no retention, as an older binary did not.
func TestAServersFlagsDoNotShortenATreeThatStatesNoRetention(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(1, "/run")
		w.do(remove("/run"))
		usual := catalog.Retention{HistoryMs: history.Milliseconds(), TrashMs: trashLifetime.Milliseconds()}
		kept, err := w.gc.RetainAtLeast(w.ctx, catalog.Retention{HistoryMs: 1, TrashMs: 1}, usual)
		w.must(err)
		time.Sleep(time.Minute)
		if expired := w.collect(Request{}).GetExpiredTrash(); kept != usual || expired > 0 {
			t.Errorf("the tree keeps %+v, and %d items of its trash have expired", kept, expired)
		}
	})
}
