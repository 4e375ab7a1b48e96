package objstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func TestAWaitIsNotBlamedOnTheLinkIfTheStoreFailedAPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := new(uplink.Link)
		hedged := objstore.Hedge(fakestore.NewInProcess(fakestore.Faults{WritesPerSecond: 1}, 1), objstore.HedgeConfig{Link: link})
		defer hedged.Close()
		defer link.Begin(uplink.Urgent, 64<<20).End(false)
		began := time.Now()
		for i, want := range []bool{true, false} { // The second is throttled.
			err := hedged.Put(t.Context(), "key", nil)
			if got := link.OnlyCongested(uplink.Urgent, began); got != want {
				t.Errorf("after PUT %d, which gave %v, the link's blame is %t", i, err, got)
			}
		}
	})
}
