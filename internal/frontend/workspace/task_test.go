//go:build linux

package workspace

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mount"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// ways has limits under which the tasks of these tests are published directly, staged, and swapped.
var ways = map[string]int{"direct": 0, "staged": 20, "swapped": 2}

// bulk is a command that makes too many operations for 20, and no file.
const bulk = "mkdir bulk; (cd bulk; mkdir $(seq 30)); "

func TestRebase(t *testing.T) {
	t.Parallel()
	put := func(path string) func(*rig) { return func(r *rig) { r.put(path, "rival") } }
	for name, c := range map[string]struct {
		script   string
		rival    func(*rig)
		conflict string
		want     string
	}{
		"beside":    {"echo 2 >d/g", put("/run/d/h"), "", "run/d/f=1 run/d/g=2 run/d/h=rival"},
		"mkdir -p":  {"mkdir -p e/e; echo 2 >e/e/g", put("/run/e/e/h"), "", "run/d/f=1 run/e/e/g=2 run/e/e/h=rival"},
		"mv":        {"mv d e", put("/run/d/h"), "", "run/e/f=1 run/e/h=rival"},
		"rm d/*":    {"rm d/*", put("/run/d/h"), "", "run/d/h=rival"},
		"moved":     {"rm -r d; echo 2 >g", func(r *rig) { r.move("/run", "/moved") }, "", "moved/g=2"},
		"rm -r":     {"rm -r d; echo 2 >g", put("/run/d/h"), "/run/d has been changed", "run/d/f=1 run/d/h=rival"},
		"mv, rm -r": {"mv d/f g; rm -r d", put("/run/d/h"), "/run/d has been changed", "run/d/f=1 run/d/h=rival"},
		"remade":    {"rm -r d; mkdir d", put("/run/d/h"), "/run/d has been changed", "run/d/f=1 run/d/h=rival"},
		"one name":  {"echo 2 >g", put("/run/g"), "/run/g has been made", "run/d/f=1 run/g=rival"},
		"one file":  {"echo 2 >>d/f", put("/run/d/f"), "/run/d/f has been changed", "run/d/f=rival"},
	} {
		for way, maxOps := range ways {
			t.Run(name+"/"+way, func(t *testing.T) {
				r := newRig(t)
				r.put("/run/d/f", "1")
				task := r.start(bulk+c.script, job{MaxOps: maxOps, PauseCommit: true}).paused()
				c.rival(r)
				if c.conflict == "" {
					task.exits(0)
				} else {
					task.exits(5, c.conflict, r.spool)
				}
				r.has("/", c.want)
				r.isTidy()
			})
		}
	}
}

func TestAFileThatWasOnlyOpenedForWritingIsNoChange(t *testing.T) {
	t.Parallel()
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("/run/d/db", "old")
			r.put("/run/edited", "old")
			task := r.start("cat <>d/db >out; cp -p edited was; printf new 1<>edited; touch -r was edited; rm was; "+pause, j).paused()
			r.put("/run/d/db", "rival")
			r.move("/run/d", "/run/e")
			task.exits(0)
			r.has("/run", "e/db=rival edited=new out=old")
		})
	}
}

func TestKeptWorkShowsNoInputAsZeros(t *testing.T) {
	t.Parallel()
	for _, state := range []State{Failed, Killed} {
		t.Run(string(state), func(t *testing.T) {
			r := newRig(t)
			r.put("/run/reads", "1")
			task := r.start("mkdir out; mv reads out; touch -d @5 out; "+pause+"; exit 3", job{}).paused()
			if state == Killed {
				task.kill()
			} else {
				task.exits(3)
			}
			work := r.kept(state)
			if data, err := os.ReadFile(work + "/files/out/reads"); err == nil && string(data) != "1" {
				t.Errorf("it has %q", data)
			}
			_, err := r.publish(work, Again{})
			r.ok(err)
			r.has("/run", "out/reads=1")
			if dir, err := r.client.Stat(t.Context(), "/run/out"); err != nil || dir.GetMtimeNs() != 5e9 {
				t.Error("the directory has lost its time:", dir, err)
			}
		})
	}
}

func TestATaskSeesOneVersionAtTheMountsPaths(t *testing.T) {
	t.Parallel()
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("/lab/input", "old")
			r.put("/lab/run/f", "1")
			dir := r.mount("/lab")
			j.Path = "/lab/run"
			task := r.start(pause+"; cat "+dir+"/input >"+dir+"/run/copy; pwd -P >where; ! touch ../other", j).paused()
			r.put("/lab/input", "new")
			task.exits(0, "Read-only")
			r.has("/lab", "input=new run/copy=old run/f=1 run/where="+dir+"/run")
		})
	}
}

func TestWhatATaskHasMadeCanBeRemovedUnread(t *testing.T) {
	for way, maxOps := range ways {
		t.Run(way, func(t *testing.T) {
			r := newRig(t)
			mounted := r.mount("/") + "/run"
			r.shell(mounted, "mkdir old\n")
			r.start(bulk+"mkdir new; for f in out old/out new/out; do echo 1 >$f; done", job{MaxOps: maxOps}).exits(0)
			r.shell(mounted, "rm out old/out new/out && rmdir new || exit\n")
		})
	}
}

func TestATaskInTheRoot(t *testing.T) {
	r := newRig(t)
	for _, maxOps := range ways {
		r.start("rm -rf bulk; "+bulk+"printf x >>f", job{MaxOps: maxOps, Command: Command{Path: "/"}}).exits(0)
	}
	r.has("/", "f=xxx")
}

// idle runs the first part of a script in a local directory, and returns a function that runs the rest.
func (r *rig) idle(dir, first, rest string) (resume func()) {
	program := exec.CommandContext(r.Context(), "sh", "-ec", `cd "$0"; `+first+"; echo; read _; "+rest, dir)
	in, _ := program.StdinPipe()
	out, _ := program.StdoutPipe()
	r.ok(program.Start())
	out.Read(make([]byte, 1))
	return func() {
		in.Write([]byte("\n"))
		r.ok(program.Wait())
	}
}

func TestAnOpenFileThatIsRemovedAfterALargeTaskKeepsOthersBytes(t *testing.T) {
	r := newRig(t)
	r.put("/run/f", "1")
	resume := r.idle(r.mount("/run"), "exec 3<>f", "printf 2 >&3")
	r.start(bulk+"true", job{MaxOps: ways["swapped"]}).exits(0)
	r.shell(r.mount("/run"), "printf 3 >>f; ")
	r.isTidy()
	r.removeAll("/run/f")
	resume()
	r.await("the trash has both writers' bytes", func() bool {
		r.client.RemoveAll(t.Context(), "/back", client.Guarded{Force: true})
		var last string
		for item, err := range r.client.Trash(t.Context()) {
			if err == nil && item.Path == "/run/f" {
				last = item.Id
			}
		}
		r.client.RestoreTrash(t.Context(), last, "/back")
		data, _, _ := r.client.WithUnfinished().ReadFile(t.Context(), "/back")
		return string(data) == "23"
	})
}

func TestALargeTaskLeavesWhatItHasNotTouched(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"/run", "/"} {
		t.Run(dir, func(t *testing.T) {
			r := newRig(t)
			r.put("/run/d/f", "1")
			r.put("/run/old", "1")
			r.move("/run/old", "/run/moved")
			mounted := r.mount("/")
			resume := r.idle(mounted+"/run", "exec 3<>d/f 4<>moved", "echo 2 >&3; echo 2 >&4; echo 2 >new")
			for range 2 {
				r.start("rm -rf bulk; "+bulk+"true", job{MaxOps: ways["swapped"], Command: Command{Path: dir}}).exits(0)
			}
			resume()
			r.isTidy()
			r.has("/run", "d/f=2 moved=2 new=2")
			for item, err := range r.client.Trash(t.Context()) {
				r.ok(err)
				if strings.HasSuffix(item.Path, "/draft") {
					t.Error("the trash has", item.Path)
				}
			}
		})
	}
}

func TestWhatALargeTaskRemovesIsRestoredByItsPath(t *testing.T) {
	r := newRig(t)
	for _, path := range []string{"/run/f", "/run/d/f", "/run/d/kept", "/run/m/f"} {
		r.put(path, "1")
	}
	r.start("mv d/kept .; mv m n; rm -r f d n/f; touch -d @5 n; seq 40 | xargs mkdir", job{MaxOps: 30}).exits(0)
	if dir, err := r.client.Stat(t.Context(), "/run/n"); err != nil || dir.GetMtimeNs() != 5e9 {
		t.Error("the directory has lost its time:", dir, err)
	}
	r.has("/run", "kept=1")
	for _, path := range []string{"/run/f", "/run/d", "/run/n/f"} {
		_, err := r.client.RestorePath(t.Context(), path, client.RestoreOptions{})
		r.ok(err)
	}
	r.has("/run", "d/f=1 f=1 kept=1 n/f=1")
}

func TestMoreRemovalsThanOneWriteTakesAreRestoredByTheirPaths(t *testing.T) {
	r := newRig(t)
	for _, path := range []string{"/run/f", "/run/d/f", "/run/e/f", "/run/kept"} {
		r.put(path, "1")
	}
	r.start("seq 40 | xargs mkdir; chmod 700 e", job{}).exits(0)
	r.start("rm -r f d e; seq 40 | xargs rmdir", job{MaxOps: 30}).exits(0)
	for _, path := range []string{"/run/f", "/run/d", "/run/e/f"} {
		_, err := r.client.RestorePath(t.Context(), path, client.RestoreOptions{})
		r.ok(err)
	}
	r.has("/run", "d/f=1 e/f=1 f=1 kept=1")
	if dir, err := r.client.Stat(t.Context(), "/run/e"); dir.GetMode() != 0o700 {
		t.Errorf("the private directory has come back as %o: %v", dir.GetMode(), err)
	}
	if _, err := r.client.RestorePath(t.Context(), "/run/kept", client.RestoreOptions{}); !errors.Is(err, client.ErrExists) {
		t.Error("the restore of a file that is there gave", err)
	}
	_, err := r.client.RestorePath(t.Context(), "/run", client.RestoreOptions{To: "/former"})
	r.ok(err)
	r.has("/former", "d/f=1 e/f=1 f=1 kept=1")
}

func TestALargeTaskDoesNotPartAFileFromItsLock(t *testing.T) {
	r := newRig(t)
	r.put("/run/d/f", "1")
	r.ok(r.cluster.Client().NewLock(client.Fcntl).Acquire(t.Context(), "/run/d/f", client.LockOptions{Length: 1}))
	r.start(bulk+"true", job{MaxOps: ways["swapped"]}).exits(0)
	r.start("mv d e; rm -r bulk; "+bulk+"true", job{MaxOps: ways["swapped"]}).exits(5, "locked")
	r.has("/run", "d/f=1")
	r.isTidy()
}

func TestADraftCannotBringBackAnID(t *testing.T) {
	r := newRig(t)
	r.put("/run/f", "1")
	r.put("/other/f", "1")
	apply := func(from, to string, step api.Copy_Draft) error {
		op := clone(nil, from, to, true)
		op.GetCopy().Draft, op.GetCopy().Force = step, true
		_, err := r.client.Internal().Conn.Apply(t.Context(), op)
		return err
	}
	r.ok(apply("/run", "/draft", api.Copy_MAKE))
	r.ok(apply("/other", "/clone", api.Copy_NO_DRAFT))
	r.move("/run/f", "/f")
	for _, pair := range [][2]string{{"/draft", "/run"}, {"/draft", "/other"}, {"/clone", "/other"}} {
		if err := apply(pair[0], pair[1], api.Copy_SWAP); !errors.Is(err, api.Code_CONFLICT) {
			t.Errorf("swapping %s in for %s gave %v", pair[0], pair[1], err)
		}
	}
}

func TestAStageThatIsMadeAfterItsTaskWasAbandonedIsCollected(t *testing.T) {
	r := newRig(t)
	work, c := r.unpublished(bulk+"true"), r.cluster.Client()
	var task *task
	r.await("the work is free", func() bool {
		task, _ = openTask(Config{Client: c}, work)
		return task != nil
	})
	top, err := task.scan(t.Context())
	r.ok(errors.Join(err, task.begin(t.Context()), task.withdraw(t.Context(), task.root(), 0)))
	r.committed(task.stage(t.Context(), top))
	task.close()
	c.Close()
	r.await("the task counts as dead", func() bool {
		info, err := r.client.Stat(t.Context(), "/run")
		return err == nil && info.Writer == nil
	})
	r.collect()
	r.isTidy()
}

func TestAKilledTasksDraftIsRemoved(t *testing.T) {
	t.Parallel()
	for name, collected := range map[string]bool{"by the collector": true, "by the next attempt": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.start(bulk+"echo 1 >f", job{MaxOps: ways["swapped"], PauseCommit: true}).paused().kill()
			if collected {
				r.await("the task counts as dead", func() bool {
					info, err := r.client.Stat(t.Context(), "/run")
					return err == nil && info.Writer == nil
				})
				r.collect()
				r.isTidy()
			}
			_, err := r.publish(r.kept(Ready), Again{})
			r.ok(err)
			r.has("/", "run/f=1")
			r.isTidy()
		})
	}
}

func TestARunningTaskKeepsItsDirectory(t *testing.T) {
	r := newRig(t)
	task := r.start("echo 1 >f; "+pause, job{}).paused()
	_, err := r.client.RemoveAll(t.Context(), "/run", client.Guarded{LookFirst: true})
	if !errors.Is(err, client.ErrBusy) {
		t.Fatal("removing it gave", err)
	}
	r.committed(r.client.RemoveAll(t.Context(), "/run", client.Guarded{Force: true}))
	task.exits(5, "has been removed")

	r.put("/other/f", "loses")
	_, err = r.publish(r.kept(Ready), Again{Force: true, Path: "/other"})
	r.ok(err)
	r.has("/", "other/f=1")
}

func TestAFailedCommand(t *testing.T) {
	r := newRig(t)
	r.start("exit 9", job{}).exits(9) // It leaves nothing to keep.
	r.start("echo 1 >a; exit 42", job{}).exits(42, r.spool)
	r.has("/run", "")
	_, err := r.publish(r.kept(Failed), Again{})
	r.ok(err)

	r.start("echo 2 >b; kill $$", job{}).exits(128 + 15)
	_, err = Drop(t.Context(), Config{Client: r.client}, r.kept(Failed))
	r.ok(err)

	r.start("echo 3 >log; exit 3", job{Command: Command{PublishFailed: true}}).exits(3)
	r.has("/run", "a? log?")
	if left, _ := os.ReadDir(r.spool); len(left) > 0 {
		t.Fatal("the spool still has", left)
	}
}

func TestATaskWhoseViewHasFailedACallIsNotPublished(t *testing.T) {
	r := newRig(t)
	r.put("/run/in/a", "1")
	const script = `exec 3>merged; ` + pause + `; set -- in/*; ` + pause + `; echo "$@" >&3`
	task := r.start(script, job{Timeout: 15 * time.Second}).paused()
	r.cluster.Kill(0)
	task.in.Write([]byte("\n"))
	task.paused()
	r.cluster.Restart(0)
	task.exits(7, "may have missed")
	r.kept(Failed)
	r.has("/run", "in/a=1")
}

func TestSignalsReachTheCommand(t *testing.T) {
	r := newRig(t)
	task := r.start("trap 'echo 1 >f; exit 0' TERM; echo paused; while :; do sleep 0.05; done", job{}).paused()
	r.ok(task.cmd.Process.Signal(unix.SIGTERM))
	task.exits(0)
	r.has("/run", "f=1")
}

func TestWritersThatOutliveTheCommandAreWaitedFor(t *testing.T) {
	r := newRig(t)
	r.start("(sleep 0.3; echo 1 >orphan) & setsid sh -c 'sleep 0.6; echo 2' >daemon &", job{}).exits(0)
	r.has("/run", "daemon=2 orphan=1")
}

func TestAQuotaLosesNothing(t *testing.T) {
	r := newRig(t)
	r.committed(r.client.Begin().SetQuota("/run", client.Quota{Entries: 10}).Commit(t.Context()))
	r.start(bulk+"echo 1 >f", job{MaxOps: 20}).exits(12, r.spool)
	r.has("/", "")
	r.isTidy()
	r.committed(r.client.Begin().SetQuota("/run", client.Quota{}).Commit(t.Context()))
	_, err := r.publish(r.kept(Ready), Again{})
	r.ok(err)
	r.has("/run", "f=1")
}

func TestARenameNeedsNoRoomUnderAQuota(t *testing.T) {
	r := newRig(t)
	r.put("/run/d/f", "over")
	r.committed(r.client.Begin().SetQuota("/run/d", client.Quota{Bytes: 1}).Commit(t.Context()))
	r.start("mv d/f d/g", job{}).exits(0)
	r.has("/run", "d/g=over")
}

func TestAKilledTaskIsCollectedAndCanBePublished(t *testing.T) {
	r := newRig(t)
	r.start(bulk+"echo 1 >f", job{MaxOps: 20, PauseCommit: true}).paused().kill()
	if shown, err := os.ReadDir(r.mount("/run")); err != nil || len(shown) > 0 {
		t.Fatal("a mount shows", shown, err)
	}
	r.await("the task counts as dead", func() bool {
		info, err := r.client.Stat(t.Context(), "/run")
		return err == nil && info.Writer == nil
	})
	r.collect()
	r.isTidy()
	_, err := r.publish(r.kept(Ready), Again{})
	r.ok(err)
	r.has("/run", "f=1")
}

// The process dies between its commit and the answer, and somebody removes what it has published.
func TestWorkInDoubtIsNotPublishedTwice(t *testing.T) {
	t.Parallel()
	for way, maxOps := range ways {
		t.Run(way, func(t *testing.T) {
			r := newRig(t)
			r.start(bulk+"echo 1 >f; "+pause, job{}).paused().kill()
			work := r.kept(Killed)
			var task *task
			r.await("the work is free", func() bool {
				task, _ = openTask(Config{Client: r.cluster.Client(), maxOps: maxOps}, work)
				return task != nil
			})
			r.committed(task.publish(t.Context()))
			task.close()
			r.committed(r.client.Remove(t.Context(), "/run/f", client.RemoveOptions{}))

			if result, err := r.publish(work, Again{Force: true}); err != nil || result.Version != 0 {
				t.Fatal("publishing again gave", result, err)
			}
			r.has("/", "")
		})
	}
}

func TestAMoveKeepsTheEntryAndAttributesArePublished(t *testing.T) {
	r := newRig(t)
	r.put("/run/in/large", strings.Repeat("x", 1<<20))
	attrs := map[string][]byte{api.XattrPrefix + "user.old": []byte("=1"), "s3.tag": []byte("stays")}
	r.committed(r.client.Begin().Update("/run/in/large", client.Metadata{Attrs: attrs}).Commit(t.Context()))
	before, err := r.client.Stat(t.Context(), "/run/in/large")
	r.ok(err)

	task := r.start("mv in/large moved; echo /proc/$$/cwd/moved; "+pause, job{})
	path, _ := task.out.ReadString('\n')
	path = strings.TrimSpace(path)
	r.ok(errors.Join(unix.Removexattr(path, "user.old"), unix.Setxattr(path, "user.new", nil, 0)))
	task.exits(0)

	after, err := r.client.Stat(t.Context(), "/run/moved")
	r.ok(err)
	if string(after.Id) != string(before.Id) || len(after.Attrs) != 2 ||
		string(after.Attrs[api.XattrPrefix+"user.new"]) != "=" || string(after.Attrs["s3.tag"]) != "stays" {
		t.Fatalf("%v has become %v", before.Entry, after.Entry)
	}
}

func TestLargeFilesUploadWhileTheCommandRuns(t *testing.T) {
	r := newRig(t)
	local, before := filepath.Join(t.TempDir(), "f"), r.storedBytes()
	later := "; echo edit | dd of=f conv=notrunc; truncate -s 30M f; cp f " + local
	task := r.start("head -c 9M /dev/urandom >f; "+pause+later, job{}).paused()
	r.await("a chunk is stored", func() bool { return r.storedBytes() > before+chunkSize })
	task.exits(0)
	got, _, err := r.client.ReadFile(t.Context(), "/run/f")
	r.ok(err)
	if want, _ := os.ReadFile(local); string(got) != string(want) {
		t.Fatal("the file has other bytes than the command left")
	}
}

func TestATaskFinishesTheRemovalOfOneThatWasKilled(t *testing.T) {
	r := newRig(t)
	left := filepath.Join(r.spool, doomedPrefix+"1")
	r.ok(os.MkdirAll(filepath.Join(left, "files"), 0o700))
	r.start("echo 1 >a", job{}).exits(0)
	if _, err := os.Stat(left); !errors.Is(err, os.ErrNotExist) {
		t.Error("it is still in the spool:", err)
	}
}

// leaveParts makes files in which a writer has died.
func (r *rig) leaveParts(text, paths string) {
	for path := range strings.FieldsSeq(paths) {
		r.put(path, text)
		dead := &api.Patch{Path: path, Save: &api.Save{Writer: 1, Number: 1}}
		_, err := r.client.Internal().Conn.Apply(r.Context(), &api.Op{Op: &api.Op_Patch{Patch: dead}})
		r.ok(err)
	}
}

func TestAPartOfAFileDoesNotPassForTheWholeAfterATask(t *testing.T) {
	const script = `set -e; touch touched; echo more >>log; mv moved new; chmod 600 closed; cp -a copied copy
		mv both renamed; touch renamed; echo more >>draft; mv draft final; mv dir other
		cat remade >notes; rm remade; echo whole >remade`
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}, "staged": {MaxOps: 8}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.leaveParts("part", "/run/touched /run/log /run/moved /run/closed /run/copied /run/both /run/draft /run/dir/f /run/remade")
			j.Unfinished = true
			r.start(script, j).exits(0)
			r.has("/run", "closed? copied? copy? final? log? new? notes=part other/f? remade=whole renamed? touched?")
			for info, err := range r.client.Walk(t.Context(), "/run") {
				r.ok(err)
				if info.Attrs[api.XattrPrefix+mount.PartXattr] != nil {
					t.Error(info.Name, "has the view's attribute")
				}
			}
		})
	}
}

func TestATaskReadsNoUnfinishedFileUnlessItIsAllowed(t *testing.T) {
	t.Parallel()
	const before = "empty? part?"
	refused := api.ExitCode(api.Errorf(api.Code_UNFINISHED, "", ""))
	for script, c := range map[string]struct {
		code int
		want string
	}{
		"cp part copy":                            {1, before},
		"cp empty copy":                           {1, before},
		"cp ../outside copy":                      {1, before},
		"cat part | sort >sorted":                 {refused, before},
		"(exec 3<>part) || true":                  {refused, before},
		"echo more >>part; echo 1 >out":           {0, "empty? out=1 part?"},
		"touch part; echo more >>part":            {0, before},
		"echo more >>part; mv part moved":         {0, "empty? moved?"},
		"echo more >>part; ln part link; rm part": {0, "empty? link?"},
		"echo more >>part; rm part; echo 1 >part": {0, "empty? part=1"},
		"echo more >>part; cp part copy":          {refused, before},
		"ls -l; echo whole >part":                 {0, "empty? part=whole"},
		"rm part; echo 1 >empty":                  {0, "empty=1"},
		": >part; touch empty":                    {0, "empty? part="},
		"rm empty; touch empty":                   {0, "empty= part?"},
		"mv empty moved":                          {0, "moved? part?"},
	} {
		for _, unprivileged := range []bool{false, true} {
			t.Run(script, func(t *testing.T) {
				r := newRig(t)
				r.leaveParts("half", "/run/part /outside")
				r.leaveParts("", "/run/empty")
				r.start(script, job{Unprivileged: unprivileged}).exits(c.code)
				r.has("/run", c.want)
			})
		}
	}
}

func TestARerunAddsToTheLogOfAFailedTask(t *testing.T) {
	r := newRig(t)
	r.start("echo 1 >>log; echo half >out; exit 3", job{Command: Command{PublishFailed: true}}).exits(3)
	r.start("echo 2 >>log; echo whole >out", job{}).exits(0, "stays so", "path=/log")
	r.has("/run", "log? out=whole")
	if data, _, err := r.client.WithUnfinished().ReadFile(t.Context(), "/run/log"); string(data) != "1\n2\n" {
		t.Errorf("the log has %q: %v", data, err)
	}
}

// Sort opens its output as a program does that is to change a part of it, and nothing tells of its ftruncate.
func TestARerunReplacesAPartThatItEmptiesAfterTheOpen(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	r.leaveParts("half", "/run/out")
	r.start("echo whole | sort -o out", job{}).exits(0)
	r.has("/run", "out=whole")
}

func TestATaskReadsAFileThatWasFinishedAsItSawIt(t *testing.T) {
	r := newRig(t)
	r.leaveParts("all", "/input")
	task := r.start(pause+"; cp ../input copy", job{}).paused()
	finish := &api.Patch{Path: "/input", Save: &api.Save{Writer: 1, Number: 2, Stage: api.Save_FINISHED}}
	_, err := r.client.Internal().Conn.Apply(t.Context(), &api.Op{Op: &api.Op_Patch{Patch: finish}})
	r.ok(err)
	task.exits(0)
	r.has("/run", "copy=all")
}

func TestATaskBeginsAfterTheFinishOfAFileThatWasJustClosed(t *testing.T) {
	r := newRig(t)
	writer := r.cluster.Client().Internal()
	step := func(number uint64, stage api.Save_Stage, lease *api.Lease) error {
		save := &api.Save{Writer: 1, Number: number, Stage: stage, Lease: lease}
		patch := &api.Patch{Path: "/run/input", Create: lease != nil, Save: save}
		_, err := writer.Conn.Apply(t.Context(), &api.Op{Op: &api.Op_Patch{Patch: patch}})
		return err
	}
	finish := sync.OnceValue(func() error { return step(2, api.Save_FINISHED, nil) })
	defer lease.Start(writer.Conn, lease.Options{Asked: func(context.Context, *api.Question) { finish() }}).Close()
	claim, err := writer.Conn.JoinLease(t.Context())
	r.ok(err)
	r.ok(step(1, api.Save_WRITING, claim.ID()))
	task := r.start("mv input done; "+pause, job{}).paused()
	r.ok(finish())
	task.exits(0)
	r.has("/run", "done=")
}
