package fakestore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// InProcess is the fake store as an objstore.Store in memory. It keeps no
// goroutine running, so it needs no closing. Under testing/synctest, make it
// inside the bubble, and its delays cost no real time.
type InProcess struct {
	engine    *engine
	accessKey string
}

// NewInProcess returns an empty store.
func NewInProcess(faults Faults, seed uint64) *InProcess {
	return &InProcess{engine: newEngine(faults, seed, memory{})}
}

// As returns the same store for a user that CutOff can single out.
func (s *InProcess) As(accessKey string) *InProcess { return &InProcess{s.engine, accessKey} }

// CutOff makes every request of one user fail, or ends that.
func (s *InProcess) CutOff(accessKey string, cut bool) { s.engine.dice.setCutOff(accessKey, cut) }

// Faults returns the faults in force.
func (s *InProcess) Faults() Faults { return s.engine.dice.current() }

// SetFaults replaces the faults in force.
func (s *InProcess) SetFaults(faults Faults) { s.engine.dice.setFaults(faults) }

// Stats returns the counters of all users.
func (s *InProcess) Stats() Stats { return s.engine.stats() }

// Usage returns what the store truly holds under prefix.
func (s *InProcess) Usage(prefix string) Usage { return s.engine.keys.usage(prefix) }

func (s *InProcess) caller() caller { return caller{s.accessKey, time.Now()} }

// Put implements objstore.Store.
func (s *InProcess) Put(ctx context.Context, key string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.engine.put(ctx, s.caller(), key, data, sha256.Sum256(data))
}

// Get implements objstore.Store. As over S3, a truncated range is noticed and
// a truncated whole object is not.
func (s *InProcess) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	d, err := s.engine.get(ctx, s.caller(), s.engine.keys, key, r.Within)
	if err != nil {
		return nil, err
	}
	defer d.close()
	if r != (objstore.Range{}) && d.length < d.to-d.from {
		return nil, fmt.Errorf("%s: %w", key, io.ErrUnexpectedEOF)
	}
	data := bytes.NewBuffer(make([]byte, 0, d.length))
	if err := d.writeTo(ctx, data); err != nil {
		return nil, err
	}
	return data.Bytes(), nil
}

// Head implements objstore.Store.
func (s *InProcess) Head(ctx context.Context, key string) (objstore.Object, error) {
	return s.engine.head(ctx, s.caller(), s.engine.keys, key)
}

// Delete implements objstore.Store.
func (s *InProcess) Delete(ctx context.Context, keys ...string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	for batch := range slices.Chunk(slices.Clone(keys), maxPage) {
		if err := s.engine.delete(ctx, s.caller(), batch); err != nil {
			return err
		}
	}
	return nil
}

// List implements objstore.Store.
func (s *InProcess) List(ctx context.Context, prefix, start string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		q := query{prefix: prefix, from: after(start), limit: maxPage}
		for {
			p, err := s.engine.list(ctx, s.caller(), s.engine.keys, q)
			if err != nil {
				yield(objstore.Object{}, err)
				return
			}
			for _, o := range p.objects {
				if !yield(o, nil) {
					return
				}
			}
			if q.from = p.next; q.from == "" {
				return
			}
		}
	}
}

// memory is the medium that leaves it all to the garbage collector.
type memory struct{}

func (memory) save(key string, data []byte, sum [sha256.Size]byte) (*object, error) {
	info := objstore.Object{Key: key, Size: int64(len(data)), ETag: etagOf(sum), Modified: time.Now()}
	return &object{info, readerBody{bytes.NewReader(bytes.Clone(data))}}, nil
}

func (memory) retire(body) error { return nil }
func (memory) sync() error       { return nil }
func (memory) discard(body)      {}

// A readerBody is a body that is always open.
type readerBody struct{ io.ReaderAt }

func (b readerBody) open() (bodyReader, error) { return b, nil }
func (readerBody) Close() error                { return nil }
