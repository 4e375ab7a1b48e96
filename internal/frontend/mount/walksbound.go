//go:build linux

package mount

// What a mount remembers of walks is bounded, and passes to the process that takes the mount over.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxVisits bounds the listings that are remembered, and the processes that have none.
	maxVisits = 1 << 14
	// maxNotes bounds the entries of all the maps Known and Told together.
	maxNotes = 1 << 16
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

// note sets a version in one of the maps Known and Told.
func note[K comparable](w *walks, notes *map[K]uint64, key K, version uint64) {
	if w.notes >= maxNotes {
		w.shedNotes()
	}
	if *notes == nil {
		*notes = map[K]uint64{}
	}
	(*notes)[key] = version
	w.notes++
}

// shedNotes keeps the newest notes, in half of the room.
func (w *walks) shedNotes() {
	var versions []uint64
	for _, each := range w.walkers {
		versions = slices.AppendSeq(versions, maps.Values(each.Known))
	}
	for v := range w.visits {
		versions = slices.AppendSeq(versions, maps.Values(v.Told))
	}
	w.notes = min(len(versions), maxNotes/2)
	if w.notes == len(versions) {
		return
	}
	slices.Sort(versions)
	floor := versions[len(versions)-w.notes]
	for _, each := range w.walkers {
		each.Known = notesAfter(each.Known, floor)
	}
	for v := range w.visits {
		v.Told = notesAfter(v.Told, floor)
	}
}

// notesAfter returns a new map, since one never gives memory back.
func notesAfter[K comparable](notes map[K]uint64, floor uint64) map[K]uint64 {
	kept := map[K]uint64{}
	for key, version := range notes {
		if version > floor {
			kept[key] = version
		}
	}
	return kept
}

// walksRecord is the part of a snapshot that has the walks.
type walksRecord struct {
	Walkers []walker
	Visits  []visitRecord
	Notes   int
}

type visitRecord struct {
	State visitState
	By    process
	Above int // This counts from 1 in Visits.
}

func (w *walks) record() walksRecord {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := walksRecord{Notes: w.notes}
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
