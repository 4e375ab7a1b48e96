//go:build linux

package workspace

// These tests are about what a command leaves running, and about writers and disks that fail.

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// untilJudged is a command for a background process. It returns once the supervisor has noted that the
// process outlives the command, which the test has that say by a file in the spool.
const untilJudged = `until [ -e "$SPOOL/$PPID" ]; do sleep 0.01; done; `

// untilOrphaned is for a subshell, and returns once its shell is gone.
const untilOrphaned = `while kill -0 $$; do sleep 0.01; done; `

// untilReaped returns once the process $pid is gone.
const untilReaped = `while kill -0 $pid; do sleep 0.01; done; `

// slowHelper starts a helper and stops it. That ends after the command.
const slowHelper = "mkfifo p; (trap '" + untilJudged + "exit 143' TERM; echo >p; while :; do sleep 0.01; done) & " +
	"read _ <p; rm p; kill $!"

func TestOrphansAreWaitedForAndJudged(t *testing.T) {
	t.Parallel()
	const late = "(" + untilJudged + "echo 2 >late) &"
	// A shell that another program starts is told the supervisor's id.
	const inner = `sh -c '(until [ -e "$SPOOL/$0" ]; do sleep 0.01; done; sleep 0.1; echo 2 >late) &' $PPID`
	for name, c := range map[string]struct {
		script string
		code   int
		want   string // If the task fails, this is what publishing its work gives.
	}{
		"in the group":                   {late, 0, "f=1 late=2"},
		"in another group":               {"timeout 1h " + inner, 0, "f=1 late=2"},
		"in an ended session":            {"setsid -w " + inner, 0, "f=1 late=2"},
		"a stopped helper":               {"mkfifo p; sh -c 'echo >p; exec sleep 1000' & read _ <p; rm p; exec kill $!", 1, "f?"},
		"a helper that is slow to stop":  {slowHelper, 1, "f?"},
		"a helper that is waited for":    {"sleep 1000 >log & until [ -e log ]; do :; done; kill $!; wait $!; :", 0, "f=1 log="},
		"a helper that exits well":       {strings.Replace(slowHelper, "exit 143", "exit 0", 1), 0, "f=1"},
		"a worker that is stopped late":  {"(sleep 1000 & " + untilJudged + "echo 2 >>f; exec kill $!) &", 1, "f?"},
		"failed before the command":      {"pid=$(sh -c '(" + untilOrphaned + "exit 3) >/dev/null & echo $!'); " + untilReaped, 1, "f?"},
		"a shell that passes SIGPIPE on": {"(" + untilJudged + "exit 141) &", 0, "f=1"},
		"an unheard speaker":             {"(" + untilJudged + "exec sh -c 'kill -PIPE $$') &", 0, "f=1"},
		"failed":                         {"(" + untilJudged + "exit 3) &", 1, "f?"},
		"killed":                         {"(" + untilJudged + "exec sh -c 'echo 2; kill -KILL $$' >>f) &", 1, "f?"},
		"a killed daemon": {
			`exec 3>>f; echo 2 >&3; setsid sh -c 'until [ -e "$SPOOL/$0" ]; do sleep 0.01; done; kill -KILL $$' $PPID &`, 1, "f?",
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.start("echo 1 >f; "+c.script, job{TellOfEnd: true}).exits(c.code)
			if c.code != 0 {
				r.has("/run", "")
				_, err := r.publish(r.kept(Failed), Again{})
				r.ok(err)
			}
			r.has("/run", c.want)
		})
	}
}

func (p *running) pid() int {
	pid, err := strconv.Atoi(p.line())
	p.ok(err)
	return pid
}

// contained returns a command that runs a script with the task's directory at another path, as a container does.
func contained(script string) string {
	return "unshare -m sh -c 'mount -n --bind . /sys && cd /sys && " + script + "'"
}

// needEnds is for a test of a kill that only a pidfd can tell of. On an older kernel that is a known bug.
func needEnds(t *testing.T) {
	if !tellsOfEnds() {
		known.Bug(t)
	}
}

// Each script prints the id of a writer, which is killed while the command runs.
func TestWhatAKilledWriterLeavesNeverPassesForWhole(t *testing.T) {
	t.Parallel()
	const writer = `sh -c 'echo $$ >&9; exec sleep 1000'`
	for name, c := range map[string]struct {
		script string
		signal syscall.Signal
		code   int
		want   string
	}{
		"a worker with a log":       {"(" + writer + " 2>log &); read _", unix.SIGKILL, 1, "f? log?"},
		"a job with an output":      {"(" + writer + " >out &); read _", unix.SIGKILL, 1, "f? out?"},
		"a filter":                  {"(: | " + writer + " >log &); read _", unix.SIGKILL, 1, "f? log?"},
		"a terminated filter":       {"(: | " + writer + " >out &); read _", unix.SIGTERM, 1, "f? out?"},
		"a terminated job":          {"(" + writer + " >out &); read _", unix.SIGTERM, 1, "f? out?"},
		"a job that is hung up":     {"(" + writer + " >out &); read _", unix.SIGHUP, 1, "f? out?"},
		"a job that meets an alarm": {"(" + writer + " >out &); read _", unix.SIGALRM, 1, "f? out?"},
		"a real-time signal":        {"(" + writer + " >out &); read _", 40, 1, "f? out?"},
		"a recipe of make":          {writer + " >out; read _; exit 2", unix.SIGKILL, 2, "f? out?"},
		"a part that is moved":      {writer + " >out; mv out moved; read _; exit 2", unix.SIGKILL, 2, "f? moved?"},
		"a part that is removed":    {writer + " >out; rm out; echo 2 >g; read _; exit 2", unix.SIGKILL, 2, "f? g?"},
		"a shared output":           {"exec 3>>out; " + writer + "; read _; echo 2 >&3; exit 2", unix.SIGKILL, 2, "f? out?"},
		"a pipeline's producer":     {writer + " | cat >out; read _; exit 1", unix.SIGKILL, 1, "f? out?"},
		"a helper that is awaited":  {writer + " >log; read _; echo 2 >g", unix.SIGTERM, 0, "f=1 g=2 log="},
		"one whose reader has gone": {writer + " >log; read _", unix.SIGPIPE, 0, "f=1 log="},
		"a kill that is ignored":    {writer + " >log; read _; echo 2 >g", unix.SIGKILL, 0, "f=1 g=2 log?"},
		"and whose part is moved":   {writer + " >log; mv log moved; read _", unix.SIGKILL, 0, "f=1 moved?"},
		"a kill in a container":     {contained(`exec sh -c "echo \$\$ >&9; exec sleep 1000" >out`) + "; read _", unix.SIGKILL, 0, "f=1 out?"},
	} {
		t.Run(name, func(t *testing.T) {
			if c.code == 0 && c.signal == unix.SIGKILL {
				needEnds(t)
			}
			r := newRig(t)
			task := r.start("exec 9>&1; echo 1 >f; "+c.script, job{Command: Command{PublishFailed: true}})
			pid := task.pid()
			r.await("it is an orphan, if it is to be one", func() bool {
				p, _ := readProcess(strconv.Itoa(pid))
				parent, found := readProcess(strconv.Itoa(p.parent))
				return c.script[0] != '(' || found && parent.name != "sh"
			})
			r.awaitLook()
			r.ok(unix.Kill(pid, c.signal))
			r.await("it is reaped", func() bool { return unix.Kill(pid, 0) != nil })
			task.exits(c.code)
			r.has("/run", c.want)
		})
	}
}

func TestAWriterThatIsTerminatedBetweenAppendsFailsTheTask(t *testing.T) {
	r := newRig(t)
	const script = `mkfifo p; (sh -c 'echo part >>out; echo $$ >p; exec sleep 1000' &); read pid <p; rm p; echo $pid; `
	task := r.start(script+untilReaped, job{Unprivileged: true})
	r.ok(unix.Kill(task.pid(), unix.SIGTERM))
	task.exits(1, "SIGTERM")
	r.has("/run", "")
	_, err := r.publish(r.kept(Failed), Again{})
	r.ok(err)
	r.has("/run", "out?")
}

// findsFullAfterTheCommand checks that the looks at a spool go on while orphans are waited for.
func (r *rig) findsFullAfterTheCommand(dir string) {
	lock, err := os.Open(dir)
	r.ok(err)
	defer lock.Close()
	task, f := &task{work: &work{dir: dir, lock: lock}}, newFamily(nil)
	var looking sync.WaitGroup
	defer looking.Wait()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	looking.Go(func() { task.watch(ctx, f, new(view)) })
	r.await("the spool is found full", task.wasFull.Load)
}

func TestALookKeepsTheFilesOfAWriterThatDiesMeanwhile(t *testing.T) {
	const gone = -1
	ws := &newFamily(nil).writers
	ws.byPID = map[int]*writer{gone: {files: map[identity]bool{{inode: 7}: true}, handle: noHandle}}
	ws.look(fileClock(), []process{{pid: gone}}, process{}, nil)
	if files := ws.byPID[gone].files; len(files) != 1 {
		t.Error("it is known to have had only these open:", files)
	}
}

// A look asks this after it has listed a writer's files, of which a dead one has none.
func TestAProcessThatHasBeenReapedDoesNotPassForAlive(t *testing.T) {
	if gone := (process{pid: -1}); !gone.isDying() {
		t.Error("it is not even dying")
	}
}

// Otherwise the children that were read just before it would be strangers for good.
func TestAProcessThatIsBeingReapedIsNoChildOfTheKernel(t *testing.T) {
	const stat = "6386 (sh) X 0 -1 -1 0 -1 4227084 51 0 0 0 0 0 0 0 20 0 0 0 1558835 0 0 0 0 0 0 0 0 0 0 0 0 1 0 0 17 7 0 0 0 0 0 0 0 0 0 0 0 0 0\n"
	if p, found := parseProcess(stat); found {
		t.Errorf("it is taken for %+v", p)
	}
}

func TestAChildThatHasAStrangersIdIsFound(t *testing.T) {
	child := exec.Command("sleep", "1000")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	c := census{strangers: map[int]uint64{child.Process.Pid: listProcesses()[os.Getpid()]}}
	found, _ := c.descendants()
	if !slices.ContainsFunc(found, func(p process) bool { return p.pid == child.Process.Pid }) {
		t.Error("only these are found:", found)
	}
}

func TestAKilledWriterIsRememberedUntilItIsJudged(t *testing.T) {
	r := newRig(t)
	const script = `mkfifo p; (sh -c 'echo $$ >p; exec sleep 1000' >out &); read pid <p; rm p; echo $pid
		while kill -0 $pid; do sleep 0.01; done`
	task := r.start(script+"; "+pause, job{PauseJudging: true, Command: Command{StopsDaemons: true}})
	pid := task.pid()
	r.awaitLook()
	r.ok(unix.Kill(pid, unix.SIGHUP))
	task.paused()
	r.awaitLook()
	r.awaitLook()
	task.exits(0)
	r.has("/run", "out?")
}

func TestADescriptorThatIsMovedDownDuringALookIsFound(t *testing.T) {
	log, err := os.Create(t.TempDir() + "/log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	shell := exec.Command("sh", "-c", "{ echo; read _; } >&2; (echo >&2); read _")
	shell.Stdout = log
	in, _ := shell.StdinPipe()
	said, _ := shell.StderrPipe()
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	defer shell.Wait()
	defer in.Close()
	said.Read(make([]byte, 1))
	descriptors, _ := process{pid: shell.Process.Pid}.openForWriting()
	for i, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); target == log.Name() {
			return
		}
		if i == 0 {
			io.WriteString(in, "\n")
			said.Read(make([]byte, 1))
		}
	}
	t.Error("the log is none of", descriptors)
}

// Each script starts a daemon, which notes its id in a file, and stops that after a look.
func TestAScriptThatStopsDaemons(t *testing.T) {
	t.Parallel()
	const (
		daemon  = `(sh -c 'echo $$ >pid; exec sleep 1000' >log &); read pid <pid; ` + pause + "; "
		wrapped = `(sh -c 'trap "kill \$!; wait; exit 143" TERM; sleep 1000 >log & echo $$ >pid; wait' &); read pid <pid
			until [ -e log ]; do sleep 0.01; done; ` + pause + "; "
		// This one opens its file just before it is stopped, so that a look hardly ever finds that open.
		late = `(sh -c 'echo $$ >pid; read _ <go; exec >out; echo part; echo >go; exec sleep 1000' &); read pid <pid; ` +
			pause + "; echo >go; read _ <go; "
	)
	for name, c := range map[string]struct {
		script string
		code   int
		want   string
	}{
		"by SIGTERM":             {daemon + "kill $pid", 0, "f=1 log?"},
		"by SIGKILL":             {daemon + "kill -KILL $pid", 0, "f=1 log?"},
		"and moves the log":      {daemon + "kill $pid; mv log moved", 0, "f=1 moved?"},
		"just after an open":     {late + "kill $pid", 0, "f=1 out?"},
		"before its first write": {strings.Replace(late, "echo part; ", "", 1) + "kill $pid", 0, "f=1 out?"},
		"through a wrapper":      {wrapped + "kill $pid", 0, "f=1 log?"},
		"but not by a crash":     {daemon + "kill -ABRT $pid", 1, "f? log?"},
		"nor with the whole job": {daemon + "trap : TERM; kill 0", 1, "f? log?"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			script := "ulimit -c 0; echo 1 >f; mkfifo pid go; " + c.script + "; " + untilReaped + "rm pid go"
			task := r.start(script, job{Command: Command{StopsDaemons: true, PublishFailed: true}}).paused()
			r.awaitLook()
			task.exits(c.code)
			r.has("/run", c.want)
		})
	}
}

func TestWhatWasClosedBeforeADaemonsLastLookIsWhole(t *testing.T) {
	r := newRig(t)
	const script = `mkfifo p; sh -c 'echo up; echo >p; exec sleep 1000' >log & read _ <p; rm p; echo 1 >out; ` + pause + `; exec kill $!`
	task := r.start(script, job{Unprivileged: true, Command: Command{StopsDaemons: true}}).paused()
	r.awaitLook()
	task.exits(0, "/log")
	r.has("/run", "log? out=1")
}

// By PR_SET_DUMPABLE, the daemon hides its descriptors from its own user, as ssh-agent does.
func TestAStoppedDaemonThatCannotBeLookedAtLeavesNoWholeFile(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	r := newRig(t)
	const daemon = `import ctypes, time; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0); f = open("out", "w"); open("p", "w").close(); time.sleep(1000)`
	script := "mkfifo p; python3 -c '" + daemon + "' & read _ <p; rm p; " + pause + "; exec kill $!"
	task := r.start(script, job{Unprivileged: true, Command: Command{StopsDaemons: true}}).paused()
	r.awaitLook()
	task.exits(0)
	r.has("/run", "out?")
}

func TestATaskThatIsKilledWhileItMountsItsViewEnds(t *testing.T) {
	r := newRig(t)
	task := r.start("true", job{Unprivileged: true, PauseView: true}).paused()
	task.signalJob(unix.SIGKILL)
	var ended atomic.Bool
	go func() {
		io.Copy(io.Discard, task.out)
		ended.Store(true)
	}()
	task.cmd.WaitDelay = time.Second // Otherwise a failure would hang.
	r.await("no process has its output open", ended.Load)
}

func TestADaemonThatWritesNothingIsNotWaitedFor(t *testing.T) {
	r := newRig(t)
	task := r.start("echo 1 >f; setsid sleep 1000 >/dev/null 2>&1 & echo $!", job{})
	daemon, err := strconv.Atoi(task.line())
	r.ok(err)
	defer unix.Kill(daemon, unix.SIGKILL)
	task.exits(0)
	r.has("/run", "f=1")
}

func TestADaemonThatIsAtWorkLeavesNoLockBehind(t *testing.T) {
	r := newRig(t)
	const chore = `: >lock; : >began; i=0; while [ $i -lt 200000 ]; do i=$((i + 1)); done; exec rm lock`
	r.start("setsid sh -c '"+chore+"' </dev/null >/dev/null 2>&1 & until [ -e began ]; do sleep 0.01; done", job{}).exits(0)
	r.has("/run", "began=")
}

// Nothing tells that from a producer that has failed halfway.
func TestAProducerThatTakesAClosedPipeForAnErrorDoesNotFailTheTask(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	r.start(`mkfifo p; (trap '' PIPE; while echo 1; do :; done; `+untilJudged+`exit 1) >p & head -1 p >out; rm p`, job{TellOfEnd: true}).exits(0)
}

func TestASignalToTheJobPublishesNoPart(t *testing.T) {
	t.Parallel()
	for _, s := range []syscall.Signal{unix.SIGTERM, unix.SIGUSR1, unix.SIGALRM, unix.SIGKILL} {
		t.Run(s.String(), func(t *testing.T) {
			r := newRig(t)
			script := "(" + untilJudged + "exec 3>out; echo half >&3; echo paused; exec sleep 1000) &"
			task := r.start(script, job{TellOfEnd: true}).paused()
			task.signalJob(s)
			if code, output := task.wait(); code == 0 {
				t.Fatal("it has succeeded:", output)
			}
			r.has("/run", "")
			state := Failed
			if s == unix.SIGKILL {
				state = Killed
			}
			_, err := r.publish(r.kept(state), Again{})
			r.ok(err)
			r.has("/run", "out?")
		})
	}
}

func TestASignalEndsTheWaitForOrphans(t *testing.T) {
	r := newRig(t)
	script := "echo 1 >f; (" + untilJudged + "echo paused; while kill -0 $PPID; do sleep 0.01; done) &"
	task := r.start(script, job{TellOfEnd: true}).paused()
	r.ok(task.cmd.Process.Signal(unix.SIGTERM))
	r.kept(Failed)
	task.exits(1, "interrupted")
}

func TestWhatAKilledCommandHadOpenIsUnfinished(t *testing.T) {
	t.Parallel()
	const writer = "exec 3>out; echo half >&3; "
	for script, code := range map[string]int{
		writer + "kill -KILL $$":                       128 + 9,
		"sh -c '" + writer + "kill -KILL $$'; exit $?": 128 + 9,
		"sh -c '" + writer + "kill $$'; exit 124":      124, // So does timeout.
	} {
		t.Run("", func(t *testing.T) {
			r := newRig(t)
			r.put("/run/out", "whole")
			r.start(script, job{Command: Command{PublishFailed: true}}).exits(code)
			r.has("/run", "out?")
		})
	}
}

func TestNoLookCountsAfterTheCommandsDeath(t *testing.T) {
	r := newRig(t)
	const script = `(sleep 1000 & echo $!); exec 3>out; echo half >&3; echo $$; exec sleep 1000`
	task := r.start(script, job{PauseJudging: true, Command: Command{PublishFailed: true}})
	orphan, command := task.pid(), task.pid()
	r.ok(unix.Kill(orphan, unix.SIGPIPE))
	task.paused() // So the supervisor hears of no other death.
	r.ok(unix.Kill(command, unix.SIGKILL))
	r.awaitLook()
	task.exits(128 + 9)
	r.has("/run", "out?")
}

func TestAllThatAKilledTaskWroteIsUnfinished(t *testing.T) {
	t.Parallel()
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("/run/edited", "0")
			task := r.start("exec 4>>edited; echo 1 >&4; echo 2 >closed; exec 3>open; echo 1 >&3; "+pause, j).paused()
			r.awaitLook()
			task.kill()
			_, err := r.publish(r.kept(Killed), Again{})
			r.ok(err)
			r.has("/run", "closed? edited? open?")
		})
	}
}

func TestAJobThatHandlesItsTimeLimitLeavesNoWholeFile(t *testing.T) {
	r := newRig(t)
	task := r.start("trap 'exit 1' TERM; echo 1 >closed; exec 3>open; "+pause, job{}).paused()
	task.signalJob(unix.SIGTERM)
	task.exits(1)
	_, err := r.publish(r.kept(Failed), Again{})
	r.ok(err)
	r.has("/run", "closed? open?")
}

func TestAWriterThatIsKilledWhileTheCommandRunsFailsTheTask(t *testing.T) {
	r := newRig(t)
	task := r.start("(sleep 1000 >>out & echo $!) 3>>out; "+pause, job{})
	writer, err := strconv.Atoi(task.line())
	r.ok(err)
	task.paused()
	r.awaitLook()
	r.ok(unix.Kill(writer, unix.SIGKILL))
	r.await("it is reaped", func() bool { return unix.Kill(writer, 0) != nil })
	task.exits(1, "SIGKILL")
	r.has("/run", "")
}

func TestAKilledWriterWhoseParentNeverWaitsFailsTheTask(t *testing.T) {
	t.Parallel()
	const parent = `sh -c 'exec 3>out; sleep 1000 & echo $!; exec head -n1 3>&-'`
	for name, script := range map[string]string{"a child": parent + "; :", "the command": "exec " + parent} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			task := r.start(script, job{})
			pid := task.line()
			writer, ok := readProcess(pid)
			if !ok {
				t.Fatal("there is no writer", pid)
			}
			r.await("its parent is no shell", func() bool {
				p, _ := readProcess(strconv.Itoa(writer.parent))
				return p.name == "head"
			})
			r.awaitLook()
			r.ok(unix.Kill(writer.pid, unix.SIGKILL))
			r.await("it is dead", func() bool {
				p, _ := readProcess(pid)
				return p.exiting
			})
			r.awaitLook()
			r.awaitLook()
			task.exits(1, "SIGKILL")
			r.has("/run", "")
		})
	}
}

// awaitLook returns once the supervisor of the running task has looked at its processes anew.
func (r *rig) awaitLook() {
	record, since := filepath.Join(r.kept(Running), recordName), time.Now()
	r.await("the supervisor has looked", func() bool {
		info, err := os.Stat(record)
		return err == nil && info.ModTime().After(since)
	})
}

func TestAFailedTaskLeavesInputsWholeThatWereOnlyMoved(t *testing.T) {
	t.Parallel()
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, name := range []string{"a", "d/b", "shut", "edited"} {
				r.put("/run/"+name, "1")
			}
			j.PublishFailed = true
			r.start("mv a moved; mv d e; chmod 600 shut; echo 2 >edited; touch -d @5 edited; echo half >out; exit 1", j).exits(1)
			r.has("/run", "e/b=1 edited? moved=1 out? shut=1")
		})
	}
}

func TestAWriterThatEndsWithItsPIDNamespaceLeavesAPart(t *testing.T) {
	needEnds(t)
	r := newRig(t)
	task := r.start(`mkfifo p; unshare -pf sh -c '(exec >out; echo >p; exec sleep 1000) & read _ <p; `+pause+`'; rm p`, job{}).paused()
	r.awaitLook()
	task.exits(0, "/out")
	r.has("/run", "out?")
}

// No look falls between the open and the kill, and the script ignores that.
func TestAWriterThatIsKilledAtOnceInATaskThatSucceedsLeavesAPart(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	r.start(`for f in a b c d e f g h; do sh -c 'echo half; kill -KILL $$' >$f; done; :`, job{}).exits(0)
	r.has("/run", "a? b? c? d? e? f? g? h?")
}

func TestAKilledWriterThatGoesFromFileToFileLeavesNoWholePart(t *testing.T) {
	needEnds(t)
	r := newRig(t)
	const writer = `exec 3>a; ` + pause + `; exec 3>b; ` + pause + `; exec 3>c; kill -KILL $$`
	task := r.start("sh -c '"+writer+"'; rm a b", job{}).paused()
	r.awaitLook()
	io.WriteString(task.in, "\n")
	task.paused()
	r.awaitLook()
	task.exits(0)
	r.has("/run", "c?")
}

func TestAWriterForWhichThereIsNoHandleCountsAsKilled(t *testing.T) {
	needEnds(t)
	ws := &newFamily(nil).writers
	ws.handles = spareDescriptors()
	w := &writer{files: map[identity]bool{{inode: 7}: true}, oomKills: oomKills(), handle: noHandle}
	ws.hold(w, os.Getpid())
	ws.release(w)
	if len(ws.cut) != 1 {
		t.Error("its file passes for whole")
	}
}

func TestAPoolThatSharesItsParentsOutputLeavesThatWhole(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	r := newRig(t)
	const program = `import multiprocessing, os
with open("out", "w") as out, multiprocessing.get_context("fork").Pool(2) as pool:
    os.system("` + pause + `")
    print(sum(pool.map(abs, [1, 2])), file=out)`
	task := r.start("python3 -c '"+program+"'", job{}).paused()
	r.awaitLook()
	task.exits(0)
	r.has("/run", "out=3")
}

// Where a script loses its log, the table has the path that the log had, and otherwise all that is published.
func TestAnOpenFileThatLosesItsDirectoryFailsTheTask(t *testing.T) {
	t.Parallel()
	deep := strings.Repeat("sample-0042_lane-003_trimmed_v2.1/", 8) + "out"
	for script, c := range map[string]struct {
		root       bool
		lost, want string
	}{
		"exec >d/log; echo 1; mv d e; echo 2":                              {lost: "d/log"},
		"mkdir d/s; exec >d/s/log; echo 1; mv d e; echo 2":                 {lost: "d/s/log"},
		"exec >d/log; cp -a d e; echo 1; rm -r d; echo 2":                  {lost: "d/log"},
		"exec >d/log; echo 1; rm -r d; echo 2":                             {lost: "d/log"},
		"exec >d/t/log; echo 1; ls d >&2; mv d/t d/u; echo 2":              {lost: "d/t/log"},
		"exec >d/log; echo 1; mv d e; mv e d; echo 2":                      {lost: "d/log"},
		"exec >d/t/log; echo 1; mv d e; echo 2; mv e/t .; rmdir e":         {lost: "d/t/log"},
		"exec >d/log; echo 1; mv d e; echo 2; mkdir d; : >d/log; ls d >&2": {lost: "d/log"},
		"exec >" + deep + "/log; echo 1; mv " + deep + " e; echo 2":        {root: true, lost: deep + "/log"},
		"exec >d/log; mv d e; echo 2":                                      {root: true, want: "e/log=2"},
		"exec >d/log; cp -a d e; echo 2":                                   {want: "d/log=2 e/log="},
		"{ echo 1; ls d >&2; } >d/log; mv d e":                             {want: "e/log=1"},
		"mkdir d/s; exec >d/s/log; ls d >&2; rm -r d/s; echo 2":            {},
		"exec >d/log; ls d >&2; mv d/log log; rm -r d; echo 2":             {want: "log=2"},
		`cp "$(command -v mv)" rm; exec >d/log; echo 1; ./rm d e; echo 2`:  {lost: "d/log"},
		// This mv's writer closes its file between the copy and the removal.
		`cp /bin/sh mv; ./mv -c 'exec 3>d/log; cp -a d e; echo 1 >&3; echo 2 >&3; exec 3>&-; rm -r d; :'`: {lost: "d/log"},
		strings.Replace(contained("exec >d/log; echo 1; mv d e; echo 2"), "-m", "-rm", 1):                 {lost: "d/log"},
	} {
		t.Run("", func(t *testing.T) {
			r := newRig(t)
			r.start("mkdir -p d/t "+deep, job{}).exits(0)
			task := r.start(script, job{Unprivileged: !c.root})
			if c.lost == "" {
				task.exits(0)
				r.has("/run", c.want)
				return
			}
			task.exits(1, "when its directory was removed")
			if data, err := os.ReadFile(filepath.Join(r.kept(Failed), "unmoved", c.lost)); string(data) != "1\n2\n" {
				t.Errorf("the work has %q: %v", data, err)
			}
		})
	}
}

func TestAMappedFileThatLosesItsDirectoryFailsTheTask(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	r := newRig(t)
	r.start("mkdir d", job{}).exits(0)
	const program = `import mmap, os
file = open("d/f", "w+"); file.truncate(1); pages = mmap.mmap(file.fileno(), 1); os.closerange(3, 99)
os.system("mv d e"); pages[0] = 1; os._exit(0)`
	r.start("python3 -c '"+program+"'", job{Unprivileged: true}).exits(1, "when its directory was removed")
}

func TestAWriteErrorInTheSpoolFailsTheTask(t *testing.T) {
	r := newRigAlone(t)
	pool := t.TempDir()
	r.ok(unix.Mount("pool", pool, "tmpfs", 0, "size=16m"))
	defer unix.Unmount(pool, unix.MNT_DETACH)
	const thin = `truncate -s 64M "$0/disk"; mkfs.ext4 -q -O ^has_journal "$0/disk"; mount -n -o loop "$0/disk" "$1"`
	if output, err := exec.Command("sh", "-ec", thin, pool, r.spool).CombinedOutput(); err != nil {
		t.Skipf("no file system on a loop device: %v: %s", err, output)
	}
	defer unix.Unmount(r.spool, unix.MNT_DETACH)

	task := r.start("head -c 24M /dev/urandom >out; "+pause, job{}).paused()
	out, err := os.Open(filepath.Join(r.kept(Running), "files", "out"))
	r.ok(err)
	defer out.Close()
	if out.Sync() == nil {
		t.Fatal("the disk has taken more than its pool holds")
	}
	r.ok(unix.Mount("pool", pool, "tmpfs", unix.MS_REMOUNT, "size=80m"))
	task.exits(1, "may be damaged")
	if _, err := r.publish(r.kept(Ready), Again{}); !errors.Is(err, ErrDamaged) {
		t.Fatal("publishing it gave", err)
	}
	r.has("/run", "")
}

func TestAFullSpoolFailsATaskWhoseCommandHasMissedThat(t *testing.T) {
	r := newRigAlone(t)
	const small = `truncate -s 8M "$0/disk"; mkfs.ext4 -q -O ^has_journal "$0/disk"; mount -n -o loop "$0/disk" "$1"`
	if output, err := exec.Command("sh", "-ec", small, t.TempDir(), r.spool).CombinedOutput(); err != nil {
		t.Skipf("no file system on a loop device: %v: %s", err, output)
	}
	defer unix.Unmount(r.spool, unix.MNT_DETACH)

	r.start("echo 1 >out & wait", job{}).exits(0)
	const fill = "head -c 16M /dev/urandom >"
	for script, code := range map[string]int{fill + "out & wait": 1, fill + "out; exit 3": 3} {
		r.start(script, job{}).exits(code, "has been full")
		r.has("/run", "out=1")
		left, err := List(r.spool)
		r.ok(err)
		r.findsFullAfterTheCommand(left[0].Work)
		_, err = r.publish(left[0].Work, Again{})
		r.ok(err)
		r.has("/run", "out?")
		r.start("rm out; echo 1 >out", job{}).exits(0)
	}
}

// A look may find a writer's files just as it ends, too late to get a handle.
func TestAWriterThatEndsWithinItsFirstLookIsNotTakenForKilled(t *testing.T) {
	var ws writers
	ws.look(fileClock(), nil, process{}, nil)
	w := ws.writerOf(7)
	w.files[identity{inode: 7}] = true
	if w.mayBeKilled() && ws.oomKills == oomKills() {
		t.Error("it counts as a victim of the OOM killer")
	}
}
