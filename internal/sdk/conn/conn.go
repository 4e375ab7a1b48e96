// Package conn is how a client talks to the servers of a tree.
//
// A link keeps one session with one server, and moves to another when that one fails. A [Conn] is one identity on a
// link. It numbers its writes, so that each is applied at most once however often it is sent, and it owns the claim
// lease that its locks and open files are held under.
//
// Invariants:
//   - A write that fails with UNKNOWN may have taken effect, or may yet. One that fails otherwise never does.
//   - A request is repeated until it is answered, its context ends, or the timeout of the Options has passed.
package conn

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
)

// Options say how to reach the servers. The fields without a comment are those of client.Config.
type Options struct {
	Servers           []string
	InOrder           bool
	NoDiscovery       bool
	NoRetryOverloaded bool
	Timeout           time.Duration
	TokenFile         *TokenFile // It may be nil. If not, Connect and OpenSession must use its token.

	// Connect returns a gRPC connection to one server.
	Connect func(address string, extra ...grpc.DialOption) (*grpc.ClientConn, error)
	// OpenSession starts the stream of requests to a server, to which there is such a connection.
	// Its TLS hello carries the knock, if there is one.
	OpenSession func(
		ctx context.Context, address string, conn *grpc.ClientConn, k *framing.Knock,
	) (api.Tree_SessionClient, error)
	// Knock, unless it is nil, sends a knock to a server.
	Knock func(ctx context.Context, address string, k framing.Knock) error
}

// Bound returns a context that ends after a timeout, unless that is 0.
func Bound(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout <= 0 || ctx.Value(noTimeoutKey{}) != nil {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}

type noTimeoutKey struct{}

// WithoutTimeout returns a context that Bound leaves alone. It is for work that nobody waits for, and whose failure
// nobody would hear of.
func WithoutTimeout(ctx context.Context) context.Context {
	return context.WithValue(ctx, noTimeoutKey{}, true)
}

// Conn is one identity on a link. It is safe for concurrent use.
type Conn struct {
	link      *link
	id        [api.ClientSize]byte
	sequences sequences
	seen      watermark
	claims    claimTable
	polls     atomic.Bool // See WillPoll.
	undoings  undoings
	unstored  unstored
}

// Dial connects to one of the servers, and keeps trying until the context ends.
func Dial(ctx context.Context, o Options) (*Conn, error) {
	l := newLink(o)
	ctx, cancel := Bound(ctx, o.Timeout)
	defer cancel()
	if _, err := l.session(ctx); err != nil {
		l.close()
		return nil, err
	}
	return newConn(l), nil
}

func newConn(l *link) *Conn {
	c := &Conn{link: l}
	_, _ = rand.Read(c.id[:]) // It never fails.
	return c
}

// Fork returns a new identity on the same link.
func (c *Conn) Fork() *Conn { return newConn(c.link) }

// Close ends the link, for all that share it.
func (c *Conn) Close() { c.link.close() }

// Context returns a context that ends when the link is closed.
func (c *Conn) Context() context.Context { return c.link.ctx }

// Options returns what the link was dialled with.
func (c *Conn) Options() Options { return c.link.config }

// Servers returns the addresses of the servers that were given or have been discovered.
func (c *Conn) Servers() []string { return c.link.known() }

// ServersToDial returns the addresses for a new client of the same tree: those that were given, and those of the last hello.
func (c *Conn) ServersToDial() []string {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	given := func(address string) bool { return slices.Contains(l.config.Servers, address) }
	return slices.Concat(l.config.Servers, slices.DeleteFunc(slices.Clone(l.named), given))
}

// Seen returns the newest version that this identity has been answered at.
func (c *Conn) Seen() uint64 { return c.seen.Load() }

// Saw notes an answer at a version.
func (c *Conn) Saw(version uint64) { c.seen.raise(version) }

// watermark is a version that only rises.
type watermark struct{ atomic.Uint64 }

func (w *watermark) raise(version uint64) {
	for old := w.Load(); old < version && !w.CompareAndSwap(old, version); {
		old = w.Load()
	}
}

// Err keeps a nil *api.Error from becoming an error that is not nil.
func Err(e *api.Error) error {
	if e == nil {
		return nil
	}
	return e
}

// GaveUp makes the last failure match the context's error too, if that has ended.
func GaveUp(ctx context.Context, last *api.Error) error {
	if ctx.Err() == nil {
		return last
	}
	return fmt.Errorf("%w (%w)", last, ctx.Err())
}

// Malformed is the failure of a request whose answer makes no sense.
func Malformed() *api.Error {
	return api.Errorf(api.Code_INTERNAL, "", "the server's answer is malformed")
}

func errClosed() *api.Error { return api.Errorf(api.Code_UNAVAILABLE, "", "the client is closed") }
