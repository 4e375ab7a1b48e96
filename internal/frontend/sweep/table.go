package sweep

import (
	"cmp"
	"encoding/gob"
	"time"
)

const (
	// Life is how long anything is remembered after its last use.
	Life = time.Hour
	// maxTableBytes bounds each table. A row counts for rowBytes and its long texts.
	maxTableBytes, rowBytes = 16 << 20, 512
	// sampled is how many rows are compared to find one that must go.
	sampled = 32
)

// owned is a key that belongs to a job.
type owned interface {
	comparable
	owner() Job
}

func (j Job) owner() Job { return j }

// table is a map whose rows lapse, and whose size is bounded. Its zero value is empty.
type table[K owned, V any] struct {
	rows  map[K]*row[K, V]
	bytes int
	ofJob map[Job]int // So many of the bytes are each job's.
}

type row[K owned, V any] struct {
	Key   K
	Value V
	Used  time.Duration
	Bytes int // It is 0 for the row that ends a saved table.
}

// get returns the value for a key, or nil. That counts as a use.
func (t *table[K, V]) get(key K, now time.Duration) *V {
	found := t.rows[key]
	if found == nil || now-found.Used > Life {
		return nil
	}
	found.Used = now
	return &found.Value
}

// put sets the value for a key. The two have so many bytes of text.
func (t *table[K, V]) put(key K, value V, text int, now time.Duration) *V {
	if t.rows == nil {
		t.rows, t.ofJob = map[K]*row[K, V]{}, map[Job]int{}
	}
	t.drop(key)
	t.makeRoom(now, func(*V) bool { return false })
	added := &row[K, V]{key, value, now, rowBytes + text}
	t.rows[key] = added
	t.bytes += added.Bytes
	t.ofJob[key.owner()] += added.Bytes
	return &added.Value
}

// makeRoom is for a caller of put that prefers to keep some values, and must know which rows have gone.
func (t *table[K, V]) makeRoom(now time.Duration, needed func(*V) bool) (gone []*row[K, V]) {
	for t.bytes > maxTableBytes {
		victim := t.victim(now, needed)
		t.drop(victim.Key)
		if now-victim.Used <= Life {
			gone = append(gone, victim)
		}
	}
	return gone
}

func (t *table[K, V]) drop(key K) {
	found := t.rows[key]
	if found == nil {
		return
	}
	delete(t.rows, key)
	t.bytes -= found.Bytes
	t.ofJob[key.owner()] -= found.Bytes
	if t.ofJob[key.owner()] == 0 {
		delete(t.ofJob, key.owner())
	}
}

// victim returns one of some rows at random: one that has lapsed, or else one of the job that has the most.
// Of those it is the oldest that is not needed. So a walk of the whole tree does not cost another job its listings.
func (t *table[K, V]) victim(now time.Duration, needed func(*V) bool) (worst *row[K, V]) {
	worth := func(r *row[K, V]) time.Duration {
		if needed(&r.Value) {
			return r.Used + Life
		}
		return r.Used
	}
	left := sampled
	for _, r := range t.rows {
		if now-r.Used > Life {
			return r
		}
		if worst == nil || cmp.Or(t.ofJob[r.Key.owner()]-t.ofJob[worst.Key.owner()], cmp.Compare(worth(worst), worth(r))) > 0 {
			worst = r
		}
		left--
		if left == 0 {
			break
		}
	}
	return worst
}

// save calls between after each row, and the table may change meanwhile.
func (t *table[K, V]) save(out *gob.Encoder, between func()) error {
	for _, r := range t.rows {
		if err := out.Encode(r); err != nil {
			return err
		}
		between()
	}
	return out.Encode(&row[K, V]{})
}

func (t *table[K, V]) load(in *gob.Decoder) error {
	for {
		var r row[K, V]
		if err := in.Decode(&r); err != nil || r.Bytes == 0 {
			return err
		}
		t.put(r.Key, r.Value, r.Bytes-rowBytes, r.Used)
	}
}
