//go:build linux

package main

import (
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// signalBound is how long a wait may outlast its signal. It is well short of the outages in which some are sent.
const signalBound = 6 * time.Second

// handled keeps the signals that a thread is sent from ending its process.
var handled = make(chan os.Signal, 1)

// signalThisThread sends it a handled signal after a time, which does not restart the call that it interrupts.
func signalThisThread(sig unix.Signal, after time.Duration) *time.Timer {
	signal.Notify(handled, sig)
	var action struct{ handler, flags, restorer, mask uint64 }
	const restart = 0x10000000 // SA_RESTART, with which Go installs its handlers
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(sig), 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0)
	action.flags &^= restart
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(sig), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
	thread := unix.Gettid()
	return time.AfterFunc(after, func() { _ = unix.Tgkill(unix.Getpid(), thread, sig) })
}

// contest is a file that a holder, a waiter and a latecomer have open, each on another mount.
type contest struct {
	*run
	kind                 string
	holder, waiter, late *descriptor
}

func (c *contest) exclusive() int {
	return map[string]int{"flock": syscall.LOCK_EX, "fcntl": syscall.F_WRLCK}[c.kind]
}

func (c *contest) release(d *descriptor) {
	c.unexpected(d.call(c.kind, map[string]int{"flock": syscall.LOCK_UN, "fcntl": syscall.F_UNLCK}[c.kind]), "releasing "+d.path)
}

func (c *contest) hold() {
	c.unexpected(c.holder.call(c.kind, c.exclusive()), "locking "+c.holder.path)
}

// wait reports whether the lock was granted before a signal, which comes after a time.
func (c *contest) wait(d *descriptor, signalAfter time.Duration) (granted bool) {
	call := c.now()
	_, err := d.do(syscallRequest{Op: c.kind, Path: d.path, FD: d.fd, Flags: c.exclusive(), SignalAfter: signalAfter})
	if over := c.now() - call - signalAfter; over > signalBound {
		c.violation("P34 a signal does not end a wait for a lock", "%s of %s gave %v, %v after the signal", c.kind, d.path, err, over)
	} else if err != nil && (err != syscall.EINTR || over < 0) {
		c.violation("P34 a wait for a lock fails", "%s of %s: %v", c.kind, d.path, err)
	}
	return err == nil
}

// judge holds the waiter to what it was told, once the holder has let go. Its descriptor is still open.
func (c *contest) judge(granted bool) {
	if granted {
		c.count("waits that were granted")
		if c.wait(c.late, 300*time.Millisecond) {
			c.violation("P32 two hold a lock after a signal", "%s of %s", c.kind, c.late.path)
		}
		c.release(c.waiter)
	} else {
		c.count("waits that a signal ended")
	}
	if !c.wait(c.late, 30*time.Second) {
		c.violation("P34 a wait that a signal ended keeps the lock", "%s of %s", c.kind, c.late.path)
		c.release(c.waiter)
	}
	c.release(c.late)
}

// race lets go at about the time of the waiter's signal.
func (c *contest) race(rng *rand.Rand) {
	c.hold()
	var released sync.WaitGroup
	signal, release := time.Duration(5+rng.IntN(400))*time.Millisecond, rng.Float64()*0.3
	released.Go(func() { sleep(release); c.release(c.holder) })
	granted := c.wait(c.waiter, signal)
	released.Wait()
	c.judge(granted)
}

// signals ends waits for locks, at about the time of the grant and during outages. A wait that has ended must leave no lock behind.
func signals(r *run) {
	var mounts []*mount
	for _, name := range []string{"holder", "waiter", "late"} {
		mounts = append(mounts, r.attach(&mount{timeout: 2 * time.Minute, token: r.token}, name))
	}
	var contests []*contest
	for _, name := range []string{"flock0", "flock1", "fcntl0", "fcntl1"} {
		r.mustCLI("put", "-", "/"+name)
		open := func(i int) *descriptor { return must(r.newHand(mounts[i]).open("/"+name, syscall.O_RDWR)) }
		contests = append(contests, &contest{r, name[:5], open(0), open(1), open(2)})
	}
	for n := 0; n < 25 && !r.violated(); n++ {
		var races sync.WaitGroup
		for _, c := range contests {
			rng := split(r.rng)
			races.Go(func() { c.race(rng) })
		}
		races.Wait()
	}
	outages := map[string]func() (end func()){
		"nothing is amiss":     func() func() { return func() {} },
		"the store is out":     func() func() { return r.store.set("outage", true) },
		"every server is dead": func() func() { each(r.peers, (*server).kill); return func() { each(r.peers, (*server).start) } },
		"two are paused": func() func() {
			_, o := r.roles()
			each(o, (*server).pause)
			return func() { each(o, (*server).resume) }
		},
	}
	for _, what := range slices.Sorted(maps.Keys(outages)) {
		var waiters sync.WaitGroup
		each(contests, (*contest).hold)
		for i, c := range contests {
			waiters.Go(func() {
				sleep(float64(i % 2 * 3)) // Half begin in the outage.
				if c.wait(c.waiter, time.Duration(4-i%2*2)*time.Second) {
					r.violation("P32 two hold a lock after a signal", "%s of %s", c.kind, c.waiter.path)
				}
			})
		}
		sleep(1)
		r.fault("signals end waits while "+what, func() { defer outages[what]()(); sleep(12) })
		each(contests, func(c *contest) { c.release(c.holder) })
		waiters.Wait()
		each(contests, func(c *contest) { c.judge(false) })
	}
}
