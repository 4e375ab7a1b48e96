package sweep

// A sweep is a run of removals. It takes nothing that has come from another directory since it began, and nothing in
// a directory that has been renamed to another's place since. Each removal is a part of several:
//
//   - One is of all that its thread removes.
//   - Each of its jobs has one for each directory above the entry that the job has listed. So a shell's loop is one delete.
//     A command that has a job of its own, as under sudo or setsid, also belongs to the job that has started it.
//
// A sweep begins with its first removal, or with the listing that a walk or a copy began with. It ends with a pause of
// a minute, once it is done with what it had listed. Nothing else ends it: no listing, no rename, and no lack of room.
//
// It reaches into a directory that its own job has made since only once the job works through a listing that shows that.
// It may take the next arrival in a queue, which is a directory into which all that it has taken had been moved.
// And a new command that goes over its job's work again, as a repeated rsync does, is a new delete.

import (
	"hash/crc32"
	"slices"
	"strings"
	"time"
)

// droppedSlots is how many records of dropped rows there are, for all jobs to share.
const droppedSlots = 256

// sweep is a run of removals. Its zero value is none.
type sweep struct {
	Since       uint64        // It had not begun in this version.
	Until       uint64        // This version has its last removal.
	First, Last time.Duration // It made its first and its last removal then.
	Queue       string        // This is the id of its queue, if it has one.
}

func (s *state) lasts(w sweep) bool { return w.Since != 0 && !s.pausedSince(w.Last) }

// join returns the sweep that takes in two, either of which may be none.
func (w sweep) join(other sweep) sweep {
	switch {
	case w.Since == 0:
		return other
	case other.Since == 0:
		return w
	case w.Queue != other.Queue:
		w.Queue = ""
	}
	return sweep{min(w.Since, other.Since), max(w.Until, other.Until), min(w.First, other.First), max(w.Last, other.Last), w.Queue}
}

// sweepKey names the sweep of a thread or a job beneath a directory. That has its id on a mount, and otherwise its path.
// It is empty for the whole tree.
type sweepKey struct {
	Caller
	Dir string
}

// dropped stands in for the rows that some jobs have lost for lack of room. It errs towards refusing.
type dropped struct {
	Sweep  sweep         // Each sweep of theirs that is not known goes on with this one.
	Listed time.Duration // They last lost a listing then, unless this is 0. So they may have listed any directory.
}

func (s *state) droppedOf(who Job) *dropped {
	return &s.dropped[crc32.ChecksumIEEE([]byte(who.User+"/"+who.Session))%droppedSlots]
}

func (s *state) makeRoomForListing() {
	for _, gone := range s.listings.makeRoom(s.Now, func(l *listing) bool { return l.Open }) {
		s.droppedOf(gone.Key.Job).Listed = max(s.Now, 1)
	}
}

func (s *state) putSweep(key sweepKey, w sweep) {
	for _, gone := range s.sweeps.makeRoom(s.Now, func(w *sweep) bool { return s.lasts(*w) }) {
		if d := s.droppedOf(gone.Key.Job); s.lasts(gone.Value) {
			d.Sweep = s.ifLasting(d.Sweep).join(gone.Value)
			d.Sweep.Queue = ""
		}
	}
	s.sweeps.put(key, w, len(key.Dir), s.Now)
}

func (s *state) ifLasting(w sweep) sweep {
	if s.lasts(w) {
		return w
	}
	return sweep{}
}

// part says that a removal is a part of a sweep, which may be its first.
type part struct {
	sweep
	key    sweepKey
	levels int    // The sweep guards so many steps, from the target upwards.
	from   uint64 // The target is in a directory that the job has made since the sweep began, which took that in after this version.
	beyond bool   // It has not taken that in.
}

// findParts runs under the memory's mutex, and puts the thread's own first. A listing has shown the target in a version, unless that is 0.
func (r *Removal) findParts(own *remover, listedIn uint64) {
	m := r.memory
	all := r.addPart(sweepKey{Caller: r.Caller}, len(r.Steps), listedIn, true)
	all.sweep = all.join(r.sharedSweep())
	var made []int
	for level := 1; level < len(r.Steps); level++ {
		if m.hasMade(r.Job, own, r.Steps[level]) {
			made = append(made, level)
			r.addPart(sweepKey{r.Caller, r.Steps[level].ID}, level, listedIn, true)
		}
		for _, job := range r.jobs {
			lost := m.droppedOf(job).Listed
			dir, levels := r.Steps[level].ID, level
			if !r.ByID {
				dir, levels = pathAbove(r.Path, level), len(r.Steps)
			}
			r.addPart(sweepKey{Caller{job, anyThread}, dir}, levels, ifAbove(level-1, listedIn), lost != 0 && m.Now-lost < Life)
		}
	}
	for _, v := range r.views {
		levels := int(v.depth)
		if levels == 0 { // The listing is of whichever directory was at the path.
			levels = len(r.Steps)
		}
		p := r.addPart(sweepKey{Caller{v.key.Job, anyThread}, r.dirOf(v)}, levels, ifAbove(v.level, listedIn), true)
		p.sweep = p.join(r.begunBy(v))
	}
	for i := range r.parts {
		p := &r.parts[i]
		for _, level := range made {
			if level < p.levels && r.Steps[level].Attached > p.Since {
				since := r.workedSince(level)
				p.from, p.beyond = max(p.from, since), p.beyond || since == 0
			}
		}
	}
}

// workedSince returns the version after which the remover began to work through a listing that shows the step at a level, or 0.
func (r *Removal) workedSince(level int) (since uint64) {
	for _, v := range r.views {
		if !v.hasNamed(level) {
			continue
		}
		since = earliest(since, v.Since)
		if v.Again > r.Steps[level].Attached {
			since = earliest(since, v.Again-1)
		}
	}
	return since
}

// ifAbove returns the version of a listing for the sweeps above its directory. That directory's own ends with any pause,
// or a shell that has listed its working directory would be one delete for the rest of the day.
func ifAbove(level int, listedIn uint64) uint64 {
	if level == 0 {
		return 0
	}
	return listedIn
}

// addPart makes the removal a part of a sweep that goes on, or else of a new one if it may begin that. It returns the part, if any.
func (r *Removal) addPart(key sweepKey, levels int, listedIn uint64, mayBegin bool) *part {
	if i := slices.IndexFunc(r.parts, func(p part) bool { return p.key == key }); i >= 0 {
		return &r.parts[i]
	}
	m := r.memory
	p := part{key: key, levels: levels}
	switch w := m.sweeps.get(key, m.Now); {
	case w == nil:
		p.sweep = m.ifLasting(m.droppedOf(key.Job).Sweep)
	case m.lasts(*w) || listedIn != 0 && listedIn < w.Until:
		p.sweep = *w
	}
	if p.Since == 0 && !mayBegin {
		return nil
	}
	r.parts = append(r.parts, p)
	return &r.parts[len(r.parts)-1]
}

// begunBy returns the sweep of v's directory that a walk or a copy has begun, if any.
func (r *Removal) begunBy(v view) sweep {
	m := r.memory
	since := m.copyBefore(v.key, &v.listing).Since
	if r.isWalking(v) {
		since = earliest(since, v.Version)
	}
	return sweep{Since: since, First: m.Now}
}

// arrival returns the level of the nearest step that has come from another directory, and the id of the one that it is in.
func (r *Removal) arrival() (level int, into string) {
	level = slices.IndexFunc(r.Steps, func(s Step) bool { return s.Entered })
	if level < 0 || level+1 == len(r.Steps) {
		return 0, ""
	}
	return level, r.Steps[level+1].ID
}

// queue returns the id of the directory from which the target would be taken as from a queue, if any, and whether a listing
// of that has shown it. A consumer finds its jobs by listing them all, and makes no second pass after a refusal.
func (r *Removal) queue() (id string, listed bool) {
	level, into := r.arrival()
	for _, v := range r.views {
		if slices.ContainsFunc(r.standing, func(s refusal) bool { return strings.HasPrefix(s.Prefix, v.Prefix) }) {
			return "", false
		}
		if !v.hasNamed(level) || len(v.Prefix) >= len(pathAbove(v.path, level)) {
			continue
		}
		if v.Batched || v.After != "" {
			return "", false
		}
		listed = true
	}
	if r.ByID && !listed { // Through S3, another endpoint may have the listing.
		return "", false
	}
	return into, listed
}

// guardSweep refuses what has come since a sweep began.
func (r *Removal) guardSweep(p part) error {
	if p.Since == 0 || p.beyond {
		return nil
	}
	p.Since = max(p.Since, p.from)
	if lastMove(r.Steps) > p.Since {
		p.Since = max(p.Since, r.begunAnew(p))
	}
	if queue, listed := r.queue(); listed && queue != "" && queue == p.Queue {
		level, _ := r.arrival()
		p.levels = min(p.levels, level)
	}
	for level, step := range r.Steps[:p.levels] {
		if level == 0 || step.Moved || !r.ByID {
			r.guardEntry(level, p.Since)
		}
		if level == 0 || !step.Moved || step.Attached <= max(p.Since, r.known.safely) {
			continue
		}
		swapped, err := r.had(p.Since, pathAbove(r.Path, level))
		if err != nil {
			return err
		}
		if swapped || slices.ContainsFunc(r.views, func(v view) bool { return v.level == level && v.replaced }) {
			r.guardMoves(p.Since, uint32(level+1))
		}
	}
	return nil
}

// begunAnew returns the version in which the remover's process has begun its job's sweep anew, or 0. For that it must
// itself have listed the sweep's directory before it removed anything, and be where the sweep has been at work before.
func (r *Removal) begunAnew(p part) uint64 {
	level, _ := r.arrival()
	again := func(v view) bool {
		return v.key.Caller == p.key.Caller && v.hasNamed(level) && v.Again > p.Since && !v.Batched
	}
	if p.key.Job != r.Job || p.key.Thread != anyThread || !slices.ContainsFunc(r.views, again) {
		return 0
	}
	for _, v := range r.views {
		if v.key.Caller == p.key.Caller && r.dirOf(v) == p.key.Dir && v.Begun <= r.first && r.isOwnThread(v.By) {
			return v.Version
		}
	}
	return 0
}

// isOwnThread reports whether a thread is of the remover's process.
func (r *Removal) isOwnThread(thread int64) bool {
	for process := range r.memory.lineage(Caller{r.Job, thread}) {
		return process == r.line[0]
	}
	return false
}

// dirOf returns what stands for v's directory in the key of a sweep.
func (r *Removal) dirOf(v view) string {
	if r.ByID {
		return v.Dir
	}
	return pathAbove(r.Path, v.level+1)
}

// goOn notes in each of its sweeps that a removal has been made in a version. It runs under the memory's mutex.
func (r *Removal) goOn(version uint64) {
	m := r.memory
	queue, _ := r.queue()
	made := sweep{version - 1, version, m.Now, m.Now, queue} // A move in the same version may have come after the removal.
	for _, p := range r.parts {
		next := p.join(made)
		if w := m.sweeps.get(p.key, m.Now); w != nil {
			*w = next.join(m.ifLasting(*w)) // Removals that run side by side may end in any order.
			continue
		}
		m.putSweep(p.key, next)
	}
}
