// Package sim runs a whole cluster in one testing/synctest bubble: the real
// register, servers, collector and SDK, on a simulated clock, network, disks
// and store.
//
// A seed makes one schedule: the cluster's shape and settings, the load, and
// the faults. Every schedule goes the same way:
//
//	init ─▶ load under faults ─▶ faults end, and all must recover ─▶ power cut ─▶ audit
//
// Every answer is checked by package history. The power cut empties every
// cache, so the audit sees only what the store and the register's disks hold.
//
// A harsh schedule (harsh.go) adds more faults and other clients, and shrinks the limits. Either kind can run under the
// rule "replicated" (replicated.go), and may then end with the loss of every disk (disaster.go).
//
// The tests run schedules on the runtime of package seeded, where a seed also decides the order of goroutines and
// the jitter of retries. So a schedule repeats exactly, until the code changes.
package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/history"
	"github.com/coppicefs/coppice/internal/lab/race"
	"github.com/coppicefs/coppice/internal/lab/seeded"
	"github.com/coppicefs/coppice/internal/register/registertest"
	"github.com/coppicefs/coppice/internal/server"
)

// world is one schedule as it runs.
type world struct {
	*settings
	*record
	network  *registertest.Network
	store    *fakestore.InProcess
	contents sync.Map   // of each key that has been put, as a hash
	machines []*machine // the members, then any follower
	traps    traps
	spoiling spoiling
	removals sync.Mutex     // guards the choice of a member to remove
	tasks    sync.WaitGroup // the processes

	abandoned      sync.Map // Its keys are the block.WriteLeases whose chunks no file has.
	losses         losses
	stalls         atomic.Pointer[func(key string) bool] // If it is set, the PUTs of the keys that it picks hang.
	putArchiveBack func()
	crew           crew // It is nil unless the schedule is harsh or crowded.
}

// Interleaving picks one of the orders in which the goroutines of each schedule can run.
var Interleaving uint64

// Run runs the schedule of a seed, fails t if it breaks a rule, and returns what it reached.
func Run(t *testing.T, seed uint64, ack api.Ack) Tally { return run(t, drawSettings(seed).under(ack)) }

func run(t *testing.T, s *settings) Tally {
	cryptotest.SetGlobalRandom(t, s.seed)
	tally := Tally{}
	choices := seeded.Run(s.seed+Interleaving<<40, func() {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(s)
			w.run(t.Context())
			w.network.Close()
			w.tasks.Wait()
			time.Sleep(time.Minute) // whatever outlives this has leaked, and synctest says so
			tally = w.conclude(t)
		})
	})
	tally["choices of the runtime"] = choices
	return tally
}

func newWorld(s *settings) *world {
	w := &world{settings: s, record: newRecord(), network: registertest.NewNetwork(s.seed)}
	w.store = fakestore.NewInProcess(w.storeFaults, s.seed)
	w.logger.Info("settings", "drawn", w.settings, "hardship", w.hardship.describe())
	for i := range w.members + w.followers {
		w.machines = append(w.machines, w.newMachine(i))
	}
	return w
}

func (w *world) run(ctx context.Context) {
	w.bootAll()
	var connections []*client.Client
	started := w.step(ctx, "start", func(ctx context.Context) (err error) {
		options := server.InitOptions{Replicated: w.replicated}
		if err = server.InitWith(ctx, w.network.Start("operator").Dial, w.addresses()[:w.members], options); err != nil {
			return err
		}
		connections, err = w.connectAll(ctx)
		return err
	})
	defer closeAll(connections)
	if !started || (w.harsh || w.crowded) && !w.step(ctx, "setting the scene", func(ctx context.Context) error { return w.setScene(ctx, connections[0]) }) {
		return
	}
	cfg := w.load
	cfg.Connections, cfg.Report = connections, w.violated
	cfg.Abandoned = w.noteAbandoned
	load := race.New(cfg)
	if !w.storm(ctx, load) {
		return
	}
	closeAll(connections)
	w.takeStock(load)
	ok := w.step(ctx, "roll call", w.callRoll)
	if ok && w.losesDisks {
		w.disaster(ctx)
		return
	}
	if ok && w.harsh {
		ok = w.aftermath(ctx)
	}
	if ok && w.lastCollection {
		ok = w.step(ctx, "last collection", w.collectAll)
	}
	if ok && w.audit(ctx, load) && w.checkGarbage {
		w.step(ctx, "collecting garbage", w.collectGarbage)
	}
}

// storm runs the load under the faults, and then until it has all its answers.
func (w *world) storm(ctx context.Context, load *race.Load) bool {
	loading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	stop, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		var workers sync.WaitGroup
		defer workers.Wait()
		workers.Go(func() { w.runCrew(loading, stop) })
		load.Run(loading, stop)
	}()
	w.inflict(ctx)
	time.Sleep(w.lull)
	close(stop)
	return w.step(ctx, "recovery", func(ctx context.Context) error {
		defer context.AfterFunc(ctx, giveUp)()
		<-done
		return ctx.Err()
	})
}

// step reports whether a part of the schedule succeeded in time.
func (w *world) step(ctx context.Context, name string, do func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(ctx, w.timeout())
	defer cancel()
	w.logger.Info(name + " begins")
	began := time.Now()
	stuck := time.AfterFunc(w.timeout()-time.Millisecond, w.photograph)
	err := do(ctx)
	stuck.Stop()
	if err != nil {
		w.fail(fmt.Sprintf("%s: %s did not end in %v: %v", history.ProgressRule, name, w.timeout(), err))
	}
	w.count("ms of "+name, uint64(time.Since(began).Milliseconds()))
	return err == nil
}

// dice draws a schedule's choices.
type dice struct{ *rand.Rand }

func (d dice) fork() dice            { return dice{rand.New(rand.NewPCG(d.Uint64(), 0))} }
func (d dice) chance(oneIn int) bool { return d.IntN(oneIn) == 0 }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)))
}

func pick[T any](d dice, among ...T) T { return among[d.IntN(len(among))] }
