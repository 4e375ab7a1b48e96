package clustertest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// firewall passes connections on to a server. It can forget those that speak HTTP/2, as one does that has lost their state:
// it then drops their bytes without a word. New connections get through.
type firewall struct {
	mu    sync.Mutex
	http2 []*atomic.Bool
}

func (f *firewall) listen(t *testing.T, server string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	ok(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			in, err := l.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", server)
			if err != nil {
				in.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { in.Close(); out.Close() })
			forgotten := new(atomic.Bool)
			go f.pass(in, out, forgotten)
			go f.pass(out, in, forgotten)
		}
	}()
	return l.Addr().String()
}

func (f *firewall) pass(from, to net.Conn, forgotten *atomic.Bool) {
	buffer := make([]byte, 32<<10)
	for first := true; ; first = false {
		n, err := from.Read(buffer)
		if first && n > 0 && buffer[0] == 'P' {
			f.mu.Lock()
			f.http2 = append(f.http2, forgotten)
			f.mu.Unlock()
		}
		if !forgotten.Load() {
			_, _ = to.Write(buffer[:n])
			if err != nil {
				to.Close()
			}
		}
		if err != nil {
			return
		}
	}
}

func (f *firewall) forgetHTTP2() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, forgotten := range f.http2 {
		forgotten.Store(true)
	}
}

// A client has two connections to its server, and only that of its session is pinged.
func TestAWatchOutlivesAConnectionThatDiesInSilence(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	cluster := servertest.Start(t, 1)
	var network firewall
	watcher := dialWith(t, cluster, func(c *client.Config) {
		c.Servers, c.NoDiscovery = []string{network.listen(t, cluster.Addresses[0])}, true
	})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var version uint64
	for page, err := range watcher.WatchPages(ctx, "/", 0) {
		if err != nil {
			t.Fatalf("the watch has told nothing of version %d in 90 s: %v", version, err)
		}
		if version == 0 {
			network.forgetHTTP2()
			version = put(t, cluster.Client(), "/f")
			defer time.AfterFunc(90*time.Second, stop).Stop()
		}
		if len(page.GetEvents()) > 0 {
			return
		}
	}
}
