package register

import (
	"context"
	"fmt"
	"sync"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// sharedReads runs one read at a time, for all who arrived before it began.
type sharedReads struct {
	read func() (*pb.State, error)

	mu      sync.Mutex
	next    *batch // those who wait for the next read to begin
	running bool
}

type batch struct {
	done  chan struct{}
	state *pb.State
	err   error
}

func (r *sharedReads) join(ctx context.Context) (*pb.State, error) {
	r.mu.Lock()
	if r.next == nil {
		r.next = &batch{done: make(chan struct{})}
	}
	b := r.next
	if !r.running {
		r.running = true
		go r.run()
	}
	r.mu.Unlock()
	select {
	case <-b.done:
		return b.state, b.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

func (r *sharedReads) run() {
	for b := r.take(); b != nil; b = r.take() {
		b.state, b.err = r.read()
		close(b.done)
	}
}

func (r *sharedReads) take() *batch {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.next
	r.next, r.running = nil, b != nil
	return b
}
