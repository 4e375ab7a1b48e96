// Package diskring keeps records in one file of fixed size, each new one over the oldest. Caches are built on it.
//
// Nothing in the file can be trusted: the caller must check what it gets, and take any failure
// for a miss. So nothing is ever synced or recovered, and several processes can share a file with
// no lock, which a paused one could hold for ever. If two take the same room at once, records are lost.
//
// The file is a head, a hash table and a ring. A position counts all the bytes ever
// written to the ring, so the head, which is the next position, tells which are still there.
package diskring

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

const (
	// MinSize is the smallest file.
	MinSize = 1 << 20
	// MaxRecord is the length of the longest record. A longer one is left out.
	MaxRecord = 256 << 10

	slotSize   = 16
	bucketSize = 8 * slotSize
	tableStart = bucketSize
)

var le = binary.LittleEndian

// File is what a Ring needs of its disk.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Key names a record. It must be a hash.
type Key = [32]byte

// Record is stored as its Data and then its Trailer.
type Record struct {
	Key           Key
	Data, Trailer []byte
}

// Ring is safe for concurrent use.
type Ring struct {
	file                File
	buckets             uint64
	ringStart, ringSize uint64
	writing             sync.Mutex
}

// slot says where a record is, if it has this tag. The zero slot is empty.
type slot struct {
	position    uint64
	length, tag uint32
}

// OpenFile opens the file for a ring, which only its owner may read. It takes room on the disk only as it fills.
// One of another size is laid out differently, so it is replaced. A process that has it open goes on with the old one.
func OpenFile(path string, size int64) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() != size && info.Size() != 0 {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|noFollow, 0o600)
	if err != nil {
		return nil, err
	}
	if err := makePrivate(f); err != nil {
		f.Close()
		return nil, err
	}
	_ = f.Truncate(size) // If this fails, so may writes, and no more than that.
	return f, nil
}

// makePrivate refuses a file that another user may have put there, to read what is cached or to have it written elsewhere.
func makePrivate(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if !isOwn(info) {
		return &fs.PathError{Op: "open", Path: f.Name(), Err: errors.New("it is another user's, or has another name too")}
	}
	return f.Chmod(0o600)
}

// New returns the ring in a file of this size, at least MinSize. Its table has a slot for every bytesPerSlot of that.
func New(file File, size, bytesPerSlot int64) *Ring {
	r := &Ring{file: file, buckets: uint64(size / bytesPerSlot * slotSize / bucketSize)}
	r.ringStart = tableStart + r.buckets*bucketSize
	r.ringSize = uint64(size) - r.ringStart
	return r
}

// Close closes the file. From then on every record is a miss.
func (r *Ring) Close() error { return r.file.Close() }

// Get returns what may be the record of a key, in buffer if it fits, or no bytes.
// If the record is old, it will soon be overwritten, and a caller that has use for it should Put it again.
func (r *Ring) Get(key Key, buffer []byte) (data []byte, old bool) {
	head := r.head()
	s, _, ok := r.find(key, head)
	if !ok {
		return buffer[:0], false
	}
	if cap(buffer) < int(s.length) {
		buffer = make([]byte, s.length)
	}
	n, _ := r.file.ReadAt(buffer[:s.length], r.offset(s.position))
	return buffer[:n], age(s, head) > r.ringSize/4*3
}

// Has reports whether Get might find a key.
func (r *Ring) Has(key Key) bool {
	_, _, ok := r.find(key, r.head())
	return ok
}

// Put writes records. It takes the room for all of them at once, which makes a clash with another process rare.
func (r *Ring) Put(records ...Record) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	slots := make([]slot, len(records))
	head := r.head()
	for i, record := range records {
		length := uint64(len(record.Data) + len(record.Trailer))
		if length > MaxRecord {
			continue
		}
		if left := r.ringSize - head%r.ringSize; left < length {
			head += left
		}
		slots[i] = slot{head, uint32(length), tagOf(record.Key)}
		head += length
	}
	if _, err := r.file.WriteAt(le.AppendUint64(nil, head), 0); err != nil {
		return err
	}
	var joined []byte
	for i, s := range slots {
		if s.length == 0 {
			continue
		}
		stored := records[i].Data
		if len(records[i].Trailer) > 0 {
			joined = append(append(joined[:0], stored...), records[i].Trailer...)
			stored = joined
		}
		if _, err := r.file.WriteAt(stored, r.offset(s.position)); err != nil {
			return err
		}
		_, at, _ := r.find(records[i].Key, r.head())
		if _, err := r.file.WriteAt(le.AppendUint32(le.AppendUint32(le.AppendUint64(nil, s.position), s.length), s.tag), at); err != nil {
			return err
		}
	}
	return nil
}

// head is read from the file each time, since another process may have moved it.
func (r *Ring) head() uint64 {
	var head [8]byte
	_, _ = r.file.ReadAt(head[:], 0)
	return le.Uint64(head[:]) % (1 << 62) // A damaged one must not overflow.
}

// find returns the slot of a key, and where in the file that is. If there is none, it says where the oldest of its bucket is.
func (r *Ring) find(key Key, head uint64) (found slot, at int64, ok bool) {
	var bucket [bucketSize]byte
	start := int64(tableStart + le.Uint64(key[:])%r.buckets*bucketSize)
	_, _ = r.file.ReadAt(bucket[:], start)
	var oldest uint64
	for i := 0; i < bucketSize; i += slotSize {
		s := slot{le.Uint64(bucket[i:]), le.Uint32(bucket[i+8:]), le.Uint32(bucket[i+12:])}
		age := age(s, head)
		if s.tag == tagOf(key) && age <= r.ringSize {
			return s, start + int64(i), true
		}
		if age >= oldest {
			oldest = age
			at = start + int64(i)
		}
	}
	return slot{}, at, false
}

// age is how much has been written since s began. Beyond the ring's size, s is gone, or never made sense.
func age(s slot, head uint64) uint64 {
	if s.length == 0 || s.length > MaxRecord {
		return 1 << 63
	}
	return head - s.position
}

func (r *Ring) offset(position uint64) int64 { return int64(r.ringStart + position%r.ringSize) }

func tagOf(key Key) uint32 { return le.Uint32(key[8:]) }
