//go:build linux

package mount

import (
	"slices"
	"sync"
	"time"
)

const (
	recentFor   = time.Minute
	recentBytes = 4 << 30
	recentFiles = 2048
)

// recent holds on to the spools of large files that were just saved. The store
// may hide fresh chunks, and a pipeline's next step reads them at once.
type recent struct {
	mu    sync.Mutex
	files []recentFile // oldest first
	bytes int64
}

type recentFile struct {
	node  *node
	size  int64
	until time.Time
}

func (r *recent) add(n *node, size int64) {
	now := time.Now()
	r.mu.Lock()
	if i := slices.IndexFunc(r.files, func(file recentFile) bool { return file.node == n }); i >= 0 {
		r.bytes -= r.files[i].size
		r.files = slices.Delete(r.files, i, i+1)
	}
	r.files, r.bytes = append(r.files, recentFile{n, size, now.Add(recentFor)}), r.bytes+size
	r.mu.Unlock()
	r.trim(now)
}

// trim drops the spools that are over a bound. An open file keeps its own, and comes back when it is closed.
func (r *recent) trim(now time.Time) {
	for n := r.pop(now); n != nil; n = r.pop(now) {
		n.mu.Lock()
		if n.handles == 0 {
			n.dropSpool()
		}
		n.mu.Unlock()
	}
}

func (r *recent) pop(now time.Time) *node {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.files) == 0 || len(r.files) <= recentFiles && r.bytes <= recentBytes && now.Before(r.files[0].until) {
		return nil
	}
	oldest := r.files[0]
	r.files, r.bytes = slices.Delete(r.files, 0, 1), r.bytes-oldest.size
	return oldest.node
}
