//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// locks has each holder of a lock count a file's lines, and add the next number. The sequence must be
// unbroken, whoever is paused or cut off, and have each line whose release succeeded.
type locks struct {
	*run
	mu    sync.Mutex
	acked map[string][]string // by file
}

// lockStyle is one file, and how it is locked and written.
type lockStyle struct {
	path, call  string
	lockFile    string // if the lock is not on the file itself
	rewritten   bool   // the SDK replaces the file, which must keep its lock
	take, leave int
	flags       int
	kind        client.LockKind
}

var lockStyles = []lockStyle{
	{"/locks/flock-append", "flock", "", false, syscall.LOCK_EX, syscall.LOCK_UN, syscall.O_RDWR | syscall.O_APPEND, client.Flock},
	{"/locks/fcntl-pwrite", "fcntl", "", false, syscall.F_WRLCK, syscall.F_UNLCK, syscall.O_RDWR, client.Fcntl},
	{"/locks/flock-beside", "flock", "/locks/lock", false, syscall.LOCK_EX, syscall.LOCK_UN, syscall.O_RDWR | syscall.O_APPEND, client.Flock},
	{"/locks/flock-rewritten", "flock", "", true, syscall.LOCK_EX, syscall.LOCK_UN, syscall.O_RDWR, client.Flock},
}

func (w *locks) start() {
	w.acked = map[string][]string{}
	must(w.clients[0].Put(w.ctx, "/locks/lock", nil, client.PutOptions{Parents: true}))
	for _, s := range lockStyles {
		must(w.clients[0].Put(w.ctx, s.path, nil, client.PutOptions{Parents: true}))
		for _, m := range w.allMounts[1:] { // the first never has a lock to lose
			h := w.newHand(m)
			w.spawn(func(rng *rand.Rand) {
				for ; w.going(); sleep(0.3 * rng.Float64()) {
					call := w.now()
					w.outcome(w.byMount(h, rng, s), call, "a turn at "+s.path+" on "+m.name())
				}
			})
		}
		c := w.dial() // of its own, since a lost lock stops all its writes
		w.spawn(func(rng *rand.Rand) {
			for w.going() {
				call := w.now()
				w.outcome(w.bySDK(c, rng, s), call, "a turn at "+s.path+" by the SDK")
				sleep(rng.Float64())
			}
			c.Close()
		})
	}
}

// nextLine returns what follows a file's lines, after holding the lock for a while.
func (w *locks) nextLine(rng *rand.Rand, data []byte, who string) string {
	sleep(oneOf(rng, 0, 0, 0.02, 0.1, 0.1, 1))
	return fmt.Sprintf("%d %s at %.3f %s\n", bytes.Count(data, []byte("\n")), who, w.now().Seconds(), strings.Repeat(".", rng.IntN(1000)))
}

func (w *locks) ack(path, line string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.acked[path] = append(w.acked[path], line)
	w.count("turns under a lock")
}

// byMount takes a few turns through one descriptor.
func (w *locks) byMount(h *hand, rng *rand.Rand, s lockStyle) error {
	lock, err := h.open(cmp.Or(s.lockFile, s.path), s.flags)
	if err != nil {
		return err
	}
	defer func() { _ = lock.call("close", 0) }()
	for range oneOf(rng, 1, 1, 4) {
		if err := lock.call(s.call, s.take); err != nil {
			return err
		}
		f := lock
		if s.lockFile != "" {
			if f, err = h.open(s.path, s.flags); err != nil {
				return err
			}
		}
		var line string
		data, err := f.read(0)
		if err == nil {
			line = w.nextLine(rng, data, h.m.name())
			err = f.write("pwrite", []byte(line), int64(len(data)))
		}
		if f != lock {
			err = firstOf(err, f.call("close", 0))
		}
		if err = firstOf(err, lock.call(s.call, s.leave)); err != nil {
			return err
		}
		w.ack(s.path, line)
	}
	return nil
}

func (w *locks) bySDK(c *client.Client, rng *rand.Rand, s lockStyle) error {
	lock := c.NewLock(s.kind)
	defer lock.Close(w.ctx)
	if err := lock.Acquire(w.ctx, cmp.Or(s.lockFile, s.path), client.LockOptions{Wait: true}); err != nil {
		return err
	}
	data, info, err := c.WithUnfinished().ReadFile(w.ctx, s.path)
	if err != nil {
		return err
	}
	writer, line := c.NewWriter(w.ctx, s.path, info.Version, int64(len(data)), client.WriterOptions{Spool: w.dir}), w.nextLine(rng, data, "the SDK")
	defer writer.Close()
	if s.rewritten {
		_, err = c.Put(w.ctx, s.path, append(data, line...), client.PutOptions{Replace: true, Force: true})
	} else if _, err = writer.Append([]byte(line)); err == nil {
		_, err = writer.Sync()
	}
	if w.operations.Add(4); err == nil {
		w.ack(s.path, line)
	}
	return err
}

func (w *locks) audit(ctx context.Context, cold *client.Client) {
	for _, s := range lockStyles {
		data, _, err := cold.WithUnfinished().ReadFile(ctx, s.path)
		if err != nil {
			w.violation("P1 a saved file does not read back", "%s: %v", s.path, err)
			continue
		}
		w.checkTurns(s.path, data, w.acked[s.path])
	}
}

func (r *run) checkTurns(path string, data []byte, acked []string) {
	n := 0
	for line := range strings.Lines(string(data)) {
		if !strings.HasPrefix(line, fmt.Sprint(n, " ")) {
			r.violation("P32 two holders of a lock took the same turn", "line %d of %s is %.40q: see %s", n, path, line, r.evidence(path, data))
			break
		}
		n++
	}
	for _, line := range acked {
		if !bytes.Contains(data, []byte(line)) {
			r.violation("P32 a write under a lock is lost, though the release succeeded", "%s lacks %.40q", path, line)
		}
	}
}

// sqlite has the mounts insert into one database, and keep a count in it. It is left out if sqlite3 is not installed.
type sqlite struct {
	*run
	mu    sync.Mutex
	acked []string
}

func (w *sqlite) query(m *mount, sql string) (string, error) {
	call := w.now()
	out, complaints, code := w.execute(nil, nil, "sqlite3", "-bail", "-cmd", ".timeout 4000", m.dir+"/sqlite/db", sql)
	w.operations.Add(1)
	w.note("%s sqlite3 %.70q from %.3f: exit %d %s", m.name(), sql, call.Seconds(), code, complaints)
	if code != 0 {
		return "", &exitError{code, brief(complaints)}
	}
	return strings.TrimSpace(string(out)), nil
}

func (w *sqlite) start() {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		w.say("sqlite3 is not installed, so its load is left out")
		return
	}
	must(w.clients[0].Mkdir(w.ctx, "/sqlite", client.MkdirOptions{}))
	must(w.query(w.mounts[0], "begin; create table rows(id text primary key, body blob); create table total(n); insert into total values(0); commit"))
	for _, m := range w.mounts[1:] {
		w.spawn(func(rng *rand.Rand) {
			for ; w.going(); sleep(2 * rng.Float64()) {
				id := fmt.Sprintf("%016x", rng.Uint64())
				if _, err := w.query(m, fmt.Sprintf("begin immediate; insert into rows values('%s', randomblob(3000)); update total set n = n + 1; commit", id)); err == nil {
					w.count("sqlite rows")
					w.mu.Lock()
					w.acked = append(w.acked, id)
					w.mu.Unlock()
				}
			}
		})
	}
}

func (w *sqlite) audit(context.Context, *client.Client) {
	if len(w.acked) == 0 {
		return
	}
	var out string
	var err error
	within(time.Minute, func() bool { // a dead holder's lock lasts a while
		out, err = w.query(w.mounts[0], "pragma integrity_check; select count(*) = (select n from total) from rows; select id from rows")
		return err == nil || strings.Contains(err.Error(), "malformed")
	})
	if !strings.HasPrefix(out, "ok\n1\n") {
		w.violation("P36 a sqlite database is damaged", "%s %v", brief(out), err)
		return
	}
	for _, id := range w.acked {
		if !strings.Contains(out, id) {
			w.violation("P36 sqlite lost a row that it had reported", "%s", id)
		}
	}
}
