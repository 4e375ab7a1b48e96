package clustertest

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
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
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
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
	forgetOutcomes(t, cluster)
	for _, check := range checks {
		check()
	}
}

// Another appends during the outage. The history shows whether anything else has happened to the file.
func TestAFinishWhoseOutcomeIsForgottenIsRepeatedOnlyIfNoCountHasChanged(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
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
	forgetOutcomes(t, cluster)
	for _, check := range checks {
		check()
	}
}

func TestAFinishThatWasLostAndForgottenFinishesAFileThatHasChanged(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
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
	forgetOutcomes(t, cluster)
	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
	wantUnfinished(t, c, path, false)
}

// During the outage another writer marks the file, and finishes or dies, and the file is moved. The events do not say who did what.
func TestAForgottenFinishIsFoundInTheHistory(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
	admin := cluster.Client()
	worker, err := admin.CreateToken(ctx, "worker", client.TokenOptions{Grants: []*client.Grant{{Path: "/", Read: true, Write: true}}})
	ok(t, err)
	var checks []func(*testing.T)
	for story := range 8 {
		loseWrite, dead, resave := story&1 != 0, story&2 != 0, story&4 != 0
		var s saboteur
		c := dialWith(t, cluster, func(config *client.Config) {
			config.Token = worker.Bearer()
			s.use(config)
		})
		path := fmt.Sprint(strings.Repeat("/d", api.MaxClaimDepth), "/", story)
		moved := path + " moved"
		put(t, admin, path)
		w, m := openWriter(t, c, path), c.NewMark()
		ok(t, second(w.WriteAt([]byte("x"), 0)))
		must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
		s.arm(loseWrite)
		s.answerLater(client.ErrDenied)
		wantCode(t, second(c.Begin().Finish(m, path, false).Commit(ctx)), client.ErrUnknown)

		other := admin.NewMark()
		must(t)(admin.Begin().Mark(other, path, false).Commit(ctx))
		if !dead {
			must(t)(admin.Begin().Finish(other, path, false).Commit(ctx))
		}
		if !resave {
			must(t)(admin.Move(ctx, path, moved, client.MoveOptions{}))
			path = moved
		}
		checks = append(checks, func(t *testing.T) {
			if resave {
				w.NoteProgress(false, m)
				kept, err := w.Keep(t.TempDir(), path, client.Metadata{})
				ok(t, errors.Join(err, w.Close()))
				ok(t, second(admin.Resave(ctx, kept, "")))
			} else {
				s.answerLater(api.Code_OK)
				must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
			}
			wantUnfinished(t, admin, path, dead)
		})
	}
	forgetOutcomes(t, cluster)
	for story, check := range checks {
		t.Run(fmt.Sprint(story), check)
	}
}

// The finish names only its claim, so it is applied where the file has gone, and the history of the old path does not show it.
func TestAForgottenFinishThatFollowedAMoveFinishesForNoOther(t *testing.T) {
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
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	must(t)(admin.DropLeases(ctx, &client.LeaseFilter{Token: "worker"}))
	forgetOutcomes(t, cluster)

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/moved", false).Commit(ctx))
	wantUnfinished(t, admin, "/moved", true)
}

// As before, but another file has taken the name, as when a log is rotated. That this one has not changed says nothing of the finish.
func TestAForgottenFinishIsNotJudgedByAFileThatHasTakenItsName(t *testing.T) {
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
	put(t, admin, "/log")
	put(t, c, "/other") // The finish is sent after the client has seen a later version.
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	forgetOutcomes(t, cluster)
	must(t)(admin.DropLeases(ctx, &client.LeaseFilter{Token: "worker"}))

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/moved", false).Commit(ctx))
	wantUnfinished(t, admin, "/moved", true)
}

// The file came to its path in the very version that marked it, as a new file usually does.
func TestAFinishThatWasLostAndForgottenFinishesAFileThatWasMadeWithItsMark(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	m := c.NewMark()
	must(t)(c.Begin().Put("/log", nil, client.PutOptions{}).Mark(m, "/log", false).Commit(ctx))
	s.arm(true)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, "/log", false).Commit(ctx)), client.ErrUnknown)
	forgetOutcomes(t, cluster)

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, "/log", false).Commit(ctx))
	wantUnfinished(t, c, "/log", false)
}

func TestAFinishThatWasLostFinishesAFileWhoseHistoryHasGoneToo(t *testing.T) {
	known.Bug(t)
	cluster := servertest.Start(t, 1, servertest.WithKeys(t), servertest.RealTick, shortMemory, func(_ int, cfg *server.NodeConfig) {
		cfg.History = 200 * time.Millisecond
	})
	var s saboteur
	admin, c, ctx := cluster.Client(), dialWith(t, cluster, s.use), within(t, time.Minute)
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	put(t, c, path)
	m := c.NewMark()
	must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
	s.arm(true)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, path, false).Commit(ctx)), client.ErrUnknown)
	changed := must(t)(admin.Begin().Update(path, client.Metadata{Mode: new(uint32(0o600))}).Commit(ctx))
	for !errors.Is(second(admin.At(changed).Stat(ctx, "/")), client.ErrExpired) {
		forgetOutcomes(t, cluster)
	}
	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
	wantUnfinished(t, c, path, false)
}

// The file is kept before its client can ask about a change of the mark. That client then goes on, so the servers drop the outcome.
func TestAResaveKnowsWhatBecameOfAMarkThatWasInDoubt(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	other := cluster.Client()
	for story := range 8 {
		finish, loseWrite, dead := story&1 != 0, story&2 != 0, story&4 != 0
		t.Run(fmt.Sprintf("finish %v, lose write %v, dead %v", finish, loseWrite, dead), func(t *testing.T) {
			var s saboteur
			c := dialWith(t, cluster, s.use)
			path := fmt.Sprint(strings.Repeat("/d", api.MaxClaimDepth), "/", story)
			put(t, c, path)
			if dead {
				must(t)(c.Begin().Mark(c.NewMark(), path, false).Commit(ctx))
			}
			w, m := openWriter(t, c, path), c.NewMark()
			ok(t, second(w.WriteAt([]byte("x"), 0)))
			change := c.Begin().Mark(m, path, false)
			if finish {
				must(t)(change.Commit(ctx))
				change = c.Begin().Finish(m, path, false)
			}
			s.arm(loseWrite)
			s.answerLater(client.ErrUnavailable)
			wantCode(t, second(change.Commit(ctx)), client.ErrUnknown)
			w.NoteProgress(false, m)
			kept, err := w.Keep(t.TempDir(), path, client.Metadata{})
			ok(t, errors.Join(err, w.Close()))

			s.answerLater(api.Code_OK)
			ok(t, second(openWriter(t, c, path+" other").Sync()))
			if report, err := client.FailedSaves(filepath.Dir(kept)); err != nil || report.GetExamples()[0].GetPath() == "" {
				t.Error("the record is reported as", report, err)
			}
			must(t)(other.Begin().Update(path, client.Metadata{Mode: new(uint32(0o600))}).Commit(ctx))
			ok(t, second(other.Resave(ctx, kept, "")))
			wantUnfinished(t, c, path, dead)
		})
	}
}
