package workload

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

const maxExamples = 20

// checker is what all the clients of a workload know together.
type checker struct {
	// newest is the highest version in any answer. It changes once a commit, so sharing it is cheap.
	newest atomic.Uint64

	mu       sync.Mutex
	count    int64
	examples []string
}

func (c *checker) wrong(path, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count++
	if len(c.examples) < maxExamples {
		c.examples = append(c.examples, path+": "+fmt.Sprintf(format, args...))
	}
}

func (c *checker) findings() (int64, []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count, slices.Clone(c.examples)
}

// raise makes a at least v.
func raise(a *atomic.Uint64, v uint64) {
	for old := a.Load(); old < v && !a.CompareAndSwap(old, v); old = a.Load() {
	}
}

// answer is how one request ended.
type answer struct {
	path    string
	version uint64
	code    api.Code
	err     error
	// acknowledged is set in the answer of a Frontend, whose version is only a lower bound.
	acknowledged event
}

func (a answer) ok() bool { return a.err == nil }

// failed means that there was no answer: it counts as late, and never as wrong.
func (a answer) failed() bool { return a.code.Transient() }

func (a answer) String() string {
	if a.ok() {
		return fmt.Sprintf("success at version %d", a.version)
	}
	return fmt.Sprintf("%q at version %d", a.err, a.version)
}

func (a answer) ofRead() load.Outcome {
	if a.failed() {
		return load.Failed
	}
	return load.Answered
}

func (a answer) ofWrite() load.Outcome {
	if a.ok() {
		return load.Changed
	}
	return a.ofRead()
}

// session is a client whose every answer is checked for staleness.
type session struct {
	client   Client
	frontend Frontend // A worker may have this instead of a client.
	*checker
}

// floor is the oldest version that a read which is sent now may be answered at.
func (s session) floor(at string) uint64 {
	if at != "" {
		return 0
	}
	return s.newest.Load()
}

// answered checks that an answer is from the version floor or later.
func (s session) answered(path string, floor, version uint64, err error) answer {
	a := answer{path: path, version: version, code: api.CodeOf(err), err: err}
	switch {
	case a.failed():
	case version == 0 && err != nil: // not the tree's answer; the caller will not expect it
	case version < floor:
		s.wrong(path, "stale: %v, when version %d or later was due", a, floor)
	default:
		raise(&s.newest, version)
	}
	return a
}

// wrote is answered for a write, which can only take effect in a version that nobody had seen.
func (s session) wrote(path string, newest, version uint64, err error) answer {
	if err == nil {
		newest++
	}
	return s.answered(path, newest, version, err)
}

func (s session) write(ctx context.Context, path string, ops ...*api.Op) answer {
	newest := s.newest.Load()
	version, err := s.client.Write(ctx, ops...)
	return s.wrote(path, newest, version, err)
}

func (s session) create(ctx context.Context, path string, b body) answer {
	if s.frontend != nil {
		return s.writeToFrontend(path, func() error { return s.frontend.Create(ctx, path, b.bytes()) })
	}
	if b.kind != uploaded {
		return s.write(ctx, path, b.put(path))
	}
	newest := s.newest.Load()
	version, err := s.client.Upload(ctx, path, b.bytes())
	return s.wrote(path, newest, version, err)
}

func (s session) rename(ctx context.Context, from, to string) answer {
	if s.frontend != nil {
		return s.writeToFrontend(from, func() error { return s.frontend.Rename(ctx, from, to) })
	}
	return s.write(ctx, from, move(from, to))
}

func (s session) stat(ctx context.Context, path string) (*api.Entry, answer) {
	newest := s.newest.Load()
	if s.frontend != nil {
		entry, err := s.frontend.Stat(ctx, path)
		return entry, unversionedAnswer(path, newest, err)
	}
	entry, version, err := s.client.Stat(ctx, path)
	return entry, s.answered(path, newest, version, err)
}

// statFile looks up a file, and checks it if it is there.
func (s session) statFile(ctx context.Context, path string, b body, attached event) answer {
	entry, a := s.stat(ctx, path)
	switch {
	case !a.ok():
	case s.frontend != nil:
		s.checkSize(path, entry, b)
	default:
		s.checkFile(path, entry, b, attached)
	}
	return a
}

func (s session) read(ctx context.Context, path, at string, length int) ([]byte, answer) {
	floor := s.floor(at)
	if s.frontend != nil {
		data, err := s.frontend.Read(ctx, path)
		return data, unversionedAnswer(path, floor, err)
	}
	data, version, err := s.client.Read(ctx, path, at, length)
	return data, s.answered(path, floor, version, err)
}

// readFile reads a file, and checks its bytes if it is there.
func (s session) readFile(ctx context.Context, path, at string, b body) answer {
	data, a := s.read(ctx, path, at, b.readLength())
	if a.ok() && !bytes.Equal(data, b.bytes()) {
		s.wrong(path, "the %d bytes read at version %d are not those written", len(data), a.version)
	}
	return a
}

// checkSize reports whether an entry is a file of the body's size, and counts it as wrong if not.
func (c *checker) checkSize(path string, e *api.Entry, b body) bool {
	right := e.GetKind() == api.Kind_FILE && e.GetSize() == b.size()
	if !right {
		c.wrong(path, "a %v of %d bytes, where a file of %d was written", e.GetKind(), e.GetSize(), b.size())
	}
	return right
}

// checkFile compares an entry with the body that it was given and, if that is known, with when.
func (c *checker) checkFile(path string, e *api.Entry, b body, attached event) {
	switch {
	case !c.checkSize(path, e, b):
	case (e.GetReference() != nil) != (b.kind == referred):
		c.wrong(path, "its reference is %v, which is not how it was written", e.GetReference())
	case attached != inDoubt && attached != never && !attached.isUnversioned() && e.GetAttached() != uint64(attached):
		c.wrong(path, "put there at version %d, but acknowledged at %d", e.GetAttached(), attached)
	}
}

// expect reports an answer other than the only right one.
func (c *checker) expect(a answer, code api.Code) {
	if !a.failed() && a.code != code {
		c.wrong(a.path, "got %v, want %q", a, code.Error())
	}
}
