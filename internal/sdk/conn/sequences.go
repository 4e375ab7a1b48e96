package conn

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
)

// sequences numbers a client's writes, and knows the lowest that is still awaited.
type sequences struct {
	mu      sync.Mutex
	last    uint64
	awaited []uint64  // These ascend.
	leaders []*leader // It is replaced, and never changed in place.
}

func (s *sequences) open() (sequence, awaited uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	s.awaited = append(s.awaited, s.last)
	return s.last, s.awaited[0]
}

func (s *sequences) close(sequence uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := slices.BinarySearch(s.awaited, sequence); ok {
		s.awaited = slices.Delete(s.awaited, i, i+1)
	}
}

// leader is a write that later ones are to follow.
type leader struct {
	sequence atomic.Uint64 // It is 0 until the write has been numbered, and once it has ended.
	done     chan struct{}
	queued   func()
}

// announce gives a leader its sequence. It does nothing for nil.
func (l *leader) announce(sequence uint64) {
	if l != nil {
		l.sequence.Store(sequence)
		l.queued()
	}
}

func (s *sequences) lead(queued func()) *leader {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &leader{queued: queued, done: make(chan struct{})}
	s.leaders = append(slices.Clip(s.leaders), l)
	return l
}

func (s *sequences) resign(l *leader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaders = slices.DeleteFunc(slices.Clone(s.leaders), func(other *leader) bool { return other == l })
	l.sequence.Store(0)
	close(l.done)
}

func (s *sequences) leading() []*leader {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leaders
}

// follow returns the After of a write. If there are more leaders than that can name, it waits for the first.
func follow(ctx context.Context, leaders []*leader, own uint64) (after []uint64) {
	for i, l := range leaders {
		if len(leaders)-i > api.MaxAfter {
			select {
			case <-l.done:
			case <-ctx.Done():
			}
		}
		if sequence := l.sequence.Load(); sequence != 0 && sequence < own {
			after = append(after, sequence)
		}
	}
	return after
}
