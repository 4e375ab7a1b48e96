//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// tasks runs commands under `coppice run`, while their directory moves, others write there, and they are killed.
// Every version has all of a task's changes or none, as its exit code says.
type tasks struct {
	*run
	outputs []tree // Each is also in a local directory, from which a task copies it.
	mu      sync.Mutex
	ended   []*task
}

type task struct {
	*tasks
	c             *client.Client
	root, local   string // The task's directory is root/a, until it is moved to root/b.
	before, after tree
	moved         uint64 // This is the version of that move, or 0.
	published     bool
}

// taskScript is given its output, its local directory and its exit code. It tells of its start and its end there.
const taskScript = `touch "$2/began" && cp -R "$1/." . && rm old && mv input moved && sleep 0.5 &&
touch "$2/ended" && exit $3; exit 98`

const taskFails, taskBroke = 99, 98

func (w *tasks) start() {
	if os.Getuid() != 0 {
		w.say("NOT RUN: the load tasks needs root")
		return
	}
	for n, shape := range [][2]int{{5, 2000}, {3, 300_000}, {80, 50_000}} { // The last is too much for one commit.
		output := tree{"/out": {Dir: true}, "/state": {ID: "new", Size: 77}}
		for i := range shape[0] {
			name := fmt.Sprint(oneOf(w.rng, "/", "/out/"), i)
			output[name] = node{ID: fmt.Sprint(n, name), Size: uint64(shape[1] + i)}
		}
		check(os.MkdirAll(w.outputDir(n)+"/out", 0o755))
		for name, file := range output {
			if !file.Dir {
				check(os.WriteFile(w.outputDir(n)+name, content(file), 0o644))
			}
		}
		w.outputs = append(w.outputs, output)
	}
	for series := range min(w.crowd, 4) {
		w.spawn(func(rng *rand.Rand) {
			for n := 0; w.going(); n++ {
				root := fmt.Sprint("/tasks/", series, "-", n)
				(&task{tasks: w, c: w.client(rng), root: root, local: w.dir + root}).play(rng)
				w.nap(time.Second)
			}
		})
	}
}

func (w *tasks) outputDir(n int) string { return fmt.Sprint(w.dir, "/tasks/output", n) }

func (t *task) play(rng *rand.Rand) {
	output := oneOf(rng, 0, 0, 0, 1, 1, 2)
	fate := oneOf(rng, "is left alone", "is moved", "is moved", "is moved and killed",
		"is killed", "has a rival", "fails")
	t.before = tree{"/old": {ID: "old", Size: 10}, "/input": {ID: "input", Size: 20}, "/state": {ID: "state", Size: 30}}
	t.after = t.outputs[output].with("/moved", t.before.under("/input"))
	tx := t.c.Begin()
	for name, file := range t.before {
		tx.Put(t.root+"/a"+name, content(file), client.PutOptions{Parents: true})
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	go t.watch(ctx, must(tx.Commit(t.ctx)))
	check(os.MkdirAll(t.local, 0o755))

	call := t.now()
	code, complaints, rivalled := t.perform(rng, output, fate)
	t.note("the task in %s %s, from %.3f: exit %d: %s", t.root, fate, call.Seconds(), code, complaints)
	t.count(fmt.Sprint("tasks: one that ", fate, " exits ", code))
	t.operations.Add(1)
	killed := code == -1 && strings.HasSuffix(fate, "killed")
	// The command's own calls fail in an outage that outlasts --timeout.
	explained := killed || code == 5 && rivalled || code == taskFails && fate == "fails" ||
		code == taskBroke && t.troubled(call)
	if !explained && code != 0 {
		t.outcome(&exitError{code, complaints}, call, "a task that "+fate+" in "+t.root)
	}
	doubt := killed || code == 8
	if doubt { // Its commit may still land, between the listing and the reads.
		pin := must(t.c.Pin(t.ctx, 0))
		t.published = must(t.judge(t.ctx, pin.View, true))
		_ = pin.Release(t.ctx)
	} else {
		t.published = must(t.judge(t.ctx, t.c.View, true))
	}
	if !doubt && t.published != (code == 0) {
		t.violation("P94 a task's exit code is wrong", "%s: exit %d, and published: %v", t.root, code, t.published)
	}
	work, _ := filepath.Glob(t.local + "/spool/task-*")
	if (killed || code == 7 || code == 8) && t.reached("ended") && len(work) == 1 {
		call := t.now()
		listed, _ := t.coppice(rng, nil, "run", "--spool", t.local+"/spool", "--list", "--json")
		again := []string{"run", "--spool", t.local + "/spool", "--publish", work[0]}
		_, err := t.coppice(rng, nil, again...)
		if conflicts(err) && must(t.judge(t.ctx, t.c.View, false)) {
			t.violation("P94 a task's exit code is wrong", "%s is published, but --publish gave %v", t.root, err)
		}
		// A move is followed only while it is in the history. After that the new place must be named.
		// A task whose commit may have landed then says so, in place of a conflict.
		lost := conflicts(err) || doubt && classify(err) == unknown && strings.Contains(err.Error(), "an earlier attempt may")
		if lost && strings.Contains(err.Error(), "before the history starts") && t.moveHasExpired() {
			t.count("tasks whose move had left the history")
			_, err = t.coppice(rng, nil, append(again, "--force", t.root+"/b")...)
		}
		beaten := rivalled && conflicts(err)
		if !beaten && t.outcome(err, call, "publishing the work of "+t.root) != done {
			return
		}
		if rivalled && !beaten {
			t.violation("P94 a task has removed another's file", "%s, by --publish", t.root)
		}
		if cutShort := regexp.MustCompile(`"state": ?"(running|killed|failed)"`).Match(listed); cutShort && !beaten {
			t.accept()
		}
		t.published = must(t.judge(t.ctx, t.c.View, true))
		if t.published == beaten {
			t.violation("P94 a task's exit code is wrong", "%s: --publish gave %v, and published: %v", t.root, err, t.published)
		}
		t.count(fmt.Sprint("tasks published later: ", t.published))
	}
	os.RemoveAll(t.local)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended = append(t.ended, t)
}

// accept finishes the files of a task that did not succeed. All that it wrote must be unfinished, and nothing else.
func (t *task) accept() {
	dir := t.root + "/a"
	if t.moved > 0 {
		dir = t.root + "/b"
	}
	for name, file := range t.after {
		if file.Dir {
			continue
		}
		if unfinished := must(t.c.Stat(t.ctx, dir+name)).GetUnfinished(); unfinished != (name != "/moved") {
			t.violation("P37 a failed task's file has the wrong mark", "%s%s is unfinished: %v", dir, name, unfinished)
		}
		must(t.c.DeclareWhole(t.ctx, dir+name))
	}
}

// moveHasExpired reports whether the directory was moved, and the last version before that has left the history.
func (t *task) moveHasExpired() bool {
	return t.moved > 0 && errors.Is(second(t.c.At(t.moved-1).Stat(t.ctx, t.root)), client.ErrExpired)
}

func conflicts(err error) bool {
	var exit *exitError
	return errors.As(err, &exit) && exit.code == 5
}

func (t *task) reached(step string) bool { _, err := os.Stat(t.local + "/" + step); return err == nil }

// perform runs the task to its end, and meets it with its fate.
func (t *task) perform(rng *rand.Rand, output int, fate string) (code int, complaints string, rivalled bool) {
	cmd := command(t.ctx, t.env(), self, "apart", t.dir, binary, "run", "--spool", t.local+"/spool",
		"--timeout", oneOf(rng, 2*time.Minute, 2*time.Minute, impatient).String(), t.root+"/a", "--",
		"sh", "-c", taskScript, "sh", t.outputDir(output), t.local, fmt.Sprint(map[string]int{"fails": taskFails}[fate]))
	var out bytes.Buffer
	cmd.Stderr, cmd.SysProcAttr.Cloneflags = &out, syscall.CLONE_NEWNS
	what := "the task in " + t.root
	t.pending.Store(&what, nil)
	defer t.pending.Delete(&what)
	check(cmd.Start())
	running, ended := context.WithCancel(t.ctx)
	var waiter sync.WaitGroup
	waiter.Go(func() { _ = cmd.Wait(); ended() })
	step := oneOf(rng, "began", "ended")
	within(time.Hour, func() bool { return running.Err() != nil || t.reached(step) })
	sleep(0.15 * rng.Float64())
	if strings.HasPrefix(fate, "is moved") {
		t.moved = must(t.c.Move(t.ctx, t.root+"/a", t.root+"/b", client.MoveOptions{}))
	}
	if strings.HasSuffix(fate, "killed") {
		_ = cmd.Process.Kill()
	}
	if fate == "has a rival" { // It rewrites a file that the task removes, unless that is gone already.
		old := t.root + "/a/old"
		tx := t.c.Begin().Remove(old, client.RemoveOptions{}).Put(old, content(t.before["/old"]), client.PutOptions{})
		_, err := tx.Commit(t.ctx)
		rivalled = !client.Absent(err) && !t.unexpected(err, "a task's rival")
	}
	waiter.Wait()
	if line := crashed.Find(out.Bytes()); line != nil {
		t.violation("P8 a process crashed", "%s: %s; see %s", what, line, t.evidence(t.root, out.Bytes()))
	}
	if code = cmd.ProcessState.ExitCode(); code == 0 && rivalled {
		t.violation("P94 a task has removed another's file", "%s", t.root)
	}
	return code, brief(out.String()), rivalled
}

// watch judges every version in which something changed there.
func (t *task) watch(ctx context.Context, judged uint64) {
	c := t.c.Fork()
	for event, err := range c.Watch(ctx, t.root, judged) {
		if err == nil && event.Version > judged {
			judged = event.Version
			_, err = t.judge(ctx, c.At(judged), false)
		}
		if ctx.Err() != nil || errors.Is(err, client.ErrExpired) || t.unexpected(err, "watching "+t.root) {
			return
		}
	}
}

// judge reports whether a version has the task's changes. It compares names and sizes, and the bytes if it is asked to.
func (t *task) judge(ctx context.Context, v client.View, read bool) (published bool, err error) {
	var o op
	version, err := list(ctx, v, t.root, &o)
	if err != nil {
		return false, err
	}
	dir := "/a"
	if o.Saw["/b"].Dir {
		dir = "/b"
	}
	saw := o.Saw.under(dir)
	strays := len(o.Saw) - len(saw)
	maps.DeleteFunc(saw, func(p string, _ node) bool { return p == "" || strings.HasPrefix(p, "/.coppice-run-") })
	alike, want := func(a, b node) bool { return a.Dir == b.Dir && a.Size == b.Size }, t.before
	if published = maps.EqualFunc(saw, t.after, alike); published {
		want = t.after
	}
	if t.count("versions of tasks judged"); strays > 0 || !maps.EqualFunc(saw, want, alike) {
		t.violation("P94 a version has part of a task", "%s at %d: %s", t.root, version, brief(fmt.Sprint(o.Saw)))
	} else if read {
		t.readBack(ctx, v, t.root+dir, want, "P1 a saved file does not read back")
	}
	return published, nil
}

func (w *tasks) audit(ctx context.Context, cold *client.Client) {
	parallel(w.ended, 4, func(t *task) {
		published, err := t.judge(ctx, cold.View, true)
		if !w.unexpected(err, "the audit of "+t.root) && published != t.published {
			w.violation("P94 a task's outcome has changed", "%s was published: %v", t.root, t.published)
		}
	})
}

// apart runs a program in this process's own mount namespace, which is rid of all mounts of Coppice outside a
// directory. A task asks every mount that it sees, and those of other scenarios and other people are not ours to ask.
func apart(args []string) {
	if must(os.Readlink("/proc/self/ns/mnt")) == must(os.Readlink(fmt.Sprint("/proc/", os.Getppid(), "/ns/mnt"))) {
		panic("the process has no mount namespace of its own")
	}
	check(syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_SLAVE, ""))
	for line := range strings.Lines(string(must(os.ReadFile("/proc/self/mounts")))) {
		if row := strings.Fields(line); row[2] == "fuse.coppice" && !strings.HasPrefix(row[1], args[0]+"/") {
			_ = syscall.Unmount(row[1], syscall.MNT_DETACH)
		}
	}
	check(syscall.Exec(args[1], args[1:], os.Environ()))
}
