//go:build linux

package mount

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

const deep = "run/z/3/4/5/6/7/8/9/10/11/12"

// plantRun makes a run that is to be deleted, and things that can be moved into it.
func (r *rig) plantRun(top string) {
	tx := r.other.Begin()
	for _, name := range []string{"run/a/first", "run/a/second", "run/z/old", deep + "/old"} {
		tx.Put(top+"/"+name, nil, client.PutOptions{Parents: true})
	}
	for _, name := range []string{"result", "rerun/a/second", "rerun/z/old"} {
		tx.Put(top+"/"+name, []byte("precious"), client.PutOptions{Parents: true})
	}
	r.committed(tx.Commit(r.Context()))
}

// Each script removes run/a/first, and then waits for its input while the moves are made.
func TestADeleteThatIsUnderWayLeavesWhatIsMovedIn(t *testing.T) {
	const (
		rm   = `yes=3; agree | rm -ri run`
		find = `find run -delete -name first -exec head -n 1 \;`
		each = `do rm -r run/$dir || exit; read _; done`
		glob = `set -- run/a/*; rm "$1"; read _; rm "$2"`
	)
	r := newLoneRig(t)
	m := r.mount(Config{})
	for i, c := range []struct{ script, moves, stays string }{
		{rm, "result run/z/new", "run/z/new"},
		{rm, "result " + deep + "/new", deep + "/new"},
		{rm, "rerun run/z/new", "run/z/new/z/old"},
		{rm, "run/z aside rerun/z run/z", "run/z/old"},
		{"yes=2; agree | rm -ri run/a run/z", "result run/z/new", "run/z/new"},
		{"yes=1; agree | rm -i run/a/first run/a/second", "result run/a/second", "run/a/second"},
		{find, "result " + deep + "/new", deep + "/new"},
		{`ls run >names; { echo a; read _; echo z; } | xargs -I % rm -r run/%`, "result run/z/new", "run/z/new"},
		{glob, "result run/a/second", "run/a/second"},
		{glob, "run aside rerun run", "run/a/second"},
		{`for dir in run/*; do rm -r "$dir" || exit; read _; done`, "result run/z/new", "run/z/new"},
		{`find run -name first -delete -exec sh -c 'read _' \; -o -type f -print | xargs rm`, "result run/z/new", "run/z/new"},
		{`for dir in run/*; do setsid -w rm -r "$dir" || exit; read _; done`, "result run/z/new", "run/z/new"},
		{`for dir in run/*; do find $dir -type f | xargs -n 1 rm || exit; read _; done`, "rerun/a run/z/in rerun/z/old run/z/in/third", "run/z/in/second"},
		{`for dir in $(ls run); ` + each, "result run/z/new", "run/z/new"},
		{`for dir in $(ls run | sort); ` + each, "result " + deep + "/new", deep + "/new"},
		{`for dir in $(ls run); ` + each, "result run/z/tmp run/z/tmp run/z/new", "run/z/new"},
		{`for dir in $(ls run); ` + each, "rerun run/z/in run/z/in/z/old run/z/new", "run/z/new"},
		{`mv rerun/z run/.z; for dir in $(ls run); ` + each, "run/z aside run/.z run/z", "run/z/old"},
		{`ls run | while read dir; do rm -r run/$dir || exit; read _ <&3; done`, "result run/z/new", "run/z/new"},
		{`ls run | xargs -I % sh -c 'rm -r run/% && read _ <&3'`, "result run/z/new", "run/z/new"},
		{`for dir in run/*; do du $dir; rm -r $dir || exit; read _; done`, "result run/z/new", "run/z/new"},
		{`for dir in run/*; do rm -f $dir/o*; rm -r $dir || exit; read _; done`, "result run/z/new", "run/z/new"},
		{`: run/*; rm -r run/a; read _; rm -r run/z/3/4`, "result " + deep + "/new", deep + "/new"},
		{`for dir in run/*; do rm -r $dir || exit; read _; ls run; done`, "result run/z/new", "run/z/new"},
		{`for dir in $(ls run); do rm -r run/$dir/* || exit; read _; done`, "result run/z/new", "run/z/new"},
		{`for dir in $(ls run); ` + each, "rerun run/z/in run/z/in/z/old run/z/in/a/new", "run/z/in/a/new"},
		{`mkdir run/a/z; rm run/a/[fs]*; read _; rm -r run/a/z`, "result run/a/z/new", "run/a/z/new"},
		{`mkdir run/a/z; for name in run/a/[fz]*; do rm -r $name || exit; read _; done`, "result run/a/z/new", "run/a/z/new"},
	} {
		for _, mover := range []string{"elsewhere", "here"} {
			top := fmt.Sprint("/", mover, i)
			r.plantRun(top)
			var said bytes.Buffer
			cmd := exec.Command("sh", "-c", `cd "$0" || exit; exec 3<&0; agree() { yes | head -n $yes; cat; }; `+c.script, m.at(top))
			cmd.Stderr = &said
			input, err := cmd.StdinPipe()
			r.ok(errors.Join(err, cmd.Start()))
			r.await("the first removal", func() bool {
				_, err := r.other.Stat(t.Context(), top+"/run/a/first")
				return client.Absent(err)
			})
			for paths := strings.Fields(c.moves); len(paths) > 0; paths = paths[2:] {
				from, to := top+"/"+paths[0], top+"/"+paths[1]
				if mover == "here" {
					r.ok(syscall.Rename(m.at(from), m.at(to)))
				} else {
					r.moves(from, to)
				}
			}
			_, err = io.WriteString(input, strings.Repeat("y\n", 100))
			r.ok(errors.Join(err, input.Close()))
			failure := cmd.Wait()
			if _, err := r.other.Stat(t.Context(), top+"/"+c.stays); err != nil || failure == nil {
				t.Errorf("%q, after the moves %q %s: %v; it ended with %v, and said %q", c.script, c.moves, mover, err, failure, &said)
			}
			if said, err := exec.Command("rm", "-rf", m.at(top+"/run")).CombinedOutput(); err != nil {
				t.Errorf("after %q, a new attempt failed: %s", c.script, said)
			}
		}
	}
}

// The move is made while mv opens its first directory to copy it, after it has listed the run.
func TestMvToAnotherFileSystemLeavesWhatIsMovedInBehindItsCopy(t *testing.T) {
	r := newLoneRig(t)
	r.plantRun("")
	arrive := sync.OnceFunc(func() { r.moves("/result", "/run/new") })
	m := r.mount(Config{Listing: func(path string) {
		if path != "/run" {
			arrive()
		}
	}})
	if exec.Command("mv", m.at("run"), t.TempDir()).Run() == nil {
		t.Error("mv has succeeded")
	}
	r.lists(m.at("run"), "new")
}

func TestProgramsRemoveTheArrivalsThatTheyMeanTo(t *testing.T) {
	const stamp = "run/z/out/.snakemake_timestamp"
	r := newLoneRig(t)
	m := r.mount(Config{})
	for name, story := range map[string]string{
		"a queue":                        "list run/z; move result run/z/new; list run/z; remove run/z/new",
		"a walk in an open parent":       "hold run; move result run/z/new; list run/z; busy run/z/new",
		"a name that was not listed":     "move result run/z/new; stat run/z/new; busy run/z/new; read run/z/new; remove run/z/new",
		"a run that was not listed":      "move rerun run/z/in; read run/z/in/z/old; busy run/z/in/a/second; remove run/z/in/z/old",
		"a save that was not listed":     "list run/z; move run/z/old run/z/saved; remove run/z/saved",
		"its own move, by name":          "rename result run/z/new; remove run/z/new",
		"a name that is used again":      "list run/z; remove run/z/old; write run/z/tmp; move run/z/tmp run/z/old; remove run/z/old",
		"a link that was swung":          "list run/z; link run/z/tmp run/z/old; busy run/z/old; readlink run/z/old; remove run/z/old",
		"a file that was read":           "list run/z; move result run/z/old; read run/z/old; remove run/z/old",
		"a job that was read":            "hold run; move rerun/a run/z/job; hold run/z; list run/z/job; read run/z/job/second; remove run/z/job/second",
		"a directory not listed":         "hold run; move rerun run/new; clear run/new",
		"one task after another":         "clear run/a; move result run/z/new; list run/z; busy run/z/new; command run/z",
		"a look long before":             "list run; move result run/z/new; clear run/z",
		"its own move":                   "hold run; rename result run/z/new; clear run/z",
		"its own swap":                   "list run/z; rename run aside; rename rerun run; remove run/z/old",
		"a run that was moved":           "list run/a; remove run/a/first; move run aside; remove aside/a/second",
		"a run's new name":               "remove run/a/first; move run aside; remove aside/a/second",
		"a swap, with no listing":        "remove run/a/first; move run aside; move rerun run; busy run/z/old",
		"a save in a second task":        "list run; clear run/a; move run/z/old run/z/saved; clear run/z",
		"a move within a second task":    "list run; clear run/a; move " + deep + "/old run/z/saved; list run/z; busy run/z/saved; command run/z",
		"a result that was read by name": "list run; clear run/a; move result run/z/new; read run/z/new; clear run/z",
		"a job of which a part was read": "list run; clear run/a; move rerun run/z/job; read run/z/job/z/old; list run/z; list run/z/job; list run/z/job/a; busy run/z/job/a/second",
		"a second round of two queues":   "list run; list run/a; remove run/a/first; list run/z; remove run/z/old; move result run/z/new; list run/z; read run/z/new; remove run/z/new",
		"a second attempt":               "list run/z; move result run/z/old; busy run/z/old; busy run/z/old; list run/z; busy run/z/old; command run/z/old",
		"a second walk":                  "list run; clear run/a; move result run/z/new; list run/z; busy run/z/new; list run; list run/z; busy run/z/new; command run/z",
		"a look at what was refused":     "list run/z; move result run/z/old; busy run/z/old; list run/z; read run/z/old; remove run/z/old",
		"a directory that was not empty": "list run/a; remove run/a/first; remove run/a/second; move result run/a/new; full run/a; list run/a; busy run/a/new; command run/a",
		"a parent that was not empty":    "list run; clear run/a; full run; move run/z/old run/z/saved; clear run/z",
		"a queue that is pruned":         "move rerun/z/old run/z/job; list run/z; remove run/z/job; full run/z; move result run/z/new; list run/z; remove run/z/new",
		"a delete that lists anew":       "list run; list run/a; remove run/a/first; list run/z; remove run/z/old; move result run/z/new; list run; list run/z; busy run/z/new",
		"a move by a copy":               "copy run; move result run/z/new; hold run; list run/z; remove run/z/old; busy run/z/new; command run",
		"an arrival at a copy's top":     "copy run; move rerun run/new; hold run; hold run/new; list run/new/a; busy run/new/a/second",
		"an arrival before a copy":       "move result run/z/new; copy run; clear run",
		"a result read after a copy":     "copy run; move result run/z/new; read run/z/new; clear run",
		"a copy's last stat":             "copy run; move result run/z/old; stat run/z/old; hold run; list run/z; busy run/z/old",
		"the stat of a late name": "list run/z/3/4/5/6/7/8/9/10/11; move result " + deep + "/new; copy " + deep + "; move rerun/z/old " + deep +
			"/new; stat " + deep + "/new; hold run/z/3/4/5/6/7/8/9/10/11; list " + deep + "; busy " + deep + "/new",
		"a save after a copy":             "copy run; move run/z/old run/z/saved; clear run",
		"a look at a part":                "list run/a; read run/a/first; move result run/a/new; clear run/a",
		"a queue that was read":           "move rerun/z/old run/a/job; copy run/a; remove run/a/job; move result run/a/new; list run/a; remove run/a/new",
		"a copy by another thread":        "list run/a; aside run/a/first; aside run/a/second; move result run/a/new; list run/a; busy run/a/new",
		"a copy that passes one over":     "write run/a/third; list run/a; read run/a/first; read run/a/second; move result run/a/new; list run/a; busy run/a/new",
		"an output that it has touched":   "remove run/a/first; move result run/z/new; touch run/z/new; remove run/z/new",
		"a directory that it has stamped": "remove run/a/first; move rerun run/z/out; write " + stamp + "; touch " + stamp + "; clear run/z/out",
		"a run that it has marked":        "remove run/a/first; move rerun/a run/in; write run/in/mark; touch run/in/mark; list run/in; busy run/in/second",
		"a run that it has touched":       "remove run/a/first; move rerun/a run/in; touch run/in; list run/in; busy run/in/second",
		"an arrival after a stamp":        "remove run/a/first; move rerun run/z/out; write " + stamp + "; touch " + stamp + "; move result run/z/out/new; list run/z/out; busy run/z/out/new",
		"a sync that copies times":        "remove run/a/first; move rerun/a run/z/in; date run/z/in; date run/z/in/second; list run/z/in; busy run/z/in/second",
		"a task that it has made":         "clear run/a; mkdir run/task; move result run/task/new; clear run/task",
		"a queue beside a refusal":        "list run/z; move result run/z/old; busy run/z/old; move rerun run/a/job; clear run/a",
	} {
		var told sync.WaitGroup
		told.Go(func() {
			runtime.LockOSThread() // Each story has a thread of its own, which ends with it.
			r.tell(m, name, story)
		})
		told.Wait()
	}
}

// tell plays a story of one program's calls and of other clients' moves, in a new directory.
func (r *rig) tell(m mounted, name, story string) {
	top := "/" + name + "/"
	r.plantRun("/" + name)
	for step := range strings.SplitSeq(story, ";") {
		words := strings.Fields(step)
		path, err := m.at(top+words[1]), error(nil)
		switch words[0] {
		case "list":
			_, err = os.ReadDir(path)
			r.awaitClosed(m, path)
		case "hold":
			dir := r.openToRead(path)
			defer dir.Close()
			_, err = dir.ReadDir(0)
		case "move":
			r.moves(top+words[1], top+words[2])
		case "rename":
			err = os.Rename(path, m.at(top+words[2]))
		case "read":
			_, err = os.ReadFile(path)
		case "aside":
			var reader sync.WaitGroup
			reader.Go(func() { _, err = os.ReadFile(path) }) // This goroutine has its thread to itself.
			reader.Wait()
		case "touch":
			err = unix.Utimes(path, nil)
		case "date":
			err = os.Chtimes(path, time.Now(), time.Now())
		case "mkdir":
			err = os.Mkdir(path, 0o700)
		case "copy":
			err = os.CopyFS(r.TempDir(), os.DirFS(path))
		case "link":
			_, err = r.other.Symlink(r.Context(), "target", top+words[1], client.PutOptions{})
			r.ok(err)
			r.moves(top+words[1], top+words[2])
		case "readlink":
			_, err = os.Readlink(path)
		case "stat":
			_, err = os.Stat(path)
		case "write":
			err = os.WriteFile(path, nil, 0o600)
		case "remove":
			err = syscall.Unlink(path)
		case "clear":
			err = os.RemoveAll(path)
		case "command":
			err = exec.Command("rm", "-r", path).Run()
		case "full":
			r.fails(syscall.Rmdir(path), syscall.ENOTEMPTY)
		case "busy":
			if got := syscall.Unlink(path); got != syscall.EBUSY {
				err = fmt.Errorf("it gave %v", got)
			}
		}
		if err != nil {
			r.Errorf("%s: %s: %v", name, step, err)
		}
	}
}

// In each script, "elsewhere" has another client make a move, and waits for that.
func TestScriptsRemoveWhatArrivedBeforeTheyLooked(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	for name, script := range map[string]string{
		"its own move":           `: run/*; rm -r run/a; mv result run/z; rm -r run/z`,
		"its own save":           `: run/*; rm -r run/a; sed -i s/a/b/ ` + deep + `/old; find run/z -delete`,
		"a directory made again": `: run/*; rm -r run/a; mkdir run/a; elsewhere result run/a/new; rm -r run/a`,
		"old logs":               `touch run/1.log run/2.log; rm run/*.log; elsewhere run/z/old run/z/new; rm -r run/z`,
		"a tree made again":      `: run/*; rm -r run; mkdir -p run/a; : >run/a/f; elsewhere run/a/f run/a/new; rm -r run/a`,
		"a result that was read": `ls run >&2; rm -r run/a; elsewhere result run/z/new; cat run/z/new >&2; rm -r run/z`,
		"a second command":       `ls run >&2; rm -r run/a; elsewhere result run/z/new; rm -r run/z && exit 1; rm -r run/z`,
		"a queue":                `: run/*; elsewhere result run/a/job; ls run/a >&2; rm run/a/job; elsewhere rerun run/a/job; ls run/a >&2; rm -r run/a/job`,
	} {
		top := "/" + name
		r.plantRun(top)
		var said bytes.Buffer
		cmd := exec.Command("sh", "-ec", `cd "$0"; elsewhere() { echo "$@"; read _; }; `+script+"; true", m.at(top))
		cmd.Stderr = &said
		input, err := cmd.StdinPipe()
		r.ok(err)
		output, err := cmd.StdoutPipe()
		r.ok(errors.Join(err, cmd.Start()))
		for lines := bufio.NewScanner(output); lines.Scan(); {
			from, to, _ := strings.Cut(lines.Text(), " ")
			r.moves(top+"/"+from, top+"/"+to)
			_, err = io.WriteString(input, "\n")
			r.ok(err)
		}
		if err := cmd.Wait(); err != nil {
			t.Errorf("%s: %v: %s", name, err, &said)
		}
	}
}

// awaitClosed waits until the kernel has told the mount that every listing of a directory is closed.
func (r *rig) awaitClosed(m mounted, path string) {
	r.await("the end of a listing", func() bool {
		open := false
		for _, l := range m.fs.names.listings.Range {
			open = open || m.at(m.fs.table.stateOf(l.(*listing).node).ref.GetPath()) == path
		}
		return !open
	})
}

// The run has been moved before, so its node tells of a move, though not of the last.
func TestAJobCleansUpInARunThatIsMovedAgain(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.plantRun("")
	r.moves("/run", "/published")
	dir := r.openToRead(m.at("published/a"))
	defer dir.Close()
	r.moves("/published", "/rerun/archived")
	r.ok(syscall.Unlinkat(int(dir.Fd()), "first"))
}

func TestANewCommandRemovesWhatWasRefusedInAMovedDirectory(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.plantRun("")
	dir := r.openToRead(m.at("run/z"))
	defer dir.Close()
	r.moves("/result", "/run/z/new")
	r.moves("/run/z", "/rerun/moved")
	r.fails(syscall.Unlinkat(int(dir.Fd()), "new"), syscall.EBUSY)
	r.ok(exec.Command("rm", m.at("rerun/moved/new")).Run())
}

func TestADeleteInBatchesIsOneWalk(t *testing.T) {
	const batch = 10
	r := newLoneRig(t)
	m := r.mount(Config{})
	tx := r.other.Begin().Put("/result", nil, client.PutOptions{})
	for i := range batch + 1 {
		tx.Put(fmt.Sprint("/run/", i), nil, client.PutOptions{Parents: true})
	}
	r.committed(tx.Commit(t.Context()))
	dir := r.openToRead(m.at("run"))
	names, err := dir.Readdirnames(batch)
	r.ok(errors.Join(err, dir.Close()))
	for _, name := range names {
		r.ok(syscall.Unlink(m.at("run/" + name)))
	}
	r.moves("/result", "/run/result")
	r.fails(os.RemoveAll(m.at("run")), syscall.EBUSY)
	r.lists(m.at("run"), "result")
}

func TestAWalkOutlastsATakeOver(t *testing.T) {
	r := newRig(t)
	m := r.relay(Config{})
	r.plantRun("")
	dir := r.openToRead(m.at("run"))
	defer dir.Close()
	_, err := dir.ReadDir(0)
	r.ok(errors.Join(err, m.start(m.config)))
	r.moves("/result", "/run/z/new")
	r.fails(os.RemoveAll(m.at("run/z")), syscall.EBUSY)
	r.lists(m.at("run/z"), "new")
}

// Linux gives the number 0 to every caller outside the mount's PID namespace, so the test makes the requests itself.
func TestADeleteByAnUnnamedProcessLeavesWhatAnotherMovesIn(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{})
	r.plantRun("")
	_, err := r.other.Symlink(t.Context(), "target", "/link", client.PutOptions{})
	r.ok(err)
	gives := func(what string, got, want fuse.Status) {
		t.Helper()
		if got != want {
			t.Fatalf("%s gave %v, want %v", what, got, want)
		}
	}
	reach := func(at string) *fuse.InHeader {
		header := &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}
		for name := range strings.FieldsFuncSeq(at, func(c rune) bool { return c == '/' }) {
			var out fuse.EntryOut
			gives("the lookup of "+at, m.fs.Lookup(nil, header, name, &out), fuse.OK)
			header = &fuse.InHeader{NodeId: out.NodeId}
		}
		return header
	}
	moveIn := func(name, dir string) {
		reach(name)
		in := &fuse.RenameIn{InHeader: *reach(""), Newdir: reach(dir).NodeId}
		gives("the move of "+name, m.fs.Rename(nil, in, name, name), fuse.OK)
	}
	unlink := func(dir, name string, want fuse.Status) {
		reach(dir + "/" + name)
		gives("the removal of "+name, m.fs.Unlink(nil, reach(dir), name), want)
	}

	moveIn("result", "run/a") // No delete is under way yet.
	unlink("run/a", "result", fuse.OK)

	moveIn("link", "run/z")
	unlink("run/z", "old", fuse.OK)
	unlink("run/z", "link", fuse.EBUSY)
	_, status := m.fs.Readlink(nil, reach("run/z/link")) // This too may be another program's call.
	gives("readlink", status, fuse.OK)
	unlink("run/z", "link", fuse.EBUSY)
}
