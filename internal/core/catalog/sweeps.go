package catalog

// These rows let every S3 endpoint see a delete that has begun at another. They keep nothing alive.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxReadArrivals and maxRefusals bound those that a sweep remembers.
	maxReadArrivals, maxRefusals = 64, 64
	// sweepsSampled is how many rows each new sweep looks at, to remove those that have lapsed.
	sweepsSampled = 4
)

// sweeps is keyed by sweepKey. It lies among the settings, of which a release passes over any that it does not know.
var sweeps = Table[*api.Sweep]{Settings.Key("sweep-")}

// sweepKey is a hash, so that the rows which follow one are a fair sample.
func sweepKey(who string, slot uint32) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", slot, who))
	return hex.EncodeToString(sum[:16])
}

// lasting returns what is left of a sweep, which may be nil, at a time that leaves out the tree's downtime.
func lasting(w *api.Sweep, atMs int64) *api.Sweep {
	fromMs := atMs - (api.RecentArrival + api.SweepNoteEvery).Milliseconds()
	left := &api.Sweep{}
	if w.GetSince() != 0 && w.GetLastMs() >= fromMs {
		left.Since, left.Queue, left.BeganMs, left.LastMs = w.GetSince(), w.GetQueue(), w.GetBeganMs(), w.GetLastMs()
	}
	for _, r := range w.GetRefusals() {
		if r.GetLastMs() >= fromMs {
			left.Refusals = append(left.Refusals, r)
		}
	}
	if !isOver(left) {
		left.Read = w.GetRead()
	}
	return left
}

func isOver(w *api.Sweep) bool { return w.GetSince() == 0 && len(w.GetRefusals()) == 0 }

// FindSweep returns one of a token's sweeps, with no version. The catalog is that of a commit of some time.
func (b Catalog) FindSweep(who string, slot uint32, commitMs, nowMs int64) (*api.FoundSweep, error) {
	row, err := sweeps.Get(b, sweepKey(who, slot))
	if err != nil || row.Value == nil {
		return &api.FoundSweep{}, err
	}
	downtime, err := b.Downtime()
	if err != nil {
		return nil, err
	}
	then := lasting(row.Value, commitMs-int64(downtime))
	now := lasting(then, nowMs-int64(downtime))
	found := &api.FoundSweep{Sweep: then, Unsure: now.GetSince() != then.GetSince() || len(now.GetRefusals()) != len(then.GetRefusals())}
	if then.GetSince() != 0 {
		found.AgeMs = uint64(max(nowMs-then.GetBeganMs(), 0))
	}
	return found, nil
}

// NoteSweep returns the changes that a token's note makes in the commit with some number and time.
func (b Catalog) NoteSweep(who string, note *api.NoteSweep, version uint64, timeMs int64) ([]Change, error) {
	key := sweepKey(who, note.GetSlot())
	row, err := sweeps.Get(b, key)
	if err != nil {
		return nil, err
	}
	downtime, err := b.Downtime()
	if err != nil {
		return nil, err
	}
	before, atMs := sweeps.AsIs(key, row), timeMs-int64(downtime)
	w := lasting(row.Value, atMs)
	var changes []Change
	if isOver(w) {
		if changes, err = b.lapsedSweeps(key, atMs); err != nil {
			return nil, err
		}
	}
	if taking := note.GetTaking(); taking != nil {
		if w.Since == 0 {
			w.Since, w.Queue, w.BeganMs = version-1, taking.GetQueue(), timeMs
		}
		goOn(w, taking, atMs)
	}
	if next := note.GetRefusal(); next != nil {
		refuse(w, &api.Refusal{After: next.GetAfter(), Until: next.GetUntil(), LastMs: atMs})
	}
	if read := note.GetRead(); read != nil {
		w.Read = append(w.Read[max(len(w.Read)+1-maxReadArrivals, 0):], &api.ReadArrival{Id: read.GetId(), Version: read.GetVersion()})
	}
	if isOver(w) {
		return changes, nil
	}
	if next := sweeps.Set(key, w); next != before {
		changes = append(changes, next)
	}
	return changes, nil
}

func goOn(w *api.Sweep, taking *api.Taking, atMs int64) {
	if !bytes.Equal(w.Queue, taking.GetQueue()) {
		w.Queue = nil
	}
	w.Since, w.LastMs = min(w.Since, cmp.Or(taking.GetSince(), w.Since)), atMs
	for _, r := range w.Refusals {
		if taking.GetAttached() != 0 && taking.GetAttached() <= r.GetAfter() {
			r.LastMs = atMs
		}
	}
}

// refuse lets a refusal stand. To try again does not prolong it. If there is no room, the last one takes it in.
func refuse(w *api.Sweep, next *api.Refusal) {
	switch {
	case slices.ContainsFunc(w.Refusals, next.IsWithin):
	case len(w.Refusals) < maxRefusals:
		w.Refusals = append(w.Refusals, next)
	default:
		last := w.Refusals[maxRefusals-1]
		last.After, last.Until, last.LastMs = min(last.After, next.After), max(last.Until, next.Until), next.LastMs
	}
}

// lapsedSweeps returns the changes that remove those of a few rows that have lapsed: from a key on, and the first ones.
func (b Catalog) lapsedSweeps(from string, atMs int64) (changes []Change, _ error) {
	left := sweepsSampled
	for _, start := range []string{from, ""} {
		for row, err := range sweeps.Scan(b, start) {
			if err != nil {
				return nil, err
			}
			if left == 0 || start == "" && row.Key >= from {
				break
			}
			left--
			if isOver(lasting(row.Value, atMs)) {
				changes = append(changes, sweeps.Delete(row.Key))
			}
		}
	}
	return changes, nil
}
