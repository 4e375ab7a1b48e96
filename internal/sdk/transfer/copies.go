package transfer

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Where the store hides fresh objects, a signed request comes with a grant that names a server.
// A writer sends that server a copy of its chunk, and a reader asks it before the store.
// A copy only saves time: no failure of one is ever reported, and the store has the last word.

const (
	// copyGrace is how long a stored chunk waits for its copy, since its writer may exit right after the commit.
	copyGrace = 500 * time.Millisecond
	// After that, up to maxLateCopies go on in the background, for at most copyTimeout in all.
	maxLateCopies = 4
	copyTimeout   = 30 * time.Second
	// copyHeadStart is how long a reader waits for a copy before it asks the store too.
	copyHeadStart = 100 * time.Millisecond
)

// copies moves copies of fresh chunks, on connections of its own so that no small call queues behind one.
type copies struct {
	conn *conn.Conn
	late atomic.Int32

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn // by address
}

// holder returns a client for a server that a grant names, or nil if this client does not use that server.
func (c *copies) holder(address string) api.CopiesClient {
	if !slices.Contains(c.conn.Servers(), address) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn.Context().Err() != nil {
		return nil
	}
	conn := c.conns[address]
	if conn == nil {
		var err error
		conn, err = c.conn.Options().Connect(address, bulkOptions...)
		if err != nil {
			return nil
		}
		if c.conns == nil {
			c.conns = map[string]*grpc.ClientConn{}
		}
		c.conns[address] = conn
	}
	if conn.GetState() == connectivity.TransientFailure {
		conn.ResetConnectBackoff() // The grant says that the server runs again.
	}
	return api.NewCopiesClient(conn)
}

// bulkOptions suit a connection that carries megabytes now and then. It closes when it is idle.
var bulkOptions = []grpc.DialOption{
	grpc.WithReadBufferSize(api.CopyFrameSize), grpc.WithWriteBufferSize(api.CopyFrameSize),
	grpc.WithIdleTimeout(time.Minute),
}

func (c *copies) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		_ = conn.Close() // It fails only if it is closed already.
	}
	c.conns = nil
}

// put starts to send a copy of a chunk and its index, and calls done when it has stopped.
// Call finish once the store has answered.
func (c *copies) put(grant *api.CopyGrant, object io.Reader, done func()) (finish func(context.Context)) {
	holder := c.holder(grant.GetServer())
	if holder == nil {
		done()
		return func(context.Context) {}
	}
	sending, stop := context.WithTimeout(c.conn.Context(), copyTimeout)
	go func() {
		defer stop()
		defer done()
		_ = sendCopy(sending, holder, grant, object)
	}()
	return func(ctx context.Context) {
		select {
		case <-sending.Done():
		case <-ctx.Done():
			stop()
		case <-time.After(copyGrace):
			late := c.late.Add(1)
			context.AfterFunc(sending, func() { c.late.Add(-1) })
			if late > maxLateCopies {
				stop()
			}
		}
	}
}

func sendCopy(ctx context.Context, holder api.CopiesClient, grant *api.CopyGrant, object io.Reader) error {
	stream, err := holder.PutCopy(ctx)
	if err != nil {
		return err
	}
	for left := grant.GetSize(); left > 0; {
		frame := make([]byte, min(left, api.CopyFrameSize)) // gRPC may use a message after it has been sent.
		if _, err := io.ReadFull(object, frame); err != nil {
			return err
		}
		if err := stream.Send(&api.CopyFrame{Grant: grant, Data: frame}); err != nil {
			return err
		}
		grant = nil
		left -= uint64(len(frame))
	}
	_, err = stream.CloseAndRecv()
	return err
}

// Get returns the checked bytes of a GET, from a server's copy or from the store, whichever has them first.
func (f *Flow) Get(ctx context.Context, t Request) ([]byte, error) {
	if t.Signed.GetCopy() == nil {
		return f.run(ctx, t)
	}
	race, stop := context.WithCancel(ctx)
	defer stop()
	headStart, endHeadStart := context.WithTimeout(race, copyHeadStart)
	defer endHeadStart()
	copied := make(chan []byte, 1)
	go func() {
		defer endHeadStart()
		data, err := f.store.copies.await(race, t, endHeadStart)
		if err == nil {
			copied <- data
			stop()
		}
	}()
	<-headStart.Done()
	if len(copied) > 0 {
		return <-copied, nil
	}
	data, err := f.run(race, t)
	if len(copied) > 0 {
		return <-copied, nil
	}
	return data, err
}

// await asks the servers of a grant in turn, and calls missed after each round that finds no copy.
// It goes on because the copy may still be on its way.
func (c *copies) await(ctx context.Context, t Request, missed func()) ([]byte, error) {
	grant := t.Signed.GetCopy()
	addresses := append([]string{grant.GetServer()}, grant.GetAlternates()...)
	pause := retry.Backoff{Ceiling: minBackoff}
	for {
		for _, address := range addresses {
			holder := c.holder(address)
			if holder == nil {
				continue
			}
			data, err := receiveCopy(ctx, holder, t)
			if !errors.Is(err, api.Code_NOT_FOUND) && !api.CodeOf(err).Transient() {
				return data, err
			}
		}
		missed()
		if !retry.Sleep(ctx, pause.Next(maxBackoff)) {
			return nil, ctx.Err()
		}
	}
}

// IsCut reports whether a request is for a part of a piece, which only a server can fetch and check.
func IsCut(signed *api.SignedRequest) bool { return signed.GetCut() != nil }

// getCut stands in for a GET from the store. It asks whichever server the client is connected to.
func (c *copies) getCut(ctx context.Context, t Request) (data []byte, _ *api.Error) {
	err := c.conn.Call(ctx, func(ctx context.Context, server grpc.ClientConnInterface) (err error) {
		data, err = receiveCopy(ctx, api.NewCopiesClient(server), t)
		return err
	})
	if err != nil {
		return nil, api.AsError(err)
	}
	t.moved(t.Size)
	return data, nil
}

func receiveCopy(ctx context.Context, holder api.CopiesClient, t Request) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := holder.GetCopy(ctx, t.Signed.GetCopy())
	if err != nil {
		return nil, api.AsError(err)
	}
	var data []byte
	for {
		frame, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, api.AsError(err)
		}
		if int64(len(data)+len(frame.GetData())) > t.Size {
			return nil, conn.Malformed()
		}
		if data == nil {
			data = make([]byte, 0, t.Size)
		}
		data = append(data, frame.GetData()...)
	}
	if int64(len(data)) != t.Size {
		return nil, conn.Malformed()
	}
	if failure := t.check(data); failure != nil {
		return nil, failure
	}
	return data, nil
}
