package client_test

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// uploadWith sends one chunk to a store, from a client with a Timeout.
func uploadWith(t *testing.T, timeout time.Duration, s store) error {
	t.Helper()
	c := newStage(t, "a").dial(s.use, func(c *client.Config) { c.Timeout = timeout })
	writeLease, err := c.ResumeWriteLease("1-0000000000000001", time.Hour)
	ok(t, err)
	_, err = writeLease.UploadChunk(t.Context(), random(2<<20))
	return err
}

func silent(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func TestAnUploadToASilentStoreEndsAfterTheTimeout(t *testing.T) {
	known.Bug(t)
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		began := time.Now()
		wantCode(t, uploadWith(t, timeout, silent), client.ErrUnavailable)
		if took := time.Since(began); took > 3*timeout {
			t.Errorf("it took %v", took)
		}
	})
}

func TestALongTimeoutWaitsThroughAnOutageOfTheStore(t *testing.T) {
	for _, outage := range []struct {
		lasts time.Duration
		code  api.Code
	}{{20 * time.Minute, api.Code_OK}, {time.Hour, client.ErrUnavailable}} {
		for _, fault := range []store{silent, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }} {
			synctest.Test(t, func(t *testing.T) {
				over := time.Now().Add(outage.lasts)
				wantCode(t, uploadWith(t, 30*time.Minute, func(w http.ResponseWriter, r *http.Request) {
					if time.Now().Before(over) {
						fault(w, r)
					}
				}), outage.code)
			})
		}
	}
}

// A socket takes megabytes at once, and the sender sees nothing of their way over the link.
func TestAShortTimeoutDoesNotCutAnUploadThatMovesInBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ok(t, uploadWith(t, 4*time.Second, func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			retry.Sleep(r.Context(), 20*time.Second)
		}))
	})
}
