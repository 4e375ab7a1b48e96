// Package sweep recognises a delete that reaches a mount or an S3 endpoint as nothing but listings and single removals.
//
// A sweep of a directory begins when a program first removes something that was beneath it when the program listed it.
// It ends with a pause of a minute. It must not take what is moved into one of the subdirectories, from outside that,
// before it gets there. This package says since when that is so, and the committer decides: see api.Look.
//
// What arrives behind a sweep is found only by listing a directory again, as the consumer of a queue does, and may go.
// journal/arrivals.md has the reasons, and the rules that failed.
package sweep

import (
	"cmp"
	"iter"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Listing is one listing of a directory by one program. All times count from an instant of the caller's choice.
type Listing struct {
	Version  uint64 // It is of this version.
	Attached uint64 // This version put the directory where it is.
	Begun    time.Duration
	Swapped  bool // A move has replaced the directory since the listing above showed its name.

	// Reached is the version of the first listing of this directory that a sweep has used, or 0.
	Reached uint64

	// The sweep of this directory began in the version Since, unless that is 0. It made its last removal at Last.
	Since uint64
	Last  time.Duration

	Earlier Earlier
}

// Earlier is a sweep that was under way when its job listed the directory again. It goes on for what was there in Version.
type Earlier struct {
	Version, Since uint64
	Last           time.Duration
}

// Covers reports whether a listing of a subdirectory was made within the sweep that l has resumed.
func (l *Listing) Covers(below *Listing) bool {
	return l.Earlier.Since != 0 && below.Version >= l.Earlier.Version
}

// ResumesBefore reports whether l goes on with a sweep that began before a version. A move then counts, though l may be newer.
func (l *Listing) ResumesBefore(version uint64) bool {
	return l.Earlier.Since != 0 && l.Earlier.Since < version
}

// Repeats notes that the same job has listed l's directory before.
func (l *Listing) Repeats(earlier *Listing) {
	if earlier.Reached != 0 {
		l.Reached = min(earlier.Reached, cmp.Or(l.Reached, earlier.Reached))
	}
}

// Chain is a listing, the one that showed its directory, and so on upwards.
type Chain []*Listing

// minOutage is how long a request must take for that time not to count as a program's pause.
const minOutage = 5 * time.Second

// Clock tells a program's pause from an outage. Its zero value is ready for use.
type Clock struct {
	mu          sync.Mutex
	from, until time.Duration // This was the last outage. Those less than a minute apart count as one.
}

// Waited notes the time that a request took. It must come before that request's listing or removal is noted.
func (c *Clock) Waited(from, until time.Duration) {
	if until-from < minOutage {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.until == 0 || from > c.until+api.RecentArrival {
		c.from = from
	}
	c.from = min(c.from, from)
	c.until = max(c.until, until)
}

// Paused reports whether over a minute lies between two times, without the last outage.
func (c *Clock) Paused(from, until time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	outage := max(0, min(until, c.until)-max(from, c.from))
	return until-from-outage > api.RecentArrival
}

// IsSwept reports whether the sweep of a listing went on at some time, or has done so since.
func (c *Clock) IsSwept(l *Listing, at time.Duration) bool {
	return c.lasts(l.Since, l.Last, at) || c.lasts(l.Earlier.Since, l.Earlier.Last, at)
}

func (c *Clock) lasts(since uint64, last, at time.Duration) bool {
	return since != 0 && !c.Paused(last, at)
}

// Resume lets a listing go on with the sweep of a former one that its job has made of the same directory.
func (c *Clock) Resume(l, former *Listing) {
	switch {
	case c.lasts(former.Earlier.Since, former.Earlier.Last, l.Begun):
		l.Earlier = former.Earlier
	case c.lasts(former.Since, former.Last, l.Begun):
		l.Earlier = Earlier{former.Version, former.Since, former.Last}
	}
}

// Listed notes that the first listing of a chain has just been made. It comes after any call of Repeats.
func (c *Clock) Listed(chain Chain) {
	own := chain[0]
	for _, above := range chain[1:] {
		if c.IsSwept(above, own.Begun) {
			own.Reached = cmp.Or(own.Reached, own.Version)
		}
	}
}

// Sweeps yields the places in a chain of the listings whose sweeps the removal of an entry is a part of, and when each began.
// The entry is in the first listing, which is left out, and has been there since the version attached.
func (c *Clock) Sweeps(chain Chain, attached uint64) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		newest := attached
		for i, below := range chain[:len(chain)-1] {
			if again := below.Reached != 0 && below.Reached < below.Version; again && newest > below.Reached {
				return // It has arrived behind them.
			}
			if since := c.since(chain[i+1], below, chain[0].Begun); since != 0 && !yield(i+1, since) {
				return
			}
			newest = max(newest, below.Attached)
		}
	}
}

// since returns when the sweep of l began that took in a subdirectory at some time, or 0.
func (c *Clock) since(l, below *Listing, at time.Duration) uint64 {
	switch {
	case below.Attached <= l.Earlier.Version && c.lasts(l.Earlier.Since, l.Earlier.Last, at):
		return l.Earlier.Since
	case c.lasts(l.Since, l.Last, at):
		return l.Since
	}
	return 0
}

// Removed notes that an entry of the first listing, which had been there since the version attached, went in another.
func (c *Clock) Removed(chain Chain, attached, version uint64, now time.Duration) {
	at := now
	for _, l := range chain {
		if attached > l.Version {
			return
		}
		if attached <= l.Earlier.Version && c.lasts(l.Earlier.Since, l.Earlier.Last, at) {
			l.Earlier.Last = now
		}
		if !c.lasts(l.Since, l.Last, at) {
			l.Since = version
		}
		l.Since = min(l.Since, version) // Removals that run side by side may end in any order.
		l.Last = now
		l.Reached = cmp.Or(l.Reached, l.Version)
		attached = max(attached, l.Attached)
		at = chain[0].Begun // A pause within one subdirectory ends no sweep above it.
	}
}

// Guard has a look refuse what has come, since a version, into the directory that is so many levels above the entry's own.
func Guard(look *api.Look, level int, since uint64) {
	for len(look.Entered) <= level {
		look.Entered = append(look.Entered, 0)
	}
	look.Entered[level] = min(since, cmp.Or(look.Entered[level], since))
}

// Start returns the earliest version in a look.
func Start(look *api.Look) uint64 {
	start := look.GetVersion()
	for _, version := range look.GetEntered() {
		start = min(start, cmp.Or(version, start))
	}
	return start
}
