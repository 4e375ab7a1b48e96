//go:build linux

package mount

// What a mount remembers of walks is bounded, and passes to the process that takes the mount over.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxVisits bounds the listings that are remembered, and the processes that have none.
	maxVisits = 1 << 14
	// maxNotes bounds the entries of all the maps Facts together.
	maxNotes = 1 << 16
	// maxRefusals bounds those that stand for one process.
	maxRefusals = 64
)

func newWalks() *walks {
	return &walks{
		walkers: map[processID]*walker{}, visits: map[*visit]bool{},
		byID: map[entryID][]*visit{}, byPath: map[string][]*visit{},
	}
}

// walkerOf returns the record of a process, which it makes if need be.
func (w *walks) walkerOf(p process) *walker {
	if found := w.walkers[p.ID]; found != nil {
		return found
	}
	if len(w.walkers) >= 2*maxVisits {
		w.shedWalkers()
	}
	w.walkers[p.ID] = &walker{Process: p}
	return w.walkers[p.ID]
}

// shedWalkers forgets the processes that have no visit and have ended, and others too if half of the room is still taken.
func (w *walks) shedWalkers() {
	listers := map[*walker]bool{}
	for v := range w.visits {
		listers[v.by] = true
	}
	room := maxVisits / 2
	for id, each := range w.walkers {
		switch {
		case listers[each]:
		case room == 0 || each.Process.hasEnded():
			delete(w.walkers, id)
		default:
			room--
		}
	}
}

func (w *walks) add(v *visit) {
	if len(w.visits) >= maxVisits {
		w.shedVisits()
	}
	w.visits[v] = true
	w.byID[v.Dir] = append(w.byID[v.Dir], v)
	w.byPath[v.Path] = append(w.byPath[v.Path], v)
}

func (w *walks) drop(v *visit) {
	delete(w.visits, v)
	without(w.byID, v.Dir, v)
	without(w.byPath, v.Path, v)
}

// shedVisits forgets a quarter of the visits: first those that can serve nobody, and then the oldest of the processes
// that have the most. So a walk of the whole tree does not take its guard from a delete that has been stopped.
func (w *walks) shedVisits() {
	all := slices.SortedFunc(maps.Keys(w.visits), func(a, b *visit) int { return cmp.Compare(b.Used, a.Used) })
	now, counts, rank := sinceBoot(), map[*walker]int{}, map[*visit]int{}
	for _, v := range all {
		counts[v.by]++
		rank[v] = counts[v.by]
		if v.hasLapsed(now) || now-v.Used > api.RecentArrival && v.by.Process.hasEnded() {
			rank[v] = len(all)
		}
	}
	slices.SortStableFunc(all, func(a, b *visit) int { return cmp.Compare(rank[a], rank[b]) })
	for _, v := range all[len(all)*3/4:] {
		w.drop(v)
		v.above = nil
	}
}

// note records what a process knows of an entry.
func (w *walks) note(knower *walker, id entryID, f fact) {
	if w.notes >= maxNotes {
		w.shedNotes()
	}
	if knower.Facts == nil {
		knower.Facts = map[entryID]fact{}
	}
	knower.Facts[id] = f
	w.notes++
}

// shedNotes keeps the newest notes, in half of the room.
func (w *walks) shedNotes() {
	var times []time.Duration
	for _, each := range w.walkers {
		for _, f := range each.Facts {
			times = append(times, f.Learnt)
		}
	}
	w.notes = min(len(times), maxNotes/2)
	if w.notes == len(times) {
		return
	}
	slices.Sort(times)
	floor := times[len(times)-w.notes]
	for _, each := range w.walkers {
		kept := map[entryID]fact{} // A map never gives memory back.
		for id, f := range each.Facts {
			if f.Learnt > floor {
				kept[id] = f
			}
		}
		each.Facts = kept
	}
}

// walksRecord is the part of a snapshot that has the walks.
type walksRecord struct {
	Walkers []walker
	Visits  []visitRecord
	Notes   int
	Refused time.Duration
}

type visitRecord struct {
	State visitState
	By    process
	Above int // This counts from 1 in Visits.
}

func (w *walks) record() walksRecord {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := walksRecord{Notes: w.notes, Refused: w.refused}
	for _, each := range w.walkers {
		r.Walkers = append(r.Walkers, *each)
	}
	all, numbers := slices.Collect(maps.Keys(w.visits)), map[*visit]int{}
	for i, v := range all {
		numbers[v] = i + 1
	}
	for _, v := range all {
		r.Visits = append(r.Visits, visitRecord{v.visitState, v.by.Process, numbers[v.above]})
	}
	return r
}

// restoreWalks comes after the listings have been restored.
func (f *fileSystem) restoreWalks(r walksRecord) {
	w := f.walks
	w.mu.Lock()
	defer w.mu.Unlock()
	w.notes = r.Notes
	w.refused = r.Refused
	for _, each := range r.Walkers {
		w.walkers[each.Process.ID] = &each
	}
	all := []*visit{nil}
	for _, each := range r.Visits {
		all = append(all, &visit{visitState: each.State, by: w.walkerOf(each.By)})
	}
	for i, v := range all[1:] {
		v.above = all[r.Visits[i].Above]
		w.add(v)
		if l, open := f.listings.Load(v.Handle); open {
			l.(*listing).visit = v
		}
	}
}
