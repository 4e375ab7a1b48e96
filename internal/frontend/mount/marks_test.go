//go:build linux

package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// eager marks and saves at once, and never concludes from a late release that a file is still open.
var eager = Config{timing: timing{mark: time.Millisecond, release: 10 * time.Minute, save: 10 * time.Millisecond}}

// newQuietRig is for tests that run alone, because they start programs or depend on who has a file open.
func newQuietRig(t *testing.T) *rig { return newRigOn(t, fakestore.Calm()) }

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for end := time.Now().Add(3 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			r.Fatal("gave up waiting until", what)
		}
	}
}

// awaitMarked waits until others see a file as being written, with some content.
func (r *rig) awaitMarked(path, want string) {
	r.Helper()
	r.await(path+" is being written", func() bool {
		data, _, _ := r.other.WithUnfinished().ReadFile(r.Context(), path)
		info, _ := r.other.Stat(r.Context(), path)
		return string(data) == want && info.GetWriter() != nil
	})
}

func (r *rig) more(file io.Writer, text string) {
	r.Helper()
	_, err := io.WriteString(file, text)
	r.ok(err)
}

func TestAnOpenFileShowsAsBeingWrittenAndStopsADelete(t *testing.T) {
	for name, flags := range map[string]int{"new": os.O_CREATE | os.O_TRUNC, "rewritten": os.O_TRUNC, "appended": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			m, elsewhere := r.mount(eager), r.mount(Config{})
			r.ok(os.Mkdir(m.at("run"), 0o755))
			var kept string
			if name != "new" {
				r.write(elsewhere.at("run/out"), "old")
			}
			if name == "appended" {
				kept = "old"
			}
			file := r.open(m.at("run/out"), flags, "one")
			r.awaitMarked("/run/out", kept+"one")
			seen := r.other.Seen()
			tail, err := os.Open(elsewhere.at("run/out"))
			r.ok(err)
			defer tail.Close()
			got, err := io.ReadAll(tail)
			r.same("the start", got, err, kept+"one")
			r.more(file, "two")
			r.awaitMarked("/run/out", kept+"onetwo")
			r.shows(elsewhere.at("run/out"), kept+"onetwo")
			_, _, err = r.other.ReadFile(t.Context(), "/run/out")
			r.fails(err, client.ErrUnfinished)

			for _, guard := range []client.Guarded{{LookFirst: true}, {Seen: seen}} {
				_, err = r.other.RemoveAll(t.Context(), "/run", guard)
				if !errors.Is(err, client.ErrBusy) || !strings.Contains(err.Error(), "/run/out is being written") {
					t.Fatal("the delete gave", err)
				}
			}
			r.more(file, "three")
			r.ok(file.Close())
			r.holds("/run/out", kept+"onetwothree")
			got, err = io.ReadAll(tail)
			r.same("the rest", got, err, "twothree")
			for item, err := range r.other.Trash(t.Context()) {
				if err != nil || name != "rewritten" || item.Entry.Unfinished || item.Entry.Size != 3 {
					t.Fatal("the trash has", item, err)
				}
			}
			if name == "rewritten" && len(r.trash()) != 1 {
				t.Fatal("the former file is not in the trash")
			}
		})
	}
}

func TestTheWholeOutputOfADeletedRunComesBackWithIt(t *testing.T) {
	force := func(r *rig, _, _ mounted) {
		r.committed(r.other.RemoveAll(r.Context(), "/lab/run", client.Guarded{Force: true}))
	}
	stories := []struct {
		name   string
		marked bool
		idle   bool // Nothing is written after the delete.
		remove func(r *rig, own, other mounted)
	}{
		{"in the first second", false, false, func(r *rig, _, _ mounted) {
			r.committed(r.other.RemoveAll(r.Context(), "/lab/run", client.Guarded{LookFirst: true}))
		}},
		{"by force", true, false, force},
		{"by force, after the last write", true, true, force},
		{"by another mount", true, false, func(r *rig, _, other mounted) { r.ok(os.RemoveAll(other.at("lab/run"))) }},
		{"by its own mount", true, false, func(r *rig, own, _ mounted) { r.ok(os.RemoveAll(own.at("lab/run"))) }},
	}
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			r := newQuietRig(t)
			config := Config{}
			if story.marked {
				config = eager
			}
			m := r.mount(config)
			r.ok(os.MkdirAll(m.at("lab/run/task"), 0o755))
			r.write(m.at("lab/run/notes"), "notes")
			file, err := os.OpenFile(m.at("lab/run/task/out"), os.O_WRONLY|os.O_CREATE, 0o644)
			r.ok(err)
			defer file.Close()
			want := noise(100_000)
			r.more(file, want)
			if story.marked {
				r.awaitMarked("/lab/run/task/out", want)
			}
			story.remove(r, m, r.mount(Config{}))
			if !story.idle {
				r.more(file, noise(200_000))
				r.ok(file.Sync())
				r.more(file, "end")
				want += noise(200_000) + "end"
			}
			r.fails(file.Close(), syscall.ESTALE)
			r.lacks("/lab/run")

			_, err = r.other.RestorePath(t.Context(), "/lab/run", client.RestoreOptions{})
			r.ok(err)
			r.holds("/lab/run/task/out", want)
			r.holds("/lab/run/notes", "notes")
		})
	}
}

// Each job says that it has started, and then waits for a line. Other copies of its descriptor have been closed by then.
func TestOnlyTheLastCloseFinishesAFile(t *testing.T) {
	const job = `sh -c 'echo one; echo >&2; read x <&3; echo two'`
	for name, script := range map[string]string{
		"a child":                 job + ` > "$0"`,
		"after the shell's close": `exec 4> "$0"; ` + job + ` >&4 4>&- & exec 4>&-; wait`,
		"after a child's close":   `{ /bin/echo one; read x <&3; /bin/true; echo >&2; read x <&3; echo two; } > "$0"`,
	} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			m := r.mount(eager)
			cmd := exec.Command("sh", "-c", "exec 3<&0; "+script, m.at("out"))
			lines, err := cmd.StdinPipe()
			r.ok(err)
			started, err := cmd.StderrPipe()
			r.ok(err)
			r.ok(cmd.Start())
			defer func() { _, _ = lines.Close(), cmd.Wait() }()
			r.awaitMarked("/out", "one\n")
			if name == "after a child's close" {
				r.more(lines, "\n")
			}
			_, err = started.Read(make([]byte, 1))
			r.ok(err)
			_, _, err = r.other.ReadFile(t.Context(), "/out")
			r.fails(err, client.ErrUnfinished)
			r.more(lines, "\n")
			r.ok(cmd.Wait())
			r.holds("/out", "one\ntwo\n")
		})
	}
}

// A mapping keeps a file open where /proc's descriptors do not show it.
func TestAFileThatIsNotReleasedIsMarkedAgain(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{timing: timing{mark: time.Hour, release: time.Millisecond, save: time.Millisecond}})
	file := r.open(m.at("f"), os.O_CREATE, "text")
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 4, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	r.ok(errors.Join(err, file.Close()))
	r.awaitMarked("/f", "text")
	r.ok(syscall.Munmap(mapping))
	r.await("it is whole", func() bool { _, _, err := r.other.ReadFile(t.Context(), "/f"); return err == nil })
}

func TestAFailedSaveShowsInTheStatusUntilItIsMadeGood(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	r.committed(r.other.Mkdir(t.Context(), "/run", client.MkdirOptions{}))
	grant := &client.Grant{Path: "/run", Read: true, Write: true}
	credential, err := r.other.CreateToken(t.Context(), "worker", client.TokenOptions{Grants: []*client.Grant{grant}})
	r.ok(err)
	worker, err := client.Dial(t.Context(), r.cluster.Config(credential.Bearer()))
	r.ok(err)
	defer worker.Close()
	m := r.mount(Config{Client: worker})
	file := r.open(m.at("run/log"), os.O_CREATE|os.O_APPEND, "result")
	r.committed(r.other.Begin().SetQuota("/run", client.Quota{Bytes: 1}).Commit(t.Context()))
	r.fails(file.Close(), syscall.EDQUOT)

	machine, err := os.Hostname()
	r.ok(err)
	shown := func(token string) bool {
		for _, f := range health.Survey(t.Context(), r.cluster.Config(token)).Findings {
			if strings.HasPrefix(f.Problem, machine+" (token worker)") && strings.Contains(f.Problem, "/run/log in "+m.spool) {
				return true
			}
		}
		return false
	}
	r.await("the status shows it", func() bool { return shown(r.cluster.Admin) })
	if shown(credential.Bearer()) {
		t.Error("it is shown to a token that administers nothing")
	}

	r.committed(r.other.Begin().SetQuota("/run", client.Quota{}).Commit(t.Context()))
	kept, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"))
	r.await("the mount has let go of it", func() bool { _, err := worker.Resave(t.Context(), kept[0], ""); return err == nil })
	r.holds("/run/log", "result")
	r.await("the status is clear", func() bool {
		m.fs.keptMore <- struct{}{}
		return !shown(r.cluster.Admin)
	})
}

func TestARemovedFileSparesTheOneThatHasItsPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	file := r.open(m.at("run/f"), os.O_CREATE|os.O_TRUNC, "first")
	r.committed(r.other.Begin().RemoveAll("/run", client.Guarded{Force: true}).
		Put("/run/f", []byte("second"), client.PutOptions{Parents: true}).Commit(t.Context()))
	r.fails(file.Close(), syscall.ESTALE)
	r.holds("/run/f", "second")
	r.lists(m.at("run"), "f")
	for item, err := range r.other.ListTrash(t.Context(), client.TrashOptions{NewestFirst: true}) {
		if err != nil || item.Path != fmt.Sprintf("/run/f.~%d~", item.Version) {
			t.Fatal("the trash has", item, err)
		}
		r.trashed(item.Path, "first")
		break
	}
}

func TestAWriterThatWasOnlyPausedFinishesItsFile(t *testing.T) {
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	m := r.mount(Config{Client: c, timing: timing{mark: time.Millisecond, release: time.Hour, save: time.Hour}})
	file := r.open(m.at("f"), os.O_CREATE, "")
	r.awaitMarked("/f", "")
	line.Cut()
	r.await("its lease has ended", func() bool {
		info, _ := r.other.Stat(t.Context(), "/f")
		return info.Progress() == "unfinished"
	})
	line.Mend()
	r.more(file, "text")
	r.ok(file.Close())
	r.holds("/f", "text")
}

func TestAWriterThatTakesItsNameBackLeavesAWholeFile(t *testing.T) {
	r := newQuietRig(t)
	m, text := r.mount(eager), noise(100_000)
	file := r.open(m.at("f"), os.O_CREATE, text)
	r.awaitMarked("/f", text)
	r.committed(r.other.Put(t.Context(), "/f", []byte("other"), client.PutOptions{Replace: true, Force: true}))
	r.more(file, "end")
	r.ok(file.Close())
	r.holds("/f", text+"end")
}

// No timer runs here, so only the early close can have marked the file.
func TestAnEmptyFileIsNotPublishedAsWholeWhileItsWriterHasAnotherDescriptor(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("out"), os.O_CREATE, "")
	other, err := syscall.Dup(int(file.Fd()))
	r.ok(err)
	r.ok(syscall.Close(other))
	_, _, err = r.other.ReadFile(t.Context(), "/out")
	r.fails(err, client.ErrUnfinished)
	r.more(file, "result")
	r.ok(file.Close())
	r.holds("/out", "result")
}
