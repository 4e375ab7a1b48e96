package replica

import (
	"context"
	"github.com/coppicefs/coppice/internal/base/stage"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// indexRequestGap spaces read index requests once each serves a crowd, on average: back to back,
	// they would cost a core and gain little. A few readers, who may be walking a
	// path or holding a lock, would wait several times as long for the gap as for a request.
	indexRequestGap = time.Millisecond
	crowd           = 8
	// A request need not wait for the last to end, once that has taken overlapAfter. So where servers are
	// far apart, a reader waits for little more than one round trip. At most maxRequests are under way.
	overlapAfter = 2 * time.Millisecond
	maxRequests  = 4
	// indexRequestTimeout is how long readers wait for the read index, and for this server
	// to catch up with it, before they are told to try another server.
	indexRequestTimeout = 2 * time.Second
)

// A Reader is given a state that holds every write acknowledged before it
// asked. It shares a goroutine with others, so it must only hand the state on.
type Reader func(*commitlog.State, error)

// readIndex holds the readers waiting for the next read index request, which reads the root from
// a quorum. A reader that arrives during a request cannot use it: that request may have read the root already.
type readIndex struct {
	wake    chan struct{}
	mu      sync.Mutex
	waiting []Reader
	reads   int // They will make so many.

	quickest atomic.Int64 // Changing it takes the mutex.
	timedAt  time.Time    // This is when the last request ended.
}

// WithLatest calls read once a read index request that begins after now has ended. It stands for some reads.
func (r *Replica) WithLatest(reads int, read Reader) {
	if stage.Pick() {
		t0, inner := time.Now(), read
		read = func(s *commitlog.State, err error) { stage.Since("i.all", t0); inner(s, err) }
	}
	r.readIndex.mu.Lock()
	r.readIndex.waiting = append(r.readIndex.waiting, read)
	r.readIndex.reads += reads
	r.readIndex.mu.Unlock()
	signal(r.readIndex.wake)
}

// QuickestIndex returns about the least time that a read index request has taken of late.
func (r *Replica) QuickestIndex() time.Duration { return time.Duration(r.readIndex.quickest.Load()) }

// Latest is WithLatest for those who can wait.
func (r *Replica) Latest(ctx context.Context) (*commitlog.State, error) {
	type result struct {
		state *commitlog.State
		err   error
	}
	done := make(chan result, 1)
	r.WithLatest(1, func(s *commitlog.State, err error) { done <- result{s, err} })
	select {
	case got := <-done:
		return got.state, got.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *Replica) runReadIndex(ctx context.Context) {
	var usual float64 // readers per request, of late
	most, overlap := stage.Knob("MAXREQ", maxRequests), time.Duration(stage.Knob("OVERLAP", 2000))*time.Microsecond
	slots := make(chan struct{}, most)
	for {
		select {
		case <-r.readIndex.wake:
		case <-ctx.Done():
			return
		}
		slots <- struct{}{}
		r.readIndex.mu.Lock()
		readers, reads := r.readIndex.waiting, r.readIndex.reads
		r.readIndex.waiting, r.readIndex.reads = make([]Reader, 0, len(readers)), 0
		r.readIndex.mu.Unlock()
		if len(readers) == 0 {
			<-slots
			continue
		}
		start, ended := time.Now(), make(chan struct{})
		go r.requestReadIndex(ctx, readers, func() {
			r.readIndex.noteTime(time.Since(start))
			<-slots
			close(ended)
		})
		select {
		case <-ended:
		case <-time.After(max(overlap, r.IndexRequestGap(), r.QuickestIndex()/time.Duration(most))):
		}
		usual += (float64(reads) - usual) / 32
		gap := r.LeastIndexGap()
		if usual >= crowd {
			gap = max(gap, r.IndexRequestGap())
		}
		time.Sleep(gap - time.Since(start))
	}
}

func (x *readIndex) noteTime(took time.Duration) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.quickest.Store(int64(min(took, time.Duration(x.quickest.Load())+time.Since(x.timedAt)/1000)))
	x.timedAt = time.Now()
}

// requestReadIndex reads the root, says so, and serves the readers once this server has caught up with it.
func (r *Replica) requestReadIndex(ctx context.Context, readers []Reader, ended func()) {
	ctx, cancel := context.WithTimeout(ctx, indexRequestTimeout)
	defer cancel()
	t0 := time.Now()
	root, err := r.readRoot(ctx)
	t0 = stage.Since("i.root", t0)
	ended()
	var s *commitlog.State
	if err == nil {
		r.Learn(root.Head)
		s, err = r.AtLeast(ctx, root.Head.Number)
	}
	stage.Since("i.replay", t0)
	for _, read := range readers {
		read(s, err)
	}
}

func (r *Replica) readRoot(ctx context.Context) (commitlog.Root, error) {
	value, err := r.register.Read(ctx)
	if err != nil {
		return commitlog.Root{}, api.Errorf(api.Code_UNAVAILABLE, "", "%v", err)
	}
	return commitlog.DecodeRoot(value)
}
