// Package mirror copies files and whole directories between the local file
// system and the tree, many at a time, with their permissions and times.
package mirror

import "sync/atomic"

// parallelLarge bounds the large files under way, each of which has several chunks in memory.
const parallelLarge = 8

// Progress counts what a copy has done. It may be read while the copy runs.
type Progress struct {
	Total   atomic.Int64  // bytes found so far
	Bytes   atomic.Int64  // bytes copied, or on their way
	Files   atomic.Int64  // files and symlinks copied
	Batches atomic.Int64  // transactions committed, also those with no file
	Version atomic.Uint64 // the version read, or the newest written
}

func (p *Progress) done(files int, version uint64) {
	p.Files.Add(int64(files))
	for old := p.Version.Load(); old < version && !p.Version.CompareAndSwap(old, version); {
		old = p.Version.Load()
	}
}

// Write counts bytes as copied.
func (p *Progress) Write(data []byte) (int, error) {
	p.Bytes.Add(int64(len(data)))
	return len(data), nil
}
