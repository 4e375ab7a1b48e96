package clustertest

import (
	"context"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAMarkSaysThatAFileIsBeingWritten(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	c, other := cluster.Client(), cluster.Client()
	replace := client.PutOptions{Replace: true}
	expect := func(path string, live bool, dead uint64) {
		t.Helper()
		info, err := other.Stat(ctx, path)
		ok(t, err)
		if (info.Writer != nil) != live || info.DeadWriters != dead || info.Unfinished != (live || dead > 0) {
			t.Fatalf("%s is %v", path, info.Entry)
		}
	}

	m, _, err := c.Mark(ctx, "/f", client.MarkOptions{Before: c.Begin().Put("/f", nil, replace)})
	ok(t, err)
	wantCode(t, second(other.Put(ctx, "/f", nil, replace)), client.ErrBusy)
	must(t)(other.Move(ctx, "/f", "/g", client.MoveOptions{}))
	must(t)(c.Put(ctx, "/g", []byte("part"), replace))
	expect("/g", true, 0)
	must(t)(m.Finish(ctx, c.Begin().Put("/g", []byte("whole"), replace).Move("/g", "/f", client.MoveOptions{})))
	wantFile(t, other, "/f", []byte("whole"))

	for range 2 {
		must(t)(c.Begin().Mark(m, "/f", false).Commit(ctx))
	}
	m.Abandon(ctx)
	expect("/f", false, 1)
	must(t)(c.Begin().Finish(m, "/f", false).Commit(ctx))
	expect("/f", false, 1)
	must(t)(c.Begin().Mark(m, "/f", true).Commit(ctx))
	expect("/f", true, 0)
	must(t)(other.Put(ctx, "/f", nil, client.PutOptions{Replace: true, Force: true}))
	expect("/f", false, 0)

	// This is how a mark is abandoned that may never have been set.
	unset := &api.Patch{Path: "/f", Save: &api.Save{Writer: 1, Number: 2, IfNamed: true}}
	wantCode(t, second(c.Begin().Patch(unset).Commit(ctx)), client.ErrConflict)
	must(t)(other.Begin().Remove("/f", client.RemoveOptions{}).Commit(ctx))
	must(t)(m.Finish(ctx, c.Begin().Put("/done", nil, replace)))

	w := openWriter(t, c, "/done")
	ok(t, second(w.WriteAt([]byte("one"), 0)))
	ok(t, second(w.SaveTo(c.Begin().Mark(m, "/out", false), "/out", client.SaveOptions{Create: true})))
	expect("/out", true, 0)
	ok(t, second(w.WriteAt([]byte("two"), 3)))
	ok(t, second(w.SaveTo(c.Begin().Finish(m, "/out", false), "/out", client.SaveOptions{})))
	wantFile(t, other, "/out", []byte("onetwo"))
}

func TestATransactionWithTwoMarksIsRefused(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	must(t)(c.Put(ctx, "/b", nil, client.PutOptions{}))
	live, _, err := c.Mark(ctx, "/b", client.MarkOptions{})
	ok(t, err)
	m := c.NewMark()
	marking := func() *client.Tx {
		return c.Begin().Put("/a", []byte("part"), client.PutOptions{}).Mark(m, "/a", false)
	}
	_, _, asBefore := c.Mark(ctx, "/b", client.MarkOptions{Before: marking()})
	for _, err := range []error{
		asBefore,
		second(marking().Mark(c.NewMark(), "/b", false).Commit(ctx)),
		second(marking().Mark(m, "/b", false).Commit(ctx)),
		second(marking().Finish(live, "/b", false).Finish(live, "/b", false).Commit(ctx)),
		second(live.Finish(ctx, marking())),
		second(openWriter(t, c, "/b").SaveTo(marking().Finish(live, "/b", false), "/b", client.SaveOptions{})),
	} {
		wantCode(t, err, client.ErrInvalid)
	}
	wantCode(t, second(c.Stat(ctx, "/a")), client.ErrNotFound)
	must(t)(marking().Finish(m, "/a", false).Commit(ctx))
	wantFile(t, c, "/a", []byte("part"))
}

func TestATransactionKeepsNoneOfItsCallersMemory(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	buffer, mode := []byte("one"), uint32(0o600)
	metadata := client.Metadata{Mode: &mode, Attrs: map[string][]byte{"user.sample": buffer}}
	tx := c.Begin().Put("/f", buffer, client.PutOptions{Metadata: metadata})
	copy(buffer, "two")
	mode = 0o666
	must(t)(tx.Commit(ctx))
	data, info, err := c.ReadFile(ctx, "/f")
	ok(t, err)
	if string(data) != "one" || info.Mode != 0o600 || string(info.Attrs["user.sample"]) != "one" {
		t.Errorf("the file has %q, and is %v", data, info.Entry)
	}
}

func TestAnAbandonedMarkLeavesAnothersRewriteWhole(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	c, rerun := cluster.Client(), cluster.Client()
	put(t, c, "/out")
	m, _, err := c.Mark(ctx, "/out", client.MarkOptions{})
	ok(t, err)
	must(t)(rerun.Put(ctx, "/out", []byte("whole"), client.PutOptions{Replace: true, Force: true}))
	m.Abandon(ctx)
	wantFile(t, rerun, "/out", []byte("whole"))
}

func TestAMarksCallInDoubtCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	for dir, loseWrite := range map[string]bool{"/applied": false, "/lost": true} {
		var s saboteur
		c := dialWith(t, cluster, s.use)
		twice := func(t *testing.T, call func() error) {
			t.Helper()
			s.arm(loseWrite)
			wantCode(t, call(), client.ErrUnknown)
			s.rest()
			ok(t, call())
		}
		put(t, c, dir+"/old")
		t.Run("by the client"+dir, func(t *testing.T) {
			var m *client.Mark
			twice(t, func() (err error) {
				m, _, err = c.Mark(ctx, dir+"/old", client.MarkOptions{})
				return err
			})
			wantUnfinished(t, c, dir+"/old", true)
			must(t)(m.Finish(ctx, nil))
			wantUnfinished(t, c, dir+"/old", false)
		})
		t.Run("in transactions"+dir, func(t *testing.T) {
			m, tmp, out := c.NewMark(), dir+"/out.tmp", dir+"/out"
			twice(t, func() error {
				return second(c.Begin().Put(tmp, []byte("whole"), client.PutOptions{}).Mark(m, tmp, false).Commit(ctx))
			})
			wantUnfinished(t, c, tmp, true)
			twice(t, func() error { return second(m.Finish(ctx, c.Begin().Move(tmp, out, client.MoveOptions{}))) })
			wantFile(t, c, out, []byte("whole"))
		})
		t.Run("after the lease"+dir, func(t *testing.T) {
			m, path, conn := c.NewMark(), dir+"/late", c.Internal().Conn
			tx := c.Begin().Put(path, nil, client.PutOptions{}).Mark(m, path, false)
			s.arm(loseWrite)
			wantCode(t, second(tx.Commit(ctx)), client.ErrUnknown)
			s.rest()
			lease, err := conn.JoinLease(ctx)
			ok(t, err)
			defer conn.LeaveLease(lease)
			must(t)(c.Apply(ctx, &api.Op{Op: &api.Op_EndClaimLease{EndClaimLease: &api.EndClaimLease{Lease: lease.ID()}}}))
			ok(t, conn.AskAbout(ctx, lease))
			ended, cancel := context.WithCancel(ctx)
			cancel()
			wantCode(t, second(tx.Commit(ended)), client.ErrUnknown)
			must(t)(tx.Commit(ctx))
			info, err := c.Stat(ctx, path)
			ok(t, err)
			if !m.Lost() || info.Writer != nil || !info.Unfinished {
				t.Errorf("Lost is %v, and the file is %v", m.Lost(), info.Entry)
			}
			must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
			wantUnfinished(t, c, path, false)
		})
	}
}

func TestAMarkOutlastsItsClientsReplacingSave(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	put(t, c, "/out")
	m, _, err := c.Mark(ctx, "/out", client.MarkOptions{})
	ok(t, err)
	w, elsewhere := openWriter(t, c, "/out"), openWriter(t, c, "/out")
	ok(t, second(w.Append([]byte(", and more"))))
	must(t)(c.Move(ctx, "/out", "/moved", client.MoveOptions{}))
	ok(t, second(elsewhere.SaveTo(c.Begin(), "/part", client.SaveOptions{Replace: true})))
	ok(t, second(w.SaveTo(c.Begin(), "/moved", client.SaveOptions{Replace: true})))
	wantUnfinished(t, c, "/moved", true)
	must(t)(m.Finish(ctx, nil))
	wantFile(t, c, "/moved", []byte("/out, and more"))
	wantUnfinished(t, c, "/part", true)
}
