package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/coppicefs/coppice/api"
)

// errUnanswered ends a round of probes early, since the state of its directory is no longer known.
var errUnanswered = errors.New("a probe got no answer")

// Probe makes writes that a correct server must refuse, and counts any other answer as wrong.
// Workers never reuse a name or close a cycle, so without probes a server could skip those checks
// and only look faster. Probes are part of no figure. An error means that they could not be finished.
func (w *Workload) Probe(ctx context.Context, c Client) error {
	for range attempts {
		dir := fmt.Sprintf("%s/%d", w.probeRoot(), w.probeRounds.Add(1))
		err := session{client: c, checker: &w.checker}.probe(ctx, dir)
		if err == nil {
			return nil
		}
	}
	return errUnanswered
}

func (w *Workload) probeRoot() string { return w.share.own(w.root + "/probes") }

// probePart lets the audit accept whatever the probes have left behind.
func (w *Workload) probePart() part {
	return part{at: []string{w.probeRoot(), ""}, check: func(ctx context.Context, a *audit, path string) (totals, answer) {
		return a.walk(ctx, path, "", func(*api.Entry, int) {})
	}}
}

// probe makes one round of probes in a new directory. It stops at the first wrong answer.
func (s session) probe(ctx context.Context, dir string) error {
	file := body{kind: inline}
	setup := s.write(ctx, dir,
		mkdirAll(dir+"/outer/inner"), mkdirAll(dir+"/left"), mkdirAll(dir+"/right"), file.put(dir+"/taken"), file.put(dir+"/other"))
	if setup.failed() {
		return errUnanswered
	}
	s.expect(setup, api.Code_OK)

	for _, p := range []struct {
		what string
		op   *api.Op
		want api.Code
	}{
		{"a create of a name that is taken", file.put(dir + "/taken"), api.Code_EXISTS},
		{"a mkdir of a name that is taken", &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: dir + "/outer"}}}, api.Code_EXISTS},
		{"a move to a name that is taken", move(dir+"/other", dir+"/taken"), api.Code_EXISTS},
		{"a copy to a name that is taken", &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: dir + "/other", To: dir + "/taken"}}}, api.Code_EXISTS},
		{"a create in a missing directory", file.put(dir + "/missing/file"), api.Code_NOT_FOUND},
		{"a move of a directory into itself", move(dir+"/outer", dir+"/outer/inner/outer"), api.Code_CYCLE},
	} {
		a := s.write(ctx, dir, p.op)
		if a.failed() {
			return errUnanswered
		}
		if a.code != p.want {
			s.wrong(dir, "%s got %v, want %q", p.what, a, p.want.Error())
			return nil
		}
	}

	err := s.race(ctx, dir, "two creates of one name", file.put(dir+"/raced"), file.put(dir+"/raced"))
	if err != nil {
		return err
	}
	return s.race(ctx, dir, "two moves that would close a cycle",
		move(dir+"/left", dir+"/right/left"), move(dir+"/right", dir+"/left/right"))
}

// race sends two writes at once, so that they are likely to share a commit. Exactly one must succeed.
func (s session) race(ctx context.Context, dir, what string, one, other *api.Op) error {
	var first, second answer
	var both sync.WaitGroup
	both.Go(func() { first = s.write(ctx, dir, one) })
	both.Go(func() { second = s.write(ctx, dir, other) })
	both.Wait()
	if first.failed() || second.failed() {
		return errUnanswered
	}
	if first.ok() == second.ok() {
		s.wrong(dir, "of %s, exactly one must succeed; they got %v and %v", what, first, second)
	}
	return nil
}
