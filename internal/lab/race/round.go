package race

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/history"
)

// maxEntries is the quota of a contended round's directory, which copies would else double for ever.
const maxEntries = 48

// round is a few clients and the directory that they race in.
type round struct {
	*track
	history *history.History
	name    string
	mix     mix
	racers  []*racer
	steward *racer // opens and closes the round
	reader  *racer // holds a version for long
	watcher *racer
	first   uint64       // the version that made the directory
	left    atomic.Int64 // actions
}

func (t *track) newRound(number int) *round {
	r := &round{track: t, name: fmt.Sprintf("%d-%d-%d", t.cfg.Seed, t.index, number), mix: wideMix}
	r.history = t.Begin(fmt.Sprintf("/race/%d/%d/%s", t.cfg.Seed, t.index%16, r.name))
	clients := wideClients
	if t.gap == 0 {
		r.mix, clients = []mix{plainMix, fullMix}[(t.index+number)%2], 3+t.random.IntN(4)
	}
	next := t.random.IntN(len(t.cfg.Connections))
	newRacer := func() *racer {
		next++
		return &racer{
			Client: r.history.Client(t.cfg.Connections[next%len(t.cfg.Connections)]), round: r,
			Rand: rand.New(rand.NewPCG(t.random.Uint64(), 0)),
		}
	}
	for range clients {
		r.racers = append(r.racers, newRacer())
	}
	r.racers[0].hasty = true
	r.left.Store(int64(clients * t.cfg.Length))
	r.steward, r.reader, r.watcher = newRacer(), newRacer(), newRacer()
	return r
}

// run returns when there is no action left to take, and leaves the rest to go on
// beside the next round: a client that waits for a dead server holds up nobody.
func (r *round) run(ctx context.Context) {
	if r.first = r.open(ctx); r.first == 0 {
		r.close(ctx)
		return
	}
	var racers, others sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	if r.gap == 0 && r.watcher.IntN(4) > 0 {
		others.Go(func() { r.watcher.Watch(watching, r.first) })
	}
	if r.gap == 0 && offer(r.lingering) {
		others.Go(func() {
			r.reader.readLong(ctx)
			<-r.lingering
		})
	}
	done := make(chan struct{}, len(r.racers))
	for _, racer := range r.racers {
		racers.Go(func() {
			racer.race(ctx)
			done <- struct{}{}
		})
	}
	<-done
	r.unclosed <- struct{}{}
	r.closing.Go(func() {
		racers.Wait()
		stopWatching()
		others.Wait()
		r.close(ctx)
		<-r.unclosed
	})
}

func offer(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
		return false
	}
}

func (r *round) open(ctx context.Context) uint64 {
	tx := []*api.Op{mkdir(r.history.Root, true)}
	if r.gap == 0 {
		tx = append(tx, &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: r.history.Root, Quota: &api.Quota{Entries: maxEntries}}}})
	}
	return insist(ctx, func() *history.Record { return r.steward.write(ctx, tx...) }).Version
}

// insist repeats a call until it has an answer, or ctx ends.
func insist(ctx context.Context, call func() *history.Record) *history.Record {
	for {
		if r := call(); !r.Code.Transient() && (r.Code != api.Code_EXPIRED || r.At != history.At{} || r.Verb == history.Write) || ctx.Err() != nil {
			return r
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *racer) listAll(ctx context.Context, at history.At) *history.Record {
	return c.List(ctx, at, c.round.history.Root, client.ListOptions{Recursive: true})
}

// close takes a last look, checks the history, and leaves the directory to the audit.
func (r *round) close(ctx context.Context) {
	left := r.leave(ctx)
	if ctx.Err() != nil {
		r.report(r.history, []history.Violation{{Rule: history.ProgressRule, Detail: "the round could not finish"}})
		return
	}
	violations := r.history.Check(r.cfg.Conditions)
	if r.gap == 0 {
		more, checked := r.history.CheckLinearizable()
		if violations = append(violations, more...); checked {
			r.Linearizable.Add(1)
		}
	}
	r.Rounds.Add(1)
	if r.report(r.history, violations); len(violations) == 0 {
		r.keep(ctx, left)
	}
}

// leave returns what the audit must find. Some rounds delete their directory, so that only a name or a pin keeps it.
func (r *round) leave(ctx context.Context) *remains {
	c, left := r.steward, &remains{root: r.history.Root}
	if r.gap == 0 && c.IntN(3) == 0 {
		if left.hold = c.hold(ctx, "end", 0); left.hold.release != nil {
			c.write(ctx, &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: left.root, Recursive: true, Force: true}}})
		}
	}
	left.entries = insist(ctx, func() *history.Record { return c.listAll(ctx, left.hold.at) }).Entries
	return left
}
