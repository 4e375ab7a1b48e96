package fakestore

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Latency is a log-normal distribution of request times.
type Latency struct {
	P50 time.Duration `json:"p50"`
	P99 time.Duration `json:"p99"`
}

// Faults says how a store misbehaves. The zero Faults is a perfect store.
// Rates are shares of all requests, and times are drawn uniformly from zero up
// to the one given. Lowering Hidden, Stale or ListLag also cuts short the
// windows that are open, so a store that is made calm is calm at once.
type Faults struct {
	PutTime        Latency       `json:"put_time"`
	OtherTime      Latency       `json:"other_time"`
	BytesPerSecond int64         `json:"bytes_per_second"` // of each request; 0 is unlimited
	SlowRate       float64       `json:"slow_rate"`        // take SlowMin to SlowMax instead
	SlowMin        time.Duration `json:"slow_min"`
	SlowMax        time.Duration `json:"slow_max"`

	LinkBytesPerSecond int64 `json:"link_bytes_per_second"` // of all requests together, each way; 0 is unlimited
	Capacity           int64 `json:"capacity"`              // a PUT that would take the bucket past so many bytes fails; 0 is unlimited

	Hidden  time.Duration `json:"hidden"`   // a new key gives 404; all of it, if one was served before the PUT
	Flicker time.Duration `json:"flicker"`  // the end of that time, in which the key comes and goes
	Stale   time.Duration `json:"stale"`    // half the reads miss an overwrite or a delete
	ListLag time.Duration `json:"list_lag"` // listings miss a put or a delete

	ErrorRate  float64       `json:"error_rate"` // a 500 or a cut connection
	LandRate   float64       `json:"land_rate"`  // the share of those writes that take effect anyway
	LandWithin time.Duration `json:"land_within"`

	WritesPerSecond int `json:"writes_per_second"` // under one prefix, then 503; 0 is unlimited
	ReadsPerSecond  int `json:"reads_per_second"`

	Slowdown     float64 `json:"slowdown"`      // multiplies every request's time; 0 is 1
	Outage       bool    `json:"outage"`        // every request fails, and none takes effect
	Hang         bool    `json:"hang"`          // in an outage or when cut off, fail only once it ends
	FlipRate     float64 `json:"flip_rate"`     // GETs with one bit flipped
	TruncateRate float64 `json:"truncate_rate"` // GETs that end early, with a Content-Length to match
}

// Calm returns no faults and no delay.
func Calm() Faults { return Faults{} }

// Hostile returns the faults that every figure of Coppice is measured under.
func Hostile() Faults {
	return Faults{
		PutTime:         Latency{30 * time.Millisecond, 200 * time.Millisecond},
		OtherTime:       Latency{25 * time.Millisecond, 100 * time.Millisecond},
		BytesPerSecond:  90 << 20,
		SlowRate:        0.001,
		SlowMin:         time.Second,
		SlowMax:         3 * time.Second,
		Hidden:          10 * time.Second,
		Flicker:         time.Second,
		Stale:           10 * time.Second,
		ListLag:         30 * time.Second,
		ErrorRate:       0.001,
		LandRate:        0.5,
		LandWithin:      time.Minute,
		WritesPerSecond: 3500,
		ReadsPerSecond:  5500,
	}
}

// WithBrownout makes everything 10 times slower.
func (f Faults) WithBrownout() Faults {
	f.Slowdown = 10
	return f
}

// WithOutage fails every request.
func (f Faults) WithOutage() Faults {
	f.Outage = true
	return f
}

// WithHidden hides new keys for up to window.
func (f Faults) WithHidden(window time.Duration) Faults {
	f.Hidden = window
	return f
}

// WithDamage flips a bit in this share of GETs, and truncates as many.
func (f Faults) WithDamage(rate float64) Faults {
	f.FlipRate, f.TruncateRate = rate, rate
	return f
}

// Named returns "calm" or "hostile".
func Named(name string) (Faults, error) {
	switch name {
	case "calm":
		return Calm(), nil
	case "hostile":
		return Hostile(), nil
	}
	return Faults{}, fmt.Errorf("no faults are named %q: choose hostile or calm", name)
}

func (f Faults) validate() error {
	for _, l := range []Latency{f.PutTime, f.OtherTime} {
		if l.P50 < 0 || l.P99 < l.P50 {
			return errors.New("a latency needs 0 <= p50 <= p99")
		}
	}
	rates := []float64{f.SlowRate, f.ErrorRate, f.LandRate, f.FlipRate, f.TruncateRate}
	if slices.Min(rates) < 0 || slices.Max(rates) > 1 {
		return errors.New("a rate must be between 0 and 1")
	}
	if min(f.SlowMin, f.SlowMax-f.SlowMin, f.Hidden, f.Flicker, f.Stale, f.ListLag, f.LandWithin) < 0 {
		return errors.New("a time must not be negative")
	}
	if f.BytesPerSecond < 0 || f.LinkBytesPerSecond < 0 || f.Capacity < 0 || f.WritesPerSecond < 0 || f.ReadsPerSecond < 0 || f.Slowdown < 0 {
		return errors.New("a speed or a size must not be negative")
	}
	return nil
}

// A Fault is a kind of misbehaviour that Stats counts.
type Fault string

// The faults, each counted once for every request that suffers it.
const (
	FaultSlow          Fault = "slow"
	FaultError         Fault = "error"
	FaultCut           Fault = "cut"
	FaultLateWrite     Fault = "late_write"
	FaultThrottled     Fault = "throttled"
	FaultHidden        Fault = "hidden"
	FaultNegativeCache Fault = "negative_cache"
	FaultStale         Fault = "stale"
	FaultListLag       Fault = "list_lag" // once for every key that a listing has wrong
	FaultBrownout      Fault = "brownout"
	FaultOutage        Fault = "outage"
	FaultCutOff        Fault = "cut_off"
	FaultFlipped       Fault = "flipped"
	FaultFull          Fault = "full"
	FaultTruncated     Fault = "truncated"
)
