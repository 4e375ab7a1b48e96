package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	turnsFile = "/turns"
	// No turn changes this file, so only the trace of a lost lock can show that another has had it.
	turnsLock = "/turns.lock"
)

// lockers take turns under a lock. In each, one looks at the size of a file, and appends a line that starts with that size.
// If two held the lock at once, or a write landed after its turn, some line would not be where it says.
type lockers struct {
	mu    sync.Mutex
	fates map[string]string // by line
}

func newLockers() crew { return &lockers{fates: map[string]string{}} }

func (l *lockers) prepare(ctx context.Context, c *client.Client) error {
	return cmp.Or(create(ctx, c, turnsFile), create(ctx, c, turnsLock))
}

// style returns the file that the lockers lock, and the longest pause between turns. In half of the schedules they
// say that they are mounts, and so resume the locks that they lose. They then leave each other time for that.
// They answer no questions, so they always queue: a refusal would first wait for the holder's answer.
func (k *worker) style() (locked string, pause time.Duration, polls bool) {
	switch k.world.seed % 4 {
	case 1:
		return turnsLock, 20 * time.Second, true
	case 3:
		return turnsFile, 20 * time.Second, true
	}
	return turnsFile, 100 * ms, false
}

func (l *lockers) work(ctx context.Context, k *worker) error {
	locked, pause, polls := k.style()
	if polls {
		k.client.Internal().Conn.WillPoll()
	}
	lock := k.client.NewLock(client.Flock)
	for n := 0; k.going(max(100*ms, time.Duration(n%2)*pause)); n++ {
		err := k.hastily(ctx, func(ctx context.Context) error {
			return lock.Acquire(ctx, locked, client.LockOptions{Wait: !k.chance(4) || polls})
		})
		k.note("acquires", "result", err)
		if err == nil {
			err = l.takeTurn(ctx, k, n, polls)
			closed := k.hastily(ctx, lock.Close)
			k.note("closes", "result", closed)
			if errors.Is(closed, client.ErrFenced) {
				k.world.count("locks lost", 1)
			}
			if !usualForLocks(closed) {
				return closed
			}
		}
		if !usualForLocks(err) {
			return err
		}
	}
	// Nobody may be left holding the lock, or in its queue.
	for {
		err := lock.Acquire(ctx, locked, client.LockOptions{Wait: true})
		k.note("acquires for the last time", "result", err)
		if err == nil {
			err = lock.Close(ctx)
			k.note("closes for the last time", "result", err)
			// The lease ends in any case, unless two rivals keep every epoch shorter than its term.
			if err == nil || k.world.rival < 0 {
				return nil
			}
		}
		if !usualForLocks(err) || !retry.Sleep(ctx, 100*ms) {
			return err
		}
	}
}

func usualForLocks(err error) bool {
	return err == nil || passing(err) || errors.Is(err, client.ErrBusy) || errors.Is(err, client.ErrFenced)
}

// hastily makes a call, and now and then gives up on it early.
func (k *worker) hastily(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if k.chance(4) {
		defer time.AfterFunc(ms<<k.IntN(11), cancel).Stop()
	}
	return call(ctx)
}

func (l *lockers) takeTurn(ctx context.Context, k *worker, n int, polls bool) error {
	info, err := k.client.Stat(ctx, turnsFile)
	if err != nil {
		return err
	}
	time.Sleep(k.between(0, 100*ms))
	if k.chance(6) { // The longer cut outlasts the lease.
		k.cutOff(pick(k.dice, k.between(0, 1000*ms), k.between(7*time.Second, 14*time.Second)))
	}
	lapses := polls && k.chance(2)
	if lapses {
		length := k.between(9*time.Second, 16*time.Second)
		for _, server := range k.world.addresses() {
			k.world.network.Cut(k.name, server)
			time.AfterFunc(length, func() { k.world.network.Mend(k.name, server) })
		}
		time.Sleep(length - k.between(0, 1000*ms))
	}
	text := fmt.Sprintf("%d %s-%d\n", info.Size, k.name, n)
	err = k.hastily(ctx, func(ctx context.Context) error {
		_, err := k.client.Begin().Patch(appendTo(turnsFile, []byte(text))).Commit(ctx)
		return err
	})
	k.note("takes a turn", "line", text, "result", err)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err == nil:
		l.fates[text] = acknowledged
		k.world.count("turns", 1)
		if lapses {
			k.world.count("turns after a silence that outlasted the lease", 1)
		}
	case !errors.Is(err, client.ErrUnknown):
		l.fates[text] = refused
	}
	return err
}

func (l *lockers) audit(ctx context.Context, c *client.Client) error {
	data, err := readFile(ctx, c, turnsFile)
	if err != nil {
		return err
	}
	lines := slices.Collect(strings.Lines(string(data)))
	offset := 0
	for _, text := range lines {
		if !strings.HasPrefix(text, fmt.Sprint(offset, " ")) {
			return fmt.Errorf("the lock did not keep turns apart: %s has %q at byte %d", turnsFile, text, offset)
		}
		offset += len(text)
	}
	for text, fate := range l.fates {
		if slices.Contains(lines, text) != (fate == acknowledged) {
			return fmt.Errorf("%s belies that %q was %s", turnsFile, text, fate)
		}
	}
	return nil
}
