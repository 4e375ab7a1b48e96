package sweep

// A job may remove an arrival that one of its processes has opened or moved. That does not hold if the remover, or the shell
// that runs it, had begun to remove things before, and did not start that process. The two have then raced.
//
// A refusal tells the job too, so that its next command is a new attempt. For the process itself the refusal stands,
// since rsync repeats its call, and rclone its whole delete, and both then report success.
// Of a directory that has arrived, the next command may take what was refused, or all if it lists that directory itself.
// Otherwise "find -exec rm" would be refused only the first file.

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxLine is enough to lead from rm through sh and xargs to a shell.
	maxLine = 4
	// maxKnowers bounds the processes in a fact.
	maxKnowers = 32
	// maxRemovers bounds the processes of a job whose removals are remembered.
	maxRemovers = 64
	// maxRefusals bounds the directories in which refusals stand for a process. Beyond it, one stands everywhere.
	maxRefusals = 64
)

// entryKey names what a job knows of the entry with an id.
type entryKey struct {
	Job
	ID string
}

// fact says that a job knows where an entry was in a version.
type fact struct {
	Version uint64
	Learnt  time.Duration
	By      []Caller // These processes have learnt it, or started one that did. They are left out if none of the job's was removing.
	Refused bool     // The job knows only by having been refused the entry.
	Made    bool     // It is a directory that the job has made in that version.
}

type job struct{ Removers []remover }

// remover is a process that has made removals from First to Last, with no pause of a minute, or has started those that did.
type remover struct {
	Line        []Caller // This is the process, and the nearest that have started it.
	First, Last time.Duration
	Refused     sweep // Its refusals stand for as long as this lasts.
	Refusals    []refusal
}

// refusal says that a process was refused what had come beneath a prefix between two versions.
type refusal struct {
	Prefix       string
	Since, Until uint64
}

// everySession is the job that has the moves of all of a user's.
func (j Job) everySession() Job { return Job{User: j.User} }

// Read notes that a caller has opened or read an entry. The steps lead from that upwards.
func (m *Memory) Read(who Caller, steps []Step) {
	if moved := lastMove(steps); moved != 0 {
		m.learn(who, steps[0].ID, fact{Version: moved})
	}
}

// Moved notes that a caller has moved the entry with an id in a version.
func (m *Memory) Moved(who Caller, id string, version uint64) {
	m.learn(who, id, fact{Version: version})
	m.lock()
	defer m.mu.Unlock()
	m.facts.put(entryKey{who.everySession(), id}, fact{Version: version}, 0, m.Now)
}

// Made notes that a caller has made the directory with an id in a version. That matters only to a sweep that is under way.
func (m *Memory) Made(who Caller, id string, version uint64) {
	m.lock()
	removing := m.isRemoving(who.Job)
	m.mu.Unlock()
	if removing {
		m.learn(who, id, fact{Version: version, Made: true})
	}
}

func (s *state) isRemoving(who Job) bool {
	return slices.ContainsFunc(s.jobOf(who).Removers, func(r remover) bool { return !s.pausedSince(r.Last) })
}

func (m *Memory) learn(who Caller, id string, learnt fact) {
	key := entryKey{who.Job, id}
	m.lock()
	defer m.mu.Unlock()
	learnt.Learnt = m.Now
	if f := m.facts.get(key, m.Now); f != nil && f.Version >= learnt.Version && !f.Refused {
		if f.By == nil || slices.Contains(f.By, who) {
			return
		}
		learnt = *f
	}
	if m.isRemoving(who.Job) {
		m.mu.Unlock()
		learnt.By = append(slices.Collect(m.lineage(who)), learnt.By[:min(len(learnt.By), maxKnowers)]...)
		m.lock()
	}
	m.facts.put(key, learnt, 0, m.Now)
}

// jobOf returns the record of a job, or an empty one.
func (s *state) jobOf(who Job) *job { return cmp.Or(s.jobs.get(who, s.Now), &job{}) }

// find returns the record of a process, or nil.
func (j *job) find(process Caller) *remover {
	if i := slices.IndexFunc(j.Removers, func(r remover) bool { return r.Line[0] == process }); i >= 0 {
		return &j.Removers[i]
	}
	return nil
}

// lineOf returns a caller's process, and the nearest that have started it.
func (m *Memory) lineOf(who Caller) (line []Caller) {
	for process := range m.lineage(who) {
		if known := m.knownLine(who.Job, process); known != nil {
			line = append(line, known...)
			break
		}
		line = append(line, process)
	}
	return line[:min(len(line), maxLine)]
}

// outerJobs returns the other jobs of a line than the caller's.
func outerJobs(who Job, line []Caller) (jobs []Job) {
	for _, process := range line {
		if process.Job != who && !slices.Contains(jobs, process.Job) {
			jobs = append(jobs, process.Job)
		}
	}
	return jobs
}

// knownLine returns the line of a process that is removing, or nil.
func (m *Memory) knownLine(who Job, process Caller) []Caller {
	m.lock()
	defer m.mu.Unlock()
	if r := m.jobOf(who).find(process); r != nil && !m.pausedSince(r.Last) {
		return r.Line
	}
	return nil
}

// removing notes that the first process of a line is making a removal, and returns its record.
func (s *state) removing(who Job, line []Caller) *remover {
	j := s.jobs.get(who, s.Now)
	if j == nil {
		j = s.jobs.put(who, job{}, maxRemovers*rowBytes/4, s.Now)
	}
	if len(j.Removers)+len(line) > maxRemovers {
		slices.SortFunc(j.Removers, func(a, b remover) int { return cmp.Compare(b.Last, a.Last) })
		j.Removers = j.Removers[:maxRemovers/2]
	}
	for i, process := range line {
		if j.find(process) == nil {
			j.Removers = append(j.Removers, remover{Line: line[i:], First: s.Now, Last: s.Now})
		}
		r := j.find(process)
		if s.pausedSince(r.Last) {
			*r = remover{Line: line[i:], First: s.Now}
		}
		r.Last = s.Now
	}
	own := j.find(line[0])
	if !s.lasts(own.Refused) {
		own.Refused, own.Refusals = sweep{}, nil
	}
	return own
}

// refuse lets a refusal stand. To try again does not prolong it.
func (r *remover) refuse(next refusal, now time.Duration) {
	r.Refused.Since = earliest(r.Refused.Since, next.Since)
	if len(r.Refusals) == maxRefusals {
		r.Refusals = []refusal{{"/", r.Refused.Since, next.Until}}
	}
	for i := range r.Refusals {
		if standing := &r.Refusals[i]; standing.Prefix == next.Prefix {
			standing.Since = min(standing.Since, next.Since)
			standing.Until = max(standing.Until, next.Until)
			return
		}
	}
	r.Refusals = append(r.Refusals, next)
	r.Refused.Last = now
}

// knowledge is the last version in which a remover has known where its entry was.
type knowledge struct {
	safely uint64 // It has known so with no race.
	anyhow uint64 // This takes in races, and the moves of its user's other jobs.
}

// knowledgeOf returns what one of a remover's jobs knows. The remover has itself listed so many of the directories above its entry.
func (s *state) knowledgeOf(who Job, own *remover, steps []Step, listed int) (k knowledge) {
	for level, step := range steps {
		if f := s.facts.get(entryKey{who.everySession(), step.ID}, s.Now); f != nil {
			k.anyhow = max(k.anyhow, f.Version)
		}
		f := s.facts.get(entryKey{who, step.ID}, s.Now)
		if f == nil || f.Refused && (len(own.Refusals) > 0 || level > listed) {
			continue
		}
		k.anyhow = max(k.anyhow, f.Version)
		if f.Refused || !s.hasRaced(who, own, f) {
			k.safely = max(k.safely, f.Version)
		}
	}
	return k
}

// hasRaced reports whether a remover, or a process that has started it, was at work when others of its job learnt a fact.
func (s *state) hasRaced(who Job, own *remover, f *fact) bool {
	return slices.ContainsFunc(own.Line, func(process Caller) bool {
		r := s.jobOf(who).find(process)
		return r != nil && r.First < f.Learnt && !slices.Contains(f.By, process)
	})
}

// hasMade reports whether a step is a directory that a remover's job has made there, in no race with it.
func (s *state) hasMade(who Job, own *remover, step Step) bool {
	f := s.facts.get(entryKey{who, step.ID}, s.Now)
	return f != nil && f.Made && f.Version == step.Attached && !s.hasRaced(who, own, f)
}

// lastMove returns the last version in which a move put one of some steps where it is, or 0.
func lastMove(steps []Step) (version uint64) {
	for _, step := range steps {
		if step.Moved {
			version = max(version, step.Attached)
		}
	}
	return version
}

// lastAttached returns the last version that put one of some steps where it is.
func lastAttached(steps []Step) (version uint64) {
	for _, step := range steps {
		version = max(version, step.Attached)
	}
	return version
}

// earliest returns the lesser of two versions, of which 0 is none.
func earliest(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
