package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/uplink"
)

// A spare would halve the rate at which a thin link takes large commits, so there they get none. That gives
// up protection, so it needs better evidence than uplink's, to which a slow store looks like a full link.
//
// A thin link delays a PUT by its size, and a slow store delays small ones too. So a large commit that is late gets
// some tiny PUTs beside it, one after another. The link has held that commit up if it outlasts them all, by twice as much as
// their times differ. Chance can do that now and then, so each such commit adds one to a score, and each other takes one away.
// Even on a thin link many are not such, so from thinScore on each one that is fills the score.
//
// A brief stall, or a store that is slow on each connection, can raise the score too. But a link with time to
// spare can take a second copy whatever the score. So a commit goes without only while others are queueing, or right after a late one.
const (
	largeCommit = 512 << 10
	lateAfter   = 200 * time.Millisecond
	tinyPuts    = 3
	// The link counts as thin from a score of thinScore. A large commit that is stored at fastLink ends that, and so does a lack of news.
	thinScore, maxScore = 3, 12
	scoreLasts          = 10 * time.Second
	// fastLink is a rate, in bytes a second, at which a link is not thin even if it is full.
	fastLink = 32 << 20
)

// linkScore is the evidence that the link to the store is thin.
type linkScore struct {
	mu      sync.Mutex
	score   int
	changed time.Time
	late    time.Time // This is when a large commit that was late has last been stored.
}

// add changes the score, unless n is 0, and returns it.
func (s *linkScore) add(n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.changed) > scoreLasts {
		s.score = 0
	}
	if n != 0 {
		s.score = min(max(s.score+n, 0), maxScore)
		if n > 0 && s.score >= thinScore {
			s.score = maxScore
		}
		s.changed = time.Now()
	}
	return s.score
}

// noteStored says that a large commit has just been stored, and how long that took.
func (s *linkScore) noteStored(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if took >= lateAfter {
		s.late = time.Now()
	}
}

func (s *linkScore) followsLateCommit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.late) < lateAfter
}

// linkIsThin reports whether the link is thin, and has no time for a spare now.
func (seq *sequencer) linkIsThin() bool {
	link := seq.cfg.Log.BlockStore.Link
	_, rate := link.Load()
	busy := link.Congested(uplink.Urgent) || seq.linkScore.followsLateCommit()
	return busy && rate < fastLink && seq.linkScore.add(0) >= thinScore
}

// gaugeLink runs beside the PUTs of a large commit, and returns what that adds to the score. Its context must end when they do.
func (seq *sequencer) gaugeLink(ctx context.Context, size int) int {
	sent := time.Now()
	if !retry.Sleep(ctx, lateAfter) {
		if float64(size) >= fastLink*time.Since(sent).Seconds() {
			return -maxScore
		}
		return -1
	}
	var took [tinyPuts]time.Duration
	for i := range took {
		began := time.Now()
		if err := seq.storeEpochRecord(ctx); err != nil { // It has the same bytes each time.
			return -1
		}
		took[i] = time.Since(began)
	}
	if !retry.Sleep(ctx, 2*(slices.Max(took[:])-slices.Min(took[:]))) {
		return -1
	}
	if !seq.cfg.Log.BlockStore.Link.OnlyCongested(uplink.Urgent, sent) {
		return -1
	}
	return 1
}
