package client_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

// The scripted directory /d has coldFiles files, each in one chunk. Nothing else lies in the tree.
const coldFiles = 20

// coldTree is read as a mount reads it, with a disk cache that starts empty.
type coldTree struct {
	size     int
	told     *api.Entry // These are the totals that the reader has of /d.
	age      time.Duration
	cache    int64
	unlisted bool // The token may not list.
	// The GET of a whole chunk takes so much longer, or is damaged. If the files are large, only a prefetch makes one.
	slow time.Duration
	rots bool

	client          *client.Client
	object          []byte // This is a chunk and its index. All the chunks are alike but for their names.
	entry           *api.Entry
	wholes, listing atomic.Int64
}

func (c *coldTree) start(t *testing.T) {
	c.object = random(c.size)
	for piece := range slices.Chunk(c.object[:c.size], api.PieceSize) {
		sum := sha256.Sum256(piece)
		c.object = append(c.object, sum[:]...)
	}
	c.entry = &api.Entry{Kind: api.Kind_FILE, Size: uint64(c.size), CtimeNs: time.Now().Add(-c.age).UnixNano()}
	whole, index := sha256.Sum256(c.object), sha256.Sum256(c.object[c.size:])
	s := newStage(t, "a")
	s.answer = func(_ *actor, request *api.Request) *api.Response {
		read := request.GetRead()
		if read == nil {
			return applied(11)
		}
		get := func(from, to uint64) *api.SignedRequest {
			return &api.SignedRequest{Url: "https://store" + read.Path, Header: map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", from, to-1)}}
		}
		size, all := uint64(c.size), uint64(len(c.object))
		from, to := min(read.Offset, size), min(read.Offset+read.Length, size)
		part := &api.Part{Offset: from, Size: to - from, ObjectOffset: from, Get: get(from, to)}
		if part.Size == size {
			part.Get, part.After, part.Sha256 = get(0, all), all-size, whole[:]
		} else {
			part.Index = &api.Index{Get: get(size, all), Size: all - size, Sha256: index[:]}
		}
		return content(&api.Content{Version: 7, Entry: c.entry, Parts: []*api.Part{part}})
	}
	s.list = func(_ *actor, request *api.ListRequest, stream api.Tree_ListServer) error {
		c.listing.Add(1)
		if c.unlisted || request.Path != "/d" {
			return api.Errorf(api.Code_DENIED, request.Path, "not for this token")
		}
		page := &api.Page{Version: 7}
		for i := range coldFiles {
			page.Entries = append(page.Entries, &api.Entry{Name: fmt.Sprint(i), Kind: api.Kind_FILE, Size: c.entry.Size, CtimeNs: c.entry.CtimeNs})
		}
		return stream.Send(page)
	}
	cache, err := client.OpenDiskCache(filepath.Join(t.TempDir(), "cache"), c.cache)
	ok(t, err)
	t.Cleanup(func() { cache.Close() })
	c.client = s.dial(store(c.serve).use, func(config *client.Config) { config.DiskCache = cache })
}

func (c *coldTree) serve(w http.ResponseWriter, request *http.Request) {
	var first, last int
	fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	data := c.object[first : last+1]
	if len(data) == len(c.object) {
		c.wholes.Add(1)
		retry.Sleep(request.Context(), c.slow)
		if c.rots {
			data = make([]byte, len(data))
		}
	}
	if !retry.Sleep(request.Context(), storeLatency) {
		return
	}
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(c.object)))
	w.WriteHeader(http.StatusPartialContent)
	w.Write(data)
}

// read checks a few bytes at each of some offsets, in each of the first files.
func (c *coldTree) read(t *testing.T, files int, offsets []int) {
	for i := range files {
		f, err := c.client.Internal().Reader.Open(t.Context(), &api.Read{Path: path.Join("/d", fmt.Sprint(i))})
		ok(t, err)
		f.Prefetch([]*api.Entry{c.told})
		for _, offset := range offsets {
			got := make([]byte, 100)
			_, err := f.ReadAt(t.Context(), got, int64(offset))
			if err != nil || !bytes.HasPrefix(c.object[offset:], got) {
				t.Errorf("the bytes at %d of %s are wrong: %v", offset, f.Path(), err)
			}
			synctest.Wait()
		}
		f.Close()
	}
}

func TestMissesPayForPrefetches(t *testing.T) {
	const small, large = 128 << 10, 1<<20 + 256<<10
	head, jumps := []int{0}, []int{0, 1 << 20, 512 << 10, 768 << 10}
	directory := func(bytes, files uint64) *api.Entry {
		return &api.Entry{Kind: api.Kind_DIRECTORY, Size: bytes, Files: files}
	}
	huge := directory(1<<40, 1<<20)
	for _, c := range []struct {
		name    string
		change  func(*coldTree)
		files   int
		offsets []int
		// The reads wait for so many GETs in turn. So many chunks are fetched whole, unless that is negative.
		waits, wholes, listings int64
	}{
		{"neighbours come together", func(*coldTree) {}, coldFiles, head, 3, coldFiles, 1},
		{"two files bring no others", func(*coldTree) {}, 2, head, 2, 2, 0},
		{"a larger directory takes more misses", func(c *coldTree) { c.told.Size = 40 << 20 }, coldFiles, head, 10, coldFiles, 1},
		{"a directory of 100,000 is not listed", func(c *coldTree) { c.told.Files = 100_000 }, coldFiles, head, coldFiles, coldFiles, 0},
		{"nor is one whose totals are hidden", func(c *coldTree) { c.told = directory(0, 0) }, coldFiles, head, coldFiles, coldFiles, 0},
		{"nor one of fresh files", func(c *coldTree) { c.age = 0 }, coldFiles, head, coldFiles, coldFiles, 0},
		{"nor one that would flush the cache", func(c *coldTree) { c.cache = 8 << 20 }, coldFiles, head, coldFiles, coldFiles, 0},
		{"a refused listing is not tried again", func(c *coldTree) { c.unlisted = true }, coldFiles, head, coldFiles, coldFiles, 1},
		{"old totals bring only what is paid for", func(c *coldTree) { c.size = large }, 3, head, 3, 12<<20/large - 3, 1},
		{"a head brings no more", func(c *coldTree) { c.size, c.told = large, huge }, 2, head, 2, 0, 0},
		{"jumps bring the whole file", func(c *coldTree) { c.size, c.told = large, huge }, 2, jumps, 4, 2, 0},
		{
			"a prefetch under way is awaited", func(c *coldTree) { c.size, c.told, c.slow = large, huge, storeLatency },
			1, jumps, 3, 1, 0,
		},
		{
			"a slow prefetch costs one wait, and ends the others", func(c *coldTree) { c.size, c.told, c.slow = large, huge, time.Hour },
			3, jumps, 11 + int64(2*time.Second/storeLatency), -1, 0,
		},
		{"damage reaches nobody", func(c *coldTree) { c.size, c.told, c.rots = large, huge, true }, 1, jumps, -1, -1, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				tree := &coldTree{size: small, told: directory(coldFiles*small, coldFiles), age: time.Hour, cache: 256 << 20}
				c.change(tree)
				tree.start(t)
				began := time.Now()
				tree.read(t, c.files, c.offsets)
				if waits := int64(time.Since(began) / storeLatency); c.waits >= 0 && waits != c.waits {
					t.Errorf("the reads waited for %d GETs in turn, want %d", waits, c.waits)
				}
				time.Sleep(time.Minute)
				if wholes := tree.wholes.Load(); c.wholes >= 0 && wholes != c.wholes {
					t.Errorf("%d chunks were fetched whole, want %d", wholes, c.wholes)
				}
				if listings := tree.listing.Load(); listings != c.listings {
					t.Errorf("there were %d listings, want %d", listings, c.listings)
				}
			})
		})
	}
}
