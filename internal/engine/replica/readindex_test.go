package replica_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/replica"
	"github.com/coppicefs/coppice/internal/register"
)

// distant is a register whose answers take a while to come back.
type distant struct {
	register.Register
	roundTrip time.Duration
}

func (d distant) Read(ctx context.Context) ([]byte, error) {
	defer time.Sleep(d.roundTrip)
	return d.Register.Read(ctx)
}

func TestAReaderNeitherWaitsForARequestUnderWayNorUsesIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const roundTrip = 8 * time.Millisecond
		a := c.Lead("a", commit.Options{})
		a.Do("put /first")
		r := replica.New(c.Start("b", commit.Options{}).Log, distant{c.Register.As("b"), roundTrip}, slog.New(slog.DiscardHandler))
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		tasks.Go(func() { r.Run(ctx) })
		var readers sync.WaitGroup
		readers.Go(func() {
			for i := range 5 {
				a.Do("put /%d", i)
			}
		})
		for range 300 {
			Pass(time.Millisecond)
			readers.Go(func() {
				began, least := time.Now(), c.Register.Root().Head.Number
				s, err := r.Latest(ctx)
				if err != nil {
					t.Error(err)
				} else if took := time.Since(began); s.Number < least || took > roundTrip*3/2 {
					t.Errorf("got version %d in %v; want %d or later, in little over %v", s.Number, took, least, roundTrip)
				}
			})
		}
		readers.Wait()
	})
}
