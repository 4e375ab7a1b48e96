package clustertest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func start(t *testing.T) *client.Client {
	t.Parallel()
	return servertest.Start(t, 1).Client()
}

// must fails the test on an error, and otherwise returns the version of a write.
func must(t testing.TB) func(uint64, error) uint64 {
	return func(version uint64, err error) uint64 {
		t.Helper()
		ok(t, err)
		return version
	}
}

// put makes files that hold their own paths, and their parents.
func put(t testing.TB, c *client.Client, paths ...string) uint64 {
	t.Helper()
	tx := c.Begin()
	for _, path := range paths {
		tx.Put(path, []byte(path), client.PutOptions{Parents: true})
	}
	return must(t)(tx.Commit(t.Context()))
}

func walk(t testing.TB, v client.View, dir string) []string {
	t.Helper()
	got, err := names(v.Walk(t.Context(), dir), client.Info.GetName)
	ok(t, err)
	return got
}

func TestTransactionIsAllOrNothing(t *testing.T) {
	c, ctx := start(t), t.Context()
	before := put(t, c, "/a/f")
	version, err := c.Begin().Move("/a", "/b", client.MoveOptions{}).Put("/b/f", nil, client.PutOptions{}).Commit(ctx)
	if wantCode(t, err, client.ErrExists); version < before {
		t.Errorf("refused at version %d, before %d", version, before)
	}
	wantNames(t, walk(t, c.View, "/"), "a", "a/f")
	info, err := c.Stat(ctx, "/b")
	if wantCode(t, err, client.ErrNotFound); info.Version < before {
		t.Errorf("missing at version %d, before %d", info.Version, before)
	}
}

func TestReplaceOnlyIfUnchanged(t *testing.T) {
	c, ctx := start(t), t.Context()
	seen := put(t, c, "/f")
	must(t)(c.Put(ctx, "/f", []byte("first"), client.PutOptions{IfUnchanged: &seen}))
	_, err := c.Put(ctx, "/f", []byte("second"), client.PutOptions{IfUnchanged: &seen})
	wantCode(t, err, client.ErrConflict)
	for view, want := range map[client.View]string{c.View: "first", c.Lagging(): "first", c.At(seen): "/f"} {
		if data, _, err := view.ReadFile(ctx, "/f"); string(data) != want {
			t.Errorf("read %q (%v), want %q", data, err, want)
		}
	}
}

func TestMetadata(t *testing.T) {
	c, ctx, then := start(t), t.Context(), time.Unix(1e9, 5)
	attrs := map[string][]byte{"kept": {1}, "removed": {2}}
	must(t)(c.Put(ctx, "/f", nil, client.PutOptions{Metadata: client.Metadata{ModTime: then, Attrs: attrs}}))
	must(t)(c.Update(ctx, "/f", client.Metadata{Mode: new(uint32(0)), Attrs: map[string][]byte{"removed": nil}}))
	info, err := c.Stat(ctx, "/f")
	if ok(t, err); info.Mode != 0 || !info.ModTime().Equal(then) || len(info.Attrs) != 1 {
		t.Fatal(info.Entry)
	}
}

func TestStatAllBeyondOneRequest(t *testing.T) {
	c := start(t)
	paths := make([]string, 2*api.MaxOps+1)
	for i := range paths {
		paths[i] = fmt.Sprint("/", i)
	}
	put(t, c, paths[0], paths[len(paths)-1])
	infos, err := c.StatAll(t.Context(), paths)
	if ok(t, err); len(infos) != len(paths) {
		t.Fatalf("%d answers", len(infos))
	}
	for i, info := range infos {
		if exists := i == 0 || i == len(paths)-1; exists == errors.Is(info.Err, client.ErrNotFound) || info.Version != infos[0].Version {
			t.Fatalf("%s: %+v", paths[i], info)
		}
	}
}

func TestRemoveAllNamesWhatArrived(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/run/a/tmp", "/run/z/deep/old", "/elsewhere/precious", "/quiet/tmp", "/old/place/f")
	must(t)(c.Begin().
		Move("/elsewhere/precious", "/run/z/deep/precious", client.MoveOptions{}).
		Move("/quiet/tmp", "/quiet/renamed", client.MoveOptions{}).
		Move("/old", "/new", client.MoveOptions{}).
		Commit(ctx))
	must(t)(c.RemoveAll(ctx, "/quiet", client.Guarded{LookFirst: true})) // a rename within is no arrival
	for _, file := range []string{"/run/z/deep/precious", "/new/place/f"} {
		_, err := c.RemoveAll(ctx, file, client.Guarded{LookFirst: true})
		wantCode(t, err, client.ErrConflict)
		_, err = c.Restore(ctx, c.At(c.Internal().Conn.Seen()), file, client.Guarded{LookFirst: true})
		wantCode(t, err, client.ErrConflict)
	}

	for path, want := range map[string]string{"/run": "/run/z/deep/precious", "/new/place": "/new"} {
		_, err := c.RemoveAll(ctx, path, client.Guarded{LookFirst: true})
		wantCode(t, err, client.ErrConflict)
		arrival, _ := errors.AsType[*client.ArrivalError](err)
		if arrival == nil || arrival.Arrival != want || !arrival.Exact {
			t.Fatalf("%v, want %s named", err, want)
		}
		later := put(t, c, path+"/later")
		_, err = c.RemoveAll(ctx, path, client.Guarded{Seen: arrival.Seen})
		wantCode(t, err, client.ErrConflict)
		must(t)(c.RemoveAll(ctx, path, client.Guarded{Seen: later}))
	}
	if n, err := c.EmptyAllTrash(ctx); n != 3 || err != nil {
		t.Fatalf("discarded %d: %v", n, err)
	}
}

func TestLargeFile(t *testing.T) {
	c, ctx := start(t), t.Context()
	for _, size := range []int{0, api.MaxInline, api.MaxInline + 1, 8 << 20, 17<<20 + 3} {
		data := random(size)
		must(t)(c.PutFrom(ctx, "/f", bytes.NewReader(data), client.PutOptions{}))
		f, err := c.Open(ctx, "/f")
		ok(t, err)
		must(t)(c.Remove(ctx, "/f", client.RemoveOptions{})) // the open file stays at its version

		tail := make([]byte, size/2+1)
		if n, err := f.ReadAt(tail, int64(size-size/2)); !errors.Is(err, io.EOF) || !bytes.Equal(tail[:n], data[size-size/2:]) {
			t.Errorf("%d bytes: ReadAt gave %d, %v", size, n, err)
		}
		var whole bytes.Buffer
		if _, err := f.WriteTo(&whole); err != nil || !bytes.Equal(whole.Bytes(), data) {
			t.Errorf("%d bytes: WriteTo gave %d, %v", size, whole.Len(), err)
		}
		ok(t, f.Close())
	}
}

func TestWriteLeasePassesBetweenClientsAndIsUsedOnce(t *testing.T) {
	c, ctx := start(t), t.Context()
	writeLease, err := c.NewWriteLease(ctx, time.Hour)
	ok(t, err)
	resumed, err := c.Fork().ResumeWriteLease(writeLease.ID(), time.Hour)
	ok(t, err)
	ok(t, resumed.Renew(ctx))

	// More chunks than one answer tells of.
	var chunks []*client.Chunk
	var want []byte
	for i := range api.MaxParts + 2 {
		data := fmt.Append(nil, i, ",")
		chunk, err := resumed.UploadChunk(ctx, data)
		ok(t, err)
		chunks, want = append(chunks, chunk), append(want, data...)
	}
	must(t)(c.PutChunks(ctx, "/f", writeLease, chunks, client.PutOptions{}))
	if got, _, err := c.ReadFile(ctx, "/f"); !bytes.Equal(got, want) {
		t.Fatalf("read %q, %v", got, err)
	}
	_, err = c.PutChunks(ctx, "/g", writeLease, chunks, client.PutOptions{})
	wantCode(t, err, client.ErrExpired)
}

func TestFS(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/a/b/c", "/a/d", "/e")
	must(t)(c.Begin().
		Mkdir("/empty", client.MkdirOptions{}).
		Symlink("b/c", "/a/link", client.PutOptions{}).
		Symlink("/a/b", "/shortcut", client.PutOptions{}).
		Commit(ctx))
	if data, err := fs.ReadFile(c.FS(ctx), "shortcut/c"); string(data) != "/a/b/c" {
		t.Errorf("through a symlink: %q, %v", data, err)
	}
	must(t)(c.Remove(ctx, "/shortcut", client.RemoveOptions{}))
	pin, err := c.Pin(ctx, 0)
	ok(t, err)
	must(t)(c.Symlink(ctx, "loop", "/loop", client.PutOptions{}))

	if err := fstest.TestFS(pin.FS(ctx), "a/b/c", "a/d", "a/link", "e", "empty"); err != nil {
		t.Error(err)
	}
	if _, err := fs.Stat(pin.FS(ctx), "loop"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("made after the pin: %v", err)
	}
	if _, err := fs.Stat(c.FS(ctx), "loop"); err == nil || !strings.Contains(err.Error(), "too many symlinks") {
		t.Errorf("a loop: %v", err)
	}
	ok(t, pin.Release(ctx))
}

func TestAnUnsetGuardIsAnError(t *testing.T) {
	c, ctx := start(t), t.Context()
	must(t)(c.Put(ctx, "/d/f", []byte("kept"), client.PutOptions{Parents: true}))
	before := must(t)(c.Put(ctx, "/other", nil, client.PutOptions{}))
	var unset uint64
	for name, tx := range map[string]*client.Tx{
		"Put":         c.Begin().Put("/d/f", nil, client.PutOptions{Replace: true, IfUnchanged: &unset}),
		"Copy":        c.Begin().Copy("/other", "/d/f", client.CopyOptions{Replace: true, Seen: &unset}),
		"Remove":      c.Begin().Remove("/d/f", client.RemoveOptions{Seen: &unset}),
		"RemoveAll":   c.Begin().RemoveAll("/d", client.Guarded{Seen: unset}),
		"IfSame":      c.Begin().IfSame("/d/f", unset),
		"IfUnchanged": c.Begin().IfUnchanged("/d/f", unset),
	} {
		if _, err := tx.Commit(ctx); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("Tx.%s: %v", name, err)
		}
	}
	if _, err := c.RemoveAll(ctx, "/d", client.Guarded{Seen: unset}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("RemoveAll: %v", err)
	}
	if _, err := c.Restore(ctx, c.At(before), "/d", client.Guarded{Seen: unset}); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("Restore: %v", err)
	}
	must(t)(c.Begin().IfUnchanged("/d", before).Commit(ctx))
}

func TestALogFollowsAFileThatOneTransactionMovesSeveralTimes(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1).Client()
	must(t)(c.Apply(t.Context(), optest.Ops("mkdir /stage; put /calls")...))
	must(t)(c.Apply(t.Context(), optest.Ops("mv /calls /stage/calls; mv /stage /ready; mv /ready /final")...))
	for _, path := range []string{"/calls", "/final/calls"} {
		events, err := c.Log(t.Context(), path, 10)
		ok(t, err)
		var got []string
		for _, e := range events {
			got = append(got, e.GetPath())
		}
		wantNames(t, got, "/calls", "/stage/calls", "/ready", "/final")
	}
}

func TestALogFollowsAFileThroughAnyNumberOfMoves(t *testing.T) {
	const moves = 40
	c := start(t)
	must(t)(c.Apply(t.Context(), optest.Parse("put /0")))
	for i := range moves {
		must(t)(c.Move(t.Context(), fmt.Sprint("/", i), fmt.Sprint("/", i+1), client.MoveOptions{}))
	}
	for _, path := range []string{"/0", fmt.Sprint("/", moves)} {
		events, err := c.Log(t.Context(), path, 100)
		if err != nil || len(events) != moves+1 {
			t.Errorf("the log of %s has %d events, and %v", path, len(events), err)
		}
	}
}
