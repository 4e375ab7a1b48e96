package clustertest

import (
	"bytes"
	"context"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Two ranks write alternate bytes of a file, in more ranges than one save can have. It is removed beneath them.
func TestRanksShareARemovedFileHoweverManyRangesTheyWrite(t *testing.T) {
	const ranges = 26_000
	type steps struct {
		write           func(rank int, from, to int)
		finish          func(rank int)
		remove, restore func()
	}
	for name, story := range map[string]func(steps){
		"one has finished before the removal": func(s steps) {
			s.write(1, 0, ranges)
			s.finish(1)
			s.remove()
			s.write(0, 0, ranges)
			s.finish(0)
			s.restore()
		},
		"both write after it": func(s steps) {
			s.remove()
			s.write(0, 0, ranges)
			s.write(1, 0, ranges)
			s.finish(0)
			s.finish(1)
			s.restore()
		},
		"it is restored while one still writes": func(s steps) {
			s.write(1, 0, ranges)
			s.finish(1)
			s.remove()
			s.write(0, 0, ranges-10)
			s.restore()
			s.write(0, ranges-10, ranges)
			s.finish(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := start(t), t.Context()
			must(t)(c.Put(ctx, "/out", []byte("ab"), client.PutOptions{}))
			ranks := []*write.Handle{servertest.LiveWriter(t, c, "/out"), servertest.LiveWriter(t, c.Fork(), "/out")}
			story(steps{
				write: func(rank, from, to int) {
					for i := from; i < to; i++ {
						ok(t, ranks[rank].WriteAt(ctx, []byte{"ab"[rank]}, int64(2*i+rank)))
					}
				},
				finish:  func(rank int) { ok(t, second(ranks[rank].Save(ctx, finishing))) },
				remove:  func() { must(t)(c.Remove(ctx, "/out", client.RemoveOptions{Force: true})) },
				restore: func() { ok(t, second(c.RestorePath(ctx, "/out", client.RestoreOptions{}))) },
			})
			wantFile(t, c, "/out", bytes.Repeat([]byte("ab"), ranges))
		})
	}
}

// Its home cannot be shared, since the file has come back without the writer's locks. So the writer must send it all.
func TestAWriterThatLosesItsHomeSendsAllItsRangesAgain(t *testing.T) {
	const ranges = 26_000
	c, ctx := start(t), t.Context()
	must(t)(c.Put(ctx, "/out", []byte("a"), client.PutOptions{}))
	info, err := c.Stat(ctx, "/out")
	ok(t, err)
	locked := write.Locks{Locked: true}
	w := c.Internal().Files.Open(write.Target{Path: "/out", Version: info.Version, Entry: info.Entry}, write.Options{
		Settle: true, Spool: t.TempDir(), Locks: func() write.Locks { return locked },
		Relock: func(context.Context, *api.Ref) (write.Locks, bool, error) { return locked, false, nil },
	})
	defer w.Close()
	must(t)(c.Remove(ctx, "/out", client.RemoveOptions{}))
	for i := range int64(ranges) {
		ok(t, w.WriteAt(ctx, []byte("a"), 2*i))
	}
	ok(t, second(w.Save(ctx, write.SaveOptions{})))
	ok(t, second(c.RestorePath(ctx, "/out", client.RestoreOptions{})))

	var saved write.Saved
	for i, o := range []write.SaveOptions{{}, finishing} {
		ok(t, w.WriteAt(ctx, []byte("a\x00"), int64(2*(ranges+i))))
		saved, err = w.Save(ctx, o)
		ok(t, err)
	}
	must(t)(c.RestoreTrash(ctx, saved.TrashID, "/own"))
	wantFile(t, c, "/own", bytes.Repeat([]byte("a\x00"), ranges+2))
}
