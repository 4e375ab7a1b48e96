package namespace

import (
	"math/bits"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
)

const (
	// branchJobs is how few jobs, or paths, make a branch not worth dividing further.
	branchJobs = 48
	// branchDepth is how deep dividing goes: paths that have not parted by then may never do.
	branchDepth = 64
	maxWorkers  = 8
)

// Scope is a directory, with a final slash, beneath which lies all that a job
// reads or changes. It is empty for a job that concerns the root itself.
type Scope string

// ScopeOf returns the narrowest scope of a path.
func ScopeOf(path string) Scope {
	if path == "/" {
		return ""
	}
	return Scope(path[:strings.LastIndexByte(path, '/')+1])
}

// With widens s to hold another path too.
func (s Scope) With(path string) Scope {
	for other := string(ScopeOf(path)); !strings.HasPrefix(other, string(s)); {
		s = s[:strings.LastIndexByte(string(s[:len(s)-1]), '/')+1]
	}
	return s
}

// Compare gives the order that Spread needs, in which a scope comes after all that lie within it.
func (s Scope) Compare(t Scope) int { return strings.Compare(string(t), string(s)) }

// Scope returns the scope of c.
func (c *Change) Scope() Scope {
	if c.From != "" {
		return ScopeOf(c.Path).With(c.From)
	}
	return ScopeOf(c.Path)
}

// Growth returns the most that an operation other than a Copy can add to the totals of its scope.
func Growth(op *api.Op) Totals {
	if mkdir := op.GetMkdir(); mkdir != nil {
		return Totals{Dirs: uint64(strings.Count(mkdir.GetPath(), "/"))}
	}
	put := op.GetPut()
	bytes := uint64(len(put.GetData())+len(put.GetTarget())) + put.GetReference().GetSize()
	for _, chunk := range put.GetUpload().GetChunks() {
		bytes += chunk.GetSize()
	}
	return Totals{Bytes: bytes, Files: 1}
}

// Plus adds bounds on growth. Bytes stop at a figure that nothing has room for.
func (t Totals) Plus(u Totals) Totals {
	bytes, carry := bits.Add64(t.Bytes, u.Bytes, 0)
	if carry != 0 || bytes > maxTotal {
		bytes = maxTotal + 1
	}
	return Totals{bytes, t.Files + u.Files, t.Dirs + u.Dirs}
}

// subtree is a run of jobs that all lie within one directory.
type subtree struct {
	first, end int
	dirs       []*Entry // from the root down to that directory
	skip       int      // bytes of a path that lead there
	before     Totals
}

// Spread does as many jobs as it can on several cores, and returns the others,
// for the caller to do in order. The tree ends up as if all had been done in order.
//
// That holds because the jobs are sorted by Scope.Compare. Jobs in different
// directories commute but for the totals above them, and a job that could
// disturb a directory comes after all the jobs within it. Quotas do not
// commute, so a directory is divided only if it has room for growth, a bound on
// what all the jobs together may add.
//
// Do is given an Editor that reads from src and may be used for anything but a
// Copy. If it returns false, that job and the rest of its directory are left undone.
func (e *Editor) Spread(scopes []Scope, growth Totals, src block.Source, do func(e *Editor, job int) bool) (left []int) {
	own := e.nodes.Source
	e.nodes.Source, e.trails = src, nil
	defer func() { e.nodes.Source = own }()

	subtrees := e.subtrees(scopes, growth)
	done := make([]bool, len(scopes))
	inParallel(len(subtrees), len(scopes), func(next func() (int, bool)) {
		sub := &Editor{nodes: e.nodes, root: e.root, version: e.version, timeMs: e.timeMs}
		for i, ok := next(); ok; i, ok = next() {
			s := &subtrees[i]
			sub.top, sub.skip = s.dirs[len(s.dirs)-1], s.skip
			s.before = sub.top.Totals()
			for job := s.first; job < s.end && do(sub, job); job++ {
				done[job] = true
			}
		}
	})
	for _, s := range subtrees {
		if top := s.dirs[len(s.dirs)-1]; top.Changed == e.version {
			e.account(s.dirs[:len(s.dirs)-1], top.Totals().minus(s.before))
		}
	}
	for job, finished := range done {
		if !finished {
			left = append(left, job)
		}
	}
	return left
}

// subtrees descends while many jobs go the same way. A job that it leaves out
// belongs to a directory that was divided, or leads through a name that is not
// there, or not in memory. None is ever the root.
func (e *Editor) subtrees(scopes []Scope, growth Totals) (small []subtree) {
	if len(scopes) <= branchJobs {
		return nil
	}
	for large := []subtree{{end: len(scopes), dirs: []*Entry{e.own(&e.root)}, skip: 1}}; len(large) > 0; {
		s := large[len(large)-1]
		large = large[:len(large)-1]
		dir := s.dirs[len(s.dirs)-1]
		if s.end-s.first <= branchJobs || len(s.dirs) > branchDepth || admit([]*Entry{dir}, growth, "") != nil {
			if len(s.dirs) > 1 {
				small = append(small, s)
			}
			continue
		}
		for job := s.first; job < s.end && len(scopes[job]) > s.skip; {
			scope := string(scopes[job])
			name, _, _ := strings.Cut(scope[s.skip:], "/")
			part := subtree{first: job, skip: s.skip + len(name) + 1}
			job += sort.Search(s.end-job, func(i int) bool { return !strings.HasPrefix(string(scopes[job+i]), scope[:part.skip]) })
			if slot, _ := e.nodes.Slot(&dir.Children, name); slot != nil && (*slot).IsDir() {
				part.end, part.dirs = job, append(slices.Clip(s.dirs), e.own(slot))
				large = append(large, part)
			}
		}
	}
	return small
}

// inParallel runs work on as many goroutines as this many jobs are worth. Between them they take each of n tasks once.
func inParallel(n, jobs int, work func(next func() (int, bool))) {
	var taken atomic.Int64
	next := func() (int, bool) {
		i := int(taken.Add(1)) - 1
		return i, i < n
	}
	var wg sync.WaitGroup
	for range min(maxWorkers, n, jobs/(2*branchJobs)+1) - 1 {
		wg.Go(func() { work(next) })
	}
	work(next)
	wg.Wait()
}
