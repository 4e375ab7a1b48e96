package gc

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// maxStarts is how often a collection that a person waits for begins, if it keeps losing its write lease.
	maxStarts = 10
	// rivalPause is the time between two looks at whether another collection has ended.
	rivalPause = time.Second
)

// CollectFor is Collect for a person, who has asked for a result and not for one try. An outage or a failover may let
// another server's collection end this one. It then begins again, once that has ended.
// An audit fails if discarded bytes may be left in the bucket.
func (g *Collector) CollectFor(ctx context.Context, req Request) error {
	for range maxStarts {
		report, err := g.Collect(ctx, req)
		switch {
		case err == nil && len(report.GetKeptBy()) > 0:
			const text = "the audit is done, but what was discarded from the trash may not all be erased. It may be kept by:\n  %s"
			return api.Errorf(api.Code_CONFLICT, "", text, strings.Join(report.GetKeptBy(), "\n  "))
		case err == errOff || !errors.Is(err, api.Code_CONFLICT):
			return err
		}
		g.cfg.Logger.Info("a collection begins again", "error", err)
		if err := g.awaitRival(ctx, req); err != nil {
			return err
		}
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "other collections have ended this one %d times", maxStarts)
}

// awaitRival returns once no other server's collection is at work. Two that did not wait would keep ending each other.
func (g *Collector) awaitRival(ctx context.Context, req Request) error {
	for {
		busy, err := g.rivalIsAtWork(ctx)
		if err != nil || !busy {
			return err
		}
		if req.Progress != nil {
			req.Progress(&api.Collection{Step: "waiting for another collection"})
		}
		if !retry.Sleep(ctx, rivalPause) {
			return ctx.Err()
		}
	}
}

func (g *Collector) rivalIsAtWork(ctx context.Context) (bool, error) {
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	c := &collection{Collector: g}
	if err := c.look(ctx); err != nil {
		return false, err
	}
	return c.anotherIsAtWork()
}
