package transfer

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
)

// A connection goes on being made after its request has ended. Enough of those would leave none for when the store is back.
func TestNoHandshakeWithASilentStoreIsLeftWaitingForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open atomic.Int64
		transport := sharedHTTP.Transport.(*http.Transport).Clone()
		defer transport.CloseIdleConnections()
		transport.Proxy = nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			open.Add(1)
			go func() {
				_, _ = io.Copy(io.Discard, far)
				open.Add(-1)
			}()
			return near, nil
		}
		s := &Store{http: &http.Client{Transport: transport}}
		empty := func() io.Reader { return bytes.NewReader(nil) }
		put := Request{Signed: &api.SignedRequest{Url: "https://store/chunk"}, body: empty}
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		go s.probe(ctx, put.Signed.Url)
		if _, failure := s.hedge(ctx, put, new(job)); failure == nil {
			t.Fatal("it was stored")
		}
		time.Sleep(10 * time.Minute)
		if left := open.Load(); left > 0 {
			t.Errorf("%d connections are left", left)
		}
	})
}
