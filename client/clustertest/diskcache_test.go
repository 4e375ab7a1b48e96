package clustertest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// closableStore counts GETs, and refuses them once it is closed.
type closableStore struct {
	gets   atomic.Int64
	closed bool
}

func (s *closableStore) RoundTrip(r *http.Request) (*http.Response, error) {
	s.gets.Add(1)
	if s.closed {
		return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestTheDiskCacheOutlastsClientsAndMovesAndIsNotTrusted(t *testing.T) {
	ctx, cluster := t.Context(), servertest.Start(t, 1)
	path := filepath.Join(t.TempDir(), "cache")
	// withCache runs a client as a new process would, and returns how many GETs it made.
	withCache := func(store *closableStore, use func(*client.Client)) int64 {
		cache, err := client.OpenDiskCache(path, 32<<20)
		ok(t, err)
		defer cache.Close()
		use(dialWith(t, cluster, func(c *client.Config) {
			c.DiskCache = cache
			c.HTTPClient = &http.Client{Transport: store}
		}))
		return store.gets.Load()
	}
	writer := dialWith(t, cluster, func(*client.Config) {})
	data := random(chunkSize + api.PieceSize + 1)
	must(t)(writer.Put(ctx, "/a/f", data, client.PutOptions{Parents: true}))
	withCache(&closableStore{}, func(c *client.Client) { wantFile(t, c, "/a/f", data) })

	must(t)(writer.Move(ctx, "/a", "/b", client.MoveOptions{}))
	whole := func(c *client.Client) { wantFile(t, c, "/b/f", data) }
	inRanges := func(c *client.Client) {
		f, err := c.Open(ctx, "/b/f")
		ok(t, err)
		defer f.Close()
		for _, offset := range []int{3<<20 + 5, chunkSize - 10, len(data) - 1000, 0} {
			got := make([]byte, 1000)
			_, err := f.ReadAt(got, int64(offset))
			if err != nil || !bytes.HasPrefix(data[offset:], got) {
				t.Errorf("the bytes at %d are wrong: %v", offset, err)
			}
		}
	}
	withCache(&closableStore{closed: true}, whole)
	withCache(&closableStore{closed: true}, inRanges)

	for _, read := range []func(*client.Client){inRanges, whole} {
		stored, err := os.ReadFile(path)
		ok(t, err)
		stored[bytes.LastIndex(stored, data[3<<20:][:100])]++
		ok(t, os.WriteFile(path, stored, 0o600))
		if withCache(&closableStore{}, read) == 0 {
			t.Error("a damaged piece was not fetched again")
		}
	}
	withCache(&closableStore{closed: true}, whole)
}

// A server cannot tell whether a chunk was uploaded, so anybody who knows a hash can make a file that claims it.
func TestKnowingAHashGetsNothingFromTheDiskCache(t *testing.T) {
	ctx, cluster := t.Context(), servertest.Start(t, 1)
	path := filepath.Join(t.TempDir(), "cache")
	cache, err := client.OpenDiskCache(path, 8<<20)
	ok(t, err)
	secret := random(2 * api.PieceSize)
	writer := dialWith(t, cluster, func(*client.Config) {})
	must(t)(writer.Put(ctx, "/secret", secret, client.PutOptions{}))
	wantFile(t, dialWith(t, cluster, func(c *client.Config) { c.DiskCache = cache }), "/secret", secret)
	ok(t, cache.Close())

	first, last := sha256.Sum256(secret[:api.PieceSize]), sha256.Sum256(secret[api.PieceSize:])
	index := slices.Concat(first[:], last[:])
	indexHash, hash := sha256.Sum256(index), sha256.Sum256(slices.Concat(secret, index))
	writeLease, err := writer.NewWriteLease(ctx, api.MaxLease)
	ok(t, err)
	claimed := &client.Chunk{Sha256: hash[:], IndexSha256: indexHash[:], Size: uint64(len(secret))}
	must(t)(writer.PutChunks(ctx, "/forged", writeLease, []*client.Chunk{claimed}, client.PutOptions{}))

	cache, err = client.OpenDiskCache(path, 8<<20)
	ok(t, err)
	defer cache.Close()
	thief := dialWith(t, cluster, func(c *client.Config) {
		c.DiskCache = cache
		c.HTTPClient = &http.Client{Transport: &closableStore{closed: true}}
	})
	wantFile(t, thief, "/secret", secret)
	_, _, err = thief.ReadFile(ctx, "/forged")
	wantCode(t, err, client.ErrInternal)
	if !strings.Contains(err.Error(), "the store says 403") {
		t.Error("the read did not go to the store:", err)
	}
}

func TestAnOpenFileReadsFromTheDiskCacheWithNoSignaturesUntilItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), servertest.Start(t, 1, servertest.WithKeys(t))
	tokens := admin.Of(cluster.Client())
	reader, err := tokens.CreateToken(ctx, "reader", admin.TokenOptions{Grants: []*api.Grant{{Path: "/", Read: true}}})
	ok(t, err)
	data := random(chunkSize + 3*api.PieceSize + 1)
	must(t)(cluster.Client().Put(ctx, "/f", data, client.PutOptions{}))
	w, patch := openWriter(t, cluster.Client(), "/f"), random(3*api.PieceSize)
	ok(t, errors.Join(second(w.WriteAt(patch, 1_000_001)), second(w.Sync())))
	copy(data[1_000_001:], patch)

	path := filepath.Join(t.TempDir(), "cache")
	var sent atomic.Int64
	dial := func() (*client.Client, *client.DiskCache) {
		cache, err := client.OpenDiskCache(path, 32<<20)
		ok(t, err)
		return dialWith(t, cluster, func(c *client.Config) {
			c.Token, c.DiskCache, c.Budget = reader.Bearer(), cache, client.NewBudget(1)
			tapRequests(c, func(r *api.Request) {
				if r.GetRead().GetLength() > 0 {
					sent.Add(1)
				}
			})
		}), cache
	}
	c, cache := dial()
	wantFile(t, c, "/f", data)
	ok(t, cache.Close())

	c, cache = dial()
	defer cache.Close()
	f, err := c.Internal().Reader.Open(ctx, &api.Read{Path: "/f"})
	ok(t, err)
	defer f.Close()
	for deadline, asked := within(t, time.Minute), true; asked; ok(t, deadline.Err()) {
		before := sent.Load()
		for offset := len(data) - 70_000; offset > 0; offset -= 55_555 {
			got := make([]byte, 70_000)
			if _, err := f.ReadAt(ctx, got, int64(offset)); err != nil || !bytes.HasPrefix(data[offset:], got) {
				t.Fatalf("the bytes at %d are wrong: %v", offset, err)
			}
		}
		asked = sent.Load() > before || before == 0
	}

	ok(t, second(tokens.RevokeToken(ctx, "reader")))
	for deadline := within(t, time.Minute); second(c.Lagging().Stat(ctx, "/f")) == nil; {
		ok(t, deadline.Err())
	}
	_, err = f.ReadAt(ctx, make([]byte, 1000), 5<<20)
	wantCode(t, err, client.ErrDenied)
}
