package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// worthSkipping is about how many commits can be read in the time that a search for a quiet stretch takes.
var worthSkipping uint64 = 512

const (
	// A feed reads minStride commits at first, and twice as many each time up to maxStride, or about strideBytes.
	minStride, maxStride = 64, 4096
	strideBytes          = 4 << 20
	strideTimeout        = 20 * time.Second
	// After each search that gains less, a feed reads twice as far before the next, up to this many commits.
	maxSearchGap = 16 << 10
	// probes is how many checkpoints a search looks at side by side.
	probes = 8
)

// Feed yields, in order, the commits that may concern one path.
//
// A day has millions of commits, and most paths are touched by few. But each checkpoint's
// tree tells when the path last changed before it, and so rules out all the commits in between.
type Feed struct {
	// Memory is charged for the commits that Next reads from the store, until the caller releases it. By default it has no limit.
	Memory Budget

	replica *Replica
	path    string
	at      uint64 // The feed has dealt with the commits up to this one.
	stride  uint64
	inTail  bool // The last commits that Next returned are the server's own, and nobody is charged for them.

	searchAt  uint64 // The next search for a quiet stretch starts here.
	searchGap uint64
}

// Feed starts after a version.
func (r *Replica) Feed(path string, after uint64) *Feed {
	return &Feed{replica: r, path: path, at: after, stride: minStride, Memory: unlimited{}}
}

// Next waits for a new commit if there is none. It returns commits, or none if it
// could skip some, and the version up to which no other commit concerns the path.
func (f *Feed) Next(ctx context.Context) (commits []*commitlog.Commit, through uint64, err error) {
	s, err := f.replica.AtLeast(ctx, f.at+1)
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, strideTimeout)
	defer cancel()
	horizon, err := f.replica.log.Catalog(ctx, s).Horizon()
	if err != nil {
		return nil, 0, err
	}
	if f.at < horizon {
		return nil, 0, api.Errorf(api.Code_EXPIRED, "", "the changes after version %d are gone; history starts at %d", f.at, horizon)
	}
	if err := f.replica.log.Catalog(ctx, s).CheckNotSkipped(f.at); err != nil {
		return nil, 0, err
	}
	if f.at >= f.searchAt && f.at+worthSkipping < s.Base {
		f.skip(ctx, s)
		return nil, f.at, nil
	}

	f.inTail = f.at >= s.Base
	if f.inTail {
		commits = s.Since(f.at)
		commits = commits[:min(uint64(len(commits)), f.stride)]
	} else {
		commits, err = f.readStride(ctx, s)
	}
	if err != nil {
		return nil, 0, err
	}
	f.at = commits[len(commits)-1].Number
	f.stride = min(max(2*uint64(len(commits)), minStride), maxStride)
	return commits, f.at, nil
}

// GiveBack is for a caller who may now have to wait. If the commits that Next returned are charged to nobody,
// it reports that the caller must let go of them all, and Next will return those after version again.
func (f *Feed) GiveBack(version uint64) bool {
	if f.inTail {
		f.at = version
	}
	return f.inTail
}

// skip moves on as far as the stamps show that nothing has happened to the path.
// Skipping only saves time, so a probe that fails just ends the search.
func (f *Feed) skip(ctx context.Context, s *commitlog.State) {
	start := f.at
	busy := s.Number + 1 // The first version that is known to need reading.
	sightings := []sighting{f.sight(ctx, s, s.Number, s.Root)}
	for {
		left := busy - f.at
		for _, seen := range sightings {
			if seen.changed <= f.at {
				f.at = max(f.at, seen.version)
			}
		}
		for _, seen := range sightings {
			if seen.changed > f.at {
				busy = min(busy, seen.changed)
			}
		}
		if busy <= f.at+minStride || busy-f.at == left {
			break
		}
		sightings = f.probe(ctx, s, busy)
	}

	f.searchGap = min(max(2*f.searchGap, minStride), maxSearchGap)
	if f.at-start >= worthSkipping {
		f.searchGap = 0
		f.stride = minStride
	}
	f.searchAt = max(min(busy, f.at+maxSearchGap), f.at+f.searchGap)
}

// sighting says that nothing happened to the path after changed, up to version. The zero sighting says nothing.
type sighting struct{ version, changed uint64 }

func (f *Feed) sight(ctx context.Context, s *commitlog.State, version uint64, root *namespace.Entry) sighting {
	changed, attached, lacking, err := namespace.NewReader(f.replica.log.BlockStore.Source(ctx)).LastChange(root, f.path)
	if err != nil {
		return sighting{}
	}
	if lacking != nil && changed > f.at {
		later, err := versionAfter(f.replica.log.Catalog(ctx, s), lacking.Ctime()/1e6, f.at, changed)
		if err == nil {
			changed = max(attached, later)
		}
	}
	return sighting{version, changed}
}

// versionAfter returns the first checkpoint between two versions that is later than a change time, or else the last version.
// Commits of formats before 6 set no change times, so it is after all of those too.
func versionAfter(b catalog.Catalog, timeMs int64, first, last uint64) (uint64, error) {
	upgrade, err := catalog.Settings.Get(b, catalog.CopiesFromKey)
	if err != nil || upgrade.Value == nil {
		return last, err
	}
	first = max(first, upgrade.Value.GetValue())
	for first < last {
		middle := first + (last-first)/2
		checkpoint, err := commitlog.CheckpointAt(b, middle)
		switch {
		case err != nil:
			return 0, err
		case checkpoint != nil && checkpoint.TimeMs > timeMs:
			last = middle
		default:
			first = middle + 1
		}
	}
	return last, nil
}

// probe looks at checkpoints that are spread evenly from the feed's position to just before busy, and returns them in order.
func (f *Feed) probe(ctx context.Context, s *commitlog.State, busy uint64) []sighting {
	sightings := make([]sighting, probes)
	var wg sync.WaitGroup
	for i := range sightings {
		wg.Go(func() {
			version := f.at + (busy-1-f.at)*uint64(i+1)/probes
			checkpoint, err := commitlog.CheckpointAt(f.replica.log.Catalog(ctx, s), version)
			if err == nil && checkpoint != nil && checkpoint.Number > f.at {
				sightings[i] = f.sight(ctx, s, checkpoint.Number, checkpoint.Root)
			}
		})
	}
	wg.Wait()
	return slices.Compact(sightings)
}
