package commit

import (
	"iter"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// A writer knows its file by a path and the version of its last save. It reads its own bytes from
// there, and guards its next save with that. If a later write of the same commit replaced, moved or
// removed the file, that version would show another file or none, and no guard could tell.
//
// Invariant: no write displaces a file that an earlier write of the same commit has saved.
//
// So a save whose path some write of its batch may displace is applied after all the others. That delays nobody.
// Only of two writes that each both displace and save, such as two rewrites of one file, the second waits for the next batch.

// savedPaths yields the files that a request saves as a writer does, to go on writing them.
func savedPaths(p *pending) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, op := range p.GetWrite().GetOps() {
			var path string
			switch o := op.GetOp().(type) {
			case *api.Op_Patch:
				path = o.Patch.GetPath()
			case *api.Op_Mark:
				path = o.Mark.GetPath()
			case *api.Op_Put:
				if o.Put.GetForce() {
					path = o.Put.GetPath()
				}
			}
			if path != "" && !yield(path) {
				return
			}
		}
	}
}

// displacedPaths yields the paths at which a request may replace, move or remove something.
func displacedPaths(p *pending) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, op := range p.GetWrite().GetOps() {
			d := displacementOf(op)
			if d.path != "" && !yield(d.path) || d.from != "" && !yield(d.from) {
				return
			}
		}
	}
}

// upFrom yields a path and the directories above it, but not the root.
func upFrom(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for path != "" && yield(path) {
			path = path[:max(strings.LastIndexByte(path, '/'), 0)]
		}
	}
}

func anyIn(paths iter.Seq[string], set map[string]bool) bool {
	for path := range paths {
		if set[path] {
			return true
		}
	}
	return false
}

func savesAnything(p *pending) bool {
	for range savedPaths(p) {
		return true
	}
	return false
}

// contestedSaves returns the requests that save a file which one of the requests may displace.
func contestedSaves(requests []*pending) map[*pending]bool {
	if !slices.ContainsFunc(requests, savesAnything) {
		return nil
	}
	displaced := map[string]bool{}
	for _, p := range requests {
		for path := range displacedPaths(p) {
			displaced[path] = true
		}
	}
	contested := map[*pending]bool{}
	for _, p := range requests {
		for path := range savedPaths(p) {
			if anyIn(upFrom(path), displaced) {
				contested[p] = true
			}
		}
	}
	return contested
}

// putContestedLast moves the contested saves to the end of the requests that are applied one by one.
func (b *batch) putContestedLast(jobs []job, others []*pending) ([]job, []*pending) {
	if len(b.contested) == 0 {
		return jobs, others
	}
	var last []*pending
	take := func(p *pending) bool {
		if b.contested[p] {
			last = append(last, p)
		}
		return b.contested[p]
	}
	jobs = slices.DeleteFunc(jobs, func(j job) bool { return take(j.pending) })
	others = slices.DeleteFunc(others, take)
	return jobs, append(others, last...)
}

// protect keeps the rest of the batch from displacing what p has saved.
func (b *batch) protect(p *pending) {
	if b.saved == nil {
		b.saved = map[string]bool{}
	}
	for path := range savedPaths(p) {
		for above := range upFrom(path) {
			b.saved[above] = true
		}
	}
}
