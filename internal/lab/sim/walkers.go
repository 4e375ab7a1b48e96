package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// walkedDirectories is how many directories the walkers have to change. Each is changed once.
const walkedDirectories = 120

// RunCrowded is Run with a crew that has read leases, and counts as a crowd. So servers vouch for directories,
// and each write of the racing clients that displaces one is announced.
func RunCrowded(t *testing.T, seed uint64, ack api.Ack) Tally {
	s := drawSettings(seed)
	s.crowded, s.dice = true, dice{rand.New(rand.NewPCG(seed, 0xc20d))}
	s.commit.Crowd, s.commit.Young = 1, ms<<(seed%3*4)
	s.rival = -1 // Rivals keep every epoch shorter than a read lease, so none ends, and no directory moves after a holder has gone.
	return run(t, s.under(ack))
}

// walkers look up paths as mounts do, while they move directories away. Nobody may find one after its move has returned.
type walkers struct {
	mu    sync.Mutex
	next  int          // This directory is the next to be moved.
	moved map[int]bool // The moves of these have been acknowledged.
}

func topOf(n int) string { return fmt.Sprint("/walks/", n) }

func (*walkers) prepare(ctx context.Context, c *client.Client) error {
	tx := c.Begin()
	for n := range walkedDirectories {
		tx.Mkdir(topOf(n)+"/a/b", client.MkdirOptions{Parents: true})
	}
	_, err := tx.Commit(ctx)
	return err
}

func (*walkers) audit(context.Context, *client.Client) error { return nil }

func (w *walkers) work(ctx context.Context, k *worker) error {
	cache := lease.Start(k.client.Internal().Conn, lease.Options{})
	defer cache.Close()
	var root *api.Ref
	err := insist(ctx, func() error {
		info, err := k.client.Stat(ctx, "/")
		root = &api.Ref{Id: info.GetId(), Path: "/", Version: info.Version}
		return err
	})
	if err != nil {
		return err
	}
	var mover sync.WaitGroup
	defer mover.Wait()
	other := *k
	other.dice = k.fork()
	mover.Go(func() { w.move(ctx, &other) })

	for k.going(30 * ms) {
		if k.chance(300) {
			k.cutOff(k.between(0, 5*time.Second))
		}
		w.mu.Lock()
		n := max(0, w.next-1-k.IntN(crewSize))
		moved := w.moved[n]
		w.mu.Unlock()
		// Until then it only passes by, so that what is beneath does not become a place.
		names := []string{"walks", fmt.Sprint(n), "a", "b"}
		if !moved {
			names = names[:2+k.IntN(8)/7]
		}
		if found := walk(ctx, k, cache, root, names); found && moved {
			return fmt.Errorf("%s/a/b was found after its move", topOf(n))
		}
	}
	return nil
}

func (w *walkers) move(ctx context.Context, k *worker) {
	for k.going(600 * ms) {
		w.mu.Lock()
		n := w.next
		w.next = min(n+1, walkedDirectories)
		w.mu.Unlock()
		if n == walkedDirectories {
			return
		}
		time.Sleep(k.between(0, 50*ms))
		_, err := k.client.Begin().Move(topOf(n)+"/a", topOf(n)+"/moved", client.MoveOptions{}).Commit(ctx)
		k.note("moves", "directory", n, "result", err)
		w.mu.Lock()
		w.moved[n] = err == nil
		w.mu.Unlock()
	}
}

// walk reports whether some names lead anywhere.
func walk(ctx context.Context, k *worker, cache *lease.Cache, dir *api.Ref, names []string) bool {
	for _, name := range names {
		answer, err := cache.Lookup(ctx, dir, name)
		if err != nil || answer.Found.GetError() != nil {
			return false
		}
		if answer.Leased && answer.Until.IsZero() {
			k.world.count("lookups that were vouched for", 1)
		}
		dir = &api.Ref{Id: answer.Found.GetEntry().GetId(), Path: answer.Found.GetPath(), Version: answer.Version}
	}
	return true
}
