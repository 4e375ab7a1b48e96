package access_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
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

// No vote on the time can be held, since the store does not tell that server its own.
func TestAClockThatLeapsBetweenVotesEndsNoToken(t *testing.T) {
	t.Parallel()
	var lead atomic.Int64
	leaping := func(i int, cfg *server.NodeConfig) {
		if i != 2 {
			return
		}
		cfg.Commit.Now = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
		cfg.StoreTime = func(context.Context) (time.Time, error) {
			if lead.Load() != 0 {
				return time.Time{}, context.DeadlineExceeded
			}
			return time.Now(), nil
		}
	}
	l := lab{t, &shared{cluster: servertest.Start(t, 3, servertest.WithKeys(t), leaping)}}
	l.admin = l.cluster.Client(0)
	config := l.cluster.Config(l.credential("rw:/", time.Hour).Bearer())
	config.Servers = config.Servers[2:]
	l.cluster.Await(2, (*api.ServerStatus).GetReady)
	lead.Store(int64(2 * time.Hour))
	if _, err := admin.Servers(config).Members(t.Context()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("that server answers %v", err)
	}
}
