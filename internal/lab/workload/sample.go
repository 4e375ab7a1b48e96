package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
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
			s := s
			if f.unfinished {
				s.client = s.client.WithUnfinished()
			}
			a := persist(ctx, func() answer { return s.readFile(ctx, f.path, at, f.body) })
			if s.expect(a, api.Code_OK); a.failed() {
				return fmt.Errorf("audit: %w", a.err)
			}
			return nil
		})
	}
	return g.Wait()
}

// checkReferences compares the objects that files refer to, by bucket and key.
func (s session) checkReferences(ctx context.Context, files []sample) error {
	return inBatches(ctx, uint64(len(files)), 1, func(ctx context.Context, i, _ uint64) error {
		f := files[i]
		var entry *api.Entry
		a := persist(ctx, func() (a answer) {
			entry, a = s.stat(ctx, f.path)
			return a
		})
		if a.failed() {
			return fmt.Errorf("audit: %w", a.err)
		}
		s.expect(a, api.Code_OK)
		got, want := entry.GetReference(), f.body.put(f.path).GetPut().GetReference()
		if a.ok() && (got.GetBucket() != want.GetBucket() || got.GetKey() != want.GetKey()) {
			s.wrong(f.path, "it refers to %v, but was written with %v", got, want)
		}
		return nil
	})
}

// samples keeps an even choice of the files of each kind of body, and every file that is unfinished.
type samples struct {
	mu         sync.Mutex
	offered    [bodyKinds]atomic.Uint64
	kept       [bodyKinds][]sample
	unfinished []sample
}

type sample struct {
	path       string
	body       body
	unfinished bool // The listing has shown that, and judged it.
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
		*kept = append(*kept, sample{path: path, body: b})
	} else {
		(*kept)[slot] = sample{path: path, body: b}
	}
}

func (s *samples) add(f sample) {
	if !f.unfinished {
		s.offer(f.path, f.body)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unfinished = append(s.unfinished, f)
}

func (s *samples) all() []sample { return append(slices.Concat(s.kept[:]...), s.unfinished...) }
