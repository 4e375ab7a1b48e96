//go:build linux

package twins

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// world is one run.
type world struct {
	kernelNames, allowOther bool

	model
	*rand.Rand
	t         *testing.T
	cluster   *servertest.Cluster
	sdk       *client.Client
	local     string
	sites     []*site
	errors    *os.File // All processes log here.
	stopped   *site
	used      []string      // These paths have been used, the latest last.
	timeToErr time.Duration // See stall.
	slots     int
	began     time.Time
	story     []string
	last      result // A mount has last given this.
}

// site is a mount, the program that uses it, and that program's twin.
type site struct {
	name, dir, spool     string
	mount, program, twin *process
	cwd                  *entry
	astray               bool // The working directory was moved elsewhere, which this kernel does not know.

	looks           map[lookKey]look
	movedByOthers   map[*entry]int // Each was last moved, alone or with a directory, when the story was so long.
	renamedByOthers map[*entry]int // Likewise, but only alone.
	boots           int            // Its mount has been started so often, and each time as another client.
}

// kernelNamesSeed is the first seed whose mounts let the kernel keep names. Every third does.
const kernelNamesSeed = 2

// allowOtherSeed is the first whose mounts let all users in, and have the kernel check permissions. Every fifth does.
const allowOtherSeed = 4

// play runs a script in a new world. The first difference ends it.
func play(t *testing.T, seed uint64, script func(*world)) {
	playOn(t, fakestore.Hostile(), seed, script)
}

func playOn(t *testing.T, store fakestore.Faults, seed uint64, script func(*world), options ...servertest.Option) {
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("this needs root and FUSE")
	}
	dir := t.TempDir()
	w := &world{
		model: model{entries: map[uint64]*entry{}}, Rand: rand.New(rand.NewPCG(seed, 0)),
		t: t, local: filepath.Join(dir, "local"), began: time.Now(), timeToErr: 300 * time.Millisecond,
		kernelNames: seed%3 == kernelNamesSeed, allowOther: seed%5 == allowOtherSeed,
	}
	patient := func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.AskTimeout = stuck
		cfg.Commit.Quiet = 20 * time.Millisecond // Subtrees are then granted between one step and the next.
	}
	w.cluster = servertest.StartOn(t, store, 3, append(options, servertest.RealTick, patient)...)
	defer w.tearDown()
	w.setUp(dir)
	script(w)
}

func (w *world) setUp(dir string) {
	var err error
	w.errors, err = os.Create(filepath.Join(dir, "errors"))
	w.check(err)
	w.sdk, err = client.Dial(w.t.Context(), client.Config{Servers: w.cluster.Addresses, Timeout: stuck})
	w.check(err)
	w.t.Cleanup(func() { w.sdk.Close() })
	w.check(os.Mkdir(w.local, 0o755))
	w.check(unix.Mount("twins", w.local, "tmpfs", 0, "mode=755"))
	w.survey(nil)
	for _, name := range []string{"A", "B", "C"} {
		s := &site{name: name, dir: filepath.Join(dir, name), spool: filepath.Join(dir, name+".spool")}
		w.sites = append(w.sites, s)
		w.check(os.Mkdir(s.dir, 0o755))
		w.boot(s)
	}
}

func (w *world) boot(s *site) {
	var err error
	s.looks, s.movedByOthers, s.renamedByOthers = map[lookKey]look{}, map[*entry]int{}, map[*entry]int{}
	s.boots++
	args := append([]string{s.dir, s.spool, fmt.Sprint(w.kernelNames), fmt.Sprint(w.allowOther)}, w.cluster.Addresses...)
	s.mount, err = start("mount", w.errors, args...)
	w.check(err)
	w.hear(s.mount)
	s.program, err = start("program", w.errors, s.dir)
	w.check(err)
	s.twin, err = start("program", w.errors, w.local)
	w.check(err)
	w.enter(s, "/")
}

func (s *site) halt() {
	s.mount.kill()
	s.program.kill()
	s.twin.kill()
}

func (w *world) tearDown() {
	for _, s := range w.sites {
		s.halt()
		_ = unix.Unmount(s.dir, unix.MNT_DETACH)
	}
	_ = unix.Unmount(w.local, unix.MNT_DETACH)
	_ = w.errors.Close()
}

func (w *world) note(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("%7.3f ", time.Since(w.began).Seconds())+fmt.Sprintf(format, args...))
}

// wrongAnswer starts the report of a difference, as opposed to a run that broke down.
const wrongAnswer = "WRONG ANSWER: "

func (w *world) wrong(format string, args ...any) { w.fail(wrongAnswer + fmt.Sprintf(format, args...)) }

func (w *world) check(err error) {
	if err != nil {
		w.fail("BROKE DOWN: " + err.Error())
	}
}

func (w *world) fail(verdict string) {
	logged, _ := os.ReadFile(filepath.Join(filepath.Dir(w.local), "errors"))
	w.t.Fatalf("\n%s\n%s\n%s", strings.Join(w.story, "\n"), logged, verdict)
}

func (w *world) hear(p *process) string {
	line, err := p.receive()
	w.check(err)
	return line
}

func (p *process) begin(c call) {
	line, _ := json.Marshal(c)
	p.send(string(line))
}

func (w *world) resultOf(p *process) (r result) {
	w.check(json.Unmarshal([]byte(w.hear(p)), &r))
	return r
}

// do has a program and its twin make a call. It returns whether that succeeded, and the entry that it met, if any.
func (w *world) do(s *site, c call) (*entry, bool) {
	s.program.begin(c)
	return w.compare(s, c)
}

// compare is do, for a call that the program has been sent. The twin is first, so that nothing delays a hand-off.
func (w *world) compare(s *site, c call) (*entry, bool) {
	victim := w.victimOf(s, c)
	arrival, paths := w.arrivalRemovedBy(s, c, victim), map[*entry]string{}
	for _, e := range w.present {
		paths[e] = e.path
	}
	s.twin.begin(c)
	want := w.resultOf(s.twin)
	w.survey(s)
	e := w.entries[want.Inode]
	about := e
	if i := w.indexOf(c.Slot); i >= 0 {
		about = w.holders[i].file
	}
	w.note("%v%s %v: %d %s", about, s.name, c, want.Errno, want.Text)
	got := w.resultOf(s.program)
	w.noteMoves(s, paths)
	if arrival != nil && got.Errno == unix.EBUSY {
		w.note("%s was refused the arrival, and another process tries again", s.name)
		got = s.removeAnew(c.Op, paths[arrival])
	}
	if c.Op == "list" && want.Errno == 0 {
		w.noteLook(s, w.resolve(s, c.Path+"/."), want.Text)
	}

	if e != nil && got.Errno == 0 {
		w.checkInode(e, got.Inode)
		got.Inode = want.Inode
	}
	if got != want && !w.excused(s, c, e, got, want) {
		w.wrong("%v on %s gave %+v, and locally %+v", c, s.name, got, want)
	}
	w.last = got
	return e, want.Errno == 0
}

// excused reports whether a difference is a documented one.
func (w *world) excused(s *site, c call, e *entry, got, want result) bool {
	if c.Op == "stat" && e != nil && !e.knownTo(s) {
		return got.Errno == 0 && got.Kind == want.Kind
	}
	if i := w.indexOf(c.Slot); i >= 0 && (c.Op == "flock" || c.Op == "fcntl") {
		return want.Errno == 0 && got.Errno == unix.ESTALE && w.hasOldWriter(w.holders[i])
	}
	if i := w.indexOf(c.Slot); i >= 0 && c.Op == "write" { // Another's lock has taken its mount on to the new content.
		h := w.holders[i]
		return h.replaced && h.cut && got.Errno == unix.ESTALE && h.file.lockers[s]
	}
	if i := w.indexOf(c.Slot); i >= 0 && (c.Op == "fsync" || c.Op == "msync") {
		return w.holders[i].mayHaveLost() && got.Errno == unix.ESTALE
	}
	if i := w.indexOf(c.Slot); i >= 0 && (c.Op == "close" || c.Op == "exit") {
		h := w.holders[i]
		lost := h.mayHaveLost()
		holes := (h.file.displacing && h.file.deadName) || h.crosses()
		if h.writes() && ((lost && got.Errno == unix.ESTALE) || (holes && got.Errno == unix.EIO) || ((lost || holes) && c.Op == "exit")) {
			return true
		}
		// A close fails if another client has removed what was written.
		return h.writes() && h.file.path == "" && h.file.remover != s && (got.Errno == unix.ESTALE || c.Op == "exit")
	}
	return false
}

// mayHaveLost reports whether another's emptying may have sent what h has written to the trash.
func (h *holder) mayHaveLost() bool {
	return h.replaced && (h.edited || h.kind != descriptor || h.file.isMapped())
}

func (w *world) checkInode(e *entry, inode uint64) {
	if e.inode != 0 && e.inode != inode {
		w.wrong("the inode number of %s has changed from %d to %d", e.path, e.inode, inode)
	}
	e.inode = inode
	for _, other := range w.present {
		if other != e && other.inode == inode {
			w.wrong("%s and %s have one inode number", e.path, other.path)
		}
	}
}
