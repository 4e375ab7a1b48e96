package namespace

import (
	"hash/maphash"
	"sort"

	"github.com/coppicefs/coppice/api"
)

// moveBytes is about what Moves holds for a move, beside its paths.
const moveBytes = 160

// Follow returns where the entry that was at path is after c, if it is anywhere.
func (c *Change) Follow(path string) string {
	if c.Type == Move && api.Within(path, c.From) {
		return c.Path + path[len(c.From):]
	}
	return path
}

// Ends reports whether c takes the entry that is at path, and its id, out of the tree.
func (c *Change) Ends(path string) bool { return c.Displaces(path) && !c.rewrites() }

// Displaces reports whether c takes the entry that is at path out of the tree. Another file may get its id.
func (c *Change) Displaces(path string) bool {
	links := c.Type == Put || c.Type == Copy || c.Type == Move || c.Type == Remove
	return links && api.Within(path, c.Path)
}

// Moves is an index of all the moves of a stretch of versions, by which an entry is followed from where it was.
// It knows nothing of removals, so the path that it gives is only a hint: the id there decides.
type Moves struct {
	since, version uint64 // It has the moves after the first, up to the second.
	whole          uint64
	seen           int // So many changes of the last version have been added.
	room           int // So many more bytes fit before the oldest moves are dropped.
	added          uint64
	queue          []*move            // The oldest comes first.
	from           map[uint64][]*move // The keys are hashes, so that all the prefixes of a path cost one pass over it.
	seed           maphash.Seed
}

type move struct {
	version, order uint64
	from, to       string
}

// NewMoves returns an index that starts after a version, and takes about so many bytes at most.
func NewMoves(since uint64, bytes int) *Moves {
	return &Moves{
		since: since, version: since, whole: since, room: bytes, from: map[uint64][]*move{}, seed: maphash.MakeSeed(),
	}
}

// Since returns the version after which m has every move.
func (m *Moves) Since() uint64 { return m.since }

// Version returns the last that has been added whole.
func (m *Moves) Version() uint64 { return m.whole }

// Add takes the changes of the next version.
func (m *Moves) Add(version uint64, changes []Change) {
	m.AddDraft(version, changes)
	m.whole = version
}

// AddDraft takes the changes that the next version has so far.
func (m *Moves) AddDraft(version uint64, changes []Change) {
	if version != m.version {
		m.version, m.seen = version, 0
	}
	for ; m.seen < len(changes); m.seen++ {
		if c := &changes[m.seen]; c.Type == Move {
			m.added++
			added, key := &move{version, m.added, c.From, c.Path}, maphash.String(m.seed, c.From)
			m.queue, m.from[key] = append(m.queue, added), append(m.from[key], added)
			m.room -= moveBytes + len(c.From) + len(c.Path)
		}
	}
	for m.room < 0 {
		m.dropOldest()
	}
}

func (m *Moves) dropOldest() {
	oldest := m.queue[0]
	key := maphash.String(m.seed, oldest.from)
	m.queue[0], m.from[key][0] = nil, nil
	m.queue, m.from[key] = m.queue[1:], m.from[key][1:]
	if len(m.from[key]) == 0 {
		delete(m.from, key)
	}
	m.since = oldest.version
	m.room += moveBytes + len(oldest.from) + len(oldest.to)
}

// Follow returns where the entry that was at path in one version is in a later one, if it is anywhere. It takes
// the bytes of path that it looks at from a budget. It reports false if that runs out, or m lacks some of the moves.
func (m *Moves) Follow(path string, from, to uint64, budget *int) (string, bool) {
	if from < m.since || to > m.version {
		return "", false
	}
	first := sort.Search(len(m.queue), func(i int) bool { return m.queue[i].version > from })
	if first == len(m.queue) {
		return path, true
	}
	for order := m.queue[first].order; *budget >= len(path); {
		*budget -= len(path)
		next := m.next(path, order)
		if next == nil || next.version > to {
			return path, true
		}
		path, order = next.to+path[len(next.from):], next.order+1
	}
	return "", false
}

// next returns the first move, from some order on, of path or of a directory above it.
func (m *Moves) next(path string, order uint64) (next *move) {
	var prefix maphash.Hash
	prefix.SetSeed(m.seed)
	for end := 1; end <= len(path); end++ {
		_ = prefix.WriteByte(path[end-1]) // It never fails.
		if end < len(path) && path[end] != '/' {
			continue
		}
		moves := m.from[prefix.Sum64()]
		i := sort.Search(len(moves), func(i int) bool { return moves[i].order >= order })
		for i < len(moves) && moves[i].from != path[:end] {
			i++
		}
		if i < len(moves) && (next == nil || moves[i].order < next.order) {
			next = moves[i]
		}
	}
	return next
}
