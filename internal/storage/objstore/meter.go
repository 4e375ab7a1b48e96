package objstore

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"strings"
	"sync"
	"time"
)

// maxClasses bounds a Tally. Further classes are counted as "other".
const maxClasses = 64

// A Verb is a kind of request.
type Verb string

// The verbs of a Store.
const (
	VerbPut    Verb = "put"
	VerbGet    Verb = "get"
	VerbHead   Verb = "head"
	VerbDelete Verb = "delete"
	VerbList   Verb = "list"
)

// Traffic counts requests.
type Traffic struct {
	Requests int64 `json:"requests"`
	Bytes    int64 `json:"bytes"`   // of objects, sent or received
	Missing  int64 `json:"missing"` // answered with ErrMissing
	Errors   int64 `json:"errors"`  // failed otherwise, but for being cancelled
}

// A Tally holds traffic by verb, in all and by class of key. A key's class is
// its first segment. The zero Tally is empty and ready for use, by one goroutine.
type Tally struct {
	ByVerb  map[Verb]Traffic            `json:"by_verb"`
	ByClass map[string]map[Verb]Traffic `json:"by_class"`
}

// Count adds one request that has ended.
func (t *Tally) Count(verb Verb, key string, bytes int64, err error) {
	if t.ByVerb == nil {
		t.ByVerb, t.ByClass = make(map[Verb]Traffic), make(map[string]map[Verb]Traffic)
	}
	class, _, _ := strings.Cut(key, "/")
	if t.ByClass[class] == nil && len(t.ByClass) >= maxClasses {
		class = "other"
	}
	if t.ByClass[class] == nil {
		t.ByClass[class] = make(map[Verb]Traffic)
	}
	t.ByVerb[verb] = t.ByVerb[verb].plus(bytes, err)
	t.ByClass[class][verb] = t.ByClass[class][verb].plus(bytes, err)
}

func (t Traffic) plus(bytes int64, err error) Traffic {
	t.Requests++
	t.Bytes += bytes
	switch {
	case errors.Is(err, ErrMissing):
		t.Missing++
	case err != nil && !errors.Is(err, context.Canceled):
		t.Errors++
	}
	return t
}

// Clone returns a copy that shares nothing with t.
func (t *Tally) Clone() Tally {
	clone := Tally{maps.Clone(t.ByVerb), maps.Clone(t.ByClass)}
	for class, byVerb := range clone.ByClass {
		clone.ByClass[class] = maps.Clone(byVerb)
	}
	return clone
}

// MeterStats is what a Metered has seen.
type MeterStats struct {
	Tally
	// Moving averages over about the last 32 answers.
	PutLatency, GetLatency time.Duration
	// When the store last answered anything, and last took a Put. Zero if never.
	LastSuccess, LastPut time.Time
	// The first and the last failure since LastSuccess. Zero if there has been none.
	FirstFailure, LastFailure time.Time
	// PutError is the last failure of a Put since LastPut, or nil.
	PutError error
	// LastFull is when the store last said that the bucket is full. It is zero if it never has.
	LastFull time.Time
}

// Failing returns for how long every request has failed. That is forgotten after
// half a minute without one: a server that has stopped asking does not know.
func (s MeterStats) Failing() time.Duration {
	if time.Since(s.LastFailure) > 30*time.Second {
		return 0
	}
	return s.LastFailure.Sub(s.FirstFailure)
}

// Metered is a Store that counts its requests.
type Metered struct {
	store Store
	mu    sync.Mutex
	stats MeterStats
}

// Meter wraps store. Put it beneath Hedge and Retry, so that it counts every attempt.
func Meter(store Store) *Metered { return &Metered{store: store} }

// Stats returns the counters as they are now.
func (m *Metered) Stats() MeterStats {
	m.mu.Lock()
	defer m.mu.Unlock()
	stats := m.stats
	stats.Tally = stats.Clone()
	return stats
}

// LastSuccess returns that field of Stats, without the cost of the rest.
func (m *Metered) LastSuccess() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stats.LastSuccess
}

func (m *Metered) record(verb Verb, key string, bytes int, began time.Time, err error) {
	now := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stats.Count(verb, key, int64(bytes), err)
	if errors.Is(err, context.Canceled) {
		return
	}
	if verb == VerbPut && !errors.Is(err, context.DeadlineExceeded) {
		m.stats.PutError = err
	}
	if errors.Is(err, ErrFull) {
		m.stats.LastFull = now
	}
	if err != nil && !errors.Is(err, ErrMissing) {
		m.stats.FirstFailure, m.stats.LastFailure = cmp.Or(m.stats.FirstFailure, now), now
		return
	}
	m.stats.LastSuccess, m.stats.FirstFailure, m.stats.LastFailure = now, time.Time{}, time.Time{}
	switch verb {
	case VerbPut:
		m.stats.LastPut = now
		m.stats.PutLatency = average(m.stats.PutLatency, now.Sub(began))
	case VerbGet:
		m.stats.GetLatency = average(m.stats.GetLatency, now.Sub(began))
	}
}

func average(mean, sample time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/32
}

// Put implements Store.
func (m *Metered) Put(ctx context.Context, key string, data []byte) error {
	began := time.Now()
	err := m.store.Put(ctx, key, data)
	m.record(VerbPut, key, len(data), began, err)
	return err
}

// Get implements Store.
func (m *Metered) Get(ctx context.Context, key string, r Range) ([]byte, error) {
	began := time.Now()
	data, err := m.store.Get(ctx, key, r)
	m.record(VerbGet, key, len(data), began, err)
	return data, err
}

// Head implements Store.
func (m *Metered) Head(ctx context.Context, key string) (Object, error) {
	began := time.Now()
	object, err := m.store.Head(ctx, key)
	m.record(VerbHead, key, 0, began, err)
	return object, err
}

// Delete implements Store. It counts as one request, in the class of its first key.
func (m *Metered) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	began := time.Now()
	err := m.store.Delete(ctx, keys...)
	m.record(VerbDelete, keys[0], 0, began, err)
	return err
}

// List implements Store. It counts as one request, however many pages it takes.
func (m *Metered) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		began := time.Now()
		var failure error
		for object, err := range m.store.List(ctx, prefix, after) {
			if failure = err; !yield(object, err) {
				break
			}
		}
		m.record(VerbList, prefix, 0, began, failure)
	}
}
