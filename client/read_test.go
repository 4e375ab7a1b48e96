package client_test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const storeLatency = 25 * time.Millisecond

// rangedStore scripts a tree in which every path is a referenced object with the same bytes.
// Each GET takes storeLatency, which is too short to be hedged.
type rangedStore struct {
	data []byte
	etag string // By default it is one that is no MD5.

	mu      sync.Mutex
	fetched int
	denied  int // A range that holds this offset is refused, unless it is 0.
}

func (r *rangedStore) dial(t *testing.T, adjust ...func(*client.Config)) *client.Client {
	s := newStage(t, "a")
	s.answer = func(_ *actor, request *api.Request) *api.Response {
		read := request.GetRead()
		if read == nil {
			return applied(11)
		}
		c := &api.Content{Version: 7, Entry: &api.Entry{Size: uint64(len(r.data))}}
		end := min(read.Offset+read.Length, c.Entry.Size)
		for offset := read.Offset; offset < end; {
			size := min(end-offset, 4<<20-offset%(4<<20))
			get := &api.SignedRequest{Url: "https://store" + read.Path, Header: map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", offset, offset+size-1)}}
			c.Parts = append(c.Parts, &api.Part{Offset: offset, Size: size, ObjectOffset: offset, Etag: cmp.Or(r.etag, "tag"), Get: get})
			offset += size
		}
		return content(c)
	}
	return s.dial(append(adjust, store(r.serve).use)...)
}

func (r *rangedStore) serve(w http.ResponseWriter, request *http.Request) {
	var first, last int
	fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	r.mu.Lock()
	r.fetched += last + 1 - first
	denied := r.denied > 0 && first <= r.denied && r.denied <= last
	r.mu.Unlock()
	retry.Sleep(request.Context(), storeLatency)
	if denied {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	w.Header().Set("ETag", cmp.Or(r.etag, "tag"))
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(r.data)))
	w.WriteHeader(http.StatusPartialContent)
	w.Write(r.data[first : last+1])
}

// take returns how many bytes have been asked for since it was last called.
func (r *rangedStore) take() int {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	fetched := r.fetched
	r.fetched = 0
	return fetched
}

// read checks a range, which it reads in steps.
func (r *rangedStore) read(t *testing.T, f *client.File, offset, length, step int) {
	got := make([]byte, step)
	for at := offset; at < offset+length; at += step {
		n, err := f.ReadAt(got, int64(at))
		if err != nil && err != io.EOF || !bytes.Equal(got[:n], r.data[at:min(at+step, len(r.data))]) {
			t.Errorf("%d bytes at %d are wrong: %v", step, at, err)
			return
		}
	}
}

func open(t *testing.T, c *client.Client, path string) *client.File {
	f, err := c.Open(t.Context(), path)
	ok(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func budget(bytes int64) func(*client.Config) {
	return func(c *client.Config) { c.Budget = client.NewBudget(bytes) }
}

var largeBody = sync.OnceValue(func() []byte { return random(64 << 20) })

func TestARegionCostsOneWaitAndFewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions = 20
		r := &rangedStore{data: largeBody()}
		f := open(t, r.dial(t), "/f")
		started := time.Now()
		for i := range regions {
			r.read(t, f, 12345+i*3<<20, 128<<10, 32<<10)
		}
		if waits, fetched := time.Since(started)/storeLatency, r.take(); waits > regions || fetched > regions*320<<10 {
			t.Errorf("%d regions took %d waits and %d bytes", regions, waits, fetched)
		}
	})
}

// The kernel sends several reads at once, and the next lot before those are answered.
func TestAStreamIsSeenThroughOverlappingReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rangedStore{data: largeBody()}
		f := open(t, r.dial(t), "/f")
		started := time.Now()
		var reads sync.WaitGroup
		lanes := make(chan struct{}, 4)
		for offset := 0; offset < len(r.data); offset += 1 << 20 {
			lanes <- struct{}{}
			reads.Go(func() {
				r.read(t, f, offset, 1<<20, 1<<20)
				<-lanes
			})
			synctest.Wait()
		}
		reads.Wait()
		if waits, fetched := time.Since(started)/storeLatency, r.take(); waits > 6 || fetched != len(r.data) {
			t.Errorf("it took %d waits and %d bytes", waits, fetched)
		}
	})
}

func TestOpenFilesShareOneBudgetAndIdleOnesGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files, each, memory = 12, 2 << 20, 16 << 20
		r := &rangedStore{data: largeBody()}
		c := r.dial(t, budget(memory))
		for i := range files {
			r.read(t, open(t, c, fmt.Sprint("/", i)), 0, each, 128<<10)
		}
		if unread := r.take() - files*each; unread > memory {
			t.Errorf("%d bytes were fetched ahead", unread)
		}
		time.Sleep(time.Minute)
		started := time.Now()
		r.read(t, open(t, c, "/busy"), 0, 32<<20, 128<<10)
		if waits := time.Since(started) / storeLatency; waits > 16 {
			t.Errorf("beside idle files, a stream took %d waits", waits)
		}
	})
}

func TestConcurrentReadsAreRightUnderAnyBudget(t *testing.T) {
	for _, memory := range []int64{0, 1 << 20, 16 << 20} {
		synctest.Test(t, func(t *testing.T) {
			r := &rangedStore{data: largeBody()[:9<<20+17]}
			f := open(t, r.dial(t, budget(memory)), "/f")
			var readers sync.WaitGroup
			for seed := range uint64(4) {
				readers.Go(func() {
					dice := rand.New(rand.NewPCG(seed, 0))
					for range 8 {
						offset := dice.IntN(len(r.data))
						step := 1 + dice.IntN(1<<(10+dice.IntN(12)))
						r.read(t, f, offset, min(step*dice.IntN(12), len(r.data)-offset), step)
					}
				})
			}
			readers.Wait()
		})
	}
}

func TestAFailureAheadHarmsOnlyTheReadThatMeetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rangedStore{data: largeBody()[:16<<20], denied: 9 << 20}
		f := open(t, r.dial(t), "/f")
		r.read(t, f, 0, 8<<20, 128<<10)
		_, err := f.ReadAt(make([]byte, 1), 9<<20)
		wantCode(t, err, client.ErrInternal)
		r.mu.Lock()
		r.denied = 0
		r.mu.Unlock()
		r.read(t, f, 8<<20, 8<<20, 128<<10)
	})
}

func TestAReferencedObjectIsCachedAndItsDamageIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rangedStore{data: largeBody()[:200<<10+17]}
		path := filepath.Join(t.TempDir(), "cache")
		fetches := func() int {
			cache, err := client.OpenDiskCache(path, 8<<20)
			ok(t, err)
			defer cache.Close()
			f := open(t, r.dial(t, func(c *client.Config) { c.DiskCache = cache }), "/f")
			r.read(t, f, 0, len(r.data), 128<<10)
			return r.take()
		}
		fetches()
		if fetches() == 0 {
			t.Error("bytes that nothing had checked were cached")
		}
		r.etag = fmt.Sprintf("%x", md5.Sum(r.data))
		fetches()
		if n := fetches(); n != 0 {
			t.Errorf("the second reading fetched %d bytes", n)
		}
		stored, err := os.ReadFile(path)
		ok(t, err)
		stored[bytes.Index(stored, r.data[1000:1100])]++
		ok(t, os.WriteFile(path, stored, 0o600))
		if fetches() == 0 || fetches() != 0 {
			t.Error("a damaged piece should be fetched again, once")
		}
	})
}

func TestAReaderWaitsAMomentForAFinish(t *testing.T) {
	for after, want := range map[time.Duration]api.Code{time.Second: api.Code_OK, time.Minute: client.ErrUnfinished} {
		synctest.Test(t, func(t *testing.T) {
			s, finish := newStage(t, "a"), time.Now().Add(after)
			s.answer = func(_ *actor, r *api.Request) *api.Response {
				entry := &api.Entry{Unfinished: time.Now().Before(finish)}
				if r.GetRead() != nil {
					return content(&api.Content{Version: 7, Entry: entry})
				}
				return &api.Response{Response: &api.Response_Stats{Stats: &api.Stats{Found: []*api.Found{{Entry: entry}}}}}
			}
			c := s.dial()
			_, _, err := c.At(7).ReadFile(t.Context(), "/f")
			wantCode(t, err, client.ErrUnfinished)
			_, _, err = c.ReadFile(t.Context(), "/f")
			wantCode(t, err, want)
		})
	}
}
