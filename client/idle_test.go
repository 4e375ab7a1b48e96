package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// A write that names an old version cannot be repeated once the servers have forgotten the outcomes from then.
func TestAnIdleClientsWriteNamesAFreshVersion(t *testing.T) {
	for _, dead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a", "b")
			s.inTurn(failed(api.Code_UNKNOWN), applied(1001))
			c := s.dial()
			time.Sleep(time.Hour + 20*time.Second)
			s.locked(func() { s.version, s.servers["a"].frozen = 1000, dead })
			_, err := mkdir(t.Context(), c)
			ok(t, err)
			for _, w := range s.received() {
				if w.GetSince() != 1000 {
					t.Errorf("its server is dead: %v; an attempt names version %d", dead, w.GetSince())
				}
			}
		})
	}
}

func TestAnIdleClientsChangeAndTicketNameAFreshVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		var named api.Attempt
		c := s.dial(func(config *client.Config) {
			config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(func(
				ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption,
			) (err error) {
				header, _ := metadata.FromOutgoingContext(ctx)
				named, err = api.ParseAttempt(header.Get(api.AttemptHeader)[0])
				return err
			}))
		})
		time.Sleep(20 * time.Second)
		s.locked(func() { s.version = 1000 })
		if _, err := admin.Of(c).RevokeToken(t.Context(), "job"); err != nil || named.Since != 1000 {
			t.Errorf("a change names version %d: %v", named.Since, err)
		}
		time.Sleep(20 * time.Second)
		s.locked(func() { s.version = 2000 })
		if ticket, err := c.Internal().Conn.NewTicket(t.Context()); err != nil || ticket.Stub().Since != 2000 {
			t.Errorf("a ticket is %+v: %v", ticket.Stub(), err)
		}
	})
}

// Otherwise it would hear of no new members, and the old ones may all be gone when it needs one.
func TestAnIdleClientLeavesASilentServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b")
		s.dial()
		s.locked(func() { s.servers["a"].frozen = true })
		time.Sleep(time.Minute)
		s.locked(func() {
			if s.servers["b"].sessions == 0 {
				t.Error("it has stayed")
			}
		})
	})
}
