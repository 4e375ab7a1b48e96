package peer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/register"
)

// fedMember answers Ask as its name says. One that is "slow" has the block from a time on.
type fedMember struct {
	register.Conn
	name  string
	fedAt time.Time
}

func (m fedMember) Invoke(ctx context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	switch pack, _ := reply.(*Pack); {
	case m.name == "stopped":
		return errors.New("connection refused")
	case m.name == "silent":
		<-ctx.Done()
		return ctx.Err()
	case m.name == "slow" && !time.Now().Before(m.fedAt):
		pack.Data = []byte("index")
	}
	return nil
}

type ledBy struct {
	register.Register
	leader string
}

func (r ledBy) Watch() (register.View, <-chan struct{}) { return register.View{Leader: r.leader}, nil }

func TestACheckpointWaitsOnlyForAMemberThatAnswers(t *testing.T) {
	const feedTime, limit = 5 * fedPause, time.Minute
	for _, c := range []struct {
		leader string
		others []string
		want   time.Duration
	}{
		{"self", nil, 0},
		{"self", []string{"stopped"}, 0},
		{"self", []string{"silent"}, askTimeout},
		{"self", []string{"silent", "slow"}, feedTime},
		{"self", []string{"stopped", "slow"}, feedTime},
		{"self", []string{"unfed", "slow"}, feedTime},
		{"self", []string{"unfed"}, limit},
		{"unfed", []string{"unfed"}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			New(Config{
				Self: "self", Register: ledBy{leader: c.leader},
				Members: func() []string { return append([]string{"self"}, c.others...) },
				Dial: func(name string) (register.Conn, error) {
					return fedMember{name: name, fedAt: began.Add(feedTime)}, nil
				},
			}).AwaitFed(ctx, new(block.Ref))
			if waited := time.Since(began); waited != c.want {
				t.Errorf("with %v, and led by %s, it waited %v, want %v", c.others, c.leader, waited, c.want)
			}
		})
	}
}
