package fakestore

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var (
	errInternal = errors.New("fake store: internal error")
	errCut      = errors.New("fake store: connection cut")
)

const (
	// z99 is the 99th percentile of the standard normal distribution.
	z99 = 2.3263
	// maxLimiters is how many prefixes are tracked before idle ones are dropped.
	maxLimiters = 1 << 16
)

// dice holds the faults in force, makes every random choice, and counts.
type dice struct {
	mu       sync.Mutex
	faults   Faults
	cutOff   map[string]bool          // by access key
	delays   map[string]time.Duration // by access key
	changed  chan struct{}            // closed when any of those changes
	rand     *rand.Rand
	limiters map[limited]*rate.Limiter
	counts   map[Fault]int64
}

// limited is what one throttle applies to.
type limited struct {
	prefix string
	write  bool
}

// A fate is what will become of one request.
type fate struct {
	delay      time.Duration
	perByte    float64         // further nanoseconds for each byte moved
	err        error           // how it fails, if it does
	hang       <-chan struct{} // if not nil, it fails only once this is closed
	lands      bool            // it is a failed write that takes effect anyway
	landsAfter time.Duration
}

func newDice(faults Faults, seed uint64) *dice {
	return &dice{
		faults:   faults,
		cutOff:   make(map[string]bool),
		delays:   make(map[string]time.Duration),
		changed:  make(chan struct{}),
		rand:     rand.New(rand.NewPCG(seed, 0)),
		limiters: make(map[limited]*rate.Limiter),
		counts:   make(map[Fault]int64),
	}
}

func (d *dice) current() Faults {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.faults
}

func (d *dice) setFaults(faults Faults) {
	d.change(func() {
		d.faults = faults
		clear(d.limiters)
	})
}

func (d *dice) setCutOff(accessKey string, cut bool) {
	d.change(func() { d.cutOff[accessKey] = cut })
}

func (d *dice) setDelay(accessKey string, delay time.Duration) {
	d.change(func() { d.delays[accessKey] = delay })
}

func (d *dice) change(apply func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	apply()
	close(d.changed)
	d.changed = make(chan struct{})
}

// roll draws the fate of a request for one or more keys.
func (d *dice) roll(accessKey string, verb objstore.Verb, keys ...string) fate {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.drawTime(verb)
	f.delay += d.delays[accessKey]
	write := verb == objstore.VerbPut || verb == objstore.VerbDelete
	switch {
	case d.cutOff[accessKey]:
		d.fail(&f, FaultCutOff, errCut)
	case d.faults.Outage:
		d.fail(&f, FaultOutage, errInternal)
	case !d.withinRate(write, keys):
		d.counts[FaultThrottled]++
		f.err = objstore.ErrThrottled
	case d.rand.Float64() < d.faults.ErrorRate:
		d.drawError(&f, write)
	}
	return f
}

func (d *dice) drawTime(verb objstore.Verb) fate {
	latency := d.faults.OtherTime
	if verb == objstore.VerbPut {
		latency = d.faults.PutTime
	}
	var delay, perByte float64
	if d.rand.Float64() < d.faults.SlowRate {
		d.counts[FaultSlow]++
		delay = float64(d.faults.SlowMin) + d.rand.Float64()*float64(d.faults.SlowMax-d.faults.SlowMin)
	} else if latency.P50 > 0 {
		sigma := math.Log(float64(latency.P99)/float64(latency.P50)) / z99
		delay = float64(latency.P50) * math.Exp(sigma*d.rand.NormFloat64())
	}
	if d.faults.BytesPerSecond > 0 {
		perByte = float64(time.Second) / float64(d.faults.BytesPerSecond)
	}
	slowdown := cmp.Or(d.faults.Slowdown, 1)
	if slowdown > 1 {
		d.counts[FaultBrownout]++
	}
	return fate{delay: time.Duration(delay * slowdown), perByte: perByte * slowdown}
}

func (d *dice) fail(f *fate, fault Fault, err error) {
	d.counts[fault]++
	f.err = err
	if d.faults.Hang {
		f.hang = d.changed
	}
}

func (d *dice) drawError(f *fate, write bool) {
	fault, err := FaultError, errInternal
	if d.rand.IntN(2) == 0 {
		fault, err = FaultCut, errCut
	}
	d.counts[fault]++
	f.err = err
	if write && d.rand.Float64() < d.faults.LandRate {
		d.counts[FaultLateWrite]++
		f.lands = true
		f.landsAfter = time.Duration(d.rand.Float64() * float64(d.faults.LandWithin))
	}
}

// withinRate charges each key to its prefix, which may save up one second's worth.
func (d *dice) withinRate(write bool, keys []string) bool {
	limit := d.faults.ReadsPerSecond
	if write {
		limit = d.faults.WritesPerSecond
	}
	if limit == 0 {
		return true
	}
	now := time.Now()
	if len(keys) == 1 {
		return d.limiter(limited{prefixOf(keys[0]), write}, limit).AllowN(now, 1)
	}
	// A refused batch is charged nothing, or its retries would starve each other.
	charges := make(map[*rate.Limiter]int)
	for _, key := range keys {
		charges[d.limiter(limited{prefixOf(key), write}, limit)]++
	}
	for limiter, n := range charges {
		if limiter.TokensAt(now) < float64(n) {
			return false
		}
	}
	for limiter, n := range charges {
		limiter.AllowN(now, n)
	}
	return true
}

func prefixOf(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

func (d *dice) limiter(what limited, limit int) *rate.Limiter {
	if limiter, ok := d.limiters[what]; ok {
		return limiter
	}
	if len(d.limiters) >= maxLimiters {
		maps.DeleteFunc(d.limiters, func(_ limited, l *rate.Limiter) bool { return l.Tokens() > float64(l.Burst())/2 })
	}
	limiter := rate.NewLimiter(rate.Limit(limit), limit)
	d.limiters[what] = limiter
	return limiter
}

// damage draws what befalls a body: how much of it is sent, and which of its bits is flipped, or -1.
func (d *dice) damage(length int64) (sent, flipped int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch draw := d.rand.Float64(); {
	case length == 0:
	case draw < d.faults.FlipRate:
		d.counts[FaultFlipped]++
		return length, d.rand.Int64N(8 * length)
	case draw < d.faults.FlipRate+d.faults.TruncateRate:
		d.counts[FaultTruncated]++
		return d.rand.Int64N(length), -1
	}
	return length, -1
}

// upTo draws a time from 0 to limit.
func (d *dice) upTo(limit time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Duration(d.rand.Float64() * float64(limit))
}

func (d *dice) coin() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rand.IntN(2) == 0
}

func (d *dice) count(fault Fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.counts[fault]++
}

func (d *dice) counted() map[Fault]int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.counts)
}
