package client_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// thinDownlink is a store of zeros behind a link that all downloads share in turn.
type thinDownlink struct {
	bytesPerSecond int
	turn           chan struct{}
	carried        atomic.Int64
}

type thinBody struct {
	link    *thinDownlink
	request *http.Request
	left    int
}

func (l *thinDownlink) RoundTrip(r *http.Request) (*http.Response, error) {
	var first, last int
	fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	size := last + 1 - first
	return &http.Response{
		StatusCode: http.StatusPartialContent, ContentLength: int64(size), Header: http.Header{"Etag": {"tag"}},
		Body: io.NopCloser(&thinBody{l, r, size}),
	}, nil
}

func (b *thinBody) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	ctx := b.request.Context()
	select {
	case b.link.turn <- struct{}{}:
		defer func() { <-b.link.turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	n := min(len(p), b.left, 64<<10)
	if !retry.Sleep(ctx, time.Duration(n)*time.Second/time.Duration(b.link.bytesPerSecond)) {
		return 0, ctx.Err()
	}
	clear(p[:n])
	b.left -= n
	b.link.carried.Add(int64(n))
	return n, nil
}

// The link never stalls, and could carry the file in under five minutes.
func TestALargeFileArrivesOverAThinLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, partSize = 512 << 20, 4 << 20
		link := &thinDownlink{bytesPerSecond: 2 << 20, turn: make(chan struct{}, 1)}
		s := newStage(t, "a")
		s.answer = func(_ *actor, request *api.Request) *api.Response {
			read := request.GetRead()
			if read == nil {
				return applied(11)
			}
			c := &api.Content{Version: 7, Entry: &api.Entry{Size: size}}
			for offset, end := read.Offset, min(read.Offset+read.Length, size); offset < end; {
				length := min(end-offset, partSize-offset%partSize)
				get := &api.SignedRequest{Url: "https://store/f", Header: map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}}
				c.Parts = append(c.Parts, &api.Part{Offset: offset, Size: length, ObjectOffset: offset, Etag: "tag", Get: get})
				offset += length
			}
			return content(c)
		}
		c := s.dial(func(c *client.Config) { c.HTTPClient = &http.Client{Transport: link} })
		started := time.Now()
		n, err := open(t, c, "/f").WriteTo(io.Discard)
		if err != nil {
			t.Fatalf("at 2 MiB a second, %d bytes of %d came in %v, and then: %v", n, size, time.Since(started), err)
		}
		if carried := link.carried.Load(); carried > size*5/4 {
			t.Errorf("the link carried %d bytes for %d", carried, size)
		}
	})
}

// A proxy takes each chunk at once, and passes them on in turns over a link that could carry them all in about a minute.
func TestManyChunksArriveOverAThinLinkBehindAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &thinDownlink{bytesPerSecond: 256 << 10, turn: make(chan struct{}, 1)}
		c := newStage(t, "a").dial(store(func(_ http.ResponseWriter, r *http.Request) {
			taken, _ := io.Copy(io.Discard, r.Body)
			_, _ = io.Copy(io.Discard, &thinBody{link, r, int(taken)})
		}).use)
		writeLease, err := c.ResumeWriteLease("1-0000000000000001", time.Hour)
		ok(t, err)
		var uploads errgroup.Group
		for i := range 16 {
			uploads.Go(func() error {
				_, err := writeLease.UploadChunk(t.Context(), random(1<<20+i))
				return err
			})
		}
		ok(t, uploads.Wait())
	})
}

// The turns take much longer than an upload is tried for, and the file's later chunks go out beside them.
func TestALargeFileIsStoredOverAThinLinkBehindAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &thinDownlink{bytesPerSecond: 256 << 10, turn: make(chan struct{}, 1)}
		s := newStage(t, "a")
		s.inTurn(applied(11))
		c := s.dial(store(func(_ http.ResponseWriter, r *http.Request) {
			taken, _ := io.Copy(io.Discard, r.Body)
			_, _ = io.Copy(io.Discard, &thinBody{link, r, int(taken)})
		}).use, func(c *client.Config) { c.Budget = client.NewBudget(128 << 20) })
		_, err := c.Put(t.Context(), "/f", random(96<<20), client.PutOptions{})
		ok(t, err)
	})
}

// Nothing is stored in any turn, so they do not wait for one another.
func TestManyUploadsThatHangEndAboutAsSoonAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeLease, err := newStage(t, "a").dial(store(silent).use, func(c *client.Config) { c.Timeout = 3 * time.Minute }).ResumeWriteLease("1-0000000000000001", time.Hour)
		ok(t, err)
		began := time.Now()
		var uploads errgroup.Group
		for i := range 32 {
			uploads.Go(func() error {
				_, err := writeLease.UploadChunk(t.Context(), random(1<<20+i))
				return err
			})
		}
		wantCode(t, uploads.Wait(), client.ErrUnavailable)
		if took := time.Since(began); took > 7*time.Minute {
			t.Errorf("it took %v", took)
		}
	})
}
