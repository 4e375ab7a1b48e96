//go:build linux

package kernelnames

import (
	"context"
	"hash/maphash"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

const (
	// margin is how long the walker may take to run again once it has been answered.
	margin = time.Second
	// ticks is what the kernel may add to a timeout, at its slowest rate of 100 ticks a second.
	ticks = 30 * time.Millisecond
	// longestRound is for how long from its start a round's names are given.
	longestRound = 250 * time.Millisecond
	// gather is how long a path waits for others to share a round.
	gather = 10 * time.Millisecond
	// A name is walked if programs have asked the mount about it twice within busy. That is longer than the timeout,
	// during which they do not ask.
	busy = fusedev.Kept + time.Second/2
	// A round takes the maxRound paths that were asked about most, of up to maxWanted. On a full machine the walker
	// makes only a few hundred lookups a second, and those should be of the names that every path goes through.
	maxRound, maxWanted = 32, 4096
)

// Names is what the kernel keeps of one mount. It is safe for concurrent use.
type Names struct {
	walker uint32
	seed   maphash.Seed
	wake   chan struct{}

	mu      sync.Mutex
	asked   [1 << 14]asking // These are by the hashes of their paths.
	wanted  map[string]int
	walking *round
	rounds  []*round // These may not have expired. The oldest is first.
}

// asking is the last lookup of a path by a program.
type asking struct {
	hash uint64
	at   time.Duration // It counts from start.
}

var start = time.Now()

// round is one turn of the walker.
type round struct {
	ends    time.Time // No name is given after this.
	given   []string
	expired chan struct{}
}

// Start runs a walker for the mount on dir until ctx ends. Root returns the path in the tree that dir shows.
func Start(ctx context.Context, dir string, root func() string, logger *slog.Logger) (*Names, error) {
	w, err := startWalker(ctx)
	if err != nil {
		return nil, err
	}
	n := &Names{
		walker: uint32(w.cmd.Process.Pid), seed: maphash.MakeSeed(),
		wake: make(chan struct{}, 1), wanted: map[string]int{},
	}
	go func() {
		if err := n.run(ctx, w, dir, root); ctx.Err() == nil {
			logger.Warn("the walker has ended, so the kernel keeps no more names", "error", err)
		}
		_ = w.cmd.Wait() // Its id may be used again from now on, but there is no round.
	}()
	return n, nil
}

// IsWalker reports whether a request is from the walker.
func (n *Names) IsWalker(thread uint32) bool { return thread == n.walker }

// Note is told of each path that a program has looked up under the lease.
func (n *Names) Note(path string) {
	now := asking{maphash.String(n.seed, path), time.Since(start)}
	n.mu.Lock()
	defer n.mu.Unlock()
	slot := &n.asked[now.hash%uint64(len(n.asked))]
	last := *slot
	*slot = now
	if last.hash != now.hash || now.at-last.at > busy || len(n.wanted) >= maxWanted {
		return
	}
	if len(n.wanted) == 0 {
		select {
		case n.wake <- struct{}{}:
		default:
		}
	}
	n.wanted[path]++
}

func (n *Names) run(ctx context.Context, w walker, dir string, root func() string) error {
	for {
		select {
		case <-n.wake:
		case <-ctx.Done():
		}
		if !retry.Sleep(ctx, gather) {
			return ctx.Err()
		}
		r, paths := n.beginRound(dir, root())
		expire := sync.OnceFunc(func() { close(r.expired) })
		time.AfterFunc(time.Until(r.ends)+fusedev.Kept+margin, expire)
		err := w.walk(paths)
		n.endRound()
		if err != nil {
			return err
		}
		time.AfterFunc(fusedev.Kept+ticks, expire)
	}
}

// beginRound returns the local paths to walk.
func (n *Names) beginRound(dir, root string) (r *round, paths []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	busiest := slices.SortedFunc(maps.Keys(n.wanted), func(a, b string) int { return n.wanted[b] - n.wanted[a] })
	for _, path := range busiest[:min(len(busiest), maxRound)] {
		if api.Within(path, root) {
			paths = append(paths, dir+path[len(strings.TrimSuffix(root, "/")):])
		}
	}
	clear(n.wanted)
	n.walking = &round{ends: time.Now().Add(longestRound), expired: make(chan struct{})}
	for len(n.rounds) > 0 && n.rounds[0].hasExpired() {
		n.rounds = n.rounds[1:]
	}
	n.rounds = append(n.rounds, n.walking)
	return n.walking, paths
}

func (n *Names) endRound() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.walking = nil
}

func (r *round) hasExpired() bool {
	select {
	case <-r.expired:
		return true
	default:
		return false
	}
}

// Give reports whether an answer to the walker may have a timeout, under a lease that lasts until some time.
// If so, that must be written before the deadline.
func (n *Names) Give(path string, lease time.Time) (deadline time.Time, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.walking
	if r == nil || time.Now().After(r.ends) || r.ends.Add(fusedev.Kept+margin).After(lease) {
		return time.Time{}, false
	}
	r.given = append(r.given, path)
	return r.ends, true
}

// Lingering returns a channel that is closed once all the names that have been given at or beneath a path have expired.
// It is nil if they have already.
func (n *Names) Lingering(top string) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	beneath := func(path string) bool { return api.Within(path, top) }
	for _, r := range slices.Backward(n.rounds) { // A round begins after the last has ended, so they expire in order.
		if !r.hasExpired() && slices.ContainsFunc(r.given, beneath) {
			return r.expired
		}
	}
	return nil
}
