package randomtest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const historyFor, trashFor = 2 * time.Second, 12 * time.Second

// Workers make random transactions, and compare all that they can read with a model. Meanwhile the tree meets each of
// the events of its life, in a random order.
func TestATreesLifeAgreesWithTheModel(t *testing.T) {
	l := &life{T: t, dice: newDice(0), vault: "vault"}
	every := pick(l.dice, 100*time.Millisecond, 400*time.Millisecond)
	l.cluster = servertest.Start(t, 3, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.CheckpointEvery, cfg.History, cfg.Trash = every, historyFor, trashFor
	})
	l.store = l.cluster.Store.Config
	for i := range 3 {
		w := &worker{T: t, dice: newDice(1 + i), client: l.cluster.Client(), home: fmt.Sprint("/w", i)}
		version, err := w.client.Mkdir(t.Context(), w.home, client.MkdirOptions{})
		must(t, err)
		w.history = []*state{{version: version, root: newDirectory(), names: map[string]*state{}}}
		l.workers = append(l.workers, w)
	}
	events := []func(){l.restartCommitter, l.restartAll, l.collect, l.collect, l.backUp, l.loseCopies, l.loseRegister}
	for round := 0; round < *rounds && !t.Failed(); round++ {
		l.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
		for _, event := range events {
			l.work(event)
		}
		l.run("fsck", "--data")
		l.restore(fmt.Sprint("restored", round))
		l.work(l.collect)
	}
	l.run("fsck", "--data")
}

type life struct {
	*testing.T
	dice
	cluster *servertest.Cluster
	store   objstore.S3Config
	workers []*worker
	vault   string // This is the prefix of the backups.
	backup  struct{ Version uint64 }
}

// work has an event begin when the workers are halfway through some steps, and then audits.
func (l *life) work(event func()) {
	const steps = 24
	var halfway, done sync.WaitGroup
	halfway.Add(len(l.workers))
	defer done.Wait()
	for _, w := range l.workers {
		done.Go(func() {
			for step := range steps {
				if step == steps/2 {
					halfway.Done()
				}
				if !l.Failed() {
					w.step()
				}
			}
		})
	}
	halfway.Wait()
	event()
	done.Wait()
	for _, w := range l.workers {
		done.Go(w.audit)
	}
}

// run runs a command, which must succeed.
func (l *life) run(args ...string) []byte {
	l.Helper()
	cmd := exec.CommandContext(l.Context(), "coppice", args...)
	cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+strings.Join(l.cluster.Addresses, ","), "COPPICE_CA=")
	out, err := cmd.CombinedOutput()
	if err != nil {
		for _, w := range l.workers {
			w.client.Close() // They may be waiting for the servers.
		}
		l.Fatalf("coppice %v: %v\n%s", args, err, out)
	}
	return out
}

func (l *life) place(prefix string) string { return "s3://" + l.store.Bucket + "/" + prefix }

// onStore runs a command that needs the store's settings.
func (l *life) onStore(args ...string) []byte {
	l.Helper()
	return l.run(
		append(args, "--settle", "5ms", "--store", l.place(l.store.Prefix), "--store-endpoint", l.store.Endpoints[0],
			"--store-access-key", l.store.AccessKey, "--store-secret-key", l.store.SecretKey)...)
}

// whileDown kills every server, has something done for each, and starts them again.
func (l *life) whileDown(do func(server int)) {
	for _, stage := range []func(int){l.cluster.Kill, do, l.cluster.Restart} {
		for i := range l.cluster.Addresses {
			stage(i)
		}
	}
}

func (l *life) awaitServers() {
	for i := range l.cluster.Addresses {
		l.cluster.Await(i, (*api.ServerStatus).GetReady)
	}
	l.cluster.Committer()
}

func (l *life) restartCommitter() {
	l.cluster.Restart(l.cluster.Committer())
	l.awaitServers()
}

func (l *life) restartAll() {
	l.whileDown(func(int) {})
	l.awaitServers()
}

func (l *life) collect() { l.run("gc") }

func (l *life) backUp() {
	l.onStore("backup", l.place(l.vault))
	lines := bytes.Split(bytes.TrimSpace(l.onStore("backup", "--json", l.place(l.vault))), []byte("\n"))
	must(l.T, json.Unmarshal(lines[len(lines)-1], &l.backup))
	l.onStore("backup", "prune", "--keep", "1", l.place(l.vault))
}

// loseCopies damages one copy of many objects that have two, while no server has any in memory.
func (l *life) loseCopies() {
	store := fakestoretest.Open(l, l.store)
	l.whileDown(func(server int) {
		if server > 0 {
			return
		}
		listed := map[string]bool{}
		for object, err := range store.List(l.Context(), "", "") {
			must(l.T, err)
			listed[object.Key] = true
			first, isSpare := strings.CutSuffix(object.Key, "-spare")
			ours := strings.HasPrefix(first, "log/") || strings.HasPrefix(first, "packs/")
			if ours && isSpare && listed[first] && l.oneIn(3) {
				committest.FlipBit(l.T, store, pick(l.dice, first, object.Key), l.IntN(int(object.Size)))
			}
		}
	})
	l.awaitServers()
	l.run(
		"fsck",
		"--repair-from",
		l.place("nowhere"),
		"--visibility-timeout",
		"100ms",
		"--store",
		l.place(l.store.Prefix),
		"--store-endpoint",
		l.store.Endpoints[0],
		"--store-access-key",
		l.store.AccessKey,
		"--store-secret-key",
		l.store.SecretKey,
	)
}

func (l *life) loseRegister() {
	l.whileDown(l.cluster.Wipe)
	l.onStore("recover", "--peers", strings.Join(l.cluster.Addresses, ","))
	l.awaitServers()
	l.run("gc", "--resume")
}

// restore goes on from the last backup, in a new place.
func (l *life) restore(prefix string) {
	l.store.Prefix = prefix
	l.whileDown(func(server int) {
		l.cluster.Wipe(server)
		l.cluster.Configure(server, servertest.On(l, l.store))
	})
	l.onStore("backup", "restore", l.place(l.vault), "--peers", strings.Join(l.cluster.Addresses, ","))
	l.awaitServers()
	l.run("gc", "--resume")
	l.vault = "vault-of-" + prefix
	for _, w := range l.workers {
		if _, err := w.client.Stat(l.Context(), "/"); api.CodeOf(err) != client.ErrDenied {
			l.Fatal("to a client the restored tree is another, yet it was answered:", err)
		}
		w.client.Close()
		w.client = l.cluster.Client()
		w.forgetAfter(l.backup.Version)
	}
}
