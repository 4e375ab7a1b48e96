//go:build linux

package main

import (
	"bytes"
	encoding "encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

// ledger has the files that were acknowledged, each with the name of its blob.
type ledger struct {
	*run
	c     *client.Client
	mu    sync.Mutex
	files map[string]string
}

// fill puts small files in a directory, and returns when a checkpoint has them.
func (l *ledger) fill(dir string, count int) {
	tx := l.c.Begin().Mkdir(dir, client.MkdirOptions{})
	for i := range count {
		path := fmt.Sprintf("%s/%05d", dir, i)
		l.files[path] = newBlob(l.rng, oneOf(l.rng, 40, 40, 40, 3000))
		tx.Put(path, blob(l.files[path]), client.PutOptions{})
	}
	l.checkpointed(must(tx.Commit(l.ctx)))
}

func (l *ledger) checkpointed(version uint64) {
	within(time.Minute, func() bool { s, _ := l.roles(); return s.status().GetCheckpointed() >= version })
}

// trickle adds files until it is stopped. Those that damage refuses do not count.
func (l *ledger) trickle(pause float64, path func(*rand.Rand) string) (stop func()) {
	var over atomic.Bool
	var wg sync.WaitGroup
	rng := split(l.rng)
	wg.Go(func() {
		for ; !over.Load() && l.going(); sleep(pause * rng.Float64()) {
			path, id := path(rng), newBlob(rng, oneOf(rng, 40, 3000, 100_000))
			err := second(l.c.Put(l.ctx, path, blob(id), client.PutOptions{}))
			if l.note("put %s: %v", path, err); err == nil {
				l.mu.Lock()
				l.files[path] = id
				l.mu.Unlock()
			}
		}
	})
	return func() { over.Store(true); wg.Wait() }
}

// unreadable has a new client read every file, and returns the errors by path.
func (l *ledger) unreadable() map[string]error {
	c, failed := l.dial(), map[string]error{}
	defer c.Close()
	parallel(slices.Collect(maps.Keys(l.files)), 32, func(path string) {
		data, _, err := c.ReadFile(l.ctx, path)
		l.operations.Add(1)
		l.mu.Lock()
		defer l.mu.Unlock()
		if err != nil {
			failed[path] = err
		} else if !bytes.Equal(data, blob(l.files[path])) {
			l.violation("P7 damage is returned as data", "%s: see %s", path, l.evidence(path, data))
		}
	})
	return failed
}

func (c *cluster) coldStart() {
	each(c.peers, (*server).chill)
	each(c.peers, (*server).start)
	c.serves(time.Minute)
}

// repair spoils, cuts short and deletes objects that a backup has, and mends them while writes go on and servers are harmed.
func repair(r *run) {
	r.found()
	l := &ledger{run: r, c: r.dial(), files: map[string]string{}}
	defer l.c.Close()
	vault := r.newStore(r.dir+"/vault", "calm")
	stores := []string{"--backup-endpoint", "http://" + vault.listen}
	for round := range 4 {
		dir := fmt.Sprint("/", round)
		l.fill(dir, 1500)
		for i := range 3 {
			path := fmt.Sprint(dir, "/large", i)
			l.files[path] = newBlob(r.rng, oneOf(r.rng, 100_000, 9<<20))
			l.checkpointed(must(l.c.Put(r.ctx, path, blob(l.files[path]), client.PutOptions{})))
		}
		r.mustCLI(slices.Concat([]string{"backup", "--settle", "1s", "s3://coppice/backups"}, stores, r.peers[0].storeFlags()[2:])...)
		saved := strings.Join(vault.keys(""), " ")
		sleep(3)
		r.mustCLI("gc")
		keys := slices.DeleteFunc(slices.Concat(r.store.keys("tree/data/"), r.store.keys("tree/packs/")), func(key string) bool {
			return !strings.Contains(saved, strings.TrimPrefix(key, "tree/"))
		})
		r.rng.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		stop := l.trickle(0.1, func(rng *rand.Rand) string { return fmt.Sprintf("%s/%05d-%x", dir, rng.IntN(1500), rng.Uint32()) })
		for _, key := range keys[:(len(keys)+1)/2] {
			data, err := r.store.get(key)
			if err != nil {
				continue // It has been collected.
			}
			how, at := oneOf(r.rng, "spoiled", "cut short", "deleted"), r.rng.IntN(len(data))
			switch r.note("%s is %s, at %d of %d", key, how, at, len(data)); how {
			case "spoiled":
				data[at] ^= 1
				r.store.put(key, data)
			case "cut short":
				r.store.put(key, data[:at])
			default:
				must(newS3(r.store.listen, "key:secret").DeleteObject(r.ctx, &s3.DeleteObjectInput{Bucket: aws.String("coppice"), Key: &key}))
			}
		}
		args := slices.Concat([]string{"fsck", "--data", "--visibility-timeout", "1s", "--repair-from", "s3://coppice/backups"}, stores, r.peers[0].storeFlags())
		var harmed sync.WaitGroup
		harmed.Go(func() { sleep(1); s, _ := r.roles(); harm(r, s, round%2, 2)() })
		out, code := r.cli(args...)
		harmed.Wait()
		r.count("faults")
		if r.note("%s", out); code != 0 {
			r.say("the repair exits %d, and is repeated: %s", code, brief(out))
			out, code = r.cli(args...)
		}
		stop()
		if r.say("%d objects were harmed; the repair exits %d", (len(keys)+1)/2, code); code != 0 {
			r.violation("P68 a repair leaves damage that the backups could mend", "%s", brief(out))
			return
		}
		r.coldStart()
		for path, err := range l.unreadable() {
			r.violation("P68 a file does not read back after a repair", "%s: %v", path, err)
		}
	}
	r.mustCLI("fsck", "--data")
}

// discard gives up a block of a directory that is being written to, and has a locked and an open file.
// Only what could not be read may go.
func discard(r *run) {
	r.found()
	l := &ledger{run: r, c: r.dial(), files: map[string]string{}}
	defer l.c.Close()
	m := r.attach(&mount{timeout: time.Minute, token: r.token}, "mount")
	for round := range 4 {
		l.checkpointed(must(l.c.Mkdir(r.ctx, fmt.Sprint("/before-", round), client.MkdirOptions{}))) // Or the last round's writes share the pack.
		dir, before := fmt.Sprint("/", round), r.store.keys("tree/packs/")
		l.fill(dir, 3000)
		key, pack := "", []byte(nil)
		for _, k := range r.store.keys("tree/packs/") {
			if strings.Contains(k, "-n0") && !slices.Contains(before, k) {
				if data := must(r.store.get(k)); len(data) > len(pack) {
					key, pack = k, data
				}
			}
		}
		l.checkpointed(must(l.c.SetQuota(r.ctx, dir, client.Quota{Entries: 100_000})))
		pack[len(pack)/4+r.rng.IntN(len(pack)/3)] ^= 1
		r.store.putEveryCopy(key, pack)
		anywhere := func(rng *rand.Rand) string { return fmt.Sprintf("%s/%05d-%x", dir, rng.IntN(3000), rng.Uint32()) }
		if round%2 == 0 { // The tail changes the damaged block, which the servers still have in memory.
			tx := l.c.Begin()
			for i := 0; i < 3000; i += 20 {
				path := fmt.Sprintf("%s/%05d%s", dir, i, oneOf(r.rng, "", "", "-new"))
				l.files[path] = newBlob(r.rng, 40)
				tx.Put(path, blob(l.files[path]), client.PutOptions{Replace: true, SkipTrash: true})
			}
			must(tx.Commit(r.ctx))
		}
		r.coldStart()
		lost := l.unreadable()
		d := must(newDraft(r.newHand(m), r.rng, dir+"/open"))
		check(firstOf(d.add(r.rng, false), d.call("fsync", 0)))
		if out, code := r.cli("discard", dir); code == 0 && len(lost) > 0 {
			r.violation("P39 discard takes a file that is being written", "%s", brief(out))
		}
		check(d.call("close", 0))
		d.descriptor = must(d.open(d.path, syscall.O_RDWR))
		check(d.call("flock", syscall.LOCK_EX))
		stop := l.trickle(1, anywhere)
		var harmed sync.WaitGroup
		harmed.Go(func() { sleep(0.1); s, _ := r.roles(); harm(r, s, round/2, 2)() })
		harmed.Go(func() { sleep(6); stop() }) // A discard is refused if the directory changes while it runs.
		var out string
		if !within(2*time.Minute, func() bool {
			var code int
			out, code = r.cli("discard", "--visibility-timeout", "1s", dir)
			r.note("discard exits %d: %s", code, out)
			return code == 0
		}) {
			r.violation("P69 discard fails", "%s", brief(out))
		}
		harmed.Wait()
		r.count("faults")
		r.say("%d files were unreadable: %s", len(lost), brief(out))
		if lock := l.c.NewLock(client.Flock); lock.Acquire(r.ctx, d.path, client.LockOptions{}) == nil {
			r.violation("P35 a lock does not outlast a discard", "%s", d.path)
			check(lock.Close(r.ctx))
		}
		d.closed = firstOf(d.add(r.rng, false), d.call("close", 0))
		if d.closed == syscall.ESTALE { // It had no mark yet, so it counts as removed with the former directory.
			d.path, d.closed = dir+"/restored", nil
			for item, err := range l.c.ListTrash(r.ctx, client.TrashOptions{NewestFirst: true}) {
				check(firstOf(err, second(l.c.RestoreTrash(r.ctx, item.GetId(), d.path))))
				break
			}
		}
		d.settle(l.c)
		if now := must(l.c.Stat(r.ctx, dir)); now.GetQuota().GetEntries() != 100_000 {
			r.violation("P69 discard loses a quota", "%v", now)
		}
		r.coldStart()
		for path, err := range l.unreadable() {
			if lost[path] == nil || !errors.Is(err, client.ErrNotFound) {
				r.violation("P69 discard loses another entry, or leaves damage", "%s: %v", path, err)
			}
			delete(l.files, path)
		}
		listed := 0
		for _, err := range l.c.List(r.ctx, dir, client.ListOptions{}) {
			check(err)
			listed++
		}
		if usage := must(l.c.Usage(r.ctx, dir)); usage.Files != uint64(listed) {
			r.violation("P21 totals are wrong after a discard", "%s lists %d files: %v", dir, listed, usage)
		}
		r.mustCLI("trash", "empty", "--all")
	}
}

// formats gives every member's disk a later format, first of its slots and then of the root. No server may serve that, and the tree must outlast it.
func formats(r *run) {
	r.found()
	r.mustCLI("put", "-", "/before")
	tree := strings.Split(r.store.keys("tree/log/")[0], "/")[2]
	for _, what := range []string{"slots", "root"} {
		each(r.peers, (*server).kill)
		var undo []func()
		for _, s := range r.peers {
			undo = append(undo, s.backUp())
			file := must(os.ReadFile(s.data + "/register"))
			for slot := range slices.Chunk(file[:2*4096], 4096) { // Under the rule replicated, commits follow the two slots.
				slot[map[string]int{"slots": 4, "root": bytes.Index(slot, []byte(tree)) - 2}[what]] = 9
				_, _ = encoding.Encode(slot, encoding.LittleEndian, crc32.Checksum(slot[4:], crc32.MakeTable(crc32.Castagnoli)))
			}
			check(os.WriteFile(s.data+"/register", file, 0o600))
			s.start()
		}
		r.count("faults")
		served := r.serves(10 * time.Second)
		if log := must(os.ReadFile(r.peers[0].log)); served || !bytes.Contains(log[max(0, len(log)-2000):], []byte("format")) {
			r.violation("P75 an unknown format is not refused by name", "of the %s; a write is acknowledged: %v", what, served)
		}
		each(r.peers, (*server).kill)
		each(undo, func(undo func()) { undo() })
		r.coldStart()
		r.mustCLI("cat", "/before")
	}
}
