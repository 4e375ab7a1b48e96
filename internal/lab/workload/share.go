package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// sharesWithin is how long a share waits for the others to load their inputs, while they make no progress.
const sharesWithin = 2 * time.Minute

// Share is one of several processes that offer one workload together, with one seed. They have the same inputs and
// projects, and so the same popular ones. Each has runs of its own in every project, since it alone can check those.
// The zero Share is the whole workload.
type Share struct{ Index, Count uint64 }

// Set implements pflag.Value.
func (s *Share) Set(text string) error {
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &s.Index, &s.Count); err != nil || s.Index >= s.Count {
		return api.Errorf(api.Code_INVALID, "", "a share is I/N, with I from 0 to N-1")
	}
	return nil
}

// Type implements pflag.Value.
func (*Share) Type() string { return "I/N" }

func (s *Share) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// own makes a name or a path the share's own.
func (s *Share) own(name string) string {
	if s.Count <= 1 {
		return name
	}
	return fmt.Sprintf("%s-%d", name, s.Index)
}

// key makes a key the share's own.
func (s *Share) key(key uint64) uint64 {
	if s.Count <= 1 {
		return key
	}
	return derive(^key, ^s.Index)
}

// loads reports whether it is this share that loads the nth batch of what all have in common.
func (s *Share) loads(n uint64) bool { return s.Count <= 1 || n%s.Count == s.Index }

// awaitFiles waits until a directory has that many files.
func (s session) awaitFiles(ctx context.Context, dir string, want uint64) error {
	var files uint64
	for grown := time.Now(); time.Since(grown) < sharesWithin; {
		if e, _ := s.stat(ctx, dir); e.GetFiles() > files {
			files, grown = e.GetFiles(), time.Now()
		}
		if files >= want {
			return nil
		}
		if !retry.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("%s has only %d of its %d files: are all the shares running?", dir, files, want)
}
