//go:build linux

package mount

// A recursive delete reaches a mount as listings and single removals. It must not take what is moved in meanwhile,
// though a later listing shows that. So the mount remembers at which version each walk began, and sends that with every
// removal as an api.Look. The committer decides. The hard part is to leave alone the programs that mean to remove an
// arrival: see journal/arrivals.md.
//
//   - A removal goes by its process's last listing of the directory. Without one it goes by that of a parent, as in
//     "rm *", or of an earlier command, as in "find | xargs rm". Without either it is by name, and has no guard.
//   - A listing goes on with the walk that listed the directory above, if that is still open, or is being emptied.
//     Only the removal of what a listing showed empties it.
//   - To list a directory again is to begin again, as the consumer of a queue does. A walk empties each directory once.
//   - A process knows of an arrival if it, or a child, has moved or opened that.
//   - A refusal lets a new attempt through: another command, or another listing. To repeat the call, as rsync does, is none.

import (
	"cmp"
	"hash/crc32"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// visitLife is how long a closed listing counts after its last use.
	visitLife = time.Hour
	// batchRemovals is how many removals from an unfinished listing make the next one its continuation.
	// Go's RemoveAll lists a large directory again after each batch.
	batchRemovals = 100
)

// walks is what the processes on a mount have listed.
type walks struct {
	mu      sync.Mutex
	walkers map[processID]*walker
	visits  map[*visit]bool
	byID    map[entryID][]*visit
	byPath  map[string][]*visit
	notes   int // The maps Known and Told have no more entries than this.
}

// walker is a process that takes part in a walk.
type walker struct {
	Process process
	First   uint64             // This is the version of its first listing or removal, or 0.
	Known   map[entryID]uint64 // It has moved or opened each of these entries in that version.
	Barred  time.Duration      // Its refusals stand until this time, by sinceBoot.
}

// visit is one listing of a directory by one process.
type visit struct {
	visitState
	by    *walker
	above *visit // This showed the directory. It may be nil.
}

// visitState is the part of a visit that a take-over copies.
type visitState struct {
	Dir     entryID
	Path    string
	Version uint64   // The listing is of this version.
	Since   uint64   // Its walk began at this one.
	Depth   uint32   // This is as in api.Look, for an entry of the directory.
	Handle  uint64   // It is 0 once the listing has been closed.
	Whole   bool     // The listing has been read to its end.
	Removed []uint32 // These are the hashes of the first names that were removed, up to batchRemovals.

	Begun, Used time.Duration // These are by sinceBoot.

	// Removals beneath the directory have followed one another from this version until that time.
	EmptiedSince uint64
	EmptiedUntil time.Duration
	FirstCommand processID // This is the first process but the lister to have removed one of its names.

	Told map[string]uint64 // A removal at or beneath each of these names was refused in that version.
}

func (v *visit) hasLapsed(now time.Duration) bool { return v.Handle == 0 && now-v.Used > visitLife }

func (v *visit) isBeingEmptied(now time.Duration) bool {
	return v.EmptiedUntil != 0 && now-v.EmptiedUntil <= api.RecentArrival
}

// origin returns the visit with which v's walk began.
func (v *visit) origin() *visit {
	for v.above != nil && v.Since < v.Version {
		v = v.above
	}
	return v
}

// lastUse returns when v was last used, or the glob that it is a part of.
func (v *visit) lastUse() time.Duration {
	used := v.Used
	for above := v.above; above != nil && above.by == v.by; above = above.above {
		used = max(used, above.EmptiedUntil)
	}
	return used
}

// missed reports whether an entry has come to its name in a directory since the listing.
func (v *visit) missed(dir entryID, entry sight) bool {
	return dir != v.Dir || entry.GetAttached() > v.Version
}

// depthIn returns the Depth for a directory that is at v's path now, or that v was of.
func (v *visit) depthIn(dir entryID) uint32 {
	if dir != v.Dir {
		return uint32(strings.Count(v.Path, "/") + 1) // It, or any directory above it, has been swapped.
	}
	return v.Depth
}

// of returns the visits to a directory, and to whatever was at its path.
func (w *walks) of(dir entryID, at string) []*visit {
	moved := slices.DeleteFunc(slices.Clone(w.byID[dir]), func(v *visit) bool { return v.Path == at })
	return append(moved, w.byPath[at]...)
}

// find returns the visit by which the first process of a lineage goes in a directory, or nil.
func (w *walks) find(line []process, dir entryID, at string) (best *visit) {
	now := sinceBoot()
	rank := func(v *visit) (rank int) {
		if v.by.Process.ID == line[0].ID {
			rank += 2
		}
		if v.Path == at {
			rank++
		}
		return rank
	}
	for _, v := range w.of(dir, at) {
		if v.hasLapsed(now) || len(v.family(line)) == 0 {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(rank(v), rank(best)), cmp.Compare(v.Version, best.Version)) >= 0 {
			best = v
		}
	}
	return best
}

// family returns a lineage up to the process that has made v, or has started the command that did.
// It is empty if the first of the lineage cannot have got names from v.
func (v *visit) family(line []process) []process {
	lister := v.by.Process
	if lister.ID == line[0].ID {
		return line[:1]
	}
	for i, p := range line {
		related := p.Parent == lister.ID.Number && p.Parent != 0 || lister.precedes(p)
		if related && p.ID.Started-v.lastUse() <= api.RecentArrival {
			return line[:min(i+2, len(line))]
		}
	}
	return nil
}

// lineageIn returns p's lineage, or p alone if no other process could have listed a directory for it.
func (w *walks) lineageIn(p process, dir entryID, at string) []process {
	w.mu.Lock()
	alone := len(w.of(dir, at)) == 0
	if own := w.find([]process{p}, dir, at); own != nil && own.by.Process.ID == p.ID {
		alone = own.origin().by == own.by
	}
	w.mu.Unlock()
	if alone {
		return []process{p}
	}
	return p.lineage()
}

// isNew reports whether a process has yet to list or remove anything.
func (w *walks) isNew(p process) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.walkerOf(p).First == 0
}

// descent is how a process has come to a directory that it is about to list.
type descent struct {
	from  *visit
	since uint64 // It is 0 if the listing begins a walk.
	depth uint32
}

// descend finds the visit to the parent of a directory.
func (w *walks) descend(p process, parent entryID, dir sight) descent {
	if parent == "" {
		return descent{}
	}
	line := w.lineageIn(p, parent, path.Dir(dir.path))
	w.mu.Lock()
	defer w.mu.Unlock()
	from := w.find(line, parent, path.Dir(dir.path))
	isLister := func(p process) bool { return p.ID.Number == from.by.Process.ID.Number }
	if from == nil || !slices.ContainsFunc(line, isLister) && !isPartOfOneDelete(line) {
		return descent{} // An earlier command, such as ls, begins no walk for later ones.
	}
	d := descent{from: from, depth: from.depthIn(parent) + 1}
	if from.by.Process.ID == p.ID && (from.Handle != 0 || p.isOneDelete()) {
		d.since = from.Since
		return d
	}
	emptied := func(v *visit) bool { return v.above == from && v.Whole && v.EmptiedSince != 0 }
	if slices.ContainsFunc(w.of(dir.id(), dir.path), emptied) {
		return descent{} // That walk has been here already.
	}
	now, name := sinceBoot(), path.Base(dir.path)
	for v := from; v != nil; v = v.above {
		if v.isBeingEmptied(now) {
			d.since = max(v.EmptiedSince, v.Told[name])
		}
		name = path.Base(v.Path)
	}
	if d.depth == 2 && dir.GetAttached() <= d.since {
		d.depth = 1 // This may be a job's own directory, which may be moved while the job runs.
	}
	return d
}

// begin notes a listing, in place of the last that the process made of that directory.
func (w *walks) begin(p process, handle uint64, dir sight, d descent) *visit {
	w.mu.Lock()
	defer w.mu.Unlock()
	v := &visit{by: w.walkerOf(p), above: d.from, visitState: visitState{
		Dir: dir.id(), Path: dir.path, Version: dir.version, Since: dir.version, Depth: 1, Handle: handle, Begun: sinceBoot(),
	}}
	v.by.First = cmp.Or(v.by.First, dir.version)
	var last *visit
	for _, other := range w.of(v.Dir, v.Path) {
		if other.by == v.by {
			w.drop(other)
			last = other
		}
	}
	switch {
	case last != nil && last.Whole && d.from != nil && d.from.Begun < last.Begun && !p.isOneDelete():
		v.above = nil
	case last != nil && !last.Whole && len(last.Removed) == batchRemovals && last.isBeingEmptied(v.Begun):
		v.Since, v.Depth = last.Since, last.Depth
	case d.since != 0:
		v.Since, v.Depth = min(d.since, v.Since), d.depth
	}
	if p.isOneDelete() {
		v.Since = min(v.Since, v.by.First)
	}
	v.touch()
	w.add(v)
	return v
}

func (v *visit) touch() {
	for now := sinceBoot(); v != nil; v = v.above {
		v.Used = now
	}
}

// update changes a visit, which may be nil.
func (w *walks) update(v *visit, change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if v != nil {
		change()
		v.touch()
	}
}

// removal is one that a process is about to make.
type removal struct {
	by    process
	name  string
	visit *visit    // It may be nil.
	look  *api.Look // It is nil if the removal is by name.

	unlisted bool // The entry is newer than the visit.
}

// prepare finds what a removal goes by. The steps are the ids of the entry and the directories above it, from the entry up.
func (w *walks) prepare(p process, dir *api.Ref, name string, steps []entryID) removal {
	id := entryID(dir.GetId())
	line := w.lineageIn(p, id, dir.GetPath())
	w.mu.Lock()
	defer w.mu.Unlock()
	r := removal{by: p, name: name, visit: w.find(line, id, dir.GetPath())}
	own := cmp.Or(w.walkers[p.ID], &walker{})
	switch {
	case r.visit != nil && !slices.Contains(r.visit.Removed, crc32.ChecksumIEEE([]byte(name))): // Else it is a new file.
		r.look = &api.Look{Version: r.visit.Since, Depth: r.visit.depthIn(id)}
		if sinceBoot() > own.Barred {
			r.look.Version = max(r.look.Version, r.visit.Told[name])
		}
		// A command that takes a walk over from its shell also knows what that knows.
		line = line[:max(len(r.visit.family(line)), len(r.visit.origin().family(line)))]
	case p.isOneDelete() && own.First != 0:
		r.look = &api.Look{Version: own.First, Depth: 1}
	default:
		return r
	}
	for _, each := range line {
		knower := cmp.Or(w.walkers[each.ID], own)
		for _, step := range steps[:min(len(steps), int(r.look.Depth))] {
			// What a shell's other commands do once this one has begun is a race.
			if known := knower.Known[step]; knower == own || own.First == 0 || known <= own.First {
				r.look.Version = max(r.look.Version, known)
			}
		}
	}
	return r
}

// removed notes that a removal was made in a version, or refused there for an arrival.
func (w *walks) removed(r removal, version uint64, refused bool) {
	if r.visit == nil && !r.by.isOneDelete() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	own := w.walkerOf(r.by)
	own.First = cmp.Or(own.First, version)
	if r.visit == nil {
		return
	}
	if !refused && len(r.visit.Removed) < batchRemovals {
		r.visit.Removed = append(r.visit.Removed, crc32.ChecksumIEEE([]byte(r.name)))
	}
	r.visit.touch()
	if refused && r.visit.Told[r.name] == 0 {
		own.Barred = sinceBoot() + api.RecentArrival
	}
	for v, name := r.visit, r.name; refused && v != nil; v, name = v.above, path.Base(v.Path) {
		note(w, &v.Told, name, version)
	}
	if refused || !r.unlisted {
		r.visit.noteEmptied(r.by.ID, version)
	}
}

// noteEmptied notes that a process has removed a name that v showed.
func (v *visit) noteEmptied(by processID, version uint64) {
	if by != v.by.Process.ID {
		v.FirstCommand = cmp.Or(v.FirstCommand, by)
	}
	now := sinceBoot()
	for each := v; each != nil; each = each.above {
		if !each.isBeingEmptied(now) {
			each.EmptiedSince = version
		}
		// One command, such as "rm *.log", is not yet a loop that will come to the subdirectories.
		if each != v || by == v.by.Process.ID || by != v.FirstCommand {
			each.EmptiedUntil = now
		}
	}
}

// mayGuard reports whether some listing of a directory would have the removal of an entry refused.
func (w *walks) mayGuard(dir entryID, s sight) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	guards := func(v *visit) bool {
		return v.Dir != dir || v.Depth > 1 && v.Since < v.Version || s.GetMovedS() != 0 && s.GetAttached() > v.Since
	}
	return slices.ContainsFunc(w.byID[dir], guards) || slices.ContainsFunc(w.byPath[path.Dir(s.path)], guards)
}

// leadsTo reports whether a directory above a path has been listed.
func (w *walks) leadsTo(at string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(at) > 1 {
		at = path.Dir(at)
		if len(w.byPath[at]) > 0 {
			return true
		}
	}
	return false
}

// learn notes that the process of a thread, and its parents, know where an entry was in a version.
func (w *walks) learn(thread uint32, id entryID, version uint64) {
	line := processOf(thread).lineage()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range line {
		if p.Session == line[0].Session {
			note(w, &w.walkerOf(p).Known, id, version)
		}
	}
}
