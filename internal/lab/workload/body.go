package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

const (
	medianInline = 100
	maxInline    = 4 << 10
	uploadSize   = 128 << 10
)

// archive holds the large objects that files refer to. Every fake store serves it.
var archive = fakestore.DefaultArchive()

// derive makes the nth key from a key. It is the SplitMix64 generator, which can be entered at any point.
func derive(key, n uint64) uint64 {
	x := key + (n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func newRand(key, n uint64) *rand.Rand { return rand.New(rand.NewPCG(key, derive(key, n))) }

// newZipf draws from [0, n), each rank k about as often as 1/(k+1).
func newZipf(r *rand.Rand, n uint64) *rand.Zipf { return rand.NewZipf(r, 1.01, 1, n-1) }

// appendHex appends the low digits of n.
func appendHex(b []byte, n uint64, digits int) []byte {
	for shift := 4 * (digits - 1); shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[n>>shift&15])
	}
	return b
}

// inlineSizes holds the quantiles of a log-normal distribution.
var inlineSizes = func() (sizes [1024]uint16) {
	for i := range sizes {
		z := math.Sqrt2 * math.Erfinv((2*float64(i)+1)/float64(len(sizes))-1)
		sizes[i] = uint16(min(math.Round(medianInline*math.Exp(1.2*z)), maxInline))
	}
	return sizes
}()

type bodyKind uint8

const (
	inline   bodyKind = iota // random bytes that travel with the write
	uploaded                 // random bytes that go straight to the store
	referred                 // an object of the archive
	bodyKinds
)

// body is the content of a file, all derived from a key.
type body struct {
	kind bodyKind
	key  uint64
}

// newBody draws from the contract's mix: 80% inline, 0.05% uploaded, the rest referred to.
func newBody(key uint64) body {
	switch n := key % 10_000; {
	case n < 8000:
		return body{inline, key}
	case n < 8005:
		return body{uploaded, key}
	}
	return body{referred, key}
}

// object is the number of the object that the body refers to.
func (b body) object() int64 { return int64(b.key>>16) % archive.Objects }

func (b body) size() uint64 {
	switch b.kind {
	case inline:
		return uint64(inlineSizes[b.key>>54])
	case uploaded:
		return uploadSize
	}
	return uint64(archive.Size(b.object()))
}

// readLength is how much is read back: the head of an archive's object, and otherwise 0, for all.
func (b body) readLength() int {
	if b.kind == referred {
		return int(min(b.size(), maxInline))
	}
	return 0
}

// bytes is what a read of readLength returns.
func (b body) bytes() []byte {
	if b.kind == referred {
		head := make([]byte, b.readLength())
		_, _ = archive.Open(b.object()).ReadAt(head, 0) // computed, and long enough
		return head
	}
	size := int(b.size())
	data := make([]byte, 0, size+7)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, derive(b.key, uint64(len(data))))
	}
	return data[:size]
}

// put is the operation that creates a file which needs no upload.
func (b body) put(path string) *api.Op {
	put := &api.Put{Path: path}
	if b.kind == referred {
		object := &api.Reference{Bucket: fakestore.ArchiveBucket, Key: archive.Key(b.object()), Size: b.size()}
		put.Content = &api.Put_Reference{Reference: object}
	} else {
		put.Content = &api.Put_Data{Data: b.bytes()}
	}
	return &api.Op{Op: &api.Op_Put{Put: put}}
}

func mkdirAll(path string) *api.Op {
	return &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Parents: true}}}
}

func move(from, to string) *api.Op {
	return &api.Op{Op: &api.Op_Move{Move: &api.Move{From: from, To: to}}}
}
