package announce

// A program that removes a tree, or sets the modes in one, displaces a directory after each few files. It must not wait
// a term for each. So such a write announces an area around its directory, which stays open for those that follow.

import (
	"context"
	"iter"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/planted"
)

const (
	// MaxPath is the length of the longest path that is vouched for.
	MaxPath = 1024
	// maxOpen and maxOpenBytes bound the row. Beyond them, "/" is announced.
	maxOpen, maxOpenBytes = 512, 32 << 10
	// An announcement stays open so long after a write has used it, or after one that is part of a series.
	linger, seriesLinger = 250 * time.Millisecond, 5 * time.Second
	// One that an epoch inherits stays open for so long after its wait.
	inheritedLinger = time.Second
)

// Need is a guarded directory that a write would displace.
type Need struct {
	Path   string
	Area   string // This is to be announced. It is the directory, or one above it.
	Series bool   // The write is likely to be followed by others in the area.
}

// announcement is a path at and beneath which servers are not to vouch.
type announcement struct {
	path    string
	version uint64 // This one has added it to the row. It is 0 until that has been published.
	holds   int    // So many writes are waiting for it.
	used    time.Time
	until   time.Time
}

func (a *announcement) isIdle() bool { return a.holds == 0 && !time.Now().Before(a.until) }

// isRipe reports whether a has been waited out, given a version of the Expiry.
func (a *announcement) isRipe(expired uint64) bool { return a.version != 0 && a.version <= expired }

func (a *announcement) keepFor(d time.Duration) {
	if until := time.Now().Add(d); until.After(a.until) {
		a.until = until
	}
}

// upFrom yields a path, and then each one above it.
func upFrom(at string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for yield(at) && at != "/" {
			at = at[:max(1, strings.LastIndexByte(at, '/'))]
		}
	}
}

// Guarded returns a version. A directory is guarded if that had it, and all above it. With 0 none is.
// A batch must ask after it has begun, so that Config.Checked waits for it.
func (b *Board) Guarded() uint64 {
	if planted.On(planted.SkipAnnouncing) {
		return 0
	}
	return b.guarded.Load()
}

// Allows reports whether a guarded directory may be displaced in the batch under way, which has recorded some
// version of the Expiry.
func (b *Board) Allows(need Need, expired uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for above := range upFrom(need.Path) {
		a := b.open[above]
		if a == nil || !a.isRipe(expired) {
			continue
		}
		a.used = time.Now()
		a.keepFor(linger)
		if need.Series {
			a.keepFor(seriesLinger)
		}
		return true
	}
	return false
}

// Announce returns once Allows would pass all that is in these areas, or none is guarded, or ctx has ended. That lasts until release is
// called, and for a moment longer.
func (b *Board) Announce(ctx context.Context, needs []Need) (release func()) {
	held := make([]*announcement, len(needs))
	for i, need := range needs {
		b.mu.Lock()
		held[i] = b.cover(need)
		held[i].holds++
		b.mu.Unlock()
	}
	b.wake()
	for _, a := range held {
		b.waitOut(ctx, a)
	}
	return sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, a := range held {
			a.holds--
			a.keepFor(linger)
		}
	})
}

// waitOut is for an announcement that is held. All end when nothing is guarded.
func (b *Board) waitOut(ctx context.Context, a *announcement) {
	for ctx.Err() == nil {
		expired, changed := b.cfg.Expiry.watch()
		b.mu.Lock()
		over := a.isRipe(expired) || b.guarded.Load() == 0 || b.open[a.path] != a
		b.mu.Unlock()
		if over {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// cover returns the earliest announcement at or above an area. If there is none, it makes one.
func (b *Board) cover(need Need) (earliest *announcement) {
	for above := range upFrom(need.Area) {
		a := b.open[above]
		if a != nil && (earliest == nil || a.version != 0 && (earliest.version == 0 || a.version < earliest.version)) {
			earliest = a
		}
	}
	if earliest != nil {
		return earliest
	}
	area := b.areaOf(need)
	b.open[area] = &announcement{path: area}
	return b.open[area]
}

// areaOf returns the path to announce. One that follows close on its sibling is widened to their parent.
func (b *Board) areaOf(need Need) string {
	area, lately := need.Area, linger
	if need.Series {
		lately = seriesLinger
	}
	parent, size := path.Dir(area), 0
	for at, a := range b.open {
		size += len(at)
		if time.Since(a.used) < lately && path.Dir(at) == parent && parent != "/" {
			area = parent
		}
	}
	if len(b.open) >= maxOpen || size >= maxOpenBytes {
		return "/"
	}
	return area
}
