//go:build linux

package workspace

// These tests are about work that was kept.

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
)

// unpublished returns the work of a script that has succeeded, as it is kept after a conflict.
func (r *rig) unpublished(script string) string {
	r.Helper()
	r.start("set -e; "+script+"; exit 42", job{}).exits(42)
	w := &work{dir: r.kept(Failed)}
	var err error
	w.record, err = readRecord(w.dir)
	w.State, w.Cut = Ready, false
	r.ok(errors.Join(err, w.save()))
	return w.dir
}

func (r *rig) refuses(work string, again Again, code api.Code) {
	r.Helper()
	if _, err := r.publish(work, again); !errors.Is(err, code) {
		r.Fatalf("publishing gave %v, want %v", err, code)
	}
}

func TestForce(t *testing.T) {
	t.Parallel()
	remake := func(r *rig) { r.removeAll("/run"); r.put("/run/d/f", "B") }
	rewrite := func(r *rig) { r.put("/run/d/f", "B") }
	for name, c := range map[string]struct {
		script       string
		rival        func(*rig)
		want, allows string
	}{
		"mv, remade":       {"mv d/f a", remake, "a=A", ""},
		"mv, rewritten":    {"mv d/f a", rewrite, "a=A d/e/g=G", ""},
		"mv, removed":      {"mv d/f a", func(r *rig) { r.removeAll("/run/d") }, "a=A", ""},
		"chmod, rewritten": {"chmod 600 d/f", rewrite, "d/e/g=G d/f=A", "/run/d/f=600"},
		"ln, remade":       {"ln d/f a", remake, "a=A d/f=A", ""},
		"mv of a directory, remade": {
			"mv d new; echo 1 >new/h; mv new/f a", remake, "a=A new/e/g=G new/h=1", "",
		},
		"made private": {
			"echo 1 >d/h; echo 2 >d/f",
			func(r *rig) {
				r.give("/run", 0o700, 7, 8)
				r.give("/run/d", 0o750, 7, 8)
				r.give("/run/d/f", 0o600, 7, 8)
			},
			"d/e/g=G d/f=2 d/h=1", "/run=700:7:8 /run/d=750:7:8 /run/d/f=600:7:8",
		},
		"remade private": {
			"echo 2 >d/f",
			func(r *rig) { remake(r); r.give("/run", 0o700, 7, 8); r.give("/run/d/f", 0o600, 7, 8) },
			"d/f=2", "/run=700:7:8 /run/d/f=600",
		},
		"chmod u+x, made private": {
			"chmod u+x d/f", func(r *rig) { r.give("/run/d/f", 0o600, 0, 0) }, "d/e/g=G d/f=A", "/run/d/f=700",
		},
		"two modes": {"chmod 710 d", func(r *rig) { r.give("/run/d", 0o777, 7, 0) }, "d/e/g=G d/f=A", "/run/d=710:7:0"},
		"two directories of one name": {
			"mkdir -m 700 out; echo 1 >out/secret", func(r *rig) { r.put("/run/out/other", "2") },
			"d/e/g=G d/f=A out/other=2 out/secret=1", "/run/out=755 /run/out/secret=600",
		},
	} {
		for way, maxOps := range ways {
			t.Run(name+"/"+way, func(t *testing.T) {
				r := newRig(t)
				r.maxOps = maxOps
				r.put("/run/d/f", "A")
				r.put("/run/d/e/g", "G")
				work := r.unpublished(bulk + c.script)
				c.rival(r)
				_, err := r.publish(work, Again{Force: true, Path: "/run"})
				r.ok(err)
				r.has("/run", c.want)
				r.allows(c.allows)
				r.isTidy()
			})
		}
	}
}

func TestForceAfterTheTasksVersionHasExpired(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ baseline, rewritten bool }{
		"kept": {true, false}, "killed": {false, false}, "kept, input lost": {true, true}, "killed, input lost": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
			r.put("/run/d/f", "A")
			work := r.unpublished("mv d/f a; echo 1 >d/h")
			if !c.baseline {
				os.Remove(filepath.Join(work, baselineName))
			}
			r.give("/run/d", 0o700, 7, 8)
			if c.rewritten {
				r.put("/run/d/f", "B")
			}
			r.expireHistory()
			if c.rewritten {
				r.refuses(work, Again{Force: true}, api.Code_NOT_FOUND)
				r.has("/run", "d/f=B")
				return
			}
			_, err := r.publish(work, Again{Force: true})
			r.ok(err)
			r.has("/run", "a=A d/h=1")
			r.allows("/run/d=700:7:8")
		})
	}
}

func TestForceKeepsPrivateWhatAUsersTaskHasMoved(t *testing.T) {
	r := newRig(t)
	r.put("/run/f", "1")
	r.put("/run/d/g", "2")
	r.start("mv f f2; mv d d2; exit 42", job{Unprivileged: true}).exits(42)
	r.give("/run/f", 0o600, 7, 8)
	r.give("/run/d", 0o700, 7, 8)
	_, err := r.publish(r.kept(Failed), Again{Force: true})
	r.ok(err)
	r.allows("/run/f2=600 /run/d2=700")
}

func TestForceOpensNothingThatAnotherHasMadePrivate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ script, rival, want string }{
		"its directory is moved":   {"mv d e", "chmod 600 d/s/f", "/run/e/s/f=600 /run/e/g=644"},
		"moved and edited":         {"mv d/g h; echo 1 >>h", "chmod 600 d/g", "/run/h=600"},
		"edited and moved":         {"echo 1 >>d/g; mv d/g h; echo 1 >new", "chmod 600 d/g", "/run/h=600 /run/new=644"},
		"another moves it":         {"echo 1 >>d/g", "chmod 600 d/g; mv d/g private", "/run/d/g=600"},
		"another replaces it":      {"mv d/g h", "sed -i s/1/2/ d/g; chmod 600 d/g", "/run/h=600"},
		"both move its directory":  {"mv d e", "chmod 600 d/g d/s/f; mv d x", "/run/e/g=600 /run/e/s/f=600 /run/e/s=755"},
		"edited and carried":       {"sed -i s/1/2/ d/g; mv d e", "chmod 600 d/g", "/run/e/g=600"},
		"another removes it":       {"echo 1 >>d/g", "chmod 600 d/g\nrm d/g", "/run/d/g=600"},
		"another hides it":         {"echo 1 >>d/g", "mkdir -m 700 p; mv d/g p", "/run/d/g=600"},
		"another only moves it":    {"echo 1 >>d/g", "mkdir p; mv d/g p", "/run/d/g=644"},
		"moved and replaced":       {"echo 1 >>d/g", "mv d p; rm p/g\numask 077; echo 2 >p/g", "/run/d/g=600"},
		"another moves a shut one": {"echo 1 >>d/g", "chmod 700 d; mv d x", "/run/d=700"},
	} {
		for who, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
			t.Run(name+"/"+who, func(t *testing.T) {
				r := newRig(t)
				r.put("/run/d/s/f", "1")
				r.put("/run/d/g", "1")
				r.start(c.script+"; exit 42", j).exits(42)
				work := r.kept(Failed)
				for script := range strings.Lines(c.rival) {
					r.start(script, job{}).exits(0)
				}
				_, err := r.publish(work, Again{Force: true})
				r.ok(err)
				r.allows(c.want)
			})
		}
	}
}

func TestARefusedForceChangesNothing(t *testing.T) {
	r := newRig(t)
	work := r.unpublished("echo task >f; echo 1 >g")
	r.put("/run/f", "rival")
	r.put("/other/f", "rival")
	r.committed(r.client.Begin().SetQuota("/other", client.Quota{Entries: 1}).Commit(t.Context()))
	r.refuses(work, Again{Force: true, Path: "/other"}, api.Code_OVER_QUOTA)
	r.committed(r.client.Begin().SetQuota("/other", client.Quota{}).Commit(t.Context()))
	r.refuses(work, Again{}, api.Code_CONFLICT)
	r.removeAll("/run/f")
	_, err := r.publish(work, Again{})
	r.ok(err)
	r.has("/", "other/f=rival run/f=task run/g=1")
}

// The process dies between its commit and the answer, and then the directory loses its id.
func TestWorkWhoseMarkIsForgottenIsNotPublishedTwice(t *testing.T) {
	r := newRig(t)
	work := r.unpublished("echo 1 >f")
	var task *task
	r.await("the work is free", func() bool {
		task, _ = openTask(Config{Client: r.cluster.Client()}, work)
		return task != nil
	})
	r.committed(task.publish(t.Context()))
	task.close()
	r.removeAll("/run/f")
	for _, step := range []api.Task_Step{api.Task_BEGIN, api.Task_ABANDON} {
		var ops []*api.Op
		for i := range uint64(api.MaxWriters) {
			ops = append(ops, &api.Op{Op: &api.Op_Task{Task: &api.Task{Path: "/run", Name: i + 1, Step: step}}})
		}
		for some := range slices.Chunk(ops, 64) {
			_, err := r.client.Internal().Conn.Apply(t.Context(), some...)
			r.ok(err)
		}
	}
	r.refuses(work, Again{}, api.Code_UNKNOWN)
	r.refuses(work, Again{}, api.Code_UNKNOWN)
	r.has("/run", "")
	_, err := r.publish(work, Again{Force: true})
	r.ok(err)
	r.has("/run", "f=1")
}

func TestWorkThatHasLandedIsNeverToldThatItHasNot(t *testing.T) {
	r := newRig(t)
	r.put("/run/current", "old")
	work := r.unpublished("mv current previous; echo new >current")
	var task *task
	r.await("the work is free", func() bool {
		task, _ = openTask(Config{Client: r.cluster.Client()}, work)
		return task != nil
	})
	r.committed(task.publish(t.Context()))
	task.close()
	r.start(bulk+"echo 1 >f", job{MaxOps: ways["swapped"]}).exits(0)
	r.committed(r.client.Copy(t.Context(), "/run", "/clone", client.CopyOptions{}))
	r.removeAll("/run")

	r.move("/clone", "/moved")
	r.refuses(work, Again{}, api.Code_UNKNOWN)
	r.move("/moved", "/run")
	if result, err := r.publish(work, Again{}); err != nil || result.Version != 0 {
		t.Fatal("publishing again gave", result, err)
	}
	r.has("/run", "current=new f=1 previous=old")
}
