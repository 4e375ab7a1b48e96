package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
)

const readsAtOnce = 256

// readAll compares the bytes of files that must exist.
func (s session) readAll(ctx context.Context, files []sample, at string) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(readsAtOnce)
	for _, f := range files {
		g.Go(func() error {
			a := persist(ctx, func() answer { return s.readFile(ctx, f.path, at, f.body) })
			if s.expect(a, api.Code_OK); a.failed() {
				return fmt.Errorf("audit: %w", a.err)
			}
			return nil
		})
	}
	return g.Wait()
}

// samples keeps an even choice of the files of each kind of body.
type samples struct {
	mu      sync.Mutex
	offered [bodyKinds]atomic.Uint64
	kept    [bodyKinds][]sample
}

type sample struct {
	path string
	body body
}

var sampleSizes = [bodyKinds]uint64{inline: 1000, uploaded: 100, referred: 200}

func (s *samples) offer(path string, b body) {
	size, offered := sampleSizes[b.kind], s.offered[b.kind].Add(1)
	slot := rand.Uint64N(offered)
	if slot >= size {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if kept := &s.kept[b.kind]; uint64(len(*kept)) < size {
		*kept = append(*kept, sample{path, b})
	} else {
		(*kept)[slot] = sample{path, b}
	}
}
