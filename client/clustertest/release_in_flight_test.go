package clustertest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// slowPut keeps a Put on its way, while other requests pass it.
type slowPut struct {
	mu     sync.Mutex
	stream slowStream // The Put was caught on this one, where the client waits for its answer.
	caught atomic.Bool
	held   chan *api.Request
	reads  bool // It catches a Read instead.
}

func (s *slowPut) catches(r *api.Request) bool {
	if s.reads {
		return r.GetRead() != nil
	}
	ops := r.GetWrite().GetOps()
	return len(ops) > 0 && ops[0].GetPut() != nil
}

func (s *slowPut) use(c *client.Config) {
	c.DialOptions = append(c.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (stream grpc.ClientStream, err error) {
		stream, err = open(ctx, desc, conn, method, o...)
		return slowStream{stream, s}, err
	}))
}

// slowStream is one of the client's streams. On a busy machine it may open another.
type slowStream struct {
	grpc.ClientStream
	*slowPut
}

func (s slowStream) SendMsg(m any) error {
	encoded, _ := proto.Marshal(m.(*api.Requests)) // The SDK hands over its requests already encoded.
	var in, out api.Requests
	_ = proto.Unmarshal(encoded, &in)
	for _, r := range in.GetRequests() {
		if s.catches(r) && !s.caught.Swap(true) {
			s.stream = s
			s.held <- r
		} else {
			out.Requests = append(out.Requests, r)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ClientStream.SendMsg(&out)
}

func TestAWriteThatIsOnItsWayDoesNotCommitAfterItsLockIsReleased(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	slow := &slowPut{held: make(chan *api.Request, 1)}
	c := dialWith(t, cluster, slow.use)
	other := cluster.Client()
	put(t, other, "/f")
	lock := c.NewLock(client.Flock)
	ok(t, lock.Acquire(ctx, "/f", client.LockOptions{}))
	written := make(chan error)
	go func() { written <- second(c.Put(ctx, "/f", []byte("first holder"), client.PutOptions{Replace: true})) }()
	request := <-slow.held

	go lock.Close(ctx) // It may wait for the write.
	next := other.NewLock(client.Flock)
	granted := next.Acquire(within(t, 5*time.Second), "/f", client.LockOptions{Wait: true}) == nil
	if granted {
		must(t)(other.Put(ctx, "/f", []byte("second holder"), client.PutOptions{Replace: true}))
	}
	err := slow.stream.SendMsg(&api.Requests{Requests: []*api.Request{request}})
	if !errors.Is(err, io.EOF) { // If the stream has ended, the client sends the write again by itself.
		ok(t, err)
	}
	<-written
	if granted {
		wantFile(t, other, "/f", []byte("second holder"))
	}
	ok(t, next.Acquire(ctx, "/f", client.LockOptions{Wait: true}))
}

// The Release has given up waiting for the write. A request for another range names all that is held, and so would make the release.
func TestAnotherRangeDoesNotReleaseOneWhoseWriteIsOnItsWay(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	slow := &slowPut{held: make(chan *api.Request, 1)}
	c, other := dialWith(t, cluster, slow.use), cluster.Client()
	put(t, other, "/f")
	lock, next := c.NewLock(client.Fcntl), other.NewLock(client.Fcntl)
	ok(t, lock.Acquire(ctx, "/f", client.LockOptions{Length: 2}))
	written := make(chan error)
	go func() {
		written <- second(c.Put(ctx, "/data", []byte("first holder"), client.PutOptions{Replace: true}))
	}()
	request := <-slow.held
	ended, cancel := context.WithCancel(ctx)
	cancel()
	wantCode(t, lock.Release(ended, 0, 1), client.ErrUnavailable)

	_ = lock.Acquire(within(t, time.Second), "/f", client.LockOptions{Offset: 9, Length: 1}) // It may wait for the write.
	granted := next.Acquire(ctx, "/f", client.LockOptions{Length: 1}) == nil
	if granted {
		must(t)(other.Put(ctx, "/data", []byte("second holder"), client.PutOptions{Replace: true}))
	}
	err := slow.stream.SendMsg(&api.Requests{Requests: []*api.Request{request}})
	if !errors.Is(err, io.EOF) { // If the stream has ended, the client sends the write again by itself.
		ok(t, err)
	}
	<-written
	if granted {
		wantFile(t, other, "/data", []byte("second holder"))
	}
	ok(t, next.Acquire(ctx, "/f", client.LockOptions{Length: 1, Wait: true}))
}

// The put's source holds it up between its first bytes and its commit.
func TestAPutThatIsStillUploadingCommitsUnderItsLockOrNever(t *testing.T) {
	t.Parallel()
	for _, read := range []int{1, 2 * api.MaxInline} {
		t.Run(fmt.Sprint(read), func(t *testing.T) { releaseDuringPut(t, read) })
	}
}

// releaseDuringPut releases a lock once a put under it has read so many bytes.
func releaseDuringPut(t *testing.T, read int) {
	cluster, ctx := servertest.Start(t, 1), t.Context()
	holder, rival := cluster.Client(), cluster.Client()
	must(t)(holder.Put(ctx, "/lock", nil, client.PutOptions{}))
	lock := holder.NewLock(client.Flock)
	ok(t, lock.Acquire(ctx, "/lock", client.LockOptions{}))
	source, feed := io.Pipe()
	put := make(chan error, 1)
	go func() { put <- second(holder.PutFrom(ctx, "/result", source, client.PutOptions{})) }()
	ok(t, second(feed.Write(make([]byte, read))))

	wantCode(t, lock.Release(within(t, 100*time.Millisecond), 0, 0), client.ErrUnavailable)
	wantCode(t, rival.NewLock(client.Flock).Acquire(ctx, "/lock", client.LockOptions{}), client.ErrBusy)

	leases, err := admin.Of(rival).Leases(ctx, &admin.LeaseFilter{})
	ok(t, err)
	for _, lease := range leases {
		if lease.GetKind() == api.HeldLease_LOCKS {
			must(t)(admin.Of(rival).DropLeases(ctx, &admin.LeaseFilter{Id: lease.GetId()}))
		}
	}
	ok(t, feed.Close())
	wantCode(t, <-put, client.ErrFenced)
}

func TestAReleaseWaitsForACopyRangeThatIsStillReading(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	slow := &slowPut{held: make(chan *api.Request, 1), reads: true}
	holder, other := dialWith(t, cluster, slow.use), cluster.Client()
	must(t)(holder.Put(ctx, "/source", []byte("bytes"), client.PutOptions{}))
	lock, w := holder.NewLock(client.Flock), holder.NewWriter(ctx, "/f", 0, 0, client.WriterOptions{})
	defer w.Close()
	ok(t, lock.Acquire(ctx, "/source", client.LockOptions{}))
	copied := make(chan error)
	go func() { copied <- w.CopyRange(0, other.View, "/source", 0, 5) }()
	<-slow.held
	if lock.Release(within(t, 100*time.Millisecond), 0, 0) == nil { // The client may have asked again by then.
		wantFile(t, other, "/f", []byte("bytes"))
	}
	cancel()
	<-copied
}
