package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/chain"
)

const (
	// roundGap spaces quorum rounds once each serves a crowd, on average: back to back,
	// they would cost a core and gain little. A few readers, who may be walking a
	// path or holding a lock, would wait several times as long for the gap as for a round.
	roundGap = time.Millisecond
	crowd    = 8
	// roundPatience is how long readers wait for a round, and for this server
	// to catch up with it, before they are told to try another server.
	roundPatience = 2 * time.Second
	// readersPerCore is how many readers of a round run one after another on one goroutine.
	readersPerCore = 32
)

// A Reader is given a state that holds every write acknowledged before it
// asked. It shares a goroutine with others, so it must not wait for anything.
type Reader func(*chain.State, error)

// barrier is the readers waiting for the next quorum round. One that arrives
// during a round cannot use it: that round may have read the root already.
type barrier struct {
	wake    chan struct{}
	mu      sync.Mutex
	waiting []Reader
}

// WithLatest calls read once a quorum round that begins after now has ended.
func (r *Replica) WithLatest(read Reader) {
	r.barrier.mu.Lock()
	r.barrier.waiting = append(r.barrier.waiting, read)
	r.barrier.mu.Unlock()
	signal(r.barrier.wake)
}

// Latest is WithLatest for those who can wait.
func (r *Replica) Latest(ctx context.Context) (*chain.State, error) {
	type result struct {
		state *chain.State
		err   error
	}
	done := make(chan result, 1)
	r.WithLatest(func(s *chain.State, err error) { done <- result{s, err} })
	select {
	case got := <-done:
		return got.state, got.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *Replica) runBarrier(ctx context.Context) {
	var usual float64 // readers in a round, of late
	for {
		select {
		case <-r.barrier.wake:
		case <-ctx.Done():
			return
		}
		r.barrier.mu.Lock()
		readers := r.barrier.waiting
		r.barrier.waiting = make([]Reader, 0, len(readers))
		r.barrier.mu.Unlock()
		if len(readers) == 0 {
			continue
		}
		start := time.Now()
		r.round(ctx, readers)
		if usual += (float64(len(readers)) - usual) / 32; usual >= crowd {
			time.Sleep(r.RoundGap() - time.Since(start))
		}
	}
}

func (r *Replica) round(ctx context.Context, readers []Reader) {
	ctx, cancel := context.WithTimeout(ctx, roundPatience)
	head, err := r.readHead(ctx)
	go func() {
		defer cancel()
		var s *chain.State
		if err == nil {
			r.Learn(head)
			s, err = r.AtLeast(ctx, head.Number)
		}
		for share := range slices.Chunk(readers, readersPerCore) {
			go func() {
				for _, read := range share {
					read(s, err)
				}
			}()
		}
	}()
}

func (r *Replica) readHead(ctx context.Context) (chain.ID, error) {
	value, err := r.register.Read(ctx)
	if err != nil {
		return chain.ID{}, api.Errorf(api.Code_UNAVAILABLE, "", "%v", err)
	}
	root, err := chain.DecodeRoot(value)
	return root.Head, err
}
