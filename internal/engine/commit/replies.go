package commit

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

var (
	// An epoch's first commit waits for firstSegments of them, but no longer than firstSegmentsTimeout.
	firstSegments        = 8
	firstSegmentsTimeout = 100 * time.Millisecond
)

// parallelSegments is how many segments of the reply cache are read at a time.
const parallelSegments = 16

// startLoadingReplies sets the segments loading, and gives the first few a moment to come. The writes that a failover
// has cut off need those. If they were parked instead, each would lose its turn, and a short epoch might commit none of them.
func (seq *sequencer) startLoadingReplies(ctx context.Context) {
	segments := seq.replyCache.Unloaded()
	seq.tasks.Go(func() { seq.loadReplies(ctx, segments) })
	bounded, cancel := context.WithTimeout(ctx, firstSegmentsTimeout)
	defer cancel()
	for range min(len(segments), firstSegments) {
		select {
		case loaded := <-seq.loadedReplies:
			seq.mergeReplies(loaded)
		case <-bounded.Done():
			return
		}
	}
}

// loadReplies reads the segments of the reply cache beside the loop, and hands each to it.
func (seq *sequencer) loadReplies(ctx context.Context, segments []*commitlog.Segment) {
	// What has not come in this time would be forgotten by then anyway.
	bounded, cancel := context.WithTimeout(ctx, seq.cfg.Memory)
	defer cancel()
	var loads errgroup.Group
	loads.SetLimit(parallelSegments)
	for _, s := range segments {
		loads.Go(func() error {
			loaded := seq.loadSegment(bounded, s)
			if ctx.Err() != nil {
				return nil // The segment was given up only because the epoch is over.
			}
			select {
			case seq.loadedReplies <- loaded:
			case <-ctx.Done():
			}
			return nil
		})
	}
	_ = loads.Wait() // None of them fails.
}

// loadSegment tries until ctx ends, and then gives the segment up for lost.
func (seq *sequencer) loadSegment(ctx context.Context, s *commitlog.Segment) *commitlog.LoadedSegment {
	for {
		loaded, err := s.Load(seq.cfg.Log.BlockStore.Urgent(ctx))
		if err == nil {
			return loaded
		}
		if !retry.Sleep(ctx, time.Second) {
			return s.Lost()
		}
	}
}

// mergeReplies adds a segment to the reply cache, and wakes the requests that wait for one.
func (seq *sequencer) mergeReplies(loaded *commitlog.LoadedSegment) {
	seq.remembering.Wait()
	seq.replyCache.Merge(loaded)
	close(seq.repliesMerged)
	seq.repliesMerged = make(chan struct{})
}

// parkForReplies sets aside a request that may have an outcome in a segment that has not been loaded yet.
func (seq *sequencer) parkForReplies(ctx context.Context, p *pending) {
	merged := seq.repliesMerged
	seq.parkUntil(ctx, p, func() *api.Error {
		select {
		case <-merged:
		case <-ctx.Done():
		case <-time.After(parkTimeout):
			return api.Errorf(api.Code_UNAVAILABLE, "", "the committer is still reading the outcomes of earlier writes")
		}
		return nil
	})
}
