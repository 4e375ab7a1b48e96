package clustertest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The file starts as a reference, and is patched with every kind of content, some of it from its own past.
func TestPatchesAgreeWithABuffer(t *testing.T) {
	c, ctx := start(t), t.Context()
	dice := rand.New(rand.NewPCG(1, 2))
	object := &api.Reference{Bucket: fakestore.ArchiveBucket, Key: fakestore.DefaultArchive().Key(7), Size: 100_000}
	version, err := c.PutReference(ctx, "/f", object, client.PutOptions{})
	ok(t, err)
	want, _, err := c.ReadFile(ctx, "/f")
	ok(t, err)
	writeLease, err := c.NewWriteLease(ctx, time.Hour)
	ok(t, err)

	versions, contents := []uint64{version}, [][]byte{want}
	for step := range 40 {
		edit := &api.Edit{Offset: dice.Uint64N(uint64(len(want) + 1000)), Append: dice.IntN(4) == 0}
		data := random(1 + dice.IntN(300_000))
		switch step % 5 {
		case 0:
			data = data[:1+len(data)%5000]
			edit.Content = &api.Edit_Data{Data: data}
		case 1:
			chunk, err := writeLease.UploadChunk(ctx, data)
			ok(t, err)
			part := writeLease.Range(chunk)
			part.Offset = dice.Uint64N(chunk.Size)
			data = data[part.Offset:]
			edit.Content = &api.Edit_Chunk{Chunk: part}
		case 2:
			data = make([]byte, 1+len(data)/10)
			edit.Content = &api.Edit_Hole{Hole: uint64(len(data))}
		case 3:
			old := dice.IntN(len(versions))
			offset := dice.IntN(len(contents[old]))
			data = contents[old][offset:]
			at := &api.At{Which: &api.At_Number{Number: versions[old]}}
			edit.Content = &api.Edit_File{File: &api.FileRange{Path: "/f", At: at, Offset: uint64(offset), Length: uint64(len(data))}}
		case 4:
			data = nil
			edit.Append = false
			edit.Offset = uint64(len(want)*3/4 + dice.IntN(len(want)/2))
			edit.Content = &api.Edit_Size{Size: edit.Offset}
		}
		want = edited(want, edit, data)
		version, patched, err := c.Begin().Patch(&api.Patch{Path: "/f", Edits: []*api.Edit{edit}, Base: versions[step]}).CommitPatch(ctx)
		ok(t, err)
		if patched.GetSize() != uint64(len(want)) || patched.GetTrashed() || patched.GetUnseen() {
			t.Fatalf("step %d of a lone writer came to %v, for %d bytes", step, patched, len(want))
		}
		versions = append(versions, version)
		contents = append(contents, want)
	}

	for i, version := range versions {
		f, err := c.At(version).Open(ctx, "/f")
		ok(t, err)
		offset := dice.IntN(len(contents[i]))
		some := make([]byte, min(1+dice.IntN(100_000), len(contents[i])-offset))
		_, err = f.ReadAt(some, int64(offset))
		ok(t, err)
		all, err := io.ReadAll(f)
		ok(t, err)
		ok(t, f.Close())
		if !bytes.Equal(all, contents[i]) || !bytes.HasPrefix(all[offset:], some) {
			t.Fatalf("the file has the wrong bytes after %d patches", i)
		}
	}
}

// edited returns a file after an edit that writes data, or that sets the size if there is none.
func edited(file []byte, edit *api.Edit, data []byte) []byte {
	offset := int(edit.Offset)
	if edit.Append {
		offset = len(file)
	}
	file = slices.Concat(file, make([]byte, max(0, offset+len(data)-len(file))))
	if data == nil {
		return file[:offset]
	}
	copy(file[offset:], data)
	return file
}

func TestAppendsAllArriveWhereTheyAreSaidTo(t *testing.T) {
	const writers, lines = 8, 12
	c, ctx := start(t), t.Context()
	var landed sync.Map
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			for i := range lines {
				line := fmt.Appendf(nil, "%d %1000d\n", w, i)
				patch := &api.Patch{Path: "/log", Create: true, Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: line}}}}
				_, patched, err := c.Begin().Patch(patch).CommitPatch(ctx)
				if err != nil || patched.GetTrashed() {
					t.Errorf("an append came to %v: %v", patched, err)
				}
				landed.Store(string(line), int(patched.GetSize())-len(line))
			}
		})
	}
	wg.Wait()
	got, _, err := c.ReadFile(ctx, "/log")
	ok(t, err)
	offset := 0
	for line := range bytes.Lines(got) {
		if said, _ := landed.LoadAndDelete(string(line)); said != offset {
			t.Fatalf("the line at %d was said to be at %v", offset, said)
		}
		offset += len(line)
	}
	if n := bytes.Count(got, []byte("\n")); n != writers*lines {
		t.Errorf("%d lines arrived", n)
	}
}

// watchedStore notes the longest answer to a GET, and can damage the answers of one length.
type watchedStore struct {
	longest, damaged atomic.Int64
}

func (w *watchedStore) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || r.Method != http.MethodGet || response.StatusCode != http.StatusPartialContent {
		return response, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	size := int64(len(data))
	if size > w.longest.Load() {
		w.longest.Store(size)
	}
	if size == w.damaged.Load() {
		data[0]++
	}
	whole := *response
	whole.Body = io.NopCloser(bytes.NewReader(data))
	return &whole, nil
}

func TestARangedReadIsSmallAndChecked(t *testing.T) {
	const offset = 3<<20 + 5000
	ctx, store := t.Context(), new(watchedStore)
	config := servertest.Start(t, 1).Config("")
	config.HTTPClient = &http.Client{Transport: store}
	c, err := client.Dial(ctx, config)
	ok(t, err)
	defer c.Close()
	data := random(4 << 20)
	must(t)(c.Put(ctx, "/f", data, client.PutOptions{}))
	read := func() error {
		c, err := client.Dial(ctx, config) // A client remembers the indexes that it has checked.
		ok(t, err)
		defer c.Close()
		f, err := c.Open(ctx, "/f")
		ok(t, err)
		defer f.Close()
		got := make([]byte, 1000)
		_, err = f.ReadAt(got, offset)
		if err == nil && !bytes.HasPrefix(data[offset:], got) {
			t.Error("wrong bytes")
		}
		return err
	}
	ok(t, read())
	if got := store.longest.Load(); got > api.PieceSize {
		t.Errorf("a read of 1,000 bytes made a GET of %d", got)
	}
	for _, size := range []uint64{api.PieceSize, api.IndexSize(uint64(len(data)))} {
		store.damaged.Store(int64(size))
		wantCode(t, read(), client.ErrCorrupt)
	}
}

func TestAnEditThatExtendsAFileNeverCutsIt(t *testing.T) {
	c, ctx := start(t), t.Context()
	patch := func(edits ...*api.Edit) (uint64, error) {
		return c.Begin().Patch(&api.Patch{Path: "/f", Create: true, Edits: edits}).Commit(ctx)
	}
	extend := &api.Edit_Extend{Extend: true}
	letter := &api.Edit{Append: true, Content: &api.Edit_Data{Data: []byte("a")}}
	must(t)(patch(letter, &api.Edit{Offset: 3, Content: extend}, letter))
	must(t)(patch(&api.Edit{Content: extend}))
	must(t)(patch(&api.Edit{Offset: 2, Content: extend}, letter))
	wantCode(t, second(patch(&api.Edit{Append: true, Content: extend})), client.ErrInvalid)
	wantCode(t, second(patch(&api.Edit{Offset: api.MaxFile + 1, Content: extend})), client.ErrInvalid)
	if got, _, err := c.ReadFile(ctx, "/f"); err != nil || string(got) != "a\x00\x00aa" {
		t.Errorf("the file has %q: %v", got, err)
	}
}

func TestAHoleOfATerabyteCostsNothing(t *testing.T) {
	c, ctx := start(t), t.Context()
	must(t)(c.Begin().Patch(&api.Patch{Path: "/f", Create: true, Edits: []*api.Edit{{Content: &api.Edit_Size{Size: 1 << 40}}}}).Commit(ctx))
	f, err := c.Open(ctx, "/f")
	ok(t, err)
	defer f.Close()
	got := random(1 << 20)
	_, err = f.ReadAt(got, 1<<39)
	ok(t, err)
	if !bytes.Equal(got, make([]byte, len(got))) {
		t.Error("a hole is not all zeros")
	}
}

func TestAFileWithNoNameHasABoundedNumberOfRanges(t *testing.T) {
	const most = 1 << 19
	c, ctx := start(t), t.Context()
	h := c.Internal().Files.Open(write.Target{}, write.Options{Spool: t.TempDir()})
	defer h.Close()
	h.Detach()
	for i := range int64(most) {
		if err := h.WriteAt(ctx, []byte("x"), 2*i); err != nil {
			t.Fatal(err)
		}
	}
	if err := h.WriteAt(ctx, []byte("x"), 2*most); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal("one more range gave", err)
	}
	ok(t, h.WriteAt(ctx, []byte("x"), 1))
	ok(t, h.WriteAt(ctx, []byte("x"), 2*most))
}
