package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The log has a dead writer and is rotated. The live one guards the new file, and its finish is applied unbeknown to it.
func TestAForgottenFinishIsNotJudgedByAnotherFileThatItGuards(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
	var s saboteur
	admin := cluster.Client()
	worker, err := admin.CreateToken(ctx, "worker", client.TokenOptions{Grants: []*client.Grant{{Path: "/", Read: true, Write: true}}})
	ok(t, err)
	c := dialWith(t, cluster, func(config *client.Config) {
		config.Token = worker.Bearer()
		s.use(config)
	})
	put(t, admin, "/log")
	dead, m := admin.NewMark(), c.NewMark()
	must(t)(admin.Begin().Mark(dead, "/log", false).Commit(ctx))
	dead.Abandon(ctx)
	must(t)(c.Begin().Mark(m, "/log", false).Commit(ctx))
	must(t)(admin.Move(ctx, "/log", "/moved", client.MoveOptions{}))
	seen := must(t)(c.Put(ctx, "/log", nil, client.PutOptions{}))
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().IfSame("/log", seen).Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	forgetOutcomes(t, cluster)
	must(t)(admin.DropLeases(ctx, &client.LeaseFilter{Token: "worker"}))

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/moved", false).Commit(ctx))
	wantUnfinished(t, admin, "/moved", true)
	wantUnfinished(t, admin, "/log", false)
}

func TestAGuardedSaveDoesNotFinishAFileThatLacksItsBytes(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/log")
	m, _, err := c.Mark(ctx, "/log", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("the rest"))))
	must(t)(c.Move(ctx, "/log", "/moved", client.MoveOptions{}))
	seen := must(t)(c.Put(ctx, "/log", nil, client.PutOptions{}))
	ok(t, second(w.SaveTo(c.Begin().IfSame("/log", seen).Finish(m, "/log", false), "/log", client.SaveOptions{})))
	wantUnfinished(t, c, "/moved", true)
	wantUnfinished(t, c, "/log", false)
}

func TestAFinishFollowsAGuardedFileThatItsTransactionTakesAway(t *testing.T) {
	c, ctx := start(t), t.Context()
	for _, dir := range []string{"/file", "/directory", "/removed"} {
		path, moved := dir+"/log", dir+" moved/log"
		put(t, c, path)
		m, seen, err := c.Mark(ctx, path, client.MarkOptions{})
		ok(t, err)
		tx := c.Begin().IfSame(path, seen).Finish(m, path, false)
		switch dir {
		case "/file":
			moved = path + " moved"
			tx.Move(path, moved, client.MoveOptions{}).Put(path, nil, client.PutOptions{})
		case "/directory":
			tx.Move(dir, dir+" moved", client.MoveOptions{})
		case "/removed":
			must(t)(tx.Remove(path, client.RemoveOptions{}).Commit(ctx))
			continue
		}
		must(t)(tx.Commit(ctx))
		wantUnfinished(t, c, moved, false)
	}
}

// As at a mount's close, all the bytes have been saved. Giving up a claim needs no right.
func TestAGuardedFinishFollowsItsFileToWhereItMayOnlyRead(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	admin := cluster.Client()
	put(t, admin, "/work/out")
	grants := []*client.Grant{{Path: "/", Read: true}, {Path: "/work", Read: true, Write: true}}
	worker, err := admin.CreateToken(ctx, "worker", client.TokenOptions{Grants: grants})
	ok(t, err)
	c := dialWith(t, cluster, func(config *client.Config) { config.Token = worker.Bearer() })
	m, _, err := c.Mark(ctx, "/work/out", client.MarkOptions{})
	ok(t, err)
	seen := must(t)(admin.Move(ctx, "/work/out", "/archived", client.MoveOptions{}))

	tx := c.Begin().IfSame("/archived", seen).Finish(m, "/archived", false)
	w := openWriter(t, c, "/archived")
	ok(t, second(w.Append([]byte("more"))))
	wantCode(t, second(w.SaveTo(tx, "/archived", client.SaveOptions{})), client.ErrDenied)
	wantUnfinished(t, admin, "/archived", true)
	must(t)(tx.Commit(ctx))
	wantUnfinished(t, admin, "/archived", false)
}
