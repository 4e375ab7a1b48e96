package sockettest

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

type reply struct {
	status             int
	contentRange, body string
}

// FuzzGetReply checks that no reply makes a ranged Get return another length than it asked for.
func FuzzGetReply(f *testing.F) {
	f.Add(uint8(206-200), "bytes 2-5/10", "2345")
	f.Add(uint8(206-200), "bytes 2-5/10", "234")
	f.Add(uint8(206-200), "bytes 2-5/10", "23456")
	f.Add(uint8(206-200), "bytes 3-6/10", "3456")
	f.Add(uint8(0), "", "0123456789")
	f.Add(uint8(404-200), "", "<Error><Code>NoSuch")
	var next atomic.Pointer[reply]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		r := next.Load()
		w.Header().Set("Content-Range", r.contentRange)
		w.WriteHeader(r.status)
		_, _ = w.Write([]byte(r.body))
	}))
	f.Cleanup(server.Close)
	store := fakestoretest.Open(f, objstore.S3Config{Endpoints: []string{server.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})

	f.Fuzz(func(t *testing.T, status uint8, contentRange, body string) {
		r := reply{200 + int(status), contentRange, body}
		next.Store(&r)
		data, err := store.Get(t.Context(), "k", objstore.Range{Offset: 2, Length: 4})
		if err == nil && (len(body) != 4 || string(data) != body || contentRange == "bytes 3-6/10") {
			t.Errorf("%+v was taken as %q", r, data)
		}
		if err != nil && r == (reply{206, "bytes 2-5/10", "2345"}) {
			t.Error(err)
		}
	})
}

func TestS3NamesWhatWentWrong(t *testing.T) {
	server := fakestoretest.Start(t, fakestore.Faults{WritesPerSecond: 1})
	wrongSecret, wrongBucket := server.Config, server.Config
	wrongSecret.SecretKey, wrongBucket.Bucket = "guess", "other"
	for _, cfg := range []objstore.S3Config{wrongSecret, wrongBucket} {
		store := fakestoretest.Open(t, cfg)
		_, getErr := store.Get(t.Context(), "k", objstore.Range{})
		if err := store.Put(t.Context(), "k", nil); !errors.Is(err, objstore.ErrRefused) || !errors.Is(getErr, objstore.ErrRefused) {
			t.Errorf("put gave %v and get gave %v, want ErrRefused", err, getErr)
		}
	}
	if err := fakestoretest.Open(t, server.Config).Delete(t.Context(), "a", "b"); !errors.Is(err, objstore.ErrThrottled) {
		t.Errorf("got %v, want ErrThrottled", err)
	}
	if stats, err := server.Stats(t.Context()); err != nil || stats.ByVerb[objstore.VerbDelete].Requests != 1 {
		t.Errorf("the SDK retried: %+v, %v", stats, err)
	}
}

func TestAFloodOfGetsIsBoundedAndLeavesRoomForPuts(t *testing.T) {
	const limit, flood = 1024, 1500
	var arrived, connections atomic.Int64
	full, release, allArrived := make(chan struct{}), make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			n := arrived.Add(1)
			switch n {
			case limit:
				close(full)
			case flood:
				close(allArrived)
			}
			<-release
			if n > limit {
				<-allArrived // So only connections that have long been quiet are used again.
			}
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		connections.Add(1)
		return ctx
	}
	server.Start()
	defer server.Close()
	store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{server.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})

	var gets sync.WaitGroup
	for range flood {
		gets.Go(func() { _, _ = store.Get(t.Context(), "k", objstore.Range{}) })
	}
	<-full
	err := store.Put(t.Context(), "k", nil)
	if err != nil || arrived.Load() != limit || connections.Load() != limit+1 {
		t.Errorf("Put gave %v; %d Gets are under way, over %d connections", err, arrived.Load(), connections.Load()-1)
	}
	close(release)
	gets.Wait()
	// On a busy machine net/http replaces a connection now and then, when its writer is 50 ms late to report.
	if opened := connections.Load() - limit - 1; arrived.Load() != flood || opened > (flood-limit)/10 {
		t.Errorf("%d Gets came, and those that had waited opened %d more connections", arrived.Load(), opened)
	}
}

func TestParseURL(t *testing.T) {
	if cfg, err := objstore.ParseURL("s3://bucket/a/b"); err != nil || cfg.Bucket != "bucket" || cfg.Prefix != "a/b" {
		t.Errorf("got %+v, %v", cfg, err)
	}
	for _, bad := range []string{"", "bucket/a", "s3://", "s3:///a", "http://bucket"} {
		if _, err := objstore.ParseURL(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
