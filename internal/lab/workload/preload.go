package workload

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	batchSize       = 2048 // files in one write of a preload
	batchesInFlight = 32
	attempts        = 10 // at a request of the preload or the audit, neither of which is timed
)

// load makes a write that has to succeed.
func (s session) load(ctx context.Context, ops []*api.Op) (event, error) {
	a := persist(ctx, func() answer { return s.write(ctx, "preload", ops...) })
	if !a.ok() {
		return never, fmt.Errorf("preload: %w", a.err)
	}
	return a.event(), nil
}

// persist repeats a request for as long as it certainly has no effect.
func persist(ctx context.Context, request func() answer) answer {
	a := request()
	for n := 1; n < attempts && a.failed() && a.event() == never && retry.Sleep(ctx, time.Second); n++ {
		a = request()
	}
	return a
}

// inBatches splits [0, n) into ranges of the given size, and runs several at a time.
func inBatches(ctx context.Context, n, size uint64, f func(ctx context.Context, from, to uint64) error) error {
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(batchesInFlight)
	for from := uint64(0); from < n && running.Err() == nil; from += size {
		g.Go(func() error { return f(running, from, min(from+size, n)) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
