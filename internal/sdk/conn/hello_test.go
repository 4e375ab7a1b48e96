package conn

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
)

func TestAServerThatHasAnsweredGetsLongerForItsHello(t *testing.T) {
	for answered, want := range map[bool]time.Duration{false: time.Second, true: 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			start, ended := time.Now(), make(chan struct{})
			d := newHelloDeadline(time.Second, func() { close(ended) })
			if answered {
				d.extend()
			}
			<-ended
			if took := time.Since(start); took != want || d.stop() {
				t.Errorf("answered %v: it ended after %v, want %v", answered, took, want)
			}
		})
	}
}

func TestAClientThatIsTurnedAwayStaysAway(t *testing.T) {
	for _, c := range []struct {
		failure     error
		least, most int
	}{{framing.ErrBusy, 7, 12}, {errors.New("connection refused"), 360, 750}} {
		synctest.Test(t, func(t *testing.T) {
			dials := 0
			_, err := Dial(t.Context(), Options{
				Servers: []string{"a", "b", "c"}, Timeout: time.Minute,
				Connect: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
					return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
				},
				OpenSession: func(context.Context, string, *grpc.ClientConn, *framing.Knock) (api.Tree_SessionClient, error) {
					dials++
					return nil, c.failure
				},
			})
			if !errors.Is(err, api.Code_UNAVAILABLE) || dials < c.least || dials > c.most {
				t.Errorf("%v: %d dials in a minute, and then %v", c.failure, dials, err)
			}
		})
	}
}
