package replica

// A Ref says that an id was at a path in some version. To find it in a later one, a server tries in turn:
//
//  1. That path. Nearly always nothing has moved.
//  2. The recent moves, which it keeps in memory.
//  3. The history. A search of the checkpoints finds two neighbours between which the entry left its path, and only
//     the commits between those are read. That is repeated from where they lead.
//  4. The files that are being written, if the history does not reach back so far. The directories' counts lead to them.
//
// Invariant: a path is returned only if it gives the id in the version asked for. So what a server has forgotten
// can make a Ref stale, but cannot lead to another entry.

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// movesBytes holds about 100,000 moves.
var movesBytes = 32 << 20

const (
	// followBytes bounds the work of following one Ref through the moves in memory to about a millisecond.
	followBytes = 256 << 10
	// maxSearches bounds the searches of the history that run at once.
	maxSearches = 8
	// maxOpenSearched bounds the unfinished files among which one is looked for.
	maxOpenSearched = 1 << 17
	// progressBytes bounds what is remembered of searches.
	progressBytes = 8 << 20
)

// position is where an entry was in a version. It has no path if the entry was gone by then.
type position struct {
	id      namespace.ID
	path    string
	version uint64
	heir    api.Kind // An entry of this kind that a restore puts at the path takes its place: see api.Ref.
	born    uint64   // Unless it is 0, a file that has another birth counts as gone.
}

// isIn reports whether a tree has the entry at its path.
func (at *position) isIn(reader namespace.Reader, root *namespace.Entry) (bool, error) {
	found, err := reader.Identify(root, at.path)
	if namespace.Absent(err) {
		return false, nil
	}
	return err == nil && found.ID == at.id && (at.born == 0 || found.Born() == at.born), err
}

// locator is what a Replica keeps for Locate.
type locator struct {
	mu    sync.RWMutex
	moves *namespace.Moves

	searches chan struct{}
	// progress has how far the search from each position has come, so that one which timed out is not begun again.
	// A client may lie about a position, so nothing is shared between two of them.
	progress *otter.Cache[position, position]
}

func newLocator() *locator {
	return &locator{
		moves: namespace.NewMoves(0, movesBytes), searches: make(chan struct{}, maxSearches),
		progress: otter.Must(&otter.Options[position, position]{
			MaximumWeight: progressBytes, Executor: func(task func()) { task() },
			Weigher: func(from, to position) uint32 { return uint32(160 + len(from.path) + len(to.path)) },
		}),
	}
}

// publish adds the moves that have led to s.
func (l *locator) publish(s *commitlog.State) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.moves = s.AddMoves(l.moves, movesBytes)
}

// FollowMoves is namespace.Moves.Follow, for the recent moves up to the current version.
func (r *Replica) FollowMoves(path string, from, to uint64, budget *int) (string, bool) {
	r.locator.mu.RLock()
	defer r.locator.mu.RUnlock()
	return r.locator.moves.Follow(path, from, to, budget)
}

// LocateAtOnce is Locate, but fails with block.ErrCold where that would wait.
func (r *Replica) LocateAtOnce(v *commitlog.Version, ref *api.Ref) (string, error) {
	return r.locate(r.log.BlockStore.Resident(), v, ref, func(position) (string, error) { return "", block.ErrCold })
}

// Locate returns the path in v of the entry that a valid Ref names. It fails as STALE if there is none.
func (r *Replica) Locate(ctx context.Context, v *commitlog.Version, ref *api.Ref) (string, error) {
	return r.locate(r.log.BlockStore.Source(ctx), v, ref, func(from position) (string, error) {
		select {
		case r.locator.searches <- struct{}{}:
			defer func() { <-r.locator.searches }()
		case <-ctx.Done():
			return "", ctx.Err()
		}
		path, err := r.search(ctx, v, from)
		if errors.Is(err, api.Code_EXPIRED) {
			return r.searchOpenFiles(ctx, v, from)
		}
		return path, err
	})
}

func (r *Replica) locate(
	src block.Source, v *commitlog.Version, ref *api.Ref, search func(position) (string, error),
) (string, error) {
	reader := namespace.NewReader(src)
	from := position{id: namespace.ID(ref.GetId()), path: ref.GetPath(), version: ref.GetVersion()}
	switch {
	case ref.GetAsLocks():
		from.heir = api.Kind_FILE
	case ref.GetAsRoot():
		from.heir = api.Kind_DIRECTORY
	}
	if there, err := reader.Holds(v.Root, from.path, from.id); there || err != nil {
		return from.path, err
	}
	if from.version > v.Number {
		return "", api.Errorf(api.Code_INVALID, from.path, "a ref cannot be followed back to version %d", v.Number)
	}
	path, known := r.FollowMoves(from.path, from.version, v.Number, new(followBytes))
	if known {
		if there, err := reader.Holds(v.Root, path, from.id); there || err != nil {
			return path, err
		}
	}
	if !known || from.heir != api.Kind_KIND_UNSPECIFIED {
		if path, err := search(from); path != "" || err != nil {
			return path, err
		}
	}
	return "", &api.Error{Code: api.Code_STALE, Path: from.path}
}

// search follows an entry through the history up to v. It returns no path if the entry is gone.
func (r *Replica) search(ctx context.Context, v *commitlog.Version, from position) (string, error) {
	reader, at := namespace.NewReader(r.log.BlockStore.Source(ctx)), from
	if reached, ok := r.locator.progress.GetIfPresent(from); ok && reached.version <= v.Number {
		at = reached
	}
	defer func() { r.locator.progress.Set(from, at) }()
	for at.path != "" {
		if there, err := reader.Holds(v.Root, at.path, at.id); there || err != nil {
			return at.path, err
		}
		left, err := r.bisect(ctx, reader, &at, v)
		if err != nil {
			return "", err
		}
		if err := r.replayMoves(ctx, &at, left.Number); err != nil {
			return "", err
		}
		if err := at.arrive(reader, left.Root); err != nil {
			return "", err
		}
	}
	return "", nil
}

// ErrUntraced comes with the STALE of an entry that may only have been moved.
var ErrUntraced = errors.New("replica: the entry cannot be followed")

// searchOpenFiles finds an entry if it is an unfinished file. Otherwise it fails as STALE, and ErrUntraced.
func (r *Replica) searchOpenFiles(ctx context.Context, v *commitlog.Version, from position) (string, error) {
	path, err := namespace.NewReader(r.log.BlockStore.Source(ctx)).FindOpen(v.Root, from.id, maxOpenSearched)
	if path == "" && err == nil {
		return "", errors.Join(api.Errorf(api.Code_STALE, from.path, "it left there before the history starts"), ErrUntraced)
	}
	return path, err
}

// arrive checks a position against the tree of its version.
func (at *position) arrive(reader namespace.Reader, root *namespace.Entry) error {
	if at.path == "" {
		return nil
	}
	found, err := reader.Identify(root, at.path)
	switch {
	case err != nil && !namespace.Absent(err):
		return err
	case err == nil && at.heir != api.Kind_KIND_UNSPECIFIED && found.Kind() == at.heir:
		at.id = found.ID
	case err != nil || found.ID != at.id:
		at.path = ""
	}
	return nil
}

// pass takes a position through one change.
func (at *position) pass(c *namespace.Change) {
	// A copy from another version is logged as a Put.
	restores := (c.Type == namespace.Copy || c.Type == namespace.Put) && (c.Path != at.path || at.heir == api.Kind_DIRECTORY)
	switch {
	case at.path == "":
	case at.heir != api.Kind_KIND_UNSPECIFIED && c.Ends(at.path) && !restores:
		at.path = ""
	default:
		at.path = c.Follow(at.path)
	}
}

// bisect is given a version in which an entry is not at its path. It moves at forward, and returns another such
// version, so that no checkpoint lies between the two.
func (r *Replica) bisect(
	ctx context.Context, reader namespace.Reader, at *position, left *commitlog.Version,
) (*commitlog.Version, error) {
	rows := r.log.Catalog(ctx, r.Current())
	horizon, err := rows.Horizon()
	if err != nil {
		return nil, err
	}
	// Any checkpoint that is still of interest comes after low, and no later than high.
	for low, high := at.version, left.Number-1; low < high; {
		middle := high - (high-low)/2
		checkpoint, err := commitlog.CheckpointAt(rows, middle)
		if err != nil {
			return nil, err
		}
		if checkpoint == nil || checkpoint.Number <= low || checkpoint.Number < horizon {
			low = middle
			continue
		}
		there, err := at.isIn(reader, checkpoint.Root)
		if err != nil {
			return nil, err
		}
		if there {
			at.version, low = checkpoint.Number, middle
		} else {
			left, high = &commitlog.Version{Number: checkpoint.Number, Root: checkpoint.Root}, checkpoint.Number-1
		}
	}
	return left, nil
}

// replayMoves takes at through the commits up to a version.
func (r *Replica) replayMoves(ctx context.Context, at *position, version uint64) error {
	feed := r.Feed("/", at.version)
	feed.searchAt = math.MaxUint64
	for at.version < version {
		feed.stride = min(feed.stride, version-at.version)
		commits, through, err := feed.Next(ctx)
		if err != nil {
			return err
		}
		for _, c := range commits {
			for i := 0; i < len(c.Changes) && c.Number <= version; i++ {
				at.pass(&c.Changes[i])
			}
		}
		at.version = min(through, version)
	}
	return nil
}
