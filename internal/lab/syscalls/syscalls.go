// Package syscalls is the load that the fault tests put on mounts: the lab's
// races, played by two machines that have nothing but system calls.
//
// Those tell no versions, so there is no history to replay. Each race checks
// its own promise instead, against the tree as the SDK reads it afterwards.
package syscalls

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// tracks play races at random. One more plays only those with locks, and another only checks freshness.
const tracks = 4

// Mount is a mounted tree, and its spool.
type Mount struct{ Dir, Spool string }

func (m Mount) at(path string) string { return filepath.Join(m.Dir, path) }

// Load runs the races.
type Load struct {
	Worker, Analyst Mount
	Client          *client.Client
	Seed            uint64
	// Trash is how long the trash is surely kept: 0 if clocks may jump.
	Trash  time.Duration
	Report func(violation string)

	Checked      atomic.Uint64 // races that kept their promise
	CheckedLocks atomic.Uint64 // those of them that took locks
	CheckedFresh atomic.Uint64 // and those that checked freshness
	Undecided    atomic.Uint64 // that a fault left with nothing to check
}

// errUndecided ends a race whose evidence may have expired.
var errUndecided = errors.New("undecided")

// Run starts races until stop is closed, and returns when all have been checked.
func (l *Load) Run(ctx context.Context, stop <-chan struct{}) {
	var running sync.WaitGroup
	for track := range uint64(tracks + 2) {
		running.Go(func() {
			random := rand.New(rand.NewPCG(l.Seed, track))
			for n := 0; ctx.Err() == nil; n++ {
				select {
				case <-stop:
					return
				default:
					l.play(&race{l, ctx, random, fmt.Sprintf("/mounts/%d/%d/%d", l.Seed, track, n)}, track)
				}
			}
		})
	}
	running.Wait()
}

func (l *Load) play(r *race, track uint64) {
	locks, fresh := track == tracks, track == tracks+1
	races := []func() error{r.closeAgainstMove, r.removeAgainstMove, r.crossingRenames}
	if locks {
		races = []func() error{r.countUnderLock}
	}
	if fresh {
		races = []func() error{r.freshness}
	}
	err := os.MkdirAll(l.Worker.at(r.dir), 0o755)
	if err == nil {
		err = races[r.random.IntN(len(races))]()
	}
	switch {
	case err == nil:
		l.Checked.Add(1)
		if locks {
			l.CheckedLocks.Add(1)
		}
		if fresh {
			l.CheckedFresh.Add(1)
		}
	case excused(err):
		l.Undecided.Add(1)
	default:
		l.Report(fmt.Sprintf("through a mount, in %s: %v", r.dir, err))
	}
}

// excused reports whether err is one that faults may cause, and no wrong answer.
func excused(err error) bool {
	if e, ok := errors.AsType[*api.Error](err); ok {
		return e.Code.Transient() || e.Code == api.Code_EXPIRED || e.Code == api.Code_CORRUPT
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return err == errUndecided || errno == syscall.EHOSTDOWN || errno == syscall.ETIMEDOUT || errno == syscall.ESTALE || errno == syscall.EIO
}

// together runs both, each after a pause of up to a few commits.
func (r *race) together(first, second func() error) (err1, err2 error) {
	const most = 150 * time.Millisecond
	pause1, pause2 := r.random.Int64N(int64(most)), r.random.Int64N(int64(most))
	var both sync.WaitGroup
	both.Go(func() { time.Sleep(time.Duration(pause1)); err1 = first() })
	both.Go(func() { time.Sleep(time.Duration(pause2)); err2 = second() })
	both.Wait()
	return err1, err2
}
