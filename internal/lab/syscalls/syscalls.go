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
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A track plays one race after another. Those before LockTrack choose among the races of moves and removals.
const (
	LockTrack  = 4 + iota // plays only races with locks
	FreshTrack            // only checks freshness
	WholeTrack            // only checks that a file is whole just when it has been closed
	Tracks                // is the number of tracks
)

// Mount is a mounted tree, and its spool.
type Mount struct{ Dir, Spool string }

func (m Mount) at(path string) string { return filepath.Join(m.Dir, path) }

// Load is one track of races.
//
// It needs a process to itself. Any program that the process starts inherits the files that are open on the mounts,
// and cannot begin until its own close has saved them. That takes for ever if the program is a missing server.
type Load struct {
	Worker, Analyst Mount
	Client          *client.Client
	Seed, Track     uint64
	// Trash is how long the trash is surely kept: 0 if clocks may jump.
	Trash time.Duration
}

// Outcome is how one race went.
type Outcome struct {
	Dir          string
	Began, Ended time.Time
	Checked      bool   // It kept its promise. Otherwise it broke that, or a failure left nothing to check.
	Violation    string // The wrong answer, if there was one.
	// Failures are errors that a fault can cause. Each is a violation unless one did.
	Failures []Failure
}

// Failure is a call that failed, and the kind of trouble that would explain it.
type Failure struct {
	Needs Trouble
	Error string
}

// Trouble is a condition under which a call may fail.
type Trouble int

const (
	// Outage is any fault: each can keep a mount from the servers, or cost it a lock.
	Outage Trouble = iota + 1
	// Expiry is a race that outlasts the history, or any fault, since those bring jumps of the clock and long waits.
	Expiry
	// Damage is a store that returns wrong bytes.
	Damage
)

// errUndecided ends a race whose evidence may have expired, or whose failures have been noted.
var errUndecided = errors.New("undecided")

// Run plays races until the given time, and reports each.
func (l *Load) Run(ctx context.Context, until time.Time, report func(Outcome)) {
	random := rand.New(rand.NewPCG(l.Seed, l.Track))
	for n := 0; ctx.Err() == nil && time.Now().Before(until); n++ {
		r := &race{Load: l, ctx: ctx, random: random, dir: fmt.Sprintf("/mounts/%d/%d/%d", l.Seed, l.Track, n)}
		report(r.play())
	}
}

func (r *race) play() Outcome {
	races := []func() error{r.closeAgainstMove, r.removeAgainstMove, r.crossingRenames}
	switch r.Track {
	case LockTrack:
		races = []func() error{r.countUnderLock}
	case FreshTrack:
		races = []func() error{r.freshness}
	case WholeTrack:
		races = []func() error{r.wholeOnceClosed}
	}
	outcome := Outcome{Dir: r.dir, Began: time.Now()}
	err := os.MkdirAll(r.Worker.at(r.dir), 0o755)
	if err == nil {
		err = races[r.random.IntN(len(races))]()
	}
	outcome.Ended = time.Now()
	outcome.Checked = err == nil
	if err != nil && err != errUndecided {
		if err := r.note(err); err != nil {
			outcome.Violation = err.Error()
		}
	}
	outcome.Failures = r.failures
	return outcome
}

// note records an error that a fault can cause, and returns any other.
func (r *race) note(err error) error {
	needs := troubleFor(err)
	if needs == 0 {
		return err
	}
	r.failures = append(r.failures, Failure{needs, err.Error()})
	return nil
}

// troubleFor returns the trouble that would explain err, or 0 if none could.
func troubleFor(err error) Trouble {
	if e, ok := errors.AsType[*api.Error](err); ok {
		switch {
		case e.Code.Transient():
			return Outage
		case e.Code == api.Code_EXPIRED:
			return Expiry
		case e.Code == api.Code_CORRUPT:
			return Damage
		}
		return 0
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case syscall.EHOSTDOWN, syscall.ETIMEDOUT:
		return Outage
	case syscall.ESTALE:
		return Expiry
	case syscall.EIO:
		// A mount that has lost a lock fails changes with EIO, but not reads.
		if call, ok := errors.AsType[*fs.PathError](err); ok && call.Op == "read" {
			return Damage
		}
		return Outage
	}
	return 0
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
