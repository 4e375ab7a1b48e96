package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// A trouble returns how long a server holds up a message, some time after it began.
type trouble func(since time.Duration, dice *rand.Rand) time.Duration

func stutters(period time.Duration) trouble {
	return func(since time.Duration, _ *rand.Rand) time.Duration {
		if at := since % period; at > period/10 {
			return period - at
		}
		return 0
	}
}

// loses stands for a packet that TCP sends again.
func loses(share float64) trouble {
	return func(_ time.Duration, dice *rand.Rand) time.Duration {
		if dice.Float64() < share {
			return 200 * time.Millisecond
		}
		return 0
	}
}

func pausesFor(pause time.Duration) trouble {
	return func(since time.Duration, _ *rand.Rand) time.Duration { return max(0, pause-since) }
}

func isFar(time.Duration, *rand.Rand) time.Duration { return 60 * time.Millisecond }

func TestAServerFindsItselfUnsteadyOnlyIfOthersAreNot(t *testing.T) {
	const begins, lasts = 5 * time.Second, 30 * time.Second
	for name, c := range map[string]struct {
		servers, troubled, busy string
		trouble                 trouble
		unsteady                string
		within                  time.Duration
	}{
		"one stutters":              {"abc", "b", "", stutters(500 * time.Millisecond), "b", 2500 * time.Millisecond},
		"one stutters quickly":      {"abc", "a", "", stutters(200 * time.Millisecond), "a", 4 * time.Second},
		"one loses packets":         {"abc", "c", "", loses(0.05), "c", lasts / 3},
		"two of five stutter":       {"abcde", "bc", "", stutters(500 * time.Millisecond), "bc", 2500 * time.Millisecond},
		"all stutter":               {"abc", "abc", "", stutters(500 * time.Millisecond), "", 0},
		"two of three lose packets": {"abc", "ab", "", loses(0.2), "", 0},
		"one of two stutters":       {"ab", "b", "", stutters(500 * time.Millisecond), "", 0},
		"one is overloaded":         {"abc", "a", "a", stutters(500 * time.Millisecond), "", 0},
		"one pauses once":           {"abc", "a", "", pausesFor(2 * time.Second), "", 0},
		"one is cut off for long":   {"abc", "a", "", pausesFor(15 * time.Second), "", 0},
		"one loses a stray packet":  {"abc", "a", "", loses(0.0005), "", 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now().Add(begins)
				w := watch(t, c.servers, c.busy, neverRobbed, func(address string, dice *rand.Rand) time.Duration {
					if since := time.Since(start); since > 0 && since < lasts && strings.Contains(c.troubled, address) {
						return c.trouble(since, dice)
					}
					return 0
				})
				time.Sleep(begins + c.within)
				if got := w.unsteady(); got != c.unsteady {
					t.Errorf("after %v the unsteady are %q, want %q", c.within, got, c.unsteady)
				}
				time.Sleep(lasts + stallWindow + unsteadyFor)
				// Each verdict begins once and ends once.
				if got, changes := w.unsteady(), w.stop(); got != "" || changes != 2*len(c.unsteady) {
					t.Errorf("in the end the unsteady are %q, after %d changes", got, changes)
				}
			})
		})
	}
}

func TestAServerThatIsFarAwayIsSteady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := watch(t, "abc", "", neverRobbed, func(address string, dice *rand.Rand) time.Duration {
			if address == "a" {
				return isFar(0, dice)
			}
			return 0
		})
		time.Sleep(time.Minute)
		if changes := w.stop(); changes > 0 {
			t.Errorf("%d verdicts began or ended", changes)
		}
	})
}

func neverRobbed(string) (ran, stolen time.Duration) { return 0, 0 }

func TestAServerThatItsHostStarvesIsUnsteadyOnlyIfOthersFareBetter(t *testing.T) {
	const begins = 5 * time.Second
	for name, c := range map[string]struct {
		cores    float64   // Each machine wants so many processors.
		shares   []float64 // Their hosts keep so much of that.
		lasts    time.Duration
		unsteady string
	}{
		"one is starved":          {4, []float64{0.1, 0.7, 0.3}, time.Minute, "b"},
		"two of five are starved": {4, []float64{0.6, 0.8, 0, 0.1, 0.2}, time.Minute, "ab"},
		"two of three are":        {4, []float64{0.7, 0.7, 0}, time.Minute, ""},
		"all share one host":      {32, []float64{0.9, 0.9, 0.9}, time.Minute, ""},
		"one loses a third":       {4, []float64{0.35, 0, 0}, time.Minute, ""},
		"one is starved briefly":  {4, []float64{1, 0, 0}, 2 * time.Second, ""},
		"one is nearly idle":      {0.1, []float64{0.9, 0, 0}, time.Minute, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				times := func(address string) (ran, stolen time.Duration) {
					wanted := c.cores * float64(time.Since(start))
					kept := c.cores * c.shares[address[0]-'a'] * float64(min(max(time.Since(start)-begins, 0), c.lasts))
					return time.Duration(wanted - kept), time.Duration(kept)
				}
				w := watch(t, "abcde"[:len(c.shares)], "", times, func(string, *rand.Rand) time.Duration { return 0 })
				time.Sleep(begins + (theftSeconds+2)*time.Second)
				if got := w.unsteady(); got != c.unsteady {
					t.Errorf("the unsteady are %q, want %q", got, c.unsteady)
				}
				time.Sleep(c.lasts + unsteadyFor)
				if got, changes := w.unsteady(), w.stop(); got != "" || changes != 2*len(c.unsteady) {
					t.Errorf("in the end the unsteady are %q, after %d changes", got, changes)
				}
			})
		})
	}
}

// watched is some servers that ping each other.
type watched struct {
	names []string
	of    map[string]*Steadiness
	stop  func() (changes int)
}

// watch starts a server for each letter. A message is held up by the delay of each server that it leaves or reaches.
func watch(
	t *testing.T, servers, busy string,
	times func(address string) (ran, stolen time.Duration), delay func(address string, dice *rand.Rand) time.Duration,
) *watched {
	ctx, cancel := context.WithCancel(t.Context())
	w := &watched{names: strings.Split(servers, ""), of: map[string]*Steadiness{}}
	for _, name := range w.names {
		w.of[name] = new(Steadiness)
	}
	var running sync.WaitGroup
	changes := make(chan struct{}, 1000)
	for _, self := range w.names {
		connect := func(other string) (func(context.Context) (*Echoed, error), func()) {
			dice := rand.New(rand.NewPCG(uint64(self[0]), uint64(other[0])))
			return func(ctx context.Context) (*Echoed, error) {
				for _, at := range []string{self, other, other, self} {
					retry.Sleep(ctx, 100*time.Microsecond+delay(at, dice))
				}
				return w.of[other].echo(), ctx.Err()
			}, func() {}
		}
		running.Go(func() {
			w.of[self].Run(ctx, Watching{
				Self: self, Servers: func() []string { return w.names }, Connect: connect,
				Times: func() (ran, stolen time.Duration) { return times(self) },
				Busy:  func() bool { return strings.Contains(busy, self) }, Changed: func() { changes <- struct{}{} },
			})
		})
	}
	w.stop = func() int {
		cancel()
		running.Wait()
		return len(changes)
	}
	return w
}

func (w *watched) unsteady() string {
	return strings.Join(slices.DeleteFunc(slices.Clone(w.names), func(name string) bool { return w.of[name].Unsteady() == "" }), "")
}
