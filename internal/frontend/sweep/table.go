package sweep

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// Life is how long anything is remembered after its last use.
	Life = time.Hour
	// maxTableBytes bounds each table. A row counts for rowBytes and its long texts.
	maxTableBytes, rowBytes = 16 << 20, 512
)

// owned is a key that belongs to a job.
type owned interface {
	comparable
	owner() Job
}

func (j Job) owner() Job { return j }

// table is a map whose rows lapse, and whose size is bounded. Its zero value is empty.
type table[K owned, V any] struct {
	Rows  map[K]*row[V]
	Bytes int
}

type row[V any] struct {
	Value V
	Used  time.Duration
	Bytes int
}

// get returns the value for a key, or nil. That counts as a use.
func (t *table[K, V]) get(key K, now time.Duration) *V {
	found := t.Rows[key]
	if found == nil || now-found.Used > Life {
		return nil
	}
	found.Used = now
	return &found.Value
}

// put sets the value for a key. The two have so many bytes of text.
func (t *table[K, V]) put(key K, value V, text int, now time.Duration) *V {
	t.drop(key)
	if t.Bytes > maxTableBytes {
		t.shed(now)
	}
	if t.Rows == nil {
		t.Rows = map[K]*row[V]{}
	}
	added := &row[V]{value, now, rowBytes + text}
	t.Rows[key] = added
	t.Bytes += added.Bytes
	return &added.Value
}

func (t *table[K, V]) drop(key K) {
	if found := t.Rows[key]; found != nil {
		t.Bytes -= found.Bytes
		delete(t.Rows, key)
	}
}

// shed frees a quarter of the room, by the oldest rows of the jobs that have the most.
// So a walk of the whole tree does not take the guard from another job's delete.
func (t *table[K, V]) shed(now time.Duration) {
	keys := slices.SortedFunc(maps.Keys(t.Rows), func(a, b K) int { return cmp.Compare(t.Rows[b].Used, t.Rows[a].Used) })
	ofJob, upTo := map[Job]int{}, map[K]int{}
	for _, key := range keys {
		ofJob[key.owner()] += t.Rows[key].Bytes
		upTo[key] = ofJob[key.owner()]
	}
	slices.SortStableFunc(keys, func(a, b K) int { return cmp.Compare(upTo[a], upTo[b]) })
	kept := 0
	for _, key := range keys {
		if r := t.Rows[key]; kept < maxTableBytes*3/4 && now-r.Used <= Life {
			kept += r.Bytes
		} else {
			t.drop(key)
		}
	}
}
