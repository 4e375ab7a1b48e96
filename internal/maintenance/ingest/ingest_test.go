package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// bucket lists keys whose objects are as long as their names, until it has no listings left.
type bucket struct {
	objstore.Store
	keys []string
	left atomic.Int64 // keys that it will yield before it fails
}

func (b *bucket) List(_ context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		from, _ := slices.BinarySearch(b.keys, max(prefix, after+"\x00"))
		for _, key := range b.keys[from:] {
			if b.left.Add(-1) < 0 {
				yield(objstore.Object{}, objstore.ErrRefused)
				return
			}
			if !strings.HasPrefix(key, prefix) || !yield(objstore.Object{Key: key, Size: sizeOf(key)}, nil) {
				return
			}
		}
	}
}

func sizeOf(key string) int64 { return int64(len(key) - strings.LastIndexByte(key, '/') - 1) }

type fixture struct {
	*servertest.Cluster
	*testing.T
	bucket *bucket
	token  string
}

func start(t *testing.T, keys []string) fixture {
	slices.Sort(keys)
	b := &bucket{keys: slices.Compact(keys)}
	b.left.Store(1 << 60)
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.OpenSource = servertest.Importing(b)
	})
	return fixture{Cluster: c, T: t, bucket: b}
}

func (f fixture) run(prefix, to string) (files uint64, skipped []string, err error) {
	conn, err := f.Config(f.token).Connect(f.Addresses[0])
	if err != nil {
		f.Fatal(err)
	}
	defer conn.Close()
	stream, err := api.NewImporterClient(conn).Import(f.Context(), &api.ImportRequest{Bucket: "old", Prefix: prefix, Path: to})
	for err == nil {
		var p *api.ImportProgress
		if p, err = stream.Recv(); err == nil {
			files = p.GetFiles()
			for _, skip := range p.GetSkips() {
				skipped = append(skipped, skip.GetKey())
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return files, slices.Sorted(slices.Values(skipped)), nil
	}
	return files, skipped, api.AsError(err)
}

// expect compares a directory with the keys that should be in it, and its totals with their sum.
func (f fixture) expect(dir, base string, keys []string) {
	f.Helper()
	want, bytes := map[string]string{}, uint64(0)
	for _, key := range keys {
		name := key[len(base):]
		if !strings.HasSuffix(key, "/") {
			want[name], bytes = key, bytes+uint64(sizeOf(key))
		}
		for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
			want[parent] = ""
		}
	}
	c, got := f.Client(), map[string]string{}
	for e, err := range c.Walk(f.Context(), dir) {
		if err != nil {
			f.Fatal(err)
		}
		got[e.GetName()] = e.GetReference().GetKey()
	}
	if !maps.Equal(got, want) {
		f.Errorf("the tree has %d entries, and differs from the bucket's %d", len(got), len(want))
	}
	info, err := c.Stat(f.Context(), dir)
	if err != nil || info.GetSize() != bytes || info.GetFiles()+info.GetDirectories() != uint64(len(want)) {
		f.Errorf("totals are %v (%v), not %d bytes in %d entries", info.Entry, err, bytes, len(want))
	}
}

func TestKeysThatCannotBePaths(t *testing.T) {
	good := []string{"in/", "in/a.txt", "in/a/b", "in/empty/", "in/é/ü"}
	bad := []string{"in/..", "in//", "in//x", "in/a", "in/a/./c", "in/nul\x00", "in/" + strings.Repeat("x", 256)}
	f := start(t, slices.Concat(good, bad, []string{"index", "out/a"}))
	files, skipped, err := f.run("in/", "/new/dir")
	if err != nil || files != 3 || !slices.Equal(skipped, bad) {
		t.Fatalf("imported %d files and skipped %q: %v", files, skipped, err)
	}
	f.expect("/new/dir", "in/", good)
	if _, _, err := f.run("in/", "/new/dir"); !errors.Is(err, api.Code_EXISTS) {
		t.Errorf("a finished import, run again: %v", err)
	}
}

// tangle returns keys whose names sort on both sides of the slash, many of them both file and directory, and one flat directory.
func tangle() (keys []string) {
	r := rand.New(rand.NewPCG(1, 2))
	names := []string{"a", "a.b", "a-", "a0", "b", "é", "è", "\U0010FFFF", "zz"}
	for i := range 40_000 {
		parts := make([]string, 3+r.IntN(4))
		for i := range parts {
			parts[i] = names[r.IntN(len(names))]
		}
		if keys = append(keys, strings.Join(parts, "/")); i%4 == 0 {
			keys = append(keys, fmt.Sprintf("flat/%08x", r.Uint32()))
		}
	}
	return keys
}

func TestInterruptedImportTakesEveryKeyOnce(t *testing.T) {
	f := start(t, tangle())
	runs := 0
	for err := error(objstore.ErrRefused); err != nil; runs++ {
		if runs > 100 || errors.Is(err, api.Code_EXISTS) || errors.Is(err, api.Code_CONFLICT) {
			t.Fatalf("run %d: %v", runs, err)
		}
		f.bucket.left.Store(int64(12_000 + 2000*runs))
		_, _, err = f.run("", "/in")
	}
	if runs < 2 {
		t.Error("it was never interrupted")
	}
	keys := f.bucket.keys
	f.expect("/in", "", slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		i, _ := slices.BinarySearch(keys, key+"/")
		return i < len(keys) && strings.HasPrefix(keys[i], key+"/")
	}))
}

func TestImportStartsAfreshOnceItsDirectoryHasMoved(t *testing.T) {
	var keys []string
	for i := range 30_000 {
		keys = append(keys, fmt.Sprintf("%03d/%d", i/100, i))
	}
	f := start(t, keys)
	f.bucket.left.Store(12_000)
	if _, _, err := f.run("", "/in"); err == nil {
		t.Fatal("it was not interrupted")
	}
	if _, err := f.Client().Move(t.Context(), "/in", "/half", client.MoveOptions{}); err != nil {
		t.Fatal(err)
	}
	f.bucket.left.Store(1 << 60)
	if _, _, err := f.run("", "/in"); err != nil {
		t.Fatal(err)
	}
	f.expect("/in", "", keys)
}
