package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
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

// Signatures last a minute, and the store refuses an old one as AWS refuses an expired session.
func TestWithNoTimeoutTransfersWaitThroughAnyOutageAndAreSignedAgain(t *testing.T) {
	busy := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	for _, fault := range []store{silent, busy} {
		synctest.Test(t, func(t *testing.T) {
			s, data, over := newStage(t, "a"), random(100_000), time.Now().Add(time.Hour)
			s.answer = func(_ *actor, r *api.Request) *api.Response {
				if r.GetWrite() != nil {
					return applied(11)
				}
				get := &api.SignedRequest{Url: fmt.Sprint("http://store/f?", time.Now().Unix())}
				size := uint64(len(data))
				return content(&api.Content{Version: 7, Entry: &api.Entry{Size: size}, Parts: []*api.Part{{Size: size, Get: get}}})
			}
			c := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
				signed, _ := strconv.ParseInt(r.URL.RawQuery, 10, 64)
				switch {
				case time.Now().Before(over):
					fault(w, r)
				case time.Since(time.Unix(signed, 0)) > time.Minute:
					w.WriteHeader(http.StatusBadRequest)
				case r.Method == http.MethodGet:
					w.Write(data)
				}
			}).use)
			var reading errgroup.Group
			reading.Go(func() error {
				_, _, err := c.ReadFile(t.Context(), "/f")
				return err
			})
			_, err := c.Put(t.Context(), "/g", data, client.PutOptions{})
			ok(t, errors.Join(err, reading.Wait()))
		})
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

// The sockets take all the bytes, which may then be in a queue before the probes.
func TestASaveToAStoreThatSwallowsItsBytesEndsAndKeepsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var back atomic.Bool
		s := newStage(t, "a")
		s.inTurn(applied(11))
		c := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if !back.Load() {
				silent(w, r)
			}
		}).use, func(c *client.Config) { c.Timeout = 4 * time.Second })
		w := c.NewWriter(t.Context(), "/f", 0, 0, client.WriterOptions{})
		defer w.Close()
		_, err := w.Append(random(20 << 20))
		ok(t, err)
		for range 2 {
			began := time.Now()
			_, err = w.Sync()
			wantCode(t, err, client.ErrUnavailable)
			if took := time.Since(began); took > 40*time.Second {
				t.Errorf("it took %v", took)
			}
		}
		back.Store(true)
		_, err = w.Sync()
		var saved uint64
		for _, write := range s.received() {
			for _, edit := range write.Ops[0].GetPatch().GetEdits() {
				saved += edit.GetChunk().GetLength()
			}
		}
		if err != nil || saved != 20<<20 {
			t.Errorf("%d bytes were saved: %v", saved, err)
		}
	})
}

// The link takes longer over what a proxy holds than is allowed for, and its queue delays every probe by several timeouts.
func TestAShortTimeoutDoesNotCutAnUploadToAStoreThatAnswersProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ok(t, uploadWith(t, 4*time.Second, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodPut {
				retry.Sleep(r.Context(), time.Minute)
				return
			}
			if r.URL.String() != "http://store/" {
				t.Errorf("a probe asked for %s", r.URL)
			}
			retry.Sleep(r.Context(), 15*time.Second)
			w.WriteHeader(http.StatusForbidden)
		}))
	})
}

func TestAShortTimeoutDoesNotCutASmallUploadThatWaitsBehindALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newStage(t, "a").dial(store(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			retry.Sleep(r.Context(), 25*time.Second)
		}).use, func(c *client.Config) { c.Timeout = time.Second })
		writeLease, err := c.ResumeWriteLease("1-0000000000000001", time.Hour)
		ok(t, err)
		var uploads errgroup.Group
		for _, size := range []int{1000, 8 << 20} {
			uploads.Go(func() error {
				_, err := writeLease.UploadChunk(t.Context(), random(size))
				return err
			})
		}
		ok(t, uploads.Wait())
	})
}

// A stream cannot be read again, so all that it has uploaded would be lost.
func TestAShortTimeoutDoesNotEndAStreamInABriefSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, over := newStage(t, "a"), time.Now().Add(time.Minute)
		s.inTurn(applied(11))
		c := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
			if time.Now().Before(over) {
				silent(w, r)
			}
		}).use, func(c *client.Config) { c.Timeout = 4 * time.Second })
		_, err := c.Put(t.Context(), "/f", random(2<<20), client.PutOptions{})
		ok(t, err)
	})
}

// refusing is a store that takes no connections.
type refusing struct{}

func (refusing) RoundTrip(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED }

func TestAnUploadToAStoreThatRefusesConnectionsEndsAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		c := newStage(t, "a").dial(func(c *client.Config) {
			c.HTTPClient = &http.Client{Transport: refusing{}}
			c.Timeout = timeout
		})
		writeLease, err := c.ResumeWriteLease("1-0000000000000001", time.Hour)
		ok(t, err)
		began := time.Now()
		_, err = writeLease.UploadChunk(t.Context(), random(2<<20))
		wantCode(t, err, client.ErrUnavailable)
		if took := time.Since(began); took > 3*timeout || !strings.Contains(err.Error(), "connection refused") {
			t.Errorf("it took %v: %v", took, err)
		}
	})
}

func TestAnUploadToAStoreThatAnswersWithErrorsEndsAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		began := time.Now()
		wantCode(t, uploadWith(t, timeout, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}), client.ErrUnavailable)
		if took := time.Since(began); took > 3*timeout {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAReadFromASilentStoreEndsAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 4 * time.Second
		s, began := newStage(t, "a"), time.Now()
		oneObject(s, &api.Entry{Size: 100_000}, nil)
		_, _, err := s.dial(store(silent).use, func(c *client.Config) { c.Timeout = timeout }).ReadFile(t.Context(), "/f")
		wantCode(t, err, client.ErrUnavailable)
		if took := time.Since(began); took > 3*timeout {
			t.Errorf("it took %v", took)
		}
	})
}

// silentUntilBack is a store that swallows all bytes, and answers no request that came before back was set.
func silentUntilBack(back *atomic.Bool) store {
	return func(w http.ResponseWriter, r *http.Request) {
		answers := back.Load()
		_, _ = io.Copy(io.Discard, r.Body)
		if !answers {
			silent(w, r)
		}
	}
}

// writeTo returns a Writer that is sending one chunk to a store.
func writeTo(t *testing.T, timeout time.Duration, s store) *client.Writer {
	t.Helper()
	stage := newStage(t, "a")
	stage.inTurn(applied(11))
	w := stage.dial(s.use, func(c *client.Config) { c.Timeout = timeout }).NewWriter(t.Context(), "/f", 0, 0, client.WriterOptions{})
	t.Cleanup(func() { w.Close() })
	_, err := w.Append(random(8 << 20))
	ok(t, err)
	return w
}

// On a mount, a close waits for the periodic save of its file, and then for that save's chunks again.
func TestACallThatFollowsAFailedSaveDoesNotWaitOutTheSilenceAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		w := writeTo(t, timeout, silentUntilBack(new(atomic.Bool)))
		_, err := w.Sync()
		wantCode(t, err, client.ErrUnavailable)
		began := time.Now()
		_, err = w.Append([]byte("more"))
		ok(t, err)
		_, err = w.Sync()
		wantCode(t, err, client.ErrUnavailable)
		if took := time.Since(began); took < timeout || took > 2*timeout {
			t.Errorf("it took %v", took)
		}
	})
}

// The store comes back at any moment around that at which the chunk is given up.
func TestASaveThatBeginsOnceTheStoreIsBackSucceeds(t *testing.T) {
	for _, timeout := range []time.Duration{3 * time.Second, 30 * time.Second} {
		for outage := timeout + 30*time.Second + time.Millisecond; outage < 2*timeout+40*time.Second; outage += timeout / 7 {
			synctest.Test(t, func(t *testing.T) {
				var back atomic.Bool
				w := writeTo(t, timeout, silentUntilBack(&back))
				time.Sleep(outage)
				back.Store(true)
				if _, err := w.Sync(); err != nil {
					t.Errorf("with a timeout of %v, after an outage of %v: %v", timeout, outage, err)
				}
			})
		}
	}
}

// The store comes back while the second save waits, and then the chunk delays every probe by many timeouts.
func TestAThinLinkIsNotCutAfterASilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var back atomic.Bool
		var drained atomic.Int64
		w := writeTo(t, 3*time.Second, func(w http.ResponseWriter, r *http.Request) {
			silentUntilBack(&back)(w, r)
			if r.Method == http.MethodPut && r.Context().Err() == nil {
				drained.CompareAndSwap(0, time.Now().Add(30*time.Second).UnixNano())
			}
			retry.Sleep(r.Context(), time.Until(time.Unix(0, drained.Load())))
		})
		_, err := w.Sync()
		wantCode(t, err, client.ErrUnavailable)
		time.AfterFunc(2900*time.Millisecond, func() { back.Store(true) })
		_, err = w.Sync()
		ok(t, err)
	})
}

func TestAStoreThatAnswersNoProbesIsTriedAgainAfterASilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var back atomic.Bool
		w := writeTo(t, 3*time.Second, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodHead {
				silent(w, r)
			}
			silentUntilBack(&back)(w, r)
		})
		_, err := w.Sync()
		wantCode(t, err, client.ErrUnavailable)
		back.Store(true)
		for began := time.Now(); err != nil && time.Since(began) < time.Minute; {
			_, err = w.Sync()
		}
		ok(t, err)
	})
}

// The outage loses the requests that come during it, and begins at any moment of an upload that is quiet anyway.
func TestAnOutageShorterThanTheTimeoutFailsNoUpload(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 3 * time.Second, 30 * time.Second} {
		for after := time.Duration(0); after < timeout; after += timeout / 9 {
			synctest.Test(t, func(t *testing.T) {
				var away atomic.Bool
				time.AfterFunc(after, func() { away.Store(true) })
				time.AfterFunc(after+timeout-time.Millisecond, func() { away.Store(false) })
				ok(t, uploadWith(t, timeout, func(w http.ResponseWriter, r *http.Request) {
					switch {
					case away.Load():
						silent(w, r)
					case r.Method == http.MethodPut:
						retry.Sleep(r.Context(), time.Minute)
					}
				}))
			})
		}
	}
}
