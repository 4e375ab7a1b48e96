package access_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestOneWrongClockEndsNoToken(t *testing.T) {
	t.Parallel()
	const lead = 2 * time.Hour
	ahead := func(i int, cfg *server.NodeConfig) {
		if i == 2 {
			cfg.Commit.Now = func() time.Time { return time.Now().Add(lead) }
		}
	}
	l := lab{t, &shared{cluster: servertest.Start(t, 3, servertest.WithKeys(t), ahead)}}
	l.admin = l.cluster.Client(0)
	l.cluster.Await(2, func(s *api.ServerStatus) bool { return s.GetClockAheadMs() > lead.Milliseconds()/2 })
	h := l.dial(l.credential("rw:/", lead/2), 2)
	l.ok(failure(h.Mkdir(l.Context(), "/d", client.MkdirOptions{})))
}
