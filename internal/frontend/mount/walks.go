//go:build linux

package mount

// A recursive delete reaches a mount as listings and single removals. It must not take what is moved in meanwhile,
// though a later listing shows that. So the mount remembers what each process has listed, and removals.go sends that
// with every removal as an api.Look. The committer decides. See journal/arrivals.md.
//
//   - A process goes by its own last listing of a directory. Without one it goes by that of a parent, as in "rm *",
//     or of an earlier command, as in "find | xargs rm".
//   - A walk is certainly one delete: it is what one process lists while it has the parent open, or all that one rm, mv or
//     find lists. Any rename since it began counts against it.
//   - Any other listings may be a loop that deletes, or clean-ups that have nothing to do with one another.
//     Package sweep has the rule for those.

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/internal/frontend/sweep"
)

const (
	// visitLife is how long a closed listing counts after its last use.
	visitLife = time.Hour
	// batchRemovals is how many removals from an unfinished listing make the next one its continuation.
	// Go's RemoveAll lists a large directory again after each batch.
	batchRemovals = 100
)

// walks is what the processes on a mount have listed. All its times are by sinceBoot.
type walks struct {
	clock sweep.Clock

	mu      sync.Mutex
	walkers map[processID]*walker
	visits  map[*visit]bool
	byID    map[entryID][]*visit
	byPath  map[string][]*visit
	notes   int           // The maps Facts have no more entries than this.
	refused time.Duration // This is the latest Last of any refusal.
}

// walker is a process that has listed or removed something, or knows of an arrival.
type walker struct {
	Process   process
	Ancestors []process     // It had these when it first listed or removed something.
	Begun     time.Duration // That was at this time, unless it is 0.
	First     uint64        // That was in this version.
	Facts     map[entryID]fact
	Refusals  []refusal
}

// visit is one listing of a directory by one process.
type visit struct {
	visitState
	by    *walker
	above *visit // This showed the directory, or one above it. It may be nil.
}

// visitState is the part of a visit that a take-over copies.
type visitState struct {
	sweep.Listing
	Dir       entryID
	Path      string
	WalkSince uint64    // Its walk began at this version.
	Depth     uint32    // This is as in api.Look, for an entry of the directory.
	Skipped   int       // So many directories, which the job has not listed, lie between it and the visit above.
	Handle    uint64    // It is 0 once the listing has been closed.
	Whole     bool      // The listing has been read to its end.
	Removed   []uint32  // These are the hashes of the first names that were removed, up to batchRemovals.
	Leader    processID // This is the topmost process of the job whose sweep it has resumed.
	Left      int       // So many of the names that it showed have not been removed.
	Emptied   bool      // The process had removed all that an earlier listing showed.
	Reading   reading   // This is for copies.go.
	Used      time.Duration
}

func (v *visit) hasLapsed(now time.Duration) bool { return v.Handle == 0 && now-v.Used > visitLife }

// chain returns v and the visits above it, and the listing of each.
func (v *visit) chain() (visits []*visit, listings sweep.Chain) {
	for ; v != nil; v = v.above {
		visits = append(visits, v)
		listings = append(listings, &v.Listing)
	}
	return visits, listings
}

// lastUse returns when v was last used, or the glob that it is a part of.
func (v *visit) lastUse() time.Duration {
	used := v.Used
	for above := v.above; above != nil && above.by == v.by; above = above.above {
		used = max(used, above.Last)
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
		if v.hasLapsed(now) || len(w.family(v, line)) == 0 {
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
func (w *walks) family(v *visit, line []process) []process {
	lister := v.by.Process
	if lister.ID == line[0].ID {
		return line[:1]
	}
	if lister.isRm() {
		return nil // It passes no names on.
	}
	if v.by.wasChildOf(line[0]) && !w.clock.Paused(v.lastUse(), sinceBoot()) {
		return line[:1]
	}
	for i, p := range line {
		related := p.Parent == lister.ID.Number && p.Parent != 0 || v.by.precedes(p)
		if related && !w.clock.Paused(v.lastUse(), p.ID.Started) {
			return line[:min(i+2, len(line))]
		}
	}
	return nil
}

// jobOf is family, but reaches up to the leader of a sweep that v has resumed.
func (w *walks) jobOf(v *visit, line []process) []process {
	job := w.family(v, line)
	if len(job) == 0 || v.Earlier.Since == 0 {
		return job
	}
	leader := slices.IndexFunc(line, func(p process) bool { return p.ID == v.Leader })
	return line[:max(len(job), leader+1)]
}

// wasChildOf reports whether a walker has ended, and may have given its names to p, as in "$(ls)".
func (k *walker) wasChildOf(p process) bool {
	return slices.ContainsFunc(k.Ancestors, func(a process) bool { return a.ID == p.ID }) && k.Process.hasEnded()
}

// precedes reports whether a walker is an earlier command of the shell that has started p, or was part of one, as in "$(ls | sort)".
func (k *walker) precedes(p process) bool {
	wasCommand := func(a process) bool { return a.precedes(p) && a.hasEnded() }
	return k.Process.precedes(p) || slices.ContainsFunc(k.Ancestors, wasCommand)
}

// lineageOf returns p and its ancestors. It is for a process that is about to list or remove something.
func (w *walks) lineageOf(p process) []process {
	w.mu.Lock()
	if known := w.walkers[p.ID]; known != nil && known.Begun != 0 {
		defer w.mu.Unlock()
		return append([]process{known.Process}, known.Ancestors...)
	}
	w.mu.Unlock()
	line := p.lineage()
	w.mu.Lock()
	defer w.mu.Unlock()
	own := w.walkerOf(p)
	own.Process = p
	own.Ancestors = line[1:]
	own.Begun = sinceBoot()
	return line
}

// isNew reports whether a process has yet to list or remove anything.
func (w *walks) isNew(p process) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.walkerOf(p).First == 0
}

// visitAbove returns the visit to its parent by which a process may have come to a directory, or nil.
func (w *walks) visitAbove(line []process, parent entryID, dir sight) *visit {
	if parent == "" {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	above := w.find(line, parent, path.Dir(dir.path))
	if above == nil || !above.missed(parent, dir) {
		return above
	}
	inUse := above.Reached != 0 || above.Earlier.Since != 0 || above.isWalkOf(line[0])
	if !inUse || above.hasRemoved(path.Base(dir.path)) {
		return nil
	}
	return above
}

// visitFarAbove is visitAbove for a job that has not listed the parent, as in "for d in *; do rm -r $d/tmp; done".
// It is given the directory and those above it.
func (w *walks) visitFarAbove(line []process, dirs []sight) *visit {
	w.mu.Lock()
	defer w.mu.Unlock()
	newest, at := uint64(0), dirs[0].path
	for i, dir := range dirs[1:] {
		newest = max(newest, dirs[i].GetAttached())
		at = path.Dir(at)
		switch above := w.find(line, dir.id(), at); {
		case above == nil:
		case above.Path == at && above.Dir == dir.id() && newest <= above.Version:
			return above
		default:
			return nil
		}
	}
	return nil
}

// isWalkOf reports whether a process that lists a subdirectory goes on with v's walk.
func (v *visit) isWalkOf(p process) bool {
	return v.by.Process.ID == p.ID && (v.Handle != 0 || p.isOneDelete())
}

// begin notes a listing, in place of the last that the process made of that directory.
// The visit above, which may be nil, has shown its name.
func (w *walks) begin(line []process, handle uint64, parent entryID, dir sight, above *visit) *visit {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := line[0]
	v := &visit{by: w.walkerOf(p), above: above, visitState: visitState{
		Listing: sweep.Listing{Version: dir.version, Attached: dir.GetAttached(), Begun: sinceBoot()},
		Dir:     dir.id(), Path: dir.path, WalkSince: dir.version, Depth: 1, Handle: handle,
	}}
	if above != nil && above.Dir != parent {
		v.Skipped = max(0, depthOf(v.Path)-depthOf(above.Path)-1)
	}
	direct := above != nil && v.Skipped == 0
	v.Swapped = direct && above.missed(parent, dir) && (dir.GetMovedS() != 0 || parent != above.Dir)
	v.by.First = cmp.Or(v.by.First, dir.version)
	if former := w.find(line, v.Dir, v.Path); former != nil && former.Dir == v.Dir {
		w.clock.Resume(&v.Listing, &former.Listing)
		job := w.jobOf(former, line)
		v.Leader = job[len(job)-1].ID
	}
	var last *visit
	for _, other := range w.of(v.Dir, v.Path) {
		// What rm lists is itself to go, so that is no queue.
		if v.repeats(other) && !p.isRm() {
			v.Repeats(&other.Listing)
		}
		if other.by == v.by {
			w.drop(other)
			last = other
			v.Emptied = other.isEmptied()
			v.Reading.Copied = other.copiedSince()
		}
	}
	switch {
	case last != nil && last.Whole && last.above == above && !p.isOneDelete(): // To list again begins a new walk.
	case last != nil && !last.Whole && len(last.Removed) == batchRemovals && w.clock.IsSwept(&last.Listing, v.Begun):
		v.WalkSince, v.Depth = last.WalkSince, last.Depth
	case direct && above.isWalkOf(p):
		v.WalkSince, v.Depth = min(above.WalkSince, v.Version), above.depthIn(parent)+1
	}
	if p.isOneDelete() {
		v.WalkSince = min(v.WalkSince, v.by.First)
	}
	_, chain := v.chain()
	w.clock.Listed(chain)
	v.touch()
	w.add(v)
	return v
}

// repeats reports whether v lists a directory again, for the same sweep as another visit.
func (v *visit) repeats(other *visit) bool {
	switch {
	case other.Dir != v.Dir:
		return false
	case v.above == nil || other.above == nil:
		return other.by == v.by && other.above == v.above
	}
	return other.above == v.above || other.above.Dir == v.above.Dir && v.above.Covers(&other.Listing)
}

// end notes that a listing has been read to its end, and had so many names, whose tallies have a sum.
func (v *visit) end(names int, tallies uint64) {
	if v.Whole {
		return
	}
	v.Whole = true
	v.Left += names
	v.countUnread(tallies, false)
	if v.above != nil && v.above.Reading.Thread == v.Reading.Thread {
		v.above.countUnread(-tally(path.Base(v.Path), syscall.S_IFDIR), false)
	}
}

func (v *visit) isEmptied() bool { return v.Whole && v.Left <= 0 || v.Emptied && len(v.Removed) == 0 }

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
