//go:build linux

package mount

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// relay is a directory that one mount after another serves.
type relay struct {
	*rig
	mounted
	config  Config
	current *Mount
}

func (r *rig) relay(config Config) *relay {
	r.mount(Config{}) // This skips the test if this user may not mount.
	config.Spool, config.Replaceable = r.TempDir(), true
	config.Logger = slog.New(slog.DiscardHandler)
	m := &relay{rig: r, mounted: mounted{dir: r.TempDir()}, config: config}
	r.ok(m.start(config))
	m.config.TakeOver = true
	r.Cleanup(func() { r.ok(m.current.Stop()); <-m.current.Done(); r.ok(m.fs.Client.Close()) })
	return m
}

func (m *relay) start(config Config) (err error) {
	config.Client, err = client.Dial(m.Context(), m.cluster.Config(m.cluster.Admin))
	m.ok(err)
	next, err := Start(m.Context(), m.dir, config)
	if err != nil {
		return errors.Join(err, config.Client.Close())
	}
	if m.current != nil {
		<-m.current.Done()
		m.ok(m.fs.Client.Close())
	}
	m.current, m.fs = next, next.fs
	return nil
}

// dieBeforeTheVerdict stands in for the current mount's side of a take-over.
func (m *relay) dieBeforeTheVerdict() {
	f := m.fs
	var listener *net.UnixListener
	m.ok(f.handover.atSocket(m.current.number, func(address *net.UnixAddr) (err error) {
		m.ok(os.Remove(address.Name))
		listener, err = net.ListenUnix("unix", address)
		return err
	}))
	listener.SetUnlinkOnClose(false)
	die := func() error {
		defer listener.Close()
		peer, err := listener.AcceptUnix()
		if err != nil {
			return err
		}
		defer peer.Close()
		in := gob.NewDecoder(peer)
		bytes, errSend := f.handover.sendDescriptors(peer)
		errTerms := f.handover.checkTerms(f.ctx, in)
		paused, errPause := f.device.Pause(f.ctx)
		s, _, err := f.handover.freeze(f.ctx, bytes)
		if err := errors.Join(errSend, errTerms, errPause, err, bytes.Close()); err != nil {
			return err
		}
		s.Device = paused
		defer f.device.Leave()
		defer f.close()
		f.handover.handedOver.Store(true)
		return errors.Join(gob.NewEncoder(peer).Encode(reply{Snapshot: s}), f.Client.Close())
	}
	go func() {
		if err := die(); err != nil {
			m.Error(err)
		}
	}()
}

func TestProgramsKeepAllThatTheyHaveThroughATakeOver(t *testing.T) {
	refused := func(change func(*Config)) func(*relay) {
		return func(m *relay) {
			config := m.config
			change(&config)
			if m.start(config) == nil {
				m.Fatal("it was taken over")
			}
		}
	}
	for name, event := range map[string]func(*relay){
		"twice":            func(m *relay) { m.ok(errors.Join(m.start(m.config), m.start(m.config))) },
		"the old one dies": func(m *relay) { m.dieBeforeTheVerdict(); m.ok(m.start(m.config)) },
		"the new one dies": refused(func(c *Config) { c.beforeReady = func() error { return io.ErrClosedPipe } }),
		"other flags":      refused(func(c *Config) { c.ReadOnly = true }),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, other := r.relay(Config{}), r.mount(Config{})
			large := noise(300_000)
			r.ok(os.Mkdir(m.at("run"), 0o755))
			r.write(m.at("run/input"), large)
			dir, input := r.openToRead(m.at("run")), r.openToRead(m.at("run/input"))
			entries := make([]byte, 24) // This holds "." alone.
			_, err := unix.Getdents(int(dir.Fd()), entries)
			r.ok(err)
			output, log := r.open(m.at("run/output"), os.O_CREATE, large), r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "one ")
			temporary := r.open(m.at("temporary"), os.O_CREATE, "")
			r.ok(errors.Join(os.Remove(m.at("temporary")), flock(log, unix.LOCK_EX)))
			r.more(temporary, large)
			r.replace("/run/input", "replaced")
			r.ok(os.Rename(other.at("run"), other.at("moved")))

			r.replace("/turn", "")
			theirs, ours := r.openToRead(other.at("turn")), r.openToRead(m.at("turn"))
			r.ok(flock(theirs, unix.LOCK_EX))
			granted := make(chan error, 1)
			go func() { granted <- flock(ours, unix.LOCK_EX) }()
			r.await("the wait has begun", func() bool {
				m.fs.locks.holders.mu.Lock()
				defer m.fs.locks.holders.mu.Unlock()
				return len(m.fs.locks.holders.files) == 2
			})

			event(m)

			rival := r.openToRead(other.at("log"))
			r.fails(flock(rival, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			if len(granted) > 0 {
				t.Fatal("the wait has ended early:", <-granted)
			}
			r.ok(theirs.Close())
			r.ok(<-granted)
			r.reads(input, large)
			got, err := io.ReadAll(io.NewSectionReader(temporary, 0, 1<<20))
			r.same("the temporary file", got, err, large)
			if names, err := dir.Readdirnames(0); err != nil || strings.Join(names, " ") != "input" {
				t.Errorf("the listing went on with %q: %v", names, err)
			}
			r.ok(unix.Mkdirat(int(dir.Fd()), "made", 0o755))
			r.lists(other.at("moved"), "input", "made", "output")
			r.more(output, "end")
			r.more(log, "two")
			r.ok(errors.Join(output.Close(), log.Close(), temporary.Close(), input.Close(), dir.Close(), ours.Close()))
			r.ok(flock(rival, unix.LOCK_EX))
			r.holds("/moved/output", large+"end")
			r.holds("/log", "one two")
		})
	}
}

// Only that version is pinned, so a later one would expire under the reader.
func TestAReaderStaysWithItsVersionThroughATakeOver(t *testing.T) {
	r := newRig(t)
	m := r.relay(Config{})
	large := noise(300_000)
	r.replace("/input", large)
	input := r.openToRead(m.at("input"))
	readAt := func() uint64 {
		source, err := m.fs.calls.storedSource(t.Context(), m.node("input"))
		r.ok(err)
		return source.version
	}
	opened := readAt()
	r.replace("/clock", "tick")
	r.stat(m.at("input"))
	r.ok(m.start(m.config))
	if now := readAt(); now != opened {
		t.Errorf("it was opened in version %d, and is read in %d", opened, now)
	}
	r.reads(input, large)
}

// The lock is granted, and waits for a reader of the old bytes to go. The pause ends that, and releases it.
func TestAMountIsTakenOverWhileALockIsBeingGranted(t *testing.T) {
	r := newRig(t)
	config := Config{timing: defaultTiming}
	config.timing.bystander = time.Hour
	m := r.relay(config)
	r.replace("/f", "old")
	locker, bystander := r.openToRead(m.at("f")), r.openToRead(m.at("f"))
	r.replace("/f", "new")
	granted := make(chan error, 1)
	go func() { granted <- flock(locker, unix.LOCK_EX) }()
	r.await("the servers have granted it", func() bool {
		_, blocker, _ := r.other.NewLock(client.Flock).Test(t.Context(), "/f", client.LockOptions{})
		return blocker != nil
	})
	r.ok(m.start(m.config))
	r.ok(bystander.Close())
	r.ok(<-granted)
	r.reads(locker, "new")
	r.ok(locker.Close())
}

func TestNoCallFailsWhileABusyMountIsTakenOver(t *testing.T) {
	for _, allowOther := range []bool{false, os.Geteuid() == 0} {
		t.Run(fmt.Sprint(allowOther), func(t *testing.T) {
			r := newRig(t)
			m := r.relay(Config{AllowOther: allowOther})
			root := m.dir
			var jobs sync.WaitGroup
			var steps atomic.Int64
			var stop atomic.Bool
			step := func(name, text string) error {
				err := errors.Join(os.WriteFile(name+".tmp", []byte(text), 0o644), os.Rename(name+".tmp", name))
				if got, _ := os.ReadFile(name); string(got) != text {
					return errors.Join(err, errors.New(name+" has the wrong bytes"))
				}
				return errors.Join(err, appendTo(root+"/log", []byte("x")))
			}
			r.write(root+"/log", "x")
			for job := range 4 {
				jobs.Go(func() {
					for i := 0; !stop.Load(); i++ {
						if err := step(fmt.Sprint(root, "/", job, "-", i), noise(1+job*40_000)); err != nil {
							t.Error(err)
						}
						steps.Add(1)
					}
				})
			}
			func() {
				defer jobs.Wait()
				defer stop.Store(true)
				for range 4 {
					before := steps.Load()
					r.await("the jobs go on", func() bool { return steps.Load() > before+2 })
					r.ok(m.start(m.config))
				}
			}()
			r.holds("/log", strings.Repeat("x", 1+int(steps.Load())))
		})
	}
}

// Whoever adds a field to one of these types must carry it in snapshot.go or write/state.go, unless the next process
// can do without it, and then count it here.
func TestATakeOverKnowsEveryField(t *testing.T) {
	for kind, want := range map[reflect.Type]int{
		reflect.TypeFor[node](): 18, reflect.TypeFor[nodeState](): 17, reflect.TypeFor[handle](): 19,
		reflect.TypeFor[openFile](): 30, reflect.TypeFor[owner](): 7, reflect.TypeFor[write.Handle](): 28,
		reflect.TypeFor[storedBody](): 5,
	} {
		if kind.NumField() != want {
			t.Errorf("%v has %d fields, and a take-over knows of %d", kind, kind.NumField(), want)
		}
	}
}

func TestAMountWhoseRootHasMovedIsTakenOverByItsNewPath(t *testing.T) {
	r := newRig(t)
	r.replace("/project/f", "text")
	m := r.relay(Config{Root: "/project"})
	r.moves("/project", "/moved")
	m.config.Root = "/"
	if m.start(m.config) == nil {
		t.Fatal("it was taken over as another directory")
	}
	m.config.Root = "/moved"
	r.ok(m.start(m.config))
	r.shows(m.at("f"), "text")
}

// A loop over a directory may come back for more entries after a day.
func TestAListingStaysPinnedThroughATakeOver(t *testing.T) {
	r := newRig(t)
	m := r.relay(Config{})
	tx := r.other.Begin().Mkdir("/dir", client.MkdirOptions{})
	for i := range 1000 {
		tx.Put(fmt.Sprintf("/dir/%0200d", i), nil, client.PutOptions{})
	}
	r.committed(tx.Commit(t.Context()))
	_, err := unix.Getdents(int(r.openToRead(m.at("dir")).Fd()), make([]byte, 4096))
	r.ok(err)
	seen := map[string]bool{}
	pinsSoFar := func() int {
		leases, err := admin.Of(r.other).Leases(t.Context(), new(admin.LeaseFilter))
		r.ok(err)
		for _, pin := range leases {
			seen[pin.GetId()] = true
		}
		return len(seen)
	}
	r.await("the old process pins it", func() bool { return pinsSoFar() > 0 })
	r.ok(m.start(m.config))
	r.await("the new one does too", func() bool { return pinsSoFar() > 1 })
}

// Linux walks a path again only once, so the next process must know that the last has asked for that.
func TestATakeOverDoesNotRefuseAnOpenTwice(t *testing.T) {
	r := newRig(t)
	m := r.relay(Config{})
	r.replace("/old", "text")
	r.openToRead(m.at("old"))
	r.moves("/old", "/new")
	open := func() (uint64, fuse.Status) {
		header := fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Caller: fuse.Caller{Pid: 1 << 23}}
		var found fuse.EntryOut
		r.answers(m.fs.Lookup(nil, &header, "new", &found), fuse.OK)
		header.NodeId = found.NodeId
		return found.NodeId, m.fs.Open(nil, &fuse.OpenIn{InHeader: header}, new(fuse.OpenOut))
	}
	first := m.node("old").number
	_, status := open()
	r.answers(status, fuse.Status(syscall.ESTALE))
	r.ok(m.start(m.config))
	if node, status := open(); node != first || !status.Ok() {
		t.Errorf("the second walk gave the node %d, and not %d, and its open %v", node, first, status)
	}
}

func TestAWaiterKeepsItsPlaceThroughATakeOver(t *testing.T) {
	r := newLoneRig(t)
	m, other := r.relay(Config{}), r.mount(Config{})
	r.replace("/turn", "")
	holder := r.openToRead(other.at("turn"))
	r.ok(flock(holder, unix.LOCK_EX))
	awaitWaiters := func(want int) {
		r.await("the waits have begun", func() bool {
			stacks := make([]byte, 16<<20)
			return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "(*Lock).await(") == want
		})
	}
	order := r.TempDir() + "/order"
	var waiters []*exec.Cmd // A signal would end a wait of this process, and the runtime sends those.
	for i, dir := range []string{m.dir, other.dir} {
		waiter := exec.Command("flock", dir+"/turn", "sh", "-c", `printf $0 >>"$1"`, strconv.Itoa(i+1), order)
		r.ok(waiter.Start())
		waiters = append(waiters, waiter)
		awaitWaiters(i + 1)
	}
	r.ok(m.start(m.config))
	awaitWaiters(2)
	r.ok(flock(holder, unix.LOCK_UN))
	r.ok(errors.Join(waiters[0].Wait(), waiters[1].Wait()))
	r.shows(order, "12")
}
