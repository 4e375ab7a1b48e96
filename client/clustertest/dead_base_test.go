package clustertest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Each way makes a new file of an edit and the file that it lies over. That is whole just if its writer had not died.
func TestAFileThatIsMadeFromAnEditOfAPartIsNotWhole(t *testing.T) {
	c, ctx := start(t), t.Context()
	edit := func(h *write.Handle) *write.Handle {
		ok(t, h.WriteAt(ctx, []byte("edit"), 0))
		return h
	}
	resave := func(h *write.Handle, to string) {
		kept, err := h.Keep(t.TempDir(), finishing)
		h.Close()
		ok(t, errors.Join(err, second(c.Resave(ctx, kept, to))))
	}
	for name, save := range map[string]func(from, to string){
		"replace": func(from, to string) {
			w := openWriter(t, c, from)
			ok(t, second(w.WriteAt([]byte("edit"), 0)))
			ok(t, second(w.SaveTo(c.Begin(), to, client.SaveOptions{Replace: true})))
		},
		"replace beside a live writer": func(from, to string) {
			if info, _ := c.Stat(ctx, from); info.GetUnfinished() {
				servertest.LiveWriter(t, c, from) // It must not hide the dead one.
			}
			whole := &write.Destination{Path: to, Whole: true}
			ok(t, second(edit(servertest.LiveWriter(t, c, from)).SaveTo(ctx, whole, finishing)))
		},
		"displaced": func(from, to string) {
			h := edit(servertest.LiveWriter(t, c, from))
			must(t)(c.Put(ctx, from, []byte("another's"), client.PutOptions{Replace: true, Force: true}))
			saved, err := h.Save(ctx, finishing)
			ok(t, err)
			must(t)(c.RestoreTrash(ctx, saved.TrashID, to))
		},
		"trash": func(from, to string) {
			h := edit(servertest.LiveWriter(t, c, from))
			must(t)(c.Remove(ctx, from, client.RemoveOptions{Force: true}))
			saved, err := h.Save(ctx, finishing)
			ok(t, err)
			must(t)(c.RestoreTrash(ctx, saved.TrashID, to))
		},
		"resave after an open": func(from, to string) { resave(edit(servertest.LiveWriter(t, c, from)), to) },
		"resave after a save": func(from, to string) {
			h := edit(servertest.OpenFile(t, c, from))
			ok(t, second(h.Save(ctx, write.SaveOptions{})))
			resave(h, to)
		},
	} {
		for _, dead := range []bool{true, false} {
			from := fmt.Sprint("/", name, " ", dead)
			put(t, c, from)
			if dead {
				servertest.DeadWriter(t, c, from)
			}
			save(from, from+" copy")
			wantUnfinished(t, c, from+" copy", dead)
		}
	}
}

// In these two cases the handle builds the item itself. Its own name in the file's entry does not count.
func TestAnItemThatIsBuiltOverALiveWritersPartIsNotWhole(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	root := cluster.Client()
	for name, displace := range map[string]func(*write.Handle, *saboteur, string){
		"overtaken": func(h *write.Handle, s *saboteur, path string) {
			s.arm(false)
			wantCode(t, second(h.Save(ctx, write.SaveOptions{})), client.ErrUnknown)
			must(t)(root.Put(ctx, path, []byte("other"), client.PutOptions{Replace: true, Force: true}))
		},
		"many edits": func(h *write.Handle, _ *saboteur, path string) {
			must(t)(root.Remove(ctx, path, client.RemoveOptions{Force: true}))
			ok(t, second(h.Save(ctx, write.SaveOptions{})))
			for i := range int64(25_000) {
				ok(t, h.WriteAt(ctx, []byte("x"), 10+2*i))
			}
		},
	} {
		for _, part := range []string{"none", "another's", "copied in"} {
			path, s := "/"+name+", "+part, new(saboteur)
			put(t, root, path)
			if part == "another's" {
				servertest.LiveWriter(t, root, path)
			}
			h := servertest.LiveWriter(t, dialWith(t, cluster, s.use), path)
			ok(t, h.WriteAt(ctx, []byte("edit"), 0))
			displace(h, s, path)
			saved, err := h.Save(ctx, write.SaveOptions{Stage: api.Save_FINISHED, Partial: part == "copied in"})
			ok(t, err)
			must(t)(root.RestoreTrash(ctx, saved.TrashID, path+" item"))
			info, err := root.Stat(ctx, path+" item")
			if err != nil || info.GetUnfinished() != (part != "none") {
				t.Errorf("%s: unfinished is %v: %v", path, info.GetUnfinished(), err)
			}
		}
	}
}
