package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestServersSaySinceWhenEntriesAreDated(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1).Client()
	put(t, c, "/f")
	stats, err := c.Internal().Conn.Stat(t.Context(), &api.Stat{Paths: []string{"/f"}, Dating: true})
	ok(t, err)
	if e := stats.Found[0].Entry; stats.DatedFrom != 2 || stats.DatedMs == 0 || stats.DatedMs > e.CtimeNs/1e6 {
		t.Errorf("entries are dated from version %d and time %d, and a new one is {%v}", stats.DatedFrom, stats.DatedMs, e)
	}
}
