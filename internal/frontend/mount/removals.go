//go:build linux

package mount

// This file makes a removal's api.Look from the listings of walks.go.
//
//   - A removal that goes by no listing is by name, and has no guard.
//   - A process may remove an arrival that it knows of: it, or an earlier command of its job, has moved or opened that.
//   - A refusal tells the job too, so its next command is a new attempt. For the process itself the refusal stands,
//     since rsync repeats its call, and rclone its whole delete, and both then report success.

import (
	"cmp"
	"hash/crc32"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
)

// fact says that a process knows where an entry was in a version.
type fact struct {
	Version uint64
	Learnt  time.Duration
	Refused bool // It knows only by having been refused the entry.
}

// refusal says that a process's delete has met an arrival.
type refusal struct {
	Top   string        // The delete was at work in this directory.
	Since uint64        // The delete had begun to look at this version.
	Last  time.Duration // The delete last removed something then. The refusal stands for a minute more.
}

// removal is one that a process is about to make.
type removal struct {
	line  []process // This is the process, and its ancestors if they matter.
	dir   *api.Ref
	name  string
	began time.Duration
	entry sight
	steps []entryID // These are of the entry and the directories above it, from the entry up.

	visit *visit    // It may be nil.
	look  *api.Look // It is nil if the removal is by name.
}

func (v *visit) hasRemoved(name string) bool {
	return slices.Contains(v.Removed, crc32.ChecksumIEEE([]byte(name)))
}

// standing returns the refusals that still hold for a process in a directory.
func (w *walks) standing(own *walker, dir string) (found []*refusal) {
	for i, r := range own.Refusals {
		if api.Within(dir, r.Top) && !w.clock.Paused(r.Last, sinceBoot()) {
			found = append(found, &own.Refusals[i])
		}
	}
	return found
}

func (w *walks) isListed(dir *api.Ref) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.byID[entryID(dir.GetId())])+len(w.byPath[dir.GetPath()]) > 0
}

// prepare finds what a removal goes by.
func (w *walks) prepare(r *removal) {
	p, dir := r.line[0], entryID(r.dir.GetId())
	if w.isListed(r.dir) {
		r.line = w.lineageOf(p)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	r.visit = w.find(r.line, dir, r.dir.GetPath())
	own := cmp.Or(w.walkers[p.ID], &walker{})
	if r.visit == nil || r.visit.hasRemoved(r.name) {
		if p.isOneDelete() && own.First != 0 {
			r.look = &api.Look{Version: own.First, Depth: 1}
		}
		return
	}
	depth := r.visit.depthIn(dir)
	r.look = &api.Look{Version: max(r.visit.WalkSince, w.known(r, w.family(r.visit, r.line), int(depth))), Depth: depth}

	visits, chain := r.visit.chain()
	w.guardCopies(r, visits)
	for i, began := range w.clock.Sweeps(chain, r.entry.GetAttached()) {
		job := w.jobOf(visits[i], r.line)
		if len(job) == 0 {
			continue
		}
		level := i - 1
		for _, below := range visits[:i] {
			level += below.Skipped
		}
		sweep.Guard(r.look, level, max(began, w.known(r, job, level+2)))
		if chain[i-1].Swapped {
			r.look.Version = min(r.look.Version, max(began, w.known(r, job, len(r.steps))))
			r.look.Depth = 0
		}
	}

	for _, refused := range w.standing(own, r.dir.GetPath()) {
		since := max(refused.Since, w.known(r, r.line[:1], len(r.steps)))
		sweep.Guard(r.look, depthOf(r.dir.GetPath())-depthOf(refused.Top), since)
		if own.Facts[r.steps[0]].Refused {
			r.look.Version = min(r.look.Version, since)
			r.look.Depth = 0
		}
	}
}

func depthOf(dir string) int { return strings.Count(strings.TrimSuffix(dir, "/"), "/") }

// known returns the last version in which a job, which begins with the remover, has known of one of the first steps.
func (w *walks) known(r *removal, job []process, steps int) (version uint64) {
	own := cmp.Or(w.walkers[job[0].ID], &walker{})
	begun := own.Begun
	for v := r.visit; v != nil && v.by == own && !job[0].isOneDelete(); v = v.above {
		begun = v.Begun // A worker of a pool makes one delete after another.
	}
	for _, p := range job {
		knower := cmp.Or(w.walkers[p.ID], own)
		for _, step := range r.steps[:min(len(r.steps), steps)] {
			switch f := knower.Facts[step]; {
			case knower == own && f.Refused && len(w.standing(own, r.dir.GetPath())) > 0:
			case knower != own && f.Learnt > begun: // What other commands do once this delete has begun is a race.
			default:
				version = max(version, f.Version)
			}
		}
	}
	return version
}

// removed notes that a removal was made in a version.
func (w *walks) removed(r *removal, version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p, now := r.line[0], sinceBoot()
	w.clock.Waited(r.began, now)
	// The job does not take a directory that it makes there again for one that has been swapped in.
	for _, v := range slices.Clone(w.byID[r.steps[0]]) {
		if len(w.family(v, r.line)) > 0 {
			w.drop(v)
		}
	}
	if r.visit == nil && !p.isOneDelete() {
		return
	}
	own := w.walkerOf(p)
	own.First = cmp.Or(own.First, version)
	if r.visit == nil {
		return
	}
	if r.entry.GetAttached() <= r.visit.Version {
		r.visit.Left--
	}
	if len(r.visit.Removed) < batchRemovals {
		r.visit.Removed = append(r.visit.Removed, crc32.ChecksumIEEE([]byte(r.name)))
	}
	r.visit.touch()
	if r.visit.Dir == entryID(r.dir.GetId()) {
		_, chain := r.visit.chain()
		w.clock.Removed(chain, r.entry.GetAttached(), version, now)
	}
	for _, refused := range w.standing(own, r.dir.GetPath()) {
		if r.entry.GetAttached() <= refused.Since {
			refused.Last = now
			w.refused = now
		}
	}
}

// refusedArrival notes that a removal was refused in a version, for its look.
func (w *walks) refusedArrival(r *removal, version uint64) {
	if r.visit == nil || r.look == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	own, now := w.walkerOf(r.line[0]), sinceBoot()
	r.visit.touch()
	w.refuse(own, r.visit, r.dir.GetPath(), sweep.Start(r.look))
	w.note(own, r.steps[0], fact{Version: version, Learnt: now, Refused: true})

	// The command may stop here, so the next is to pass all that has arrived in the directories that this one was given.
	listed := 0
	for v := r.visit; v != nil && v.by == own; v = v.above {
		listed++
	}
	for _, p := range r.line[1:] {
		for _, step := range r.steps[:min(len(r.steps), listed+1)] {
			w.note(w.walkerOf(p), step, fact{Version: version, Learnt: now})
		}
	}
}

// refusedDirectory notes that a directory was not empty. If the process has just emptied it, something has come behind it.
func (w *walks) refusedDirectory(r *removal) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range w.byID[r.steps[0]] {
		if v.by.Process.ID == r.line[0].ID && v.Reached != 0 && v.isEmptied() && !w.clock.Paused(v.Used, sinceBoot()) {
			w.refuse(v.by, v, api.Join(r.dir.GetPath(), r.name), v.Reached)
		}
	}
}

// refuse lets a refusal stand for a process in a directory, to which v is its visit, and in all that it is deleting.
func (w *walks) refuse(own *walker, v *visit, dir string, since uint64) {
	top := dir
	for ; v.above != nil && (v.Depth > 1 || w.clock.IsSwept(&v.above.Listing, v.Begun)); v = v.above {
		for range v.Skipped + 1 {
			top = path.Dir(top)
		}
	}
	for _, at := range []string{dir, top} {
		covers := func(r *refusal) bool { return r.Since <= since }
		if slices.ContainsFunc(w.standing(own, at), covers) {
			continue // To try again does not prolong it.
		}
		w.refused = sinceBoot()
		own.Refusals = append(own.Refusals, refusal{Top: at, Since: since, Last: w.refused})
	}
	own.Refusals = own.Refusals[max(0, len(own.Refusals)-maxRefusals):]
}

// mayGuard reports whether a move in some version could have anybody refused the removal of a path in a directory.
// If not, nobody needs to know of it.
func (w *walks) mayGuard(dir entryID, at string, moved uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := sinceBoot()
	guards := func(v *visit) bool { return (v.WalkSince < moved || v.ResumesBefore(moved)) && !v.hasLapsed(now) }
	if slices.ContainsFunc(w.byID[dir], guards) || w.refused != 0 && !w.clock.Paused(w.refused, now) {
		return true
	}
	for len(at) > 1 {
		at = path.Dir(at)
		if slices.ContainsFunc(w.byPath[at], guards) {
			return true
		}
	}
	return false
}

// learn notes that the process of a thread, and its ancestors, know where an entry was in a version.
func (w *walks) learn(thread uint32, id entryID, version uint64) {
	p := processOf(thread)
	if w.knows(p, id, version) {
		return
	}
	line := p.lineage()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, each := range line {
		knower := w.walkerOf(each)
		if f := knower.Facts[id]; f.Refused || f.Version < version {
			w.note(knower, id, fact{Version: version, Learnt: sinceBoot()})
		}
	}
}

func (w *walks) knows(p process, id entryID, version uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	own := w.walkers[p.ID]
	return own != nil && own.Facts[id].Version >= version && !own.Facts[id].Refused
}
