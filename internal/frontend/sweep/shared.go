package sweep

// The requests of one S3 client may go to any endpoint. So the sweep of each thread is also kept by the committer, with its
// refusals, and with the arrivals that it has read meanwhile. This file says what an endpoint tells and takes from that record.
//
// A note that begins or changes the sweep goes in one write with its removal, so no endpoint can see one without the other.

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

// told is what has last passed between an endpoint and the committer about a caller. Times of 0 are never.
type told struct {
	Took   time.Duration // A note of a removal was sent then, and has been committed.
	Since  uint64        // That note said this,
	Queue  string        // and this.
	Copied time.Duration // A note of a copy was sent then.
	Asked  time.Duration // The committer had nothing then that a read would lift,
	Quiet  uint64        // for the moves up to this version.
}

// Slot returns the number of a caller's sweep among those of its token.
func (c Caller) Slot() uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, c.User, "/", c.Session, "/", c.Thread)) % api.SweepSlots
}

// HasMoved reports whether a move has put one of some steps where it is. Only then can the committer's record matter to them.
func HasMoved(steps []Step) bool { return lastMove(steps) != 0 }

func (s *state) toldOf(who Caller) *told {
	if t := s.told.get(who, s.Now); t != nil {
		return t
	}
	return s.told.put(who, told{}, 0, s.Now)
}

func (s *state) isFresh(at time.Duration) bool { return at != 0 && s.Now-at < api.SweepNoteEvery }

// learnShared adds what the caller has read through other endpoints.
func (r *Removal) learnShared() {
	for _, read := range r.Shared.GetSweep().GetRead() {
		if string(read.GetId()) == r.Steps[0].ID {
			r.known.safely = max(r.known.safely, read.GetVersion())
			r.known.anyhow = max(r.known.anyhow, read.GetVersion())
		}
	}
	for _, standing := range r.Shared.GetSweep().GetRefusals() {
		r.standing = append(r.standing, refusal{"/", standing.GetAfter(), standing.GetUntil()})
	}
}

// sharedSweep returns the committer's record of the thread's sweep, if any.
func (r *Removal) sharedSweep() sweep {
	w := r.Shared.GetSweep()
	first := r.memory.Now - time.Duration(r.Shared.GetAgeMs())*time.Millisecond
	return sweep{Since: w.GetSince(), First: first, Queue: string(w.GetQueue())}
}

// Note returns what an endpoint must commit together with the removal, or nil.
func (r *Removal) Note() *api.NoteSweep {
	m := r.memory
	m.lock()
	defer m.mu.Unlock()
	queue, _ := r.queue()
	next := r.parts[0].join(sweep{Since: r.lastSeen(), Queue: queue})
	since := r.parts[0].Since
	for _, v := range r.views {
		if copied := m.copyBefore(v.key, &v.listing); copied.Since != 0 {
			since, next.Queue = earliest(since, copied.Since), ""
		}
	}
	last := m.toldOf(r.Caller)
	if m.isFresh(last.Took) && last.Queue == next.Queue && since >= last.Since {
		return nil
	}
	r.noted = told{Took: max(m.Now, 1), Since: since, Queue: next.Queue}
	taking := &api.Taking{Since: since, Queue: []byte(next.Queue), Attached: r.Steps[0].Attached}
	return &api.NoteSweep{Slot: r.Slot(), Taking: taking}
}

// noteCommitted runs under the memory's mutex, once the removal has been made in a version.
func (r *Removal) noteCommitted(version uint64) {
	if r.noted.Took == 0 {
		return
	}
	last := r.memory.toldOf(r.Caller)
	last.Took, last.Since, last.Queue = r.noted.Took, earliest(r.noted.Since, version-1), r.noted.Queue
}

// NoteOfRefusal returns what an endpoint must commit before it tells of a refusal, or nil. It had seen the target in a version,
// and was refused in another.
func (r *Removal) NoteOfRefusal(seen, version uint64) *api.NoteSweep {
	next := &api.Refusal{After: seen, Until: max(seen, version)} // The move came after it had looked, unless it saw that.
	if moved := lastMove(r.Steps); moved > r.guardedSince() {
		next = &api.Refusal{After: moved - 1, Until: moved}
	}
	if slices.ContainsFunc(r.Shared.GetSweep().GetRefusals(), next.IsWithin) {
		return nil
	}
	return &api.NoteSweep{Slot: r.Slot(), Refusal: next}
}

// NoteOfCopy returns what an endpoint must commit together with a copy of a target, or nil. It has seen that in a version.
// S3 has no move but a copy and a delete, and no endpoint may see enough of the copies to count them. So the first begins the sweep.
func (m *Memory) NoteOfCopy(t Target, seen uint64) *api.NoteSweep {
	m.lock()
	defer m.mu.Unlock()
	last := m.toldOf(t.Caller)
	if m.isFresh(last.Copied) {
		return nil
	}
	last.Copied = max(m.Now, 1)
	r := &Removal{Target: t, memory: m}
	r.findViews()
	for _, v := range r.namingViews() {
		seen = min(seen, v.version)
	}
	queue, _ := r.queue()
	return &api.NoteSweep{Slot: t.Slot(), Taking: &api.Taking{Since: seen, Queue: []byte(queue)}}
}

// NoteOfRead returns what an endpoint should commit now that a caller has read an entry, or nil. The steps lead from that upwards.
// It may call find, for the committer's record.
func (m *Memory) NoteOfRead(who Caller, steps []Step, find func() *api.FoundSweep) *api.NoteSweep {
	moved := lastMove(steps)
	if moved == 0 {
		return nil
	}
	m.lock()
	last := *m.toldOf(who)
	quiet := m.isFresh(last.Asked) && moved <= last.Quiet
	m.mu.Unlock()
	if quiet {
		return nil
	}
	found := find()
	w := found.GetSweep()
	guarded := w.GetSince()
	for _, standing := range w.GetRefusals() {
		guarded = earliest(guarded, standing.GetAfter())
	}
	if guarded != 0 && guarded < moved && !found.GetUnsure() {
		for _, read := range w.GetRead() {
			if string(read.GetId()) == steps[0].ID && read.GetVersion() >= moved {
				return nil
			}
		}
		return &api.NoteSweep{Slot: who.Slot(), Read: &api.ReadArrival{Id: []byte(steps[0].ID), Version: moved}}
	}
	m.lock()
	defer m.mu.Unlock()
	t := m.toldOf(who)
	t.Asked, t.Quiet = max(m.Now, 1), max(moved, found.GetVersion())
	if guarded != 0 {
		t.Quiet = max(moved, guarded)
	}
	return nil
}
