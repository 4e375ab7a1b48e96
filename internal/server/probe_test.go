package server_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// divertedPuts signs uploads that go to another URL.
type divertedPuts struct {
	objstore.Signer
	url string
}

func (d divertedPuts) SignPut(ctx context.Context, key string, content objstore.Content) (objstore.SignedRequest, error) {
	signed, err := d.Signer.SignPut(ctx, key, content)
	signed.URL = d.url
	return signed, err
}

func TestStatusTellsOfALimitOnBodiesThatAnUploadHasMet(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	}))
	t.Cleanup(proxy.Close)
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Signer = divertedPuts{cfg.Signer, proxy.URL}
		cfg.Probe = func(context.Context) (objstore.Traits, error) { return objstore.Traits{}, nil }
		cfg.ProbeSize = func(context.Context, int) error { return errors.New("a large PUT") }
	})
	if _, err := c.Client().Put(t.Context(), "/large", make([]byte, 128<<10), client.PutOptions{}); err == nil {
		t.Fatal("the upload has succeeded")
	}
	c.Await(0, func(s *api.ServerStatus) bool { return strings.Contains(s.GetStore().GetRefuses(), "a large PUT") })
}
