package objstore

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"
)

// Memory is a Store for tests. It has no faults: what is put is seen at once.
type Memory struct {
	mu      sync.Mutex
	objects map[string]memoryObject
	stats   MemoryStats
}

type memoryObject struct {
	Object
	data []byte
}

// MemoryStats counts what a Memory was asked to do, and what it holds.
type MemoryStats struct {
	Puts, Gets, Heads, Lists int64
	Deletes                  int64 // keys, not requests
	Misses                   int64 // Gets and Heads that found nothing
	PutBytes, GetBytes       int64
	Objects, StoredBytes     int64
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{objects: make(map[string]memoryObject)}
}

// Stats returns the counters as they are now.
func (m *Memory) Stats() MemoryStats {
	m.mu.Lock()
	defer m.mu.Unlock()
	stats := m.stats
	stats.Objects = int64(len(m.objects))
	return stats
}

// Put implements Store.
func (m *Memory) Put(ctx context.Context, key string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	size := int64(len(data))
	etag := fmt.Sprintf("%08x", crc32.ChecksumIEEE(data))
	object := memoryObject{Object{Key: key, Size: size, ETag: etag, Modified: time.Now()}, bytes.Clone(data)}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.stats.Puts++
	m.stats.PutBytes += size
	m.stats.StoredBytes += size - m.objects[key].Size
	m.objects[key] = object
	return nil
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, key string, r Range) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stats.Gets++
	object, err := m.find(ctx, key)
	if err != nil {
		return nil, err
	}
	from, to, err := r.Within(object.Size)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	m.stats.GetBytes += to - from
	return bytes.Clone(object.data[from:to]), nil
}

// Head implements Store.
func (m *Memory) Head(ctx context.Context, key string) (Object, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stats.Heads++
	object, err := m.find(ctx, key)
	return object.Object, err
}

func (m *Memory) find(ctx context.Context, key string) (memoryObject, error) {
	if err := ctx.Err(); err != nil {
		return memoryObject{}, err
	}
	object, ok := m.objects[key]
	if !ok {
		m.stats.Misses++
		return memoryObject{}, fmt.Errorf("%s: %w", key, ErrMissing)
	}
	return object, nil
}

// Delete implements Store.
func (m *Memory) Delete(ctx context.Context, keys ...string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range keys {
		m.stats.Deletes++
		m.stats.StoredBytes -= m.objects[key].Size
		delete(m.objects, key)
	}
	return nil
}

// List implements Store.
func (m *Memory) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := ctx.Err(); err != nil {
			yield(Object{}, err)
			return
		}
		for _, object := range m.snapshot(prefix, after) {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func (m *Memory) snapshot(prefix, after string) []Object {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stats.Lists++
	var objects []Object
	for key, object := range m.objects {
		if key > after && strings.HasPrefix(key, prefix) {
			objects = append(objects, object.Object)
		}
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return objects
}
