package clustertest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The file is too deep for a claim, so its live writer is counted as its dead one is.
func TestAFinishThatIsRepeatedDoesNotFinishForADeadWriter(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	put(t, c, path)
	dead, live := c.NewMark(), c.NewMark()
	must(t)(c.Begin().Mark(dead, path, false).Commit(ctx))
	dead.Abandon(ctx)
	must(t)(c.Begin().Mark(live, path, false).Commit(ctx))

	s.arm(false)
	wantCode(t, second(c.Begin().Finish(live, path, false).Commit(ctx)), client.ErrUnknown)
	wantUnfinished(t, c, path, true)
	must(t)(c.Begin().Finish(live, path, false).Commit(ctx))
	wantUnfinished(t, c, path, true)
}

// The client cannot find out what became of the mark, and must say why rather than wait for that.
func TestAMarkInDoubtHoldsUpNobodyWhoseTokenIsDenied(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), within(t, 30*time.Second)
	var s saboteur
	c := dialWith(t, cluster, s.use)
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	put(t, c, path)
	m := c.NewMark()
	w, err := c.OpenWriter(ctx, path, client.WriterOptions{})
	ok(t, err)
	defer w.Close()
	ok(t, second(w.WriteAt([]byte("x"), 0)))
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Mark(m, path, false).Commit(ctx)), client.ErrUnknown)

	wantCode(t, second(c.Begin().Finish(m, path, false).Commit(ctx)), client.ErrDenied)
	wantCode(t, second(w.Sync()), client.ErrDenied)
}

// The client cannot ask until the outcome has been forgotten. Only a file that has not changed can tell it then.
func TestAFinishWhoseOutcomeIsForgottenFinishesForNoOther(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	var checks []func()
	for name, story := range map[string]struct{ loseWrite, dead bool }{
		"/answer": {}, "/write": {loseWrite: true}, "/answer, dead": {dead: true}, "/write, dead": {loseWrite: true, dead: true},
	} {
		var s saboteur
		c := dialWith(t, cluster, s.use)
		path := strings.Repeat("/d", api.MaxClaimDepth) + name
		put(t, c, path)
		if story.dead {
			must(t)(c.Begin().Mark(c.NewMark(), path, false).Commit(ctx))
		}
		m := c.NewMark()
		must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
		s.arm(story.loseWrite)
		s.answerLater(client.ErrDenied)
		wantCode(t, second(c.Begin().Finish(m, path, false).Commit(ctx)), client.ErrUnknown)
		checks = append(checks, func() {
			s.answerLater(api.Code_OK)
			must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
			wantUnfinished(t, c, path, story.dead)
		})
	}
	outcomes.forget(t, cluster)
	for _, check := range checks {
		check()
	}
}

// Another appends during the outage. The history shows whether anything else has happened to the file.
func TestAFinishWhoseOutcomeIsForgottenIsRepeatedOnlyIfNoCountHasChanged(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	var checks []func()
	for story := range 4 {
		loseWrite, dead := story&1 != 0, story&2 != 0
		var s saboteur
		c := dialWith(t, cluster, s.use)
		path := fmt.Sprint(strings.Repeat("/d", api.MaxClaimDepth), "/", story)
		line := &api.Patch{Path: path, Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: []byte("line")}}}}
		put(t, c, path)
		if dead {
			must(t)(c.Begin().Mark(c.NewMark(), path, false).Commit(ctx))
		}
		m := c.NewMark()
		must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
		s.arm(loseWrite)
		s.answerLater(client.ErrDenied)
		wantCode(t, second(c.Begin().Patch(line).Finish(m, path, false).Commit(ctx)), client.ErrUnknown)
		must(t)(cluster.Client().Begin().Patch(line).Commit(ctx))
		checks = append(checks, func() {
			s.answerLater(api.Code_OK)
			must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
			wantUnfinished(t, c, path, dead)
		})
	}
	outcomes.forget(t, cluster)
	for _, check := range checks {
		check()
	}
}

func TestAFinishThatWasLostAndForgottenFinishesAFileThatHasChanged(t *testing.T) {
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	put(t, c, path)
	m := c.NewMark()
	must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
	s.arm(true)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, path, false).Commit(ctx)), client.ErrUnknown)
	must(t)(cluster.Client().Begin().Update(path, client.Metadata{Mode: new(uint32(0o600))}).Commit(ctx))
	outcomes.forget(t, cluster)
	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
	wantUnfinished(t, c, path, false)
}

// The finish names only its claim, so it is applied where the file has gone, and the history of the old path does not show it.
func TestAForgottenFinishThatFollowedAMoveFinishesForNoOther(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	var s saboteur
	root := cluster.Client()
	worker, err := admin.Of(root).CreateToken(ctx, "worker", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true}}})
	ok(t, err)
	c := dialWith(t, cluster, func(config *client.Config) {
		config.Token = worker.Bearer()
		s.use(config)
	})
	put(t, root, "/log")
	dead, m := root.NewMark(), c.NewMark()
	must(t)(root.Begin().Mark(dead, "/log", false).Commit(ctx))
	dead.Abandon(ctx)
	must(t)(c.Begin().Mark(m, "/log", false).Commit(ctx))
	must(t)(root.Move(ctx, "/log", "/moved", client.MoveOptions{}))
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	must(t)(admin.Of(root).DropLeases(ctx, &admin.LeaseFilter{Token: "worker"}))
	outcomes.forget(t, cluster)

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/moved", false).Commit(ctx))
	wantUnfinished(t, root, "/moved", true)
}

// As before, but another file has taken the name, as when a log is rotated. That this one has not changed says nothing of the finish.
func TestAForgottenFinishIsNotJudgedByAFileThatHasTakenItsName(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	var s saboteur
	root := cluster.Client()
	worker, err := admin.Of(root).CreateToken(ctx, "worker", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true}}})
	ok(t, err)
	c := dialWith(t, cluster, func(config *client.Config) {
		config.Token = worker.Bearer()
		s.use(config)
	})
	put(t, root, "/log")
	dead, m := root.NewMark(), c.NewMark()
	must(t)(root.Begin().Mark(dead, "/log", false).Commit(ctx))
	dead.Abandon(ctx)
	must(t)(c.Begin().Mark(m, "/log", false).Commit(ctx))
	must(t)(root.Move(ctx, "/log", "/moved", client.MoveOptions{}))
	put(t, root, "/log")
	put(t, c, "/other") // The finish is sent after the client has seen a later version.
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	outcomes.forget(t, cluster)
	must(t)(admin.Of(root).DropLeases(ctx, &admin.LeaseFilter{Token: "worker"}))

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/moved", false).Commit(ctx))
	wantUnfinished(t, root, "/moved", true)
}

// The file came to its path in the very version that marked it, as a new file usually does.
func TestAFinishThatWasLostAndForgottenFinishesAFileThatWasMadeWithItsMark(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	m := c.NewMark()
	must(t)(c.Begin().Put("/log", nil, client.PutOptions{}).Mark(m, "/log", false).Commit(ctx))
	s.arm(true)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	outcomes.forget(t, cluster)

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/log", false).Commit(ctx))
	wantUnfinished(t, c, "/log", false)
}

func TestAFinishThatWasLostFinishesAFileWhoseHistoryHasGoneToo(t *testing.T) {
	var outcomes memory
	cluster := servertest.Start(t, 1, servertest.WithKeys(t), servertest.RealTick, outcomes.use, func(_ int, cfg *server.NodeConfig) {
		cfg.History = 200 * time.Millisecond
	})
	var s saboteur
	root, c, ctx := cluster.Client(), dialWith(t, cluster, s.use), within(t, time.Minute)
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	put(t, c, path)
	m := c.NewMark()
	must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
	s.arm(true)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, path, false).Commit(ctx)), client.ErrUnknown)
	changed := must(t)(root.Begin().Update(path, client.Metadata{Mode: new(uint32(0o600))}).Commit(ctx))
	for !errors.Is(second(root.At(changed).Stat(ctx, "/")), client.ErrExpired) {
		outcomes.forget(t, cluster)
	}
	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
	wantUnfinished(t, c, path, false)
}

// The log has a dead writer and is rotated. The live one guards the new file, and its finish is applied unbeknown to it.
func TestAForgottenFinishIsNotJudgedByAnotherFileThatItGuards(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use), t.Context()
	var s saboteur
	root := cluster.Client()
	worker, err := admin.Of(root).CreateToken(ctx, "worker", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true}}})
	ok(t, err)
	c := dialWith(t, cluster, func(config *client.Config) {
		config.Token = worker.Bearer()
		s.use(config)
	})
	put(t, root, "/log")
	dead, m := root.NewMark(), c.NewMark()
	must(t)(root.Begin().Mark(dead, "/log", false).Commit(ctx))
	dead.Abandon(ctx)
	must(t)(c.Begin().Mark(m, "/log", false).Commit(ctx))
	must(t)(root.Move(ctx, "/log", "/moved", client.MoveOptions{}))
	seen := must(t)(c.Put(ctx, "/log", nil, client.PutOptions{}))
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().IfSame("/log", seen).Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	outcomes.forget(t, cluster)
	must(t)(admin.Of(root).DropLeases(ctx, &admin.LeaseFilter{Token: "worker"}))

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/moved", false).Commit(ctx))
	wantUnfinished(t, root, "/moved", true)
	wantUnfinished(t, root, "/log", false)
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

func TestAFinishWithTheLastBytesDoesNotMakeAMovedPartWhole(t *testing.T) {
	c, ctx := start(t), t.Context()
	for path, finish := range map[string]func(*client.Mark, *client.Writer, string) error{
		"/put": func(m *client.Mark, _ *client.Writer, path string) error {
			return second(m.Finish(ctx, c.Begin().Put(path, []byte("whole"), client.PutOptions{Replace: true})))
		},
		"/patch": func(m *client.Mark, _ *client.Writer, path string) error {
			return second(m.Finish(ctx, c.Begin().Patch(appendTo(path))))
		},
		"/save": func(m *client.Mark, w *client.Writer, path string) error {
			return second(w.SaveTo(c.Begin().Finish(m, path, false), path, client.SaveOptions{Replace: true}))
		},
	} {
		for _, moved := range []bool{false, true} {
			path := fmt.Sprint(path, moved)
			put(t, c, path)
			m, _, err := c.Mark(ctx, path, client.MarkOptions{})
			ok(t, err)
			w := openWriter(t, c, path)
			ok(t, second(w.Append([]byte("the rest"))))
			if moved {
				must(t)(c.Move(ctx, path, path+".1", client.MoveOptions{}))
			}
			err = finish(m, w, path)
			if !moved {
				ok(t, err)
				wantUnfinished(t, c, path, false)
			} else if info, _ := c.Stat(ctx, path+".1"); !info.GetUnfinished() {
				t.Errorf("%s.1 passes for whole, after %v", path, err)
			}
		}
	}
}
