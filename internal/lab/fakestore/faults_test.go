package fakestore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// These tests watch the store from outside, on a simulated clock, and compare
// with figures that are written out here, not read from Hostile. Each keeps one
// of Hostile's faults, so that the others do not blur it.

var whole objstore.Range

func simulate(t *testing.T, faults Faults, test func(t *testing.T, s *InProcess)) {
	synctest.Test(t, func(t *testing.T) { test(t, NewInProcess(faults, 1)) })
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	t.Logf("%-48s %9.4g, stated %g", what, got, want)
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s is %g, want %g within %g", what, got, want, tolerance)
	}
}

// share returns for what share of n keys happens is true.
func share(n int, happens func(key string) bool) float64 {
	count := 0
	for i := range n {
		if happens(fmt.Sprint("keys/", i)) {
			count++
		}
	}
	return float64(count) / float64(n)
}

func putAll(t *testing.T, s *InProcess, n int, content string) {
	share(n, func(key string) bool { return s.Put(t.Context(), key, []byte(content)) == nil })
}

func reads(t *testing.T, s *InProcess, n int, content string) float64 {
	return share(n, func(key string) bool {
		data, err := s.Get(t.Context(), key, whole)
		return err == nil && string(data) == content
	})
}

func listed(t *testing.T, s *InProcess, n int) float64 {
	rows := 0
	for range s.List(t.Context(), "", "") {
		rows++
	}
	return float64(rows) / float64(n)
}

// milliseconds returns the sorted times of n requests.
func milliseconds(n int, request func(key string)) (times []float64) {
	share(n, func(key string) bool {
		began := time.Now()
		request(key)
		times = append(times, time.Since(began).Seconds()*1000)
		return true
	})
	slices.Sort(times)
	return times
}

func TestRequestTimes(t *testing.T) {
	const n = 100_000
	h := Hostile()
	simulate(t, Faults{PutTime: h.PutTime, OtherTime: h.OtherTime}, func(t *testing.T, s *InProcess) {
		puts := milliseconds(n, func(key string) { _ = s.Put(t.Context(), key, nil) })
		near(t, "PUT p50, ms", puts[n/2], 30, 0.5)
		near(t, "PUT p99, ms", puts[n*99/100], 200, 8)
		gets := milliseconds(n, func(key string) { _, _ = s.Get(t.Context(), key, whole) })
		near(t, "GET p50, ms", gets[n/2], 25, 0.5)
		near(t, "GET p99, ms", gets[n*99/100], 100, 4)

		s.SetFaults(s.Faults().WithBrownout())
		heads := milliseconds(n/10, func(key string) { _, _ = s.Head(t.Context(), key) })
		near(t, "HEAD p50 in a brownout, ms", heads[n/20], 250, 10)
	})
}

func TestBytesTakeTime(t *testing.T) {
	simulate(t, Faults{BytesPerSecond: Hostile().BytesPerSecond}, func(t *testing.T, s *InProcess) {
		put := milliseconds(1, func(key string) { _ = s.Put(t.Context(), key, make([]byte, 9<<20)) })
		get := milliseconds(1, func(key string) { _, _ = s.Get(t.Context(), key, whole) })
		near(t, "PUT of 9 MiB, ms", put[0], 100, 0.01)
		near(t, "GET of 9 MiB, ms", get[0], 100, 0.01)
	})
}

func TestSlowRequests(t *testing.T) {
	const n = 200_000
	h := Hostile()
	simulate(t, Faults{SlowRate: h.SlowRate, SlowMin: h.SlowMin, SlowMax: h.SlowMax}, func(t *testing.T, s *InProcess) {
		slow := milliseconds(n, func(string) { _, _ = s.Head(t.Context(), "key") })
		slow = slices.DeleteFunc(slow, func(ms float64) bool { return ms == 0 })
		near(t, "slow requests", float64(len(slow))/n, 0.001, 0.00025)
		near(t, "the fastest of them, ms", slow[0], 1000, 100)
		near(t, "the slowest of them, ms", slow[len(slow)-1], 3000, 100)
		near(t, "counted less seen", float64(s.Stats().Faults[FaultSlow]-int64(len(slow))), 0, 0)
	})
}

func TestFreshKeysAreHidden(t *testing.T) {
	const n = 10_000
	simulate(t, Faults{Hidden: Hostile().Hidden}, func(t *testing.T, s *InProcess) {
		putAll(t, s, n, "x")
		putAll(t, s, n, "x") // a hedge does not help
		for _, want := range []float64{0, 0.25, 0.5, 0.75, 1} {
			near(t, fmt.Sprintf("visible after %v s", 10*want), reads(t, s, n, "x"), want, 0.08*want*(1-want))
			time.Sleep(2500 * time.Millisecond)
		}
	})
}

func TestA404BeforeThePutHidesTheKeyLongestAndThenItFlickers(t *testing.T) {
	const n = 10_000
	simulate(t, Faults{Hidden: Hostile().Hidden, Flicker: Hostile().Flicker}, func(t *testing.T, s *InProcess) {
		reads(t, s, n, "x")
		putAll(t, s, n, "x")
		time.Sleep(8990 * time.Millisecond)
		near(t, "visible after 8.99 s", reads(t, s, n, "x"), 0, 0)
		time.Sleep(time.Second)
		near(t, "seen and then gone again at 9.99 s", share(n, func(key string) bool {
			_, first := s.Head(t.Context(), key)
			_, second := s.Head(t.Context(), key)
			return first == nil && errors.Is(second, objstore.ErrMissing)
		}), 0.25, 0.02)
		time.Sleep(10 * time.Millisecond)
		near(t, "visible after 10 s", reads(t, s, n, "x"), 1, 0)
	})
}

func TestLongWindowsEndWithTheFault(t *testing.T) {
	const n = 10_000
	simulate(t, Calm().WithHidden(time.Hour), func(t *testing.T, s *InProcess) {
		putAll(t, s, n, "x")
		time.Sleep(30 * time.Minute)
		near(t, "visible halfway through an hour", reads(t, s, n, "x"), 0.5, 0.02)
		s.SetFaults(Calm())
		near(t, "visible once calm", reads(t, s, n, "x"), 1, 0)
	})
}

func TestStaleReads(t *testing.T) {
	const n = 10_000
	simulate(t, Faults{Stale: Hostile().Stale}, func(t *testing.T, s *InProcess) {
		expect := func(change, old string) {
			for i, want := range []float64{0.5, 0.25, 0} {
				near(t, fmt.Sprintf("old bytes %d s after %s", 5*i, change), reads(t, s, n, old), want, 0.06*want)
				time.Sleep(5 * time.Second)
			}
		}
		putAll(t, s, n, "first")
		putAll(t, s, n, "second")
		expect("an overwrite", "first")
		share(n, func(key string) bool { return s.Delete(t.Context(), key) == nil })
		near(t, "objects truly held", float64(s.Usage("").Objects), 0, 0)
		expect("a delete", "second")
		near(t, "keys remembered afterwards", float64(s.engine.keys.histories.Len()), 0, 0)
	})
}

func TestListingsLag(t *testing.T) {
	const n = 10_000
	simulate(t, Faults{ListLag: Hostile().ListLag}, func(t *testing.T, s *InProcess) {
		expect := func(change string, wants ...float64) {
			for i, want := range wants {
				near(t, fmt.Sprintf("listed %d s after %s", 15*i, change), listed(t, s, n), want, 0.08*want*(1-want))
				time.Sleep(15 * time.Second)
			}
		}
		putAll(t, s, n, "x")
		expect("a put", 0, 0.5, 1)
		share(n, func(key string) bool { return s.Delete(t.Context(), key) == nil })
		expect("a delete", 1, 0.5, 0)
	})
}

func TestErrorsAndWritesThatLandAnyway(t *testing.T) {
	const n = 300_000
	h := Hostile()
	simulate(t, Faults{ErrorRate: h.ErrorRate, LandRate: h.LandRate, LandWithin: h.LandWithin}, func(t *testing.T, s *InProcess) {
		failed := n * share(n, func(key string) bool { return s.Put(t.Context(), key, nil) != nil })
		near(t, "failed requests", failed/n, 0.001, 0.0002)
		near(t, "of those, cut connections", float64(s.Stats().Faults[FaultCut])/failed, 0.5, 0.1)
		for i, want := range []float64{0, 0.25, 0.5, 0.5} {
			landed := float64(s.Usage("").Objects) - (n - failed)
			near(t, fmt.Sprintf("of those, landed after %d s", 30*i), landed/failed, want, 0.3*want+1e-9)
			time.Sleep(30 * time.Second)
		}
	})
}

func TestThrottling(t *testing.T) {
	h := Hostile()
	simulate(t, Faults{WritesPerSecond: h.WritesPerSecond, ReadsPerSecond: h.ReadsPerSecond}, func(t *testing.T, s *InProcess) {
		// servedRate offers 10,000 requests a second, and counts those served in the last of four.
		servedRate := func(request func(key string) error) (served float64) {
			for range 4 {
				served = 10_000 * share(10_000, func(key string) bool {
					time.Sleep(100 * time.Microsecond)
					return !errors.Is(request(key), objstore.ErrThrottled)
				})
			}
			return served
		}
		near(t, "writes a second, one prefix", servedRate(func(key string) error { return s.Put(t.Context(), key, nil) }), 3500, 2)
		near(t, "writes a second, many prefixes", servedRate(func(key string) error { return s.Put(t.Context(), key+"/x", nil) }), 10_000, 0)
		near(t, "reads a second, one prefix", servedRate(func(key string) error {
			_, err := s.Head(t.Context(), key)
			return err
		}), 5500, 2)
	})
}

func TestDamage(t *testing.T) {
	const n = 20_000
	simulate(t, Calm().WithDamage(0.1), func(t *testing.T, s *InProcess) {
		putAll(t, s, n, string(make([]byte, 100)))
		near(t, "truncated", share(n, func(key string) bool {
			data, _ := s.Get(t.Context(), key, whole)
			return len(data) < 100
		}), 0.1, 0.01)
		near(t, "with one bit flipped", share(n, func(key string) bool {
			data, _ := s.Get(t.Context(), key, whole)
			data = bytes.Trim(data, "\x00")
			return len(data) == 1 && bits.OnesCount8(data[0]) == 1
		}), 0.1, 0.01)
		s.SetFaults(Calm())
		near(t, "whole once calm", reads(t, s, n, string(make([]byte, 100))), 1, 0)
	})
}

func TestOutageAndCutOff(t *testing.T) {
	simulate(t, Calm().WithOutage(), func(t *testing.T, s *InProcess) {
		puts := func(s *InProcess) float64 {
			return share(100, func(key string) bool { return s.Put(t.Context(), key, nil) == nil })
		}
		near(t, "served in an outage", puts(s), 0, 0)
		time.Sleep(time.Hour)
		near(t, "landed after it", float64(s.Usage("").Objects), 0, 0)
		s.SetFaults(Calm())
		s.CutOff("a", true)
		near(t, "served when cut off", puts(s.As("a")), 0, 0)
		near(t, "served to another meanwhile", puts(s.As("b")), 1, 0)

		s.SetFaults(Faults{Hang: true})
		var ending sync.WaitGroup
		ending.Go(func() { time.Sleep(time.Minute); s.CutOff("a", false) })
		hung := milliseconds(1, func(key string) { _ = s.As("a").Put(t.Context(), key, nil) })
		ending.Wait()
		near(t, "hung until the cut-off ended, ms", hung[0], 60_000, 0)
	})
}

func TestTheSeedDecides(t *testing.T) {
	run := func(seed uint64) (times []float64) {
		synctest.Test(t, func(t *testing.T) {
			s := NewInProcess(Hostile(), seed)
			times = milliseconds(100, func(key string) { _ = s.Put(t.Context(), key, nil) })
		})
		return times
	}
	if first := run(1); !slices.Equal(first, run(1)) || slices.Equal(first, run(2)) {
		t.Error("the faults do not follow from the seed")
	}
}
