package uplink_test

import (
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/internal/base/uplink"
)

func TestABulkPutIsNotRepeatedWhileUrgentOnesQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link uplink.Link
		commits := link.Begin(uplink.Urgent, 5<<20)
		pack := link.Begin(uplink.Bulk, 1<<20)
		if !link.Congested(uplink.Urgent) || link.Congested(uplink.Bulk) {
			t.Fatal("only the urgent lane should seem congested")
		}
		if pack.WorthRepeating() {
			t.Error("a pack is worth repeating on a link that commits have filled")
		}
		commits.End(true)
		if !pack.WorthRepeating() {
			t.Error("a pack is not worth repeating on a link that it has to itself")
		}
	})
}
