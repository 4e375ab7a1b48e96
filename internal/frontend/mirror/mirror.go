// Package mirror copies files and whole directories between the local file
// system and the tree, many at a time, with their permissions and times.
package mirror

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/base/localmode"
)

// parallelLarge bounds the large files under way, each of which has several chunks in memory.
const parallelLarge = 8

// Progress counts what a copy has done. It may be read while the copy runs.
type Progress struct {
	Total   atomic.Int64  // bytes found so far
	Bytes   atomic.Int64  // bytes copied, or on their way
	Files   atomic.Int64  // files and symlinks copied
	Batches atomic.Int64  // transactions committed, also those with no file
	Version atomic.Uint64 // the version read, or the newest written

	// DroppedACLs has the local entries whose copies lack their ACLs, and those that have lost theirs to a copy.
	DroppedACLs Paths
	// ShutTop is set if a sync takes rights from the directory that it was told to fill.
	ShutTop atomic.Pointer[ModeChange]
}

// ModeChange tells of an entry whose mode is changed.
type ModeChange struct {
	Path     string
	From, To uint32
}

// noteACL is given each local entry of a source.
func (p *Progress) noteACL(local string) {
	if localmode.HasACL(local) {
		p.DroppedACLs.add(local)
	}
}

// NoteACLBehind is given a local source that is read through any symlinks.
func (p *Progress) NoteACLBehind(local string) {
	if target, err := filepath.EvalSymlinks(local); err == nil {
		p.noteACL(target)
	}
}

// maxPaths bounds those that Paths keeps.
const maxPaths = 1000

// Paths counts some paths, and keeps the first of them.
type Paths struct {
	mu    sync.Mutex
	first []string
	count int
}

func (p *Paths) add(path string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count++
	if len(p.first) < maxPaths {
		p.first = append(p.first, path)
	}
}

// Get returns the first paths, and the count of all.
func (p *Paths) Get() (first []string, count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.first), p.count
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
