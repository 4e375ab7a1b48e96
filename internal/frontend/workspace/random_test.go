//go:build linux

package workspace

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random tests")
	seeds     = flag.Uint64("seeds", 6, "how many seeds the random tests try")
	kills     = flag.Int("kills", 2, "how many pipelines each seed kills a process of")
)

// Commands set times before this one. Those that the clock gives differ from one copy to the next.
const setTimesEnd = 1_000_000

// snapshot describes all that is beneath a local directory, by path.
func (r *rig) snapshot(dir string, owners bool) map[string]string {
	all := map[string]string{}
	r.ok(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		r.ok(err)
		var s unix.Stat_t
		r.ok(unix.Lstat(path, &s))
		text := fmt.Sprintf("%o", s.Mode)
		if owners {
			text += fmt.Sprintf(" %d:%d", s.Uid, s.Gid)
		}
		if s.Mtim.Sec < setTimesEnd {
			text += fmt.Sprint(" @", s.Mtim.Sec)
		}
		switch s.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			data, err := os.ReadFile(path)
			r.ok(err)
			text += fmt.Sprintf(" %d %.4x", len(data), sha256.Sum256(data))
		case unix.S_IFLNK:
			target, err := os.Readlink(path)
			r.ok(err)
			text += " " + target
		}
		all["."+path[len(dir):]] = text
		return nil
	}))
	return all
}

func differences(got, want map[string]string) (lines string) {
	all := maps.Clone(got)
	maps.Copy(all, want)
	for _, path := range slices.Sorted(maps.Keys(all)) {
		if got[path] != want[path] {
			lines += fmt.Sprintf("%s is %q, want %q\n", path, got[path], want[path])
		}
	}
	return lines
}

// shell runs commands, of which some may fail.
func (r *rig) shell(dir, script string) {
	cmd := exec.Command("sh", "-c", "cd \"$0\" || exit\n"+script+"true", dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // No command can ask a question.
	r.ok(cmd.Run())
}

// copyOf returns a copy of a local directory in which, as in the tree, no two names share a file.
func (r *rig) copyOf(dir string) string {
	to := filepath.Join(r.TempDir(), "copy")
	r.ok(exec.Command("cp", "-a", "--no-preserve=links", dir, to).Run())
	return to
}

// In these commands, FILE, DIR and ANY are entries that exist, NEW is a name that may, and N is a number.
var (
	changes = []string{
		"echo N >NEW", "echo N >NEW", "echo N >>FILE", "seq N 30000 >NEW", "truncate -s N FILE",
		"mkdir -p NEW", "mkdir -p NEW/a/b && echo N >NEW/a/c", "ln -sT /nowhere/N NEW",
		"mv -T ANY NEW", "mv -T DIR NEW", "mv -T FILE NEW", "rm FILE", "rm -r ANY", "rm -r DIR && mkdir DIR",
		"mv -T FILE NEW && echo N >FILE", "mv -T DIR t && mkdir DIR && mv -T t DIR/a", "chmod 700 ANY", "chmod 751 ANY",
	}
	// No serial order gives these the same result, if a rival changes one name of a file, or a directory's time.
	loneChanges = []string{"touch -h -d @N ANY", "touch -h -d @N DIR", "ln -T FILE NEW", "mkfifo NEW.fifo"}
	rootChanges = []string{"chown -h N:N ANY"}
	sureChange  = []string{"echo N >>ran"}
)

// invent returns random commands that suit a local directory, having run them there.
func (r *rig) invent(dice *rand.Rand, dir string, count int, forms []string) (script string) {
	pick := func(from []string) string {
		if len(from) == 0 {
			return "none"
		}
		return from[dice.IntN(len(from))]
	}
	for range count {
		var files, dirs, all []string
		filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
			if path == dir || entry.Type() == fs.ModeNamedPipe {
				return nil
			}
			path = path[len(dir)+1:]
			all = append(all, path)
			if entry.IsDir() {
				dirs = append(dirs, path)
			} else if entry.Type().IsRegular() {
				files = append(files, path)
			}
			return nil
		})
		line := strings.NewReplacer(
			"FILE", pick(files), "DIR", pick(dirs), "ANY", pick(all),
			"NEW", pick(append(dirs, ".", "."))+"/"+pick([]string{"a", "b", "c", "d", "e"}),
			"N", fmt.Sprint(dice.IntN(9999)),
		).Replace(pick(forms)) + "\n"
		r.shell(dir, line)
		script += line
	}
	return script
}

// eachSeed runs a test with each way to publish, as root and not.
func eachSeed(t *testing.T, test func(*rig, *rand.Rand, job)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			j := job{MaxOps: []int{0, 30, 4}[seed%3], Unprivileged: seed%4 == 3}
			if j.Unprivileged { // Otherwise its new entries get other modes than on a local disk.
				j.Group = new(uint32(os.Getegid()))
			}
			test(newRig(t), rand.New(rand.NewPCG(seed, 0)), j)
		})
	}
}

// finishAll accepts what a failed task has published.
func (r *rig) finishAll() {
	r.Helper()
	for file, err := range r.client.Find(r.Context(), "/run", client.FindOptions{Unfinished: true}) {
		r.ok(err)
		r.committed(r.client.DeclareWhole(r.Context(), file.Name))
	}
}

// isTidy checks that no task has left its name or its stage in the tree.
func (r *rig) isTidy() {
	r.Helper()
	for info, err := range r.client.List(r.Context(), "/", client.ListOptions{Recursive: true}) {
		r.ok(err)
		if strings.Contains(info.Name, ".coppice-run") {
			r.Fatal(info.Name, "is left")
		}
	}
	r.await("nothing is open", func() bool {
		root, err := r.client.Stat(r.Context(), "/")
		return err == nil && root.Open == 0
	})
}

func TestWhatIsPublishedEqualsALocalCopy(t *testing.T) {
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		mounted := r.mount("/") + "/run"
		local := r.copyOf(mounted)
		forms := slices.Concat(changes, loneChanges)
		if !j.Unprivileged {
			forms = append(forms, rootChanges...)
		}
		for range 8 {
			script := r.invent(dice, local, 20, forms)
			r.start(script+"true", j).exits(0)
			got, want := r.snapshot(mounted, !j.Unprivileged), r.snapshot(local, !j.Unprivileged)
			if wrong := differences(got, want); wrong != "" {
				r.Fatalf("after\n%s\n%s", script, wrong)
			}
			local = r.copyOf(local)
		}
		r.isTidy()
	})
}

// readAll lifts the guard on deletes, which for a minute keeps what an earlier task has moved between directories.
const readAll = `for entry in $(find .); do if [ -L $entry ]; then readlink $entry; else true <$entry; fi; done
`

func TestRivalsGiveASerialOrderOrAConflict(t *testing.T) {
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		mounted := r.mount("/") + "/run"
		r.shell(mounted, "for d in a b c d; do mkdir -p $d/a $d/b; echo 1 >$d/c; echo 2 >$d/a/c; done\n")
		published := 0
		for range 10 {
			ours, theirs := r.copyOf(mounted), r.copyOf(mounted)
			script, rival := r.invent(dice, ours, 3, changes), r.invent(dice, theirs, 3, changes)
			j.PauseCommit = dice.IntN(2) == 0 // Then only the guards can notice the rival.
			last := pause
			if j.PauseCommit {
				last = "true"
			}
			task := r.start(script+last, j).paused()
			r.shell(mounted, readAll+rival)
			r.await("the rival's files are finished", func() bool {
				for range r.client.UnfinishedFiles(r.Context(), "/run") {
					return false
				}
				return true
			})
			code, output := task.wait()

			if code == 0 {
				published++
				r.shell(ours, rival)
				r.shell(theirs, script)
			} else if code != api.ExitCode(api.Code_CONFLICT) || !strings.Contains(output, "/run/") {
				r.Fatalf("it exited with %d:\n%s", code, output)
			}
			got := r.snapshot(mounted, false)
			wrong := differences(got, r.snapshot(theirs, false))
			if wrong != "" && (code != 0 || !maps.Equal(got, r.snapshot(ours, false))) {
				r.Fatalf("the task\n%sexited with %d beside\n%s\n%s", script, code, rival, wrong)
			}
		}
		if published == 0 {
			r.Fatal("every task met a conflict")
		}
		r.isTidy()
	})
}

// seedTree is a command that makes something for random commands to change.
const seedTree = "for d in a b c d; do mkdir -p $d/a $d/b; echo $d >$d/c; echo $d$d >$d/a/c; done\n"

func TestForcingOverACloneEqualsALocalCopy(t *testing.T) {
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		r.maxOps = j.MaxOps
		mounted := r.mount("/") + "/run"
		r.start(seedTree, job{}).exits(0)
		forms := slices.Concat(changes, loneChanges)
		if !j.Unprivileged {
			forms = append(forms, rootChanges...)
		}
		for range 4 {
			local := r.copyOf(mounted)
			script := r.invent(dice, local, 15, forms) + r.invent(dice, local, 1, sureChange)
			r.start(script+"exit 42", j).exits(42)
			r.committed(r.client.Copy(r.Context(), "/run", "/clone", client.CopyOptions{}))
			r.removeAll("/run")
			r.move("/clone", "/run") // No entry is the one that the task saw.
			_, err := r.publish(r.kept(Failed), Again{Force: true, Path: "/run"})
			r.ok(err)
			r.finishAll()
			if wrong := differences(r.snapshot(mounted, !j.Unprivileged), r.snapshot(local, !j.Unprivileged)); wrong != "" {
				r.Fatalf("after\n%s\n%s", script, wrong)
			}
		}
		r.isTidy()
	})
}

func TestForceWinsItsConflictsAndChangesNothingElse(t *testing.T) {
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		r.maxOps = j.MaxOps
		mounted := r.mount("/") + "/run"
		r.start(seedTree, job{}).exits(0)
		// bytesOf returns the size and hash in a file's description, or else "".
		bytesOf := func(text string) string {
			if fields := strings.Fields(text); strings.HasPrefix(text, "100") {
				return strings.Join(fields[len(fields)-2:], " ")
			}
			return ""
		}
		for range 5 {
			before, ours := r.snapshot(mounted, true), r.copyOf(mounted)
			script := r.invent(dice, ours, 5, changes) + r.invent(dice, ours, 1, sureChange)
			rival := r.invent(dice, r.copyOf(mounted), 10, slices.Concat(changes, rootChanges))
			r.start(script+"exit 42", j).exits(42)
			work := r.kept(Failed)
			r.start(rival+"true", job{}).exits(0)
			theirs := r.snapshot(mounted, true)
			_, err := r.publish(work, Again{Force: true})
			r.ok(err)
			r.finishAll()

			got, old := r.snapshot(mounted, true), map[string]bool{}
			for _, text := range before {
				old[bytesOf(text)] = true
			}
			for path, text := range r.snapshot(ours, true) {
				if !old[bytesOf(text)] && bytesOf(got[path]) != bytesOf(text) {
					r.Errorf("%s is %q, and the task wrote %q", path, got[path], text)
				}
			}
			for path, text := range theirs {
				top, _, _ := strings.Cut(strings.TrimPrefix(path, "./"), "/")
				named := regexp.MustCompile(`[ >](\./)?` + regexp.QuoteMeta(top) + `[/\s]`).MatchString(script)
				if (!named || path == ".") && got[path] != text {
					r.Errorf("%s is %q, and was %q", path, got[path], text)
				}
			}
			if r.Failed() {
				r.Fatalf("the task was\n%sbeside\n%s", script, rival)
			}
		}
		r.isTidy()
	})
}

func TestASignalAtAnyStagePublishesAllOrNothing(t *testing.T) {
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		mounted := r.mount("/") + "/run"
		r.start(seedTree, job{}).exits(0)
		signals := []syscall.Signal{unix.SIGTERM, unix.SIGHUP, unix.SIGINT, unix.SIGUSR1, unix.SIGKILL}
		for round := range 6 {
			before, local := r.snapshot(mounted, !j.Unprivileged), r.copyOf(mounted)
			first, second := r.invent(dice, local, 4, changes), r.invent(dice, local, 4, changes)
			j.TellOfEnd, j.PauseCommit = true, round%3 == 2
			switch round % 3 {
			case 0:
				first += pause + "\n"
			case 1:
				second = pause + " <&3\n" + second
			}
			wrapper := []string{"", "timeout 1h"}[dice.IntN(2)] // The signal misses a process in another group.
			script := fmt.Sprintf("exec 3<&0\n%s(%sexec %s sh -c '%strue') &", first, untilJudged, wrapper, second)
			task := r.start(script, j).paused()
			task.signalJob(signals[dice.IntN(len(signals))])
			code, output := task.wait()
			want := before
			if code == 0 {
				want = r.snapshot(local, !j.Unprivileged)
			}
			if wrong := differences(r.snapshot(mounted, !j.Unprivileged), want); wrong != "" {
				r.Fatalf("the task\n%s\nexited with %d: %s\n%s", script, code, output, wrong)
			}
			r.await("what it has left is dropped", func() bool {
				left, _ := List(r.spool)
				for _, w := range left {
					Drop(r.Context(), Config{Client: r.client}, w.Work)
				}
				return len(left) == 0
			})
		}
		r.isTidy()
	})
}

// Nothing orders the signal, so it meets the upload, the stage, the draft, the commit or the clean-up.
func TestASignalWhileATaskPublishesLetsItLandOnce(t *testing.T) {
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		mounted := r.mount("/") + "/run"
		r.start(seedTree, job{}).exits(0)
		for _, s := range []syscall.Signal{unix.SIGKILL, unix.SIGTERM, unix.SIGKILL} {
			local := r.copyOf(mounted)
			script := r.invent(dice, local, 10, changes) + r.invent(dice, local, 1, sureChange)
			task := r.start(script+pause, j).paused()
			r.awaitLook()
			io.WriteString(task.in, "\n")
			time.Sleep(time.Duration(dice.IntN(200)) * time.Millisecond)
			task.signalJob(s)
			code, output := task.wait()
			if left, _ := List(r.spool); len(left) > 0 {
				_, err := r.publish(left[0].Work, Again{})
				if !errors.Is(err, fs.ErrNotExist) { // Its process may have removed it as it died.
					r.ok(err)
				}
			}
			r.finishAll() // The signal may have come before the command's end.
			if wrong := differences(r.snapshot(mounted, !j.Unprivileged), r.snapshot(local, !j.Unprivileged)); wrong != "" {
				r.Fatalf("the task\n%s\nexited with %d: %s\n%s", script, code, output, wrong)
			}
		}
		r.isTidy()
	})
}

// processesOf returns a task's command, and all that it has started.
func processesOf(command int) []int {
	all, children := []int{command}, map[int][]int{}
	for pid := range listProcesses() {
		p, _ := readProcess(strconv.Itoa(pid))
		children[p.parent] = append(children[p.parent], pid)
	}
	for i := 0; i < len(all); i++ {
		all = append(all, slices.Sorted(slices.Values(children[all[i]]))...)
	}
	return all
}

// Nothing orders the kill. With -seeds 8 -kills 25 there are 200.
func TestAKillInAPipelinePublishesNoPartAsWhole(t *testing.T) {
	const lines = 200_000
	const pipeline = `bash -eo pipefail -c 'seq 200000 | gzip -1 | gzip -d | tee copy | cat >out; sort -n out >sorted'`
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		j.PublishFailed = true
		for range *kills {
			container := []string{"", "unshare -rpf "}[dice.IntN(2)]
			task := r.start("rm -f out copy sorted; echo $$; exec "+container+pipeline, j)
			command := task.pid()
			handle, err := unix.PidfdOpen(command, 0)
			time.Sleep(time.Duration(dice.IntN(150)) * time.Millisecond)
			family, choice := processesOf(command), dice.Uint32()
			if err == nil && unix.PidfdSendSignal(handle, 0, nil, 0) == nil { // Otherwise its id may be another's.
				unix.Kill(family[int(choice)%len(family)], unix.SIGKILL)
			}
			unix.Close(handle)
			code, output := task.wait()
			r.Log("it has exited with", code)
			for _, name := range []string{"out", "copy", "sorted"} {
				data, _, err := r.client.ReadFile(r.Context(), "/run/"+name)
				excused := code != 0 && (client.Absent(err) || errors.Is(err, client.ErrUnfinished))
				if got := strings.Count(string(data), "\n"); !excused && (err != nil || got != lines) {
					r.Fatalf("%s has %d lines: %v; the task has exited with %d: %s", name, got, err, code, output)
				}
			}
		}
	})
}

// The inputs are a colleague's, and open only to a lab. The local copy is changed by root, whose group stands for the user's.
func TestAUsersTaskOpensNothingToAnotherGroup(t *testing.T) {
	eachSeed(t, func(r *rig, dice *rand.Rand, j job) {
		j.Unprivileged, j.Group = true, nil
		mounted := r.mount("/") + "/run"
		r.start("umask 027; "+seedTree+"chown -R 7:8 *", job{}).exits(0)
		copies := []string{"cp -pT FILE NEW.N", "cp -rpT DIR x.N", "cp -aT ANY x.N"}
		for range 4 {
			local := r.copyOf(mounted)
			script := r.invent(dice, local, 6, slices.Concat(changes, copies, copies))
			r.start(script+"true", j).exits(0)
			for path := range r.snapshot(local, true) {
				var got, want unix.Stat_t
				r.ok(errors.Join(unix.Lstat(mounted+"/"+path, &got), unix.Lstat(local+"/"+path, &want)))
				allowed := want.Mode
				if got.Gid%1000 != want.Gid%1000 {
					allowed = localmode.InOtherGroup(allowed)
				}
				if got.Mode&^allowed&0o066 != 0 || got.Uid == 7 && want.Uid != 7 {
					r.Fatalf("after\n%s%s is %o %d:%d, and locally %o %d:%d",
						script, path, got.Mode, got.Uid, got.Gid, want.Mode, want.Uid, want.Gid)
				}
			}
		}
	})
}
