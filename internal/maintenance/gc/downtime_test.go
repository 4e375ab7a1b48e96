package gc

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func TestNoLeaseRunsWhileNobodyCanRenewIt(t *testing.T) {
	const term, outage = 10 * time.Minute, 30 * time.Minute
	for name, c := range map[string]struct {
		pass    func(*world)
		expired uint64
	}{
		"the tree is idle": {func(*world) { time.Sleep(outage) }, 2},
		"the store is down": {func(w *world) {
			w.fake.SetFaults(fakestore.Hostile().WithOutage())
			time.AfterFunc(outage, func() { w.fake.SetFaults(fakestore.Hostile()) })
			w.do(patch("/late")) // As a renewal would, this waits through the outage.
		}, 0},
		"there is no committer": {func(w *world) {
			w.root.Lead()
			time.Sleep(outage)
			w.root.Lead("committer")
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.lease(&api.TakeLease{Seconds: uint32(term.Seconds())})
				w.lease(&api.TakeLease{Seconds: uint32(term.Seconds()), Pin: true})
				c.pass(w)
				if got := w.collect(Request{}).GetExpiredLeases(); got != c.expired {
					t.Errorf("%d leases ended, not %d", got, c.expired)
				}
				time.Sleep(term)
				if got := w.collect(Request{}).GetExpiredLeases(); got != 2-c.expired {
					t.Errorf("after a term in which they could be renewed, %d ended", got)
				}
			})
		})
	}
}
