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

// The server is on duty before the commit that states its times has landed.
func TestAServerWithShortFlagsCollectsByTheUsualTimesWhileNoneAreStated(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(1, "/run")
		w.do(remove("/run"))
		w.gc.cfg.Usual = catalog.Retention{HistoryMs: history.Milliseconds(), TrashMs: trashLifetime.Milliseconds()}
		w.gc.cfg.History = time.Second
		w.gc.cfg.Trash = time.Second
		time.Sleep(time.Minute)
		if expired := w.collect(Request{}).GetExpiredTrash(); expired > 0 {
			t.Errorf("%d items of the trash have expired", expired)
		}
	})
}

// The flag is another server's. The one on duty keeps the trash for longer than is usual, and has not said so yet.
func TestAFlagForHistoryStatesNoTimeForTheTrash(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(1, "/run")
		w.do(remove("/run"))
		usual := catalog.Retention{HistoryMs: history.Milliseconds(), TrashMs: 1}
		_, err := w.gc.RetainAtLeast(w.ctx, catalog.Retention{HistoryMs: 2 * usual.HistoryMs}, usual)
		w.must(err)
		time.Sleep(time.Minute)
		if expired := w.collect(Request{}).GetExpiredTrash(); expired > 0 {
			t.Errorf("%d items of the trash have expired", expired)
		}
	})
}
