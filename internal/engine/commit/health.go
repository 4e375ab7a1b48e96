package commit

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// checkpointHealth is what an operator is told about checkpoints. It outlasts epochs, since a failure may end one.
type checkpointHealth struct {
	mu      sync.Mutex
	oldest  time.Time // This is when the oldest commit that no checkpoint holds was made, or zero.
	failure error     // This is the last since a checkpoint was stored.
}

func (h *checkpointHealth) setOldest(made time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.oldest = made
}

// reset is for when a checkpoint has been stored, none is needed, or checkpoints are no longer this server's business.
func (h *checkpointHealth) reset() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.oldest = time.Time{}
	h.failure = nil
}

// checkpointFailed notes a failure. It logs only the first of a run, as a refused PUT is repeated every few seconds.
func (c *Committer) checkpointFailed(err error) {
	c.CheckpointFailures.Add(1)
	c.health.mu.Lock()
	defer c.health.mu.Unlock()
	if c.health.failure == nil {
		c.cfg.Logger.Warn("checkpoints are failing", "error", err)
	}
	c.health.failure = err
}

// DescribeCheckpoints says whether checkpoints keep up. S is this server's newest state.
func (c *Committer) DescribeCheckpoints(s *commitlog.State) *api.CheckpointStatus {
	status := &api.CheckpointStatus{TailFill: c.cfg.tailFill(s)}
	c.health.mu.Lock()
	defer c.health.mu.Unlock()
	if !c.health.oldest.IsZero() {
		overdue := max(time.Since(c.health.oldest)-c.cfg.longestCheckpointWait(), 0)
		status.OverdueMs = uint64(overdue.Milliseconds())
	}
	if c.health.failure != nil {
		status.Failure = strings.ToValidUTF8(c.health.failure.Error(), "?")
	}
	return status
}

// failureMemory is how long the end of an epoch is reported, if nothing is committed after it. Clients may have given up.
const failureMemory = time.Minute

// writeHealth is what an operator is told about commits.
type writeHealth struct {
	mu     sync.Mutex
	oldest time.Time // This is when the oldest unpublished commit was sealed, or zero.

	failure  error // It ended the last epoch that did not end in the ordinary way.
	failedAt time.Time
	version  uint64 // This was the newest at that time.
}

func (h *writeHealth) setOldest(sealed time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.oldest = sealed
}

// OldestWait returns for how long the oldest unpublished commit has been sealed, or 0 if there is none.
func (c *Committer) OldestWait() time.Duration {
	c.writes.mu.Lock()
	defer c.writes.mu.Unlock()
	if c.writes.oldest.IsZero() {
		return 0
	}
	return time.Since(c.writes.oldest)
}

// writesFailed notes why an epoch has ended, if the store or what it holds is to blame.
func (c *Committer) writesFailed(err error) {
	s := c.cfg.Replica.Current()
	if s == nil || !errors.Is(err, errNoStore) && !errors.Is(err, errNoStart) {
		return
	}
	c.writes.mu.Lock()
	defer c.writes.mu.Unlock()
	c.writes.failure = err
	c.writes.failedAt = time.Now()
	c.writes.version = s.Number
}

// DescribeWrites says whether commits get through. S is this server's newest state.
func (c *Committer) DescribeWrites(s *commitlog.State) *api.WriteStatus {
	status := &api.WriteStatus{WaitingMs: uint64(c.OldestWait().Milliseconds())}
	h := &c.writes
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failure != nil && h.version == s.Number && time.Since(h.failedAt) < failureMemory {
		status.Failure = strings.ToValidUTF8(h.failure.Error(), "?")
	}
	return status
}
