package read

// A program that starts from a cold mount reads a little of hundreds of files, and waits for each GET before it knows
// of the next. So each such wait, a miss, earns some bytes for its file and for every directory above that. Once a
// file or a directory has earned its own size, all its large files are fetched side by side, into the disk cache.
// See journal/cold-starts.md.
//
// Invariants:
//   - Prefetching only fills the disk cache, by the reader's own requests. No answer depends on it, and its failures
//     reach nobody.
//   - What is prefetched for a file or a directory is at most bytesPerMiss for each miss in it.
//   - A read waits for a prefetch only if that GET has begun, and then for prefetchTimeout at most.

import (
	"context"
	"errors"
	gopath "path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

const (
	// A miss earns bytesPerMiss, which a link of a gigabit carries in the time of one GET, and so much of a listing.
	bytesPerMiss   = 4 << 20
	entriesPerMiss = 256
	// A file is prefetched after leastMisses, since many who open one want only its head.
	// The misses of a directory must be in leastFiles of its files.
	leastMisses, leastFiles = 2, 3
	// All prefetches together hold up to prefetchBytes of memory. That of a directory works on filesAtOnce.
	prefetchBytes = 64 << 20
	filesAtOnce   = 32
	// maxPrefetch bounds one file or directory. So does a quarter of the disk cache.
	maxPrefetch = 256 << 20
	// A GET that takes prefetchTimeout shows a link or a store with nothing to spare. All prefetching then rests.
	prefetchTimeout = 2 * time.Second
	prefetchRest    = time.Minute
	// A file that changed within freshFor may be hidden by the store, and its neighbours are likely to be for others.
	freshFor = 10 * time.Second
	// A tally is forgotten after tallyLife without a miss, and all are once there are maxTallies.
	tallyLife  = time.Minute
	maxTallies = 1 << 13
)

// prefetcher is what a Reader knows of its misses, and of the prefetches under way.
type prefetcher struct {
	mu      sync.Mutex
	tallies map[string]*tally // These are by path.
	flights []*flight
	memory  *semaphore.Weighted
	// running ends when a rest begins.
	running   context.Context
	stop      context.CancelFunc
	restUntil time.Time
}

// tally counts the misses in a file, or beneath a directory.
type tally struct {
	misses, files uint64
	last          time.Time
	prefetched    bool
}

// flight is a GET of a prefetch.
type flight struct {
	object     string
	start, end uint64
	done       chan struct{} // It is closed once the cache has the bytes, or never will.
}

// scope is a file or a directory that may be prefetched.
type scope struct {
	path    string
	entry   *api.Entry
	version uint64
	misses  uint64
}

// Prefetch lets the misses of this file bring the rest of it, and its neighbours, to the disk cache. Above has the
// directories that hold it, innermost first; their totals need not be current. Call it before any read.
func (f *File) Prefetch(above []*api.Entry) {
	if f.body == nil || f.body.reader.Cache == nil || !settled(f.entry) {
		return
	}
	f.body.scopes = []scope{{path: f.path, entry: f.entry, version: f.version}}
	path := f.path
	for _, dir := range above {
		path = gopath.Dir(path)
		f.body.scopes = append(f.body.scopes, scope{path: path, entry: dir, version: f.version})
	}
}

// settled reports whether a file is in chunks that the store should show by now.
func settled(file *api.Entry) bool {
	return !file.GetUnfinished() && file.GetReference() == nil && time.Since(time.Unix(0, file.GetCtimeNs())).Abs() > freshFor
}

// noteMiss counts a miss in a file and in the directories above it, and starts the prefetches that they have earned.
func (r *Reader) noteMiss(scopes []scope) {
	if len(scopes) == 0 {
		return
	}
	p, now := &r.prefetcher, time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Before(p.restUntil) {
		return
	}
	if p.running == nil || p.running.Err() != nil {
		p.running, p.stop = context.WithCancel(r.Conn.Context())
	}
	if p.memory == nil {
		p.memory = semaphore.NewWeighted(prefetchBytes)
	}
	newFile := p.tallyOf(scopes[0].path, now).misses == 0
	var outermost *scope
	for _, s := range scopes {
		t := p.tallyOf(s.path, now)
		t.misses++
		if newFile {
			t.files++
		}
		if t.prefetched || !t.hasEarned(s.entry) || s.entry.GetSize() > r.maxPrefetch() {
			continue
		}
		t.prefetched = true
		s.misses = t.misses
		if s.entry.GetKind() == api.Kind_FILE {
			go r.prefetchFile(p.running, s)
		} else {
			outermost = &s
		}
	}
	if outermost != nil {
		go r.prefetchDirectory(p.running, *outermost)
	}
}

func (r *Reader) maxPrefetch() uint64 { return min(maxPrefetch, uint64(r.Cache.size/4)) }

// tallyOf runs under mu.
func (p *prefetcher) tallyOf(path string, now time.Time) *tally {
	t := p.tallies[path]
	if t == nil || now.Sub(t.last) > tallyLife {
		if p.tallies == nil || len(p.tallies) >= maxTallies {
			p.tallies = map[string]*tally{}
		}
		t = new(tally)
		p.tallies[path] = t
	}
	t.last = now
	return t
}

func (t *tally) hasEarned(e *api.Entry) bool {
	if t.misses < leastMisses || e.GetSize() > t.misses*bytesPerMiss {
		return false
	}
	if e.GetKind() == api.Kind_FILE {
		return true
	}
	// A token that may only pass through a directory is told no totals.
	return t.files >= leastFiles && e.GetFiles() > t.files && e.GetFiles()+e.GetDirectories() <= t.misses*entriesPerMiss
}

// claim reports whether a file is yet to be prefetched, and notes that it now is.
// One that has had misses is left to its own reader, who may have most of it by now.
func (p *prefetcher) claim(path string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.tallyOf(path, time.Now())
	if t.prefetched || t.misses > 0 {
		return false
	}
	t.prefetched = true
	return true
}

// prefetchDirectory fetches the large files beneath a directory, as far as its misses pay for them.
func (r *Reader) prefetchDirectory(ctx context.Context, dir scope) {
	if r.Cache.diskIsFull() {
		return
	}
	var files []scope
	left := min(dir.misses*bytesPerMiss, r.maxPrefetch())
	request := &api.ListRequest{
		Path: dir.path, At: conn.At(dir.version), Recursive: true, Limit: dir.misses * entriesPerMiss, AsIs: true,
	}
	for page, err := range r.Conn.Pages(ctx, request) {
		if err != nil {
			return
		}
		for _, e := range page.GetEntries() {
			if e.GetKind() == api.Kind_FILE && api.MaxInline < e.GetSize() && e.GetSize() <= left && settled(e) {
				left -= e.GetSize()
				files = append(files, scope{path: api.Join(dir.path, e.GetName()), entry: e, version: dir.version})
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for _, file := range files {
		group.Go(func() error {
			if ctx.Err() == nil && r.prefetcher.claim(file.path) {
				r.prefetchFile(ctx, file)
			}
			return nil
		})
	}
	_ = group.Wait() // None fails.
}

// prefetchFile fetches those chunks of a file that one answer of a server names. It pins no version.
func (r *Reader) prefetchFile(ctx context.Context, file scope) {
	if r.Cache.diskIsFull() {
		return
	}
	from := &source{conn: r.Conn, path: file.path, opened: file.entry, version: file.version}
	content, err := from.read(ctx, 0, int64(file.entry.GetSize()))
	if err != nil {
		return
	}
	var parts sync.WaitGroup
	defer parts.Wait()
	for _, part := range content.GetParts() {
		if !wellFormed(part) || part.Get == nil || !hashed(part) || !cacheable(part) {
			continue
		}
		// A small part of a chunk would bring much more than the file has paid for.
		size := int64(part.Before + part.Size + part.After)
		if part.Before+part.After > part.Size || size > prefetchBytes {
			continue
		}
		if r.prefetcher.memory.Acquire(ctx, size) != nil {
			return
		}
		parts.Go(func() {
			defer r.prefetcher.memory.Release(size)
			r.prefetchPart(ctx, from, part)
		})
	}
}

func (r *Reader) prefetchPart(ctx context.Context, from *source, part *api.Part) {
	if r.Cache.mayHaveAll(part) {
		return
	}
	land := r.prefetcher.begin(part)
	if land == nil {
		return
	}
	defer land()
	ctx, cancel := context.WithTimeout(ctx, prefetchTimeout)
	defer cancel()
	b := &body{ctx: ctx, reader: r, flow: r.Store.NewFlow(), source: from, pool: r.Pool}
	data, index, err := b.fromStore(part, nil)
	switch {
	case err == nil:
		r.Cache.write(part, data, index)
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		r.prefetcher.rest()
	}
}

func (p *prefetcher) rest() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stop()
	p.restUntil = time.Now().Add(prefetchRest)
	p.tallies = nil
}

func flightOf(part *api.Part) *flight {
	return &flight{
		object: transfer.ObjectOf(part.Get), start: part.ObjectOffset, end: part.ObjectOffset + part.Before + part.Size + part.After,
	}
}

func (f *flight) covers(g *flight) bool {
	return f.object == g.object && f.start <= g.start && g.end <= f.end
}

// begin notes a flight, and returns the function that ends it. It returns nil if another brings the same bytes.
func (p *prefetcher) begin(part *api.Part) (land func()) {
	f := flightOf(part)
	f.done = make(chan struct{})
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.covering(f) != nil {
		return nil
	}
	p.flights = append(p.flights, f)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.flights = slices.DeleteFunc(p.flights, func(other *flight) bool { return other == f })
		close(f.done)
	}
}

// covering runs under mu.
func (p *prefetcher) covering(wanted *flight) *flight {
	for _, f := range p.flights {
		if f.covers(wanted) {
			return f
		}
	}
	return nil
}

// await waits for the flight that brings a part, if there is one.
func (p *prefetcher) await(ctx context.Context, part *api.Part) {
	p.mu.Lock()
	f := p.covering(flightOf(part))
	p.mu.Unlock()
	if f == nil {
		return
	}
	select {
	case <-f.done:
	case <-ctx.Done():
	case <-time.After(prefetchTimeout): // The disk may hang.
	}
}
