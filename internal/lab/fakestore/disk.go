package fakestore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	retiredSuffix = ".retired"
	// maxWriters bounds the unsynced bytes that another process's fsync may queue behind.
	maxWriters = 8
)

// disk is the medium that keeps each PUT in a file of its own: the body, and
// then a trailer. Files are named by a number that only grows, and of several
// for one key the highest counts. A file that a crash cut short has no valid
// trailer, so no rename is needed to publish one.
//
// Each file is synced as soon as it is written, so dirty pages never pile up.
// A hedged PUT repeats bytes that we have, and costs only a hard link.
type disk struct {
	dir     *os.File
	writers chan struct{}

	mu     sync.Mutex
	next   uint64
	latest map[string]*file // by key, until retired
}

// A file is a body on disk.
type file struct {
	path    string
	trailer trailer
	written chan struct{} // closed once err is set
	err     error
}

// openDisk returns the objects that dir holds, in the order of their writing.
func openDisk(dir string) (*disk, []*object, error) {
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, nil, err
	}
	handle, err := os.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	d := &disk{dir: handle, writers: make(chan struct{}, maxWriters), latest: make(map[string]*file)}
	objects, err := d.load()
	if err != nil {
		return nil, nil, errors.Join(err, d.close())
	}
	return d, objects, nil
}

func (d *disk) load() ([]*object, error) {
	entries, err := os.ReadDir(d.dir.Name())
	if err != nil {
		return nil, err
	}
	var files []*file
	for _, entry := range entries {
		name, retired := strings.CutSuffix(entry.Name(), retiredSuffix)
		number, err := strconv.ParseUint(name, 16, 64)
		if err != nil {
			continue // not ours
		}
		d.next = number + 1
		f := &file{path: filepath.Join(d.dir.Name(), entry.Name()), written: make(chan struct{})}
		close(f.written)
		if f.trailer, err = readTrailer(f.path); retired || errors.Is(err, errTorn) {
			err = os.Remove(f.path)
		} else if err == nil {
			files = append(files, f)
			d.latest[f.trailer.key] = f
		}
		if err != nil {
			return nil, err
		}
	}
	var objects []*object
	for _, f := range files {
		if d.latest[f.trailer.key] == f {
			objects = append(objects, f.object())
		} else if err := os.Remove(f.path); err != nil {
			return nil, err
		}
	}
	return objects, d.sync()
}

func (d *disk) save(key string, data []byte, sum [sha256.Size]byte) (*object, error) {
	f := &file{trailer: trailer{key, int64(len(data)), sum, time.Now()}, written: make(chan struct{})}
	d.mu.Lock()
	f.path = filepath.Join(d.dir.Name(), fmt.Sprintf("%016x", d.next))
	d.next++
	twin := d.latest[key]
	d.latest[key] = f
	d.mu.Unlock()

	if !f.linkTo(twin) {
		f.err = d.write(f, data)
	}
	close(f.written)
	if f.err != nil {
		_ = os.Remove(f.path) // a restart would remove it too
		return nil, f.err
	}
	return f.object(), d.sync()
}

func (f *file) linkTo(twin *file) bool {
	if twin == nil || twin.trailer.sum != f.trailer.sum {
		return false
	}
	<-twin.written
	return twin.err == nil && os.Link(twin.path, f.path) == nil
}

func (d *disk) write(f *file, data []byte) error {
	d.writers <- struct{}{}
	defer func() { <-d.writers }()
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	if _, err = out.Write(data); err == nil {
		_, err = out.Write(f.trailer.encode())
	}
	return errors.Join(err, durable.Sync(out), out.Close())
}

func (d *disk) retire(b body) error {
	f, onDisk := b.(*file)
	if !onDisk {
		return nil
	}
	d.mu.Lock()
	if d.latest[f.trailer.key] == f {
		delete(d.latest, f.trailer.key)
	}
	d.mu.Unlock()
	return os.Rename(f.path, f.path+retiredSuffix)
}

func (d *disk) sync() error { return durable.Sync(d.dir) }

func (d *disk) discard(b body) {
	if f, onDisk := b.(*file); onDisk {
		_ = os.Remove(f.path + retiredSuffix) // a restart would remove it too
	}
}

func (d *disk) close() error { return d.dir.Close() }

func (f *file) object() *object {
	t := f.trailer
	return &object{objstore.Object{Key: t.key, Size: t.size, ETag: etagOf(t.sum), Modified: t.modified}, f}
}

func (f *file) open() (bodyReader, error) {
	in, err := os.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		in, err = os.Open(f.path + retiredSuffix)
	}
	if err != nil {
		return nil, err
	}
	return in, nil
}
