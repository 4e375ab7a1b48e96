package fakestore

import (
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"sort"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// ArchiveBucket is the bucket in which a Server shows its Archive.
	ArchiveBucket = "archive"
	// MaxArchiveObjects is where the projects' five digits run out.
	MaxArchiveObjects = 100_000 * ObjectsPerProject

	// ObjectsPerSample and the like say how many consecutive objects share a directory.
	ObjectsPerSample  = 100
	ObjectsPerRun     = 100 * ObjectsPerSample
	ObjectsPerProject = 100 * ObjectsPerRun
)

// fileKinds are the files that a sample has for each of its 25 contigs, in key order.
var fileKinds = [...]struct {
	suffix           string
	minSize, maxSize int64
}{
	{".bam", 1 << 20, 17 << 20},
	{".bam.bai", 4 << 10, 64 << 10},
	{".stats.json", 200, 4 << 10},
	{".vcf.gz", 64 << 10, 1 << 20},
}

// An Archive is read-only objects that are computed and never stored. They
// average 2.5 MB, so a billion make 2.5 PB. Objects are numbered from 0 in the
// order of their keys, which look like
//
//	project00042-9f3c/run07-01ab/sample31-77e0/chr12.vcf.gz
//
// Object i is the same in every Archive with that seed, whatever its size.
type Archive struct {
	Seed    uint64
	Objects int64
	Flat    bool // the keys have _ in place of /, so all lie in one directory
}

// DefaultArchive returns the Archive that `coppice fakestore` serves unless told otherwise.
func DefaultArchive() Archive { return Archive{Seed: 1, Objects: 1_000_000_000} }

// Key returns the key of object i.
func (a Archive) Key(i int64) string {
	b := make([]byte, 0, 64)
	b = a.appendDir(b, "project", i/ObjectsPerProject, 100_000)
	b = a.appendDir(b, "run", i/ObjectsPerRun, 100)
	b = a.appendDir(b, "sample", i/ObjectsPerSample, 100)
	b = appendDigits(append(b, "chr"...), i%ObjectsPerSample/int64(len(fileKinds))+1, 100)
	return string(append(b, fileKinds[i%int64(len(fileKinds))].suffix...))
}

func (a Archive) appendDir(b []byte, kind string, n, modulus int64) []byte {
	b = append(appendDigits(append(b, kind...), n, modulus), '-')
	for tag, i := a.hash(uint64(len(kind)), n), 0; i < 4; tag, i = tag>>4, i+1 {
		b = append(b, "0123456789abcdef"[tag&15])
	}
	if a.Flat {
		return append(b, '_')
	}
	return append(b, '/')
}

// appendDigits pads n%modulus with zeros, so that numbers sort as text.
func appendDigits(b []byte, n, modulus int64) []byte {
	for place := modulus / 10; place > 0; place /= 10 {
		b = append(b, byte('0'+n/place%10))
	}
	return b
}

// Size returns the size of object i.
func (a Archive) Size(i int64) int64 {
	kind := fileKinds[i%int64(len(fileKinds))]
	return kind.minSize + int64(a.hash('s', i)%uint64(kind.maxSize-kind.minSize))
}

// ETag returns the ETag of object i, without quotes.
func (a Archive) ETag(i int64) string {
	return fmt.Sprintf("%016x%016x-1", a.hash('e', i), a.hash('t', i))
}

// Object returns object i as a listing shows it.
func (a Archive) Object(i int64) objstore.Object {
	modified := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(i/ObjectsPerRun) * time.Minute)
	return objstore.Object{Key: a.Key(i), Size: a.Size(i), ETag: a.ETag(i), Modified: modified}
}

// Open returns the bytes of object i.
func (a Archive) Open(i int64) *io.SectionReader {
	return io.NewSectionReader(noise(a.hash('b', i)), 0, a.Size(i))
}

// Index returns the number of the first object whose key is key or later, and whether it is key.
func (a Archive) Index(key string) (i int64, found bool) {
	i = int64(sort.Search(int(a.Objects), func(i int) bool { return a.Key(int64(i)) >= key }))
	return i, i < a.Objects && a.Key(i) == key
}

func (a Archive) read(key string) *object {
	i, found := a.Index(key)
	if !found {
		return nil
	}
	return &object{a.Object(i), readerBody{a.Open(i)}}
}

func (a Archive) from(key string) iter.Seq[objstore.Object] {
	return func(yield func(objstore.Object) bool) {
		for i, _ := a.Index(key); i < a.Objects; i++ {
			if !yield(a.Object(i)) {
				return
			}
		}
	}
}

func (a Archive) hash(purpose uint64, n int64) uint64 {
	return mix(mix(mix(a.Seed)+purpose) + uint64(n))
}

// mix is the output function of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// noise is endless random bytes that can be read from any offset.
type noise uint64

func (n noise) ReadAt(p []byte, offset int64) (int, error) {
	var word [8]byte
	for done := 0; done < len(p); {
		at := uint64(offset) + uint64(done)
		binary.LittleEndian.PutUint64(word[:], mix(uint64(n)+at/8))
		done += copy(p[done:], word[at%8:])
	}
	return len(p), nil
}
