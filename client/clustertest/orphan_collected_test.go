package clustertest

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The item shares the chunks and the tree of extents of a file that nothing else keeps.
func TestWhatIsSavedToTheTrashOutlivesTheCollectionOfItsBase(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	c, ctx := cluster.Client(), t.Context()
	want := random(1 << 20)
	w := openWriter(t, c, "/out")
	ok(t, second(w.WriteAt(want, 0)))
	ok(t, second(w.Sync()))
	for offset := 0; offset < len(want); offset += 1 << 10 {
		ok(t, second(w.WriteAt([]byte("x"), int64(offset))))
		want[offset] = 'x'
	}
	ok(t, second(w.Sync()))
	pin, err := c.Pin(ctx, 0)
	ok(t, err)
	info, err := pin.Stat(ctx, "/out")
	ok(t, errors.Join(err, w.Close()))
	file := write.Target{Path: "/out", Version: pin.Number(), Entry: info.Entry}
	h := c.Internal().Files.Open(file, write.Options{Settle: true})
	must(t)(c.Remove(ctx, "/out", client.RemoveOptions{SkipTrash: true}))
	ok(t, second(h.Append(ctx, []byte("the end"))))
	ok(t, second(h.Save(ctx, finishing)))
	h.Close()
	ok(t, pin.Release(ctx))

	stored := storedData(t, cluster)
	must(t)(c.Put(ctx, "/garbage", random(100_000), client.PutOptions{}))
	must(t)(c.Remove(ctx, "/garbage", client.RemoveOptions{SkipTrash: true}))
	for collecting := within(t, 2*time.Minute); storedData(t, cluster) > stored; {
		if !retry.Sleep(collecting, 20*time.Millisecond) {
			t.Fatal("nothing was collected")
		}
	}
	cluster.Kill(0)
	cluster.Restart(0)
	c = cluster.Client()
	ok(t, second(c.RestorePath(ctx, "/out", client.RestoreOptions{})))
	// A read pins its version only after a while, which is longer than this history.
	pin, err = c.Pin(ctx, 0)
	ok(t, err)
	got, _, err := pin.ReadFile(ctx, "/out")
	ok(t, errors.Join(err, pin.Release(ctx)))
	if want = append(want, "the end"...); !bytes.Equal(got, want) {
		t.Errorf("the restored file has %d bytes, which are not the %d written", len(got), len(want))
	}
}

func TestAnOpenFileKeepsAnOldVersionWhoseNameIsReleasedAtOnce(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	c, ctx := cluster.Client(), within(t, 2*time.Minute)
	must(t)(c.Put(ctx, "/big", random(1<<20), client.PutOptions{}))
	must(t)(c.NameVersion(ctx, "nightly", 0))
	awaitExpiry := func(version uint64) {
		for !errors.Is(second(c.At(version).Stat(ctx, "/")), client.ErrExpired) {
			must(t)(c.Put(ctx, "/tick", nil, client.PutOptions{Replace: true}))
		}
	}
	awaitExpiry(put(t, c, "/later"))

	reader := cluster.Client()
	var files [3]*client.File
	for i := range files {
		f, err := reader.AtName("nightly").Open(ctx, "/big")
		ok(t, err)
		files[i] = f
	}
	version, err := c.AtName("nightly").Version(ctx)
	ok(t, err)
	must(t)(c.ReleaseVersion(ctx, "nightly"))
	for _, f := range files {
		ok(t, second(c.At(version).Stat(ctx, "/big")))
		ok(t, f.Close())
	}
	awaitExpiry(version)
}
