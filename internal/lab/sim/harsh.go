package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/shrink"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
)

// hardship is what a harsh schedule adds to the ordinary one of its seed. The zero hardship is none.
type hardship struct {
	harsh      bool
	shrunk     []string
	reserve    int64
	maxUnsaved int
	// grace is added to the time for each step. With tiny limits all takes more requests, and a full bucket is tried again only now and then.
	grace time.Duration
	dice  dice // It draws the crew, and what the aftermath does.

	losesArchive bool // The packs of /archive are lost before the faults begin, and stay lost until after a power cut.
	staysFull    bool // In the aftermath the bucket fills, and has to be emptied.
	keepsFresh   bool // Servers hold the packs that the store may still hide, as real ones do whatever their cache.
}

func (h hardship) describe() string {
	return fmt.Sprintf("reserve %d, unsaved counts %d, loses the archive %v, stays full %v, limits %v", h.reserve, h.maxUnsaved, h.losesArchive, h.staysFull, h.shrunk)
}

var harshFaults = []fault{
	{"full bucket", 4, (*world).anyone, (*world).fillBucket},
	{"thin link", 3, (*world).anyone, (*world).thinLink},
	{"throttled", 1, (*world).anyone, inStore(func(f fakestore.Faults) fakestore.Faults { f.WritesPerSecond, f.ReadsPerSecond = 5, 20; return f })},
	{"lost pack", 3, (*world).anyone, (*world).losePack},
	{"lost pack and crash", 2, (*world).likelyLeader, func(w *world, ctx context.Context, d dice, m *machine) {
		m.crash()
		m.boot()
		w.losePack(ctx, d, m)
	}},
	{"crash at a late collection point", 1, (*world).atLatePoint, (*world).crash},
	{"overtaken at a late collection point", 1, (*world).atLatePoint, (*world).overtake},
}

// RunHarsh is Run with more faults, shrunken limits, and a crew of clients beside those that race.
// It changes variables of other packages, so nothing else may run in the process meanwhile.
func RunHarsh(t *testing.T, seed uint64, ack api.Ack) Tally {
	s := drawSettings(seed)
	d := dice{rand.New(rand.NewPCG(seed, 0x4a45))}
	shrunk, restore := shrink.Some(seed)
	defer restore()
	defer func(directories, rows int) {
		namespace.Format.Fanout, catalog.Format.Fanout = directories, rows
	}(namespace.Format.Fanout, catalog.Format.Fanout)
	namespace.Format.Fanout = pick(d, namespace.Format.Fanout, 4, 8)
	catalog.Format.Fanout = pick(d, catalog.Format.Fanout, catalog.Format.Fanout, 4, 8)
	c := &s.commit
	c.MaxTailCommits, c.MaxReplyBytes, c.MaxQueue = pick(d, 0, 0, 64, 256), pick(d, 0, 0, 20_000, 100_000), pick(d, 0, 20_000)
	if s.rival >= 0 {
		c.MaxBatch = 0 // Two rivals make about two commits a second. With two writes in each, renewals and repeats would take them all.
	}
	shrunk = append(shrunk, fmt.Sprintf("fanouts=%d,%d tail=%d replies=%d queue=%d",
		namespace.Format.Fanout, catalog.Format.Fanout, c.MaxTailCommits, c.MaxReplyBytes, c.MaxQueue))
	s.hardship = hardship{
		harsh: true, shrunk: shrunk, maxUnsaved: pick(d, 0, 2, 6), grace: 3 * time.Minute, dice: d.fork(),
		losesArchive: d.chance(5), staysFull: d.chance(6),
	}
	if slices.ContainsFunc(s.blows, func(b blow) bool { return b.name == clockJump }) {
		s.staysFull = false // What is deleted may stay for as long as the jump.
	}
	// If the cache cannot hold the catalog, a sweep makes a GET for each pack. Its own renewals, one a second, can then make tiny
	// packs faster than it judges them. Collections still run and must do no harm, but none has to end.
	if s.cacheBytes < 1<<20 {
		s.lastCollection, s.checkGarbage, s.staysFull = false, false, false
	}
	// If no server holds a new pack, followers wait for the store to show each. When that takes longer than history lasts, they
	// catch up only by luck while anybody commits, and the renewals of those who wait for a lock never stop.
	s.keepsFresh = s.storeFaults.Hidden > s.history
	if s.staysFull {
		s.reserve = 8 << 20 // It must hold the checkpoints that are made during two collections, which tiny limits make long.
	} else if d.chance(8) {
		s.reserve = 1 << 20
	}
	for range 1 + d.IntN(3) {
		s.blows = append(s.blows, blow{drawFault(d, harshFaults), d.between(0, s.duration-500*ms), d.between(0, pick(d, 1500*ms, s.duration)), d.fork()})
	}
	return run(t, s.under(ack))
}

func (w *world) atLatePoint(ctx context.Context, d dice) *machine {
	return w.catch(ctx, string(pick(d, gc.BeforeNamedTree, gc.BeforeChunks, gc.AfterProgress, gc.BeforeChunkDelete)))
}

func (w *world) fillBucket(ctx context.Context, d dice, m *machine) {
	capacity := w.store.Usage("").Bytes + 1 + d.Int64N(20_000)
	inStore(func(f fakestore.Faults) fakestore.Faults { f.Capacity = capacity; return f })(w, ctx, d, m)
}

func (w *world) thinLink(ctx context.Context, d dice, m *machine) {
	speed := pick[int64](d, 30_000, 200_000)
	inStore(func(f fakestore.Faults) fakestore.Faults { f.LinkBytesPerSecond = speed; return f })(w, ctx, d, m)
}

// setScene makes what must be there before the faults begin.
func (w *world) setScene(ctx context.Context, c *client.Client) error {
	if w.losesArchive {
		if err := w.loseArchive(ctx, c); err != nil {
			return err
		}
	}
	w.crew = pick(w.dice, newScribes, newAppenders, newLockers, newJobs)()
	if w.crowded {
		w.crew = &walkers{moved: map[int]bool{}}
	}
	return insist(ctx, func() error { return w.crew.prepare(ctx, c) })
}

// aftermath meets the faults that do not pass by themselves. All machines are at work when it begins.
func (w *world) aftermath(ctx context.Context) bool {
	w.count("puts to a full bucket", uint64(w.store.Stats().Faults[fakestore.FaultFull]))
	if !w.step(ctx, "leaving a server", w.leaveServer) {
		return false
	}
	if w.losesArchive && !w.step(ctx, "living without the archive", w.liveWithoutArchive) {
		return false
	}
	return !w.staysFull || w.step(ctx, "emptying the bucket", w.emptyBucket)
}

// leaveServer demands that a client with short deadlines leaves a server that stays cut off from the others.
func (w *world) leaveServer(ctx context.Context) error {
	all, m := w.addresses(), pick(w.dice, w.machines...)
	c, err := w.connectFrom(ctx, clientHost, pick(w.dice, 500*ms, 900*ms), slices.Concat(all[m.index:], all[:m.index])...)
	if err != nil {
		return err
	}
	defer c.Close()
	w.separate(m)
	defer w.network.Heal()
	if w.dice.chance(2) {
		return insist(ctx, func() error { _, err := c.Stat(ctx, "/"); return err })
	}
	return mkdir(ctx, c, "/left")
}

func mkdir(ctx context.Context, c *client.Client, path string) error {
	return insist(ctx, func() error {
		_, err := c.Mkdir(ctx, path, client.MkdirOptions{Parents: true})
		return err
	})
}

// emptyBucket does what docs/operate/troubleshooting.md says of a full bucket, and demands that writes resume with no more room than that made.
func (w *world) emptyBucket(ctx context.Context) error {
	c, err := w.connect(ctx, w.addresses()...)
	if err != nil {
		return err
	}
	defer c.Close()
	ballast := noise(w.dice, 12<<20) // With tiny packs, a collection leaves megabytes of garbage of its own.
	err = insistOnRoom(ctx, func() error {
		_, err := c.Put(ctx, "/ballast", ballast, client.PutOptions{Replace: true})
		return err
	})
	if err != nil {
		return err
	}
	for w.store.Usage("reserve/").Bytes < w.reserve {
		if !retry.Sleep(ctx, 100*ms) {
			return errors.New("the reserve was not stored")
		}
	}
	faults, chunks := w.storeFaults, w.store.Usage("data/").Bytes
	faults.Capacity = w.store.Usage("").Bytes
	w.store.SetFaults(faults)
	defer w.store.SetFaults(w.storeFaults)
	w.logger.Info("the bucket is full, and stays so small")
	err = insist(ctx, func() error {
		_, err := c.Remove(ctx, "/ballast", client.RemoveOptions{})
		if client.Absent(err) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	for w.store.Usage("data/").Bytes > chunks-int64(len(ballast)) {
		if err := w.collectAll(ctx); err != nil {
			return err
		}
		if !retry.Sleep(ctx, w.history) {
			return errors.New("what was deleted is still there")
		}
	}
	if err := mkdir(ctx, c, "/emptied"); err != nil {
		return fmt.Errorf("with room for %d bytes: %w", faults.Capacity-w.store.Usage("").Bytes, err)
	}
	return nil
}

// insistOnRoom is insist for a call that uploads, which a full bucket refuses as over quota.
func insistOnRoom(ctx context.Context, call func() error) error {
	for {
		if err := call(); !passing(err) || ctx.Err() != nil {
			return err
		}
		retry.Sleep(ctx, 100*ms)
	}
}
