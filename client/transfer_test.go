package client_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// store answers HTTP requests without a socket.
type store http.HandlerFunc

func (s store) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s(recorder, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func (s store) use(c *client.Config) { c.HTTPClient = &http.Client{Transport: s} }

func (*actor) SignUpload(_ context.Context, r *api.SignUploadRequest) (*api.SignUploadResponse, error) {
	url := fmt.Sprintf("http://store/%x?%d", r.Chunks[0].Sha256, time.Now().Unix())
	return &api.SignUploadResponse{Puts: []*api.SignedRequest{{Url: url}}}, nil
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func content(c *api.Content) *api.Response {
	return &api.Response{Response: &api.Response_Content{Content: c}}
}

// oneObject scripts a file that is one object, and grants any write.
func oneObject(s *stage, entry *api.Entry, sum []byte) {
	var parts []*api.Part
	step := entry.Size
	if entry.Reference != nil {
		step = 4 << 20
	}
	for offset := uint64(0); offset < entry.Size; offset += step {
		size := min(step, entry.Size-offset)
		parts = append(parts, &api.Part{Offset: offset, Size: size, Sha256: sum, ObjectOffset: offset, Etag: entry.Reference.GetEtag(), Get: &api.SignedRequest{
			Url: "https://store/the-object?signature=secret", Header: map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", offset, offset+size-1)},
		}})
	}
	s.answer = func(_ *actor, r *api.Request) *api.Response {
		if r.GetWrite() != nil {
			return applied(11)
		}
		return content(&api.Content{Version: 7, Entry: entry, Parts: parts})
	}
}

func TestReadOutlastsTheStore(t *testing.T) {
	data := random(100_000)
	sum := sha256.Sum256(data)
	flipped := append([]byte{^data[0]}, data[1:]...)
	status := func(code int) store { return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) } }
	serve := func(data []byte) store { return func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(data) } }
	for name, test := range map[string]struct {
		fault store
		lasts time.Duration
		code  api.Code
	}{
		"missing for a minute":   {status(404), time.Minute, api.Code_OK},
		"missing for good":       {status(404), time.Hour, client.ErrUnavailable},
		"throttled":              {status(503), 5 * time.Second, api.Code_OK},
		"signature ran out":      {status(403), time.Millisecond, api.Code_OK},
		"forbidden":              {status(403), time.Hour, client.ErrInternal},
		"credentials ran out":    {refusal(400, "ExpiredToken"), time.Millisecond, api.Code_OK},
		"keys were replaced":     {refusal(403, "InvalidAccessKeyId"), 10 * time.Second, api.Code_OK},
		"signature never fits":   {refusal(403, "SignatureDoesNotMatch"), time.Hour, client.ErrInternal},
		"timed out at the store": {refusal(400, "RequestTimeout"), time.Minute, api.Code_OK},
		"archived":               {refusal(403, "InvalidObjectState"), time.Hour, client.ErrInternal},
		"its bucket is gone":     {refusal(404, "NoSuchBucket"), time.Hour, client.ErrInternal},
		"its version is gone":    {refusal(404, "NoSuchVersion"), time.Hour, client.ErrCorrupt},
		"stuck":                  {func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, time.Millisecond, api.Code_OK},
		"flipped once":           {serve(flipped), time.Millisecond, api.Code_OK},
		"flipped for good":       {serve(flipped), time.Hour, client.ErrCorrupt},
		"truncated for good":     {serve(data[:10]), time.Hour, client.ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, over := newStage(t, "a"), time.Now().Add(test.lasts)
				oneObject(s, &api.Entry{Size: uint64(len(data))}, sum[:])
				c := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
					if time.Now().Before(over) {
						test.fault(w, r)
					} else {
						serve(data)(w, r)
					}
				}).use)
				got, _, err := c.ReadFile(within(t, test.lasts+time.Second), "/f")
				if wantCode(t, err, test.code); err == nil && !bytes.Equal(got, data) {
					t.Fatal("wrong bytes")
				}
				if err != nil && (!strings.Contains(err.Error(), "the-object") || strings.Contains(err.Error(), "secret")) {
					t.Fatalf("%q should name the object, without its signature", err)
				}
			})
		})
	}
}

func TestOneDamagedCopyAtTheDeadlineIsNotCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, data := newStage(t, "a"), random(100_000)
		oneObject(s, &api.Entry{Size: uint64(len(data))}, make([]byte, sha256.Size))
		c := s.dial(store(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(data) }).use)
		_, _, err := c.ReadFile(within(t, time.Millisecond), "/f")
		wantCode(t, err, client.ErrUnavailable)
	})
}

func TestMissingObjectOfAnExpiredVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		oneObject(s, &api.Entry{Size: 100_000}, make([]byte, sha256.Size))
		f, err := s.dial(store(http.NotFound).use).Open(t.Context(), "/f")
		ok(t, err)
		defer f.Close()
		s.locked(func() {
			s.inTurn(&api.Response{Response: &api.Response_Error{Error: &api.Error{Code: client.ErrExpired}}})
		})
		_, err = f.WriteTo(io.Discard)
		wantCode(t, err, client.ErrExpired)
	})
}

func TestReferenceIsReadInRangesWithItsETagChecked(t *testing.T) {
	data := random(9<<20 + 17)
	for etag, code := range map[string]api.Code{`"same"`: api.Code_OK, `"other"`: client.ErrCorrupt} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a")
			oneObject(s, &api.Entry{Size: uint64(len(data)), Reference: &api.Reference{Etag: "same"}}, nil)
			got, _, err := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", etag)
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
			}).use).ReadFile(t.Context(), "/f")
			if wantCode(t, err, code); err == nil && !bytes.Equal(got, data) {
				t.Fatal("wrong bytes")
			}
		})
	}
}

func TestUploadRetriesAndKeepsItsWriteLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, over := newStage(t, "a"), time.Now().Add(45*time.Second)
		s.inTurn(applied(11))
		var stored atomic.Int64
		c := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
			if time.Now().Before(over) || r.Method != http.MethodPut {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			stored.Add(r.ContentLength)
		}).use)
		_, err := c.Put(t.Context(), "/f", random(17<<20), client.PutOptions{})
		ok(t, err)
		w := s.received()
		if len(w) != 3 || w[1].Ops[0].GetRenewLease() == nil || len(w[2].Ops[0].GetPut().GetUpload().GetChunks()) != 3 || stored.Load() != 17<<20+int64(api.IndexSize(17<<20)) {
			t.Fatalf("stored %d bytes, with writes %v", stored.Load(), w)
		}
	})
}

func TestOnlyAChunkThatIsLateForItsSizeGetsATwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var puts atomic.Int32
		var takes atomic.Int64
		c := newStage(t, "a").dial(store(func(_ http.ResponseWriter, r *http.Request) {
			puts.Add(1)
			retry.Sleep(r.Context(), time.Duration(takes.Load()))
		}).use)
		writeLease, err := c.ResumeWriteLease("1-0000000000000001", time.Hour)
		ok(t, err)
		for i, step := range []struct {
			size  int
			takes time.Duration
			puts  int32
		}{
			{1000, 60 * time.Millisecond, 1},
			{1000, 70 * time.Millisecond, 1},
			{1000, 90 * time.Millisecond, 2},
			{9000, 90 * time.Millisecond, 1},
		} {
			puts.Store(0)
			takes.Store(int64(step.takes))
			_, err := writeLease.UploadChunk(t.Context(), random(step.size))
			ok(t, err)
			if got := puts.Load(); got != step.puts {
				t.Errorf("chunk %d took %d PUTs, want %d", i, got, step.puts)
			}
		}
	})
}

func TestUploadWhoseSourceFailsMakesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(applied(11))
		c := s.dial(store(func(http.ResponseWriter, *http.Request) {}).use)
		r := io.MultiReader(bytes.NewReader(random(9<<20)), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := c.PutFrom(t.Context(), "/f", r, client.PutOptions{})
		if w := s.received(); !errors.Is(err, io.ErrUnexpectedEOF) || len(w) != 2 || w[1].Ops[0].GetDropLease() == nil {
			t.Fatalf("%v, with writes %v", err, w)
		}
	})
}

// FuzzAnswers gives any one answer to every request: no call may panic or hang.
func FuzzAnswers(f *testing.F) {
	file := &api.Content{Entry: &api.Entry{Size: 5}, Parts: []*api.Part{{Size: 3, Get: &api.SignedRequest{Url: "http://store/x"}}}}
	for _, seed := range []*api.Response{applied(1), stale(), found(1), content(file), {}} {
		encoded, _ := proto.Marshal(seed)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var response api.Response
		if proto.Unmarshal(encoded, &response) != nil {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a")
			s.inTurn(&response)
			s.list = func(*actor, *api.ListRequest, api.Tree_ListServer) error { return nil }
			c := s.dial(store(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("abc")) }).use)
			_, _ = c.RemoveAll(within(t, time.Second), "/d", client.Guarded{LookFirst: true})
			_, _ = c.Usage(within(t, time.Second), "/d")
			if file, err := c.Open(within(t, time.Second), "/f"); err == nil {
				_, _ = io.CopyN(io.Discard, file, 100)
				_ = file.Close()
			}
		})
	})
}

func TestNarrowFetchesNothingBeyondItsRange(t *testing.T) {
	data := random(30 << 20)
	const offset, length = 5<<20 - 1, 4 << 20 // the second and third of eight pieces
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		oneObject(s, &api.Entry{Size: uint64(len(data)), Reference: &api.Reference{}}, nil)
		var gets atomic.Int32
		file, err := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
			gets.Add(1)
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
		}).use).Open(t.Context(), "/f")
		wantCode(t, err, api.Code_OK)
		defer file.Close()
		file.Narrow(offset, length)
		got, err := io.ReadAll(file)
		synctest.Wait()
		if err != nil || !bytes.Equal(got, data[offset:offset+length]) || gets.Load() != 2 {
			t.Fatalf("%d bytes in %d requests: %v", len(got), gets.Load(), err)
		}
	})
}

func TestATwinThatFailsIsReplacedWhileTheFirstTryHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var puts atomic.Int32
		c := newStage(t, "a").dial(store(func(w http.ResponseWriter, r *http.Request) {
			switch n := puts.Add(1); {
			case n == 1:
				<-r.Context().Done()
			case n < 5:
				w.WriteHeader(http.StatusInternalServerError)
			}
		}).use)
		writeLease, err := c.ResumeWriteLease("1-0000000000000001", time.Hour)
		ok(t, err)
		_, err = writeLease.UploadChunk(within(t, 2*time.Second), random(1000))
		ok(t, err)
	})
}

// The link takes 8 KiB a second, which is far less than the least that an attempt's own timeout allows for.
func TestAnUploadThatKeepsMovingIsNotCutShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		oneObject(s, &api.Entry{Reference: new(api.Reference)}, nil)
		var sent atomic.Int64
		c := s.dial(store(func(_ http.ResponseWriter, r *http.Request) {
			for retry.Sleep(r.Context(), 4*time.Second) {
				n, err := io.CopyN(io.Discard, r.Body, 32<<10)
				sent.Add(n)
				if err != nil {
					return
				}
			}
		}).use)
		lease, err := c.NewWriteLease(t.Context(), time.Hour)
		wantCode(t, err, api.Code_OK)
		_, err = lease.UploadChunk(t.Context(), random(8<<20))
		wantCode(t, err, api.Code_OK)
		if sent.Load() > 17<<20 {
			t.Errorf("%d bytes were sent", sent.Load())
		}
	})
}

func TestOnlyTheStoresOwnAnswerAcknowledgesAChunk(t *testing.T) {
	redirect := func(status int) store {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/login" {
				http.Redirect(w, r, "/login", status)
			}
		}
	}
	for name, gateway := range map[string]store{
		"a redirect":             redirect(http.StatusFound),
		"a redirect of the body": redirect(http.StatusTemporaryRedirect),
		"a page":                 func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<h1>Back soon</h1>") },
		"a promise":              func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusAccepted) },
	} {
		synctest.Test(t, func(t *testing.T) {
			writeLease, err := newStage(t, "a").dial(gateway.use).ResumeWriteLease("1-0000000000000001", time.Hour)
			ok(t, err)
			if _, err := writeLease.UploadChunk(t.Context(), random(1000)); err == nil {
				t.Errorf("%s was taken for an acknowledgement", name)
			}
		})
	}
}

func TestAnETagIsTakenForAnMD5OnlyWhereS3SaysSo(t *testing.T) {
	data, etag := random(100_000), strings.Repeat("5a", 16)
	for header, code := range map[[2]string]api.Code{
		{"X-Amz-Server-Side-Encryption", "AES256"}:                    client.ErrCorrupt,
		{"X-Amz-Server-Side-Encryption", "aws:kms"}:                   api.Code_OK,
		{"X-Amz-Server-Side-Encryption-Customer-Algorithm", "AES256"}: api.Code_OK,
		{"X-Amz-Storage-Class", "EXPRESS_ONEZONE"}:                    api.Code_OK,
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a")
			oneObject(s, &api.Entry{Size: uint64(len(data)), Reference: &api.Reference{Etag: etag}}, nil)
			_, _, err := s.dial(store(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", etag)
				w.Header().Set(header[0], header[1])
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
			}).use).ReadFile(t.Context(), "/f")
			wantCode(t, err, code)
		})
	}
}

func TestAReferenceWithNoETagIsReadFromOneObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, data := newStage(t, "a"), random(9<<20)
		oneObject(s, &api.Entry{Size: uint64(len(data)), Reference: &api.Reference{}}, nil)
		var overwrites atomic.Int32
		f := open(t, s.dial(store(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", fmt.Sprint(overwrites.Load()))
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
		}).use), "/f")
		_, err := f.ReadAt(make([]byte, 1), 0)
		ok(t, err)
		overwrites.Add(1)
		_, err = f.ReadAt(make([]byte, 1), 8<<20)
		wantCode(t, err, client.ErrCorrupt)
	})
}

func refusal(status int, code string) store {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
}
