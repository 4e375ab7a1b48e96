package fakestore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A medium keeps the bodies of objects: in memory, or on disk.
type medium interface {
	// save keeps data durably. The caller may reuse data afterwards.
	save(key string, data []byte, sum [sha256.Size]byte) (*object, error)
	// retire marks a body as replaced. It can still be read, but once sync has
	// returned, it does not come back in a restart.
	retire(body) error
	sync() error
	// discard frees a retired body.
	discard(body)
}

// A body is the bytes of an object.
type body interface {
	// open fails with fs.ErrNotExist once the body is discarded.
	open() (bodyReader, error)
}

type bodyReader interface {
	io.ReaderAt
	io.Closer
}

// An engine serves requests from a keyspace and a medium, as the dice decide.
type engine struct {
	started     time.Time
	dice        *dice
	keys        *keyspace
	medium      medium
	classPrefix string
	up, down    link

	writeMu sync.Mutex // makes the medium retire bodies in the order that the keyspace does
	closed  bool

	tallyMu sync.Mutex
	tally   objstore.Tally
}

func newEngine(faults Faults, seed uint64, m medium) *engine {
	d := newDice(faults, seed)
	return &engine{dice: d, keys: newKeyspace(d), medium: m, started: time.Now()}
}

// A caller is who sent a request, and when it arrived.
type caller struct {
	accessKey string
	arrived   time.Time
}

// A request is a caller's, with its fate.
type request struct {
	fate
	arrived time.Time
}

func (e *engine) begin(c caller, verb objstore.Verb, keys ...string) request {
	return request{e.dice.roll(c.accessKey, verb, keys...), c.arrived}
}

// due is when the request will have moved this many bytes.
func (r request) due(bytes int64) time.Time {
	return r.arrived.Add(r.delay + time.Duration(r.perByte*float64(bytes)))
}

// wait sleeps until the request is due, and then returns its failure, if it has one.
func (r request) wait(ctx context.Context, bytes int64) error {
	if r.hang != nil {
		select {
		case <-r.hang:
		case <-ctx.Done():
		}
	}
	if left := time.Until(r.due(bytes)); left > 0 {
		select {
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return r.err
}

// doomed reports whether a write will never take effect.
func (r request) doomed() bool { return r.err != nil && !r.lands }

// finish waits out a write and applies it: now, or later if the caller is not to hear of it.
func (r request) finish(ctx context.Context, bytes int64, apply func() error) error {
	err := r.wait(ctx, bytes)
	if err == nil {
		return apply()
	}
	if !r.doomed() {
		time.AfterFunc(time.Until(r.due(bytes))+r.landsAfter, func() { _ = apply() })
	}
	return err
}

func (e *engine) put(ctx context.Context, c caller, key string, data []byte, sum [sha256.Size]byte) (err error) {
	size := int64(len(data))
	defer func() { e.count(objstore.VerbPut, key, size, err) }()
	r := e.begin(c, objstore.VerbPut, key)
	queued, err := e.up.carry(ctx, size, e.linkSpeed)
	if err != nil {
		return err
	}
	r.arrived = r.arrived.Add(queued)
	if capacity := e.dice.current().Capacity; capacity > 0 && e.keys.usage("").Bytes+size > capacity {
		e.dice.count(FaultFull)
		r.err = objstore.ErrFull
		r.lands = false
	}
	if r.doomed() {
		return r.wait(ctx, size)
	}
	o, err := e.medium.save(key, data, sum)
	if err != nil {
		return err
	}
	return r.finish(ctx, size, func() error { return e.apply(key, o) })
}

func (e *engine) delete(ctx context.Context, c caller, keys []string) (err error) {
	defer func() { e.count(objstore.VerbDelete, keys[0], 0, err) }()
	return e.begin(c, objstore.VerbDelete, keys...).finish(ctx, 0, func() error {
		for _, key := range keys {
			if err := e.apply(key, nil); err != nil {
				return err
			}
		}
		return e.medium.sync()
	})
}

// apply makes a put, or a delete if o is nil, take effect.
func (e *engine) apply(key string, o *object) error {
	e.writeMu.Lock()
	defer e.writeMu.Unlock()
	if e.closed {
		return errCut
	}
	replaced, settled := e.keys.write(key, o, time.Now())
	if replaced == nil {
		return nil
	}
	err := e.medium.retire(replaced.body)
	time.AfterFunc(settled, func() {
		e.keys.forget(replaced)
		e.medium.discard(replaced.body)
	})
	return err
}

// close drops the writes that have yet to land.
func (e *engine) close() {
	e.writeMu.Lock()
	defer e.writeMu.Unlock()
	e.closed = true
}

func (e *engine) head(ctx context.Context, c caller, b bucket, key string) (_ objstore.Object, err error) {
	defer func() { e.count(objstore.VerbHead, key, 0, err) }()
	r := e.begin(c, objstore.VerbHead, key)
	if r.err != nil {
		return objstore.Object{}, r.wait(ctx, 0)
	}
	o := b.read(key)
	if o == nil {
		r.err = fmt.Errorf("%s: %w", key, objstore.ErrMissing)
		return objstore.Object{}, r.wait(ctx, 0)
	}
	return o.Object, r.wait(ctx, 0)
}

// A selector picks the bytes to send of an object of the given size.
type selector func(size int64) (from, to int64, err error)

// get returns once the first bytes are due. The caller closes the download.
func (e *engine) get(ctx context.Context, c caller, b bucket, key string, part selector) (_ *download, err error) {
	d := &download{request: e.begin(c, objstore.VerbGet, key)}
	defer func() { e.count(objstore.VerbGet, key, d.length, err) }()
	if d.err == nil {
		d.err = e.open(d, b, key, part)
	}
	queued, err := e.down.carry(ctx, d.length, e.linkSpeed)
	if err != nil {
		d.close()
		return nil, err
	}
	d.arrived = d.arrived.Add(queued)
	if err := d.wait(ctx, min(d.length, downloadChunk)); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (e *engine) open(d *download, b bucket, key string, part selector) (err error) {
	// A body may be discarded between finding and opening it. The next look finds what replaced it.
	for range 3 {
		o := b.read(key)
		if o == nil {
			return fmt.Errorf("%s: %w", key, objstore.ErrMissing)
		}
		if d.from, d.to, err = part(o.Size); err != nil {
			return err
		}
		var source bodyReader
		if source, err = o.body.open(); err == nil {
			d.object, d.source = o.Object, source
			d.length, d.flipped = e.dice.damage(d.to - d.from)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

func (e *engine) list(ctx context.Context, c caller, b bucket, q query) (p page, err error) {
	r := e.begin(c, objstore.VerbList, q.prefix)
	if r.err == nil {
		p = q.run(b)
	}
	err = r.wait(ctx, 0)
	e.count(objstore.VerbList, q.prefix, 0, err)
	return p, err
}

// Stats is what a store has been asked since it started, and what it did wrong.
type Stats struct {
	objstore.Tally
	Faults map[Fault]int64 `json:"faults"`
	Since  time.Time       `json:"since"` // when the store started, and so began to count
}

func (e *engine) count(verb objstore.Verb, key string, bytes int64, err error) {
	e.tallyMu.Lock()
	defer e.tallyMu.Unlock()
	e.tally.Count(verb, strings.TrimPrefix(key, e.classPrefix), bytes, err)
}

func (e *engine) stats() Stats {
	e.tallyMu.Lock()
	defer e.tallyMu.Unlock()
	return Stats{e.tally.Clone(), e.dice.counted(), e.started}
}

// etagOf ends like the ETag of a multipart upload, so that no client takes it for an MD5.
func etagOf(sum [sha256.Size]byte) string { return fmt.Sprintf("%x-1", sum[:16]) }
