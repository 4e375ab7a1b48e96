package blockstore

import (
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
)

// lately is a map that keeps what was put in it for one generation at least, and
// two at most. Unlike the cache, it never turns a newcomer away.
type lately[K comparable, V any] struct {
	bytes  int           // that end a generation
	maxAge time.Duration // A new generation also starts at this age; 0 means no limit.

	mu         sync.RWMutex
	young, old map[K]V
	size       int
	began      time.Time
}

func (l *lately[K, V]) get(key K) (value V, ok bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if value, ok = l.young[key]; !ok {
		value, ok = l.old[key]
	}
	return value, ok
}

func (l *lately[K, V]) put(key K, value V, size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.young == nil || l.size >= l.bytes || l.maxAge > 0 && time.Since(l.began) > l.maxAge {
		l.young, l.old, l.size, l.began = map[K]V{}, l.young, 0, time.Now()
	}
	before := len(l.young)
	if l.young[key] = value; len(l.young) > before {
		l.size += size
	}
}

// A checkpoint writes children just before their parent, and a request costs the same
// for one block as for a dozen. So a small node, which is likely to be a step on
// the way to others, is read with the bytes before it.
const (
	smallNode  = 1 << 10
	windowSize = 16 << 10
)

// window is bytes of a pack, not yet checked.
type window struct {
	start uint32
	bytes []byte
}

// windows is what was read lately along with something else.
type windows struct{ lately[page, window] }

// page is a stretch of windowSize in a pack. It leads to the last window that covered its end, or ended in it.
type page struct {
	pack  block.PackID
	index uint32
}

// windowStart returns where to start reading for a block.
func windowStart(p placed) uint32 {
	if p.pack.Kind != block.Nodes || p.ref.Length > smallNode {
		return p.offset
	}
	return p.offset - min(p.offset, windowSize)
}

func (ws *windows) add(pack block.PackID, w window) {
	first, last := w.start/windowSize, (w.start+uint32(len(w.bytes)))/windowSize
	for i := first; i <= last; i++ {
		ws.put(page{pack, i}, w, windowSize)
	}
}

// open returns a block, checked, if a window has it.
func (ws *windows) open(p placed) (data string, ok bool) {
	w, _ := ws.get(page{p.pack, p.offset / windowSize})
	return w.open(p)
}

func (w window) open(p placed) (data string, ok bool) {
	if p.offset < w.start || int(p.end()-w.start) > len(w.bytes) {
		return "", false
	}
	data, err := p.ref.Open(w.bytes[p.offset-w.start:], p.ref.Offset)
	return data, err == nil
}
