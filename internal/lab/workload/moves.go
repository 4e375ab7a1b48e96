package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

const (
	baysPerProject = 64
	crossingOdds   = 50
	manifest       = "manifest.json"
)

// moves is the job of moving directories. Each worker has one, its crate, which
// it moves from bay to bay. Now and then both workers of a pair, at the same
// instant, each try to move their crate into the other's.
type moves struct {
	root   string
	key    uint64
	bays   []string
	crates []*crate
}

// crate is a directory with one file in it.
type crate struct {
	number  int
	partner *crate // nil for the odd one out

	pair    *sync.Mutex // guards the rest, of both crates
	place   *place      // nil while it is in its partner
	name    string
	entered [2]*place // the places of both, when it last went into its partner
	doubted bool      // a move's outcome is unknown, so nobody knows where to move either crate from
}

func newMoves(root string, key uint64, c Config) *moves {
	m := &moves{root: root + "/projects", key: key}
	for i := range projects * baysPerProject {
		m.bays = append(m.bays, fmt.Sprintf("%s/P%d/runs/run-%d/samples/all/sort/work/%02x",
			m.root, i/baysPerProject, i/8%8, i%8))
	}
	for i := range c.Workers {
		c := &crate{number: i, pair: new(sync.Mutex), name: m.name(i, 0)}
		c.place = newPlace(m.bays[i%len(m.bays)] + "/" + c.name)
		if i%2 == 1 {
			c.partner = m.crates[i-1]
			c.partner.partner, c.pair = c, c.partner.pair
		}
		m.crates = append(m.crates, c)
	}
	return m
}

// name is what a crate is called after a step.
func (m *moves) name(crate int, step uint64) string {
	b := appendHex(make([]byte, 0, 32), derive(derive(m.key, uint64(crate)), step), 16)
	return string(appendNumbered(b, "-", uint64(crate)))
}

func (m *moves) body(c *crate) body {
	return body{inline, derive(^m.key, uint64(c.number))}
}

// path needs the pair's lock.
func (c *crate) path() string {
	if c.place == nil {
		return c.partner.place.path + "/" + c.name
	}
	return c.place.path
}

func (m *moves) prepare(ctx context.Context, s session) error {
	var ops []*api.Op
	for _, bay := range m.bays {
		ops = append(ops, mkdirAll(bay))
	}
	if _, err := s.load(ctx, ops); err != nil {
		return err
	}
	return inBatches(ctx, uint64(len(m.crates)), batchSize/2, func(ctx context.Context, from, to uint64) error {
		var ops []*api.Op
		for _, c := range m.crates[from:to] {
			ops = append(ops, mkdirAll(c.path()), m.body(c).put(c.path()+"/"+manifest))
		}
		_, err := s.load(ctx, ops)
		return err
	})
}

func (m *moves) worker(i int, s session) load.Worker {
	rng := newRand(m.key, uint64(i))
	return &mover{session: s, moves: m, crate: m.crates[i], rng: rng, projects: newZipf(rng, projects)}
}

func (m *moves) parts() []part { return []part{{at: []string{m.root}, check: m.list}} }

// list checks that each crate is there once, where it was last put, with its file.
func (m *moves) list(ctx context.Context, a *audit, root string) (totals, answer) {
	const bayDepth = 8
	found, bays := make([]int, len(m.crates)), 0
	counted, ans := a.walk(ctx, root, "", func(e *api.Entry, depth int) {
		path := root + "/" + e.GetName()
		if depth == bayDepth {
			bays++
		}
		if depth <= bayDepth && e.GetKind() == api.Kind_DIRECTORY || m.known(a, path, e, found) {
			return
		}
		a.wrong(path, "listed, but not where it was last put")
	})
	if !ans.ok() {
		return counted, ans
	}
	if bays != len(m.bays) {
		a.wrong(root, "it has %d bays, and was given %d", bays, len(m.bays))
	}
	for i, n := range found {
		if n != 1 {
			a.wrong(m.crates[i].name, "lost or duplicated: its file is listed %d times", n)
		}
	}
	return counted, ans
}

// known accepts a crate or its file, and counts the file.
func (m *moves) known(a *audit, path string, e *api.Entry, found []int) bool {
	dir, isFile := strings.CutSuffix(path, "/"+manifest)
	n, ok := number(dir)
	if !ok || n >= uint64(len(m.crates)) {
		return false
	}
	c := m.crates[n]
	if isFile {
		found[n]++
		a.checkFile(path, e, m.body(c), never)
		a.samples.offer(path, m.body(c))
	}
	return c.doubted || dir == c.path()
}

type mover struct {
	session
	moves    *moves
	crate    *crate
	rng      *rand.Rand
	projects *rand.Zipf
	step     uint64
}

// trip is one move, as planned from what is known.
type trip struct {
	from, to, name string
	own            *place // that the crate leaves, unless it is in its partner
	partner        *place // that the move needs the partner to be at, if any
	enters         bool   // the partner
	cycle          bool   // the partner was inside the crate
}

func (*mover) Writes() bool { return true }

func (w *mover) Step(ctx context.Context, _ bool) (load.Kind, load.Outcome) {
	t, ok := w.plan()
	if !ok {
		return load.Rename, load.Failed
	}
	send := func() answer { return w.write(ctx, t.from, move(t.from, t.to)) }
	var a answer
	if t.own != nil {
		a = w.leave(t.own, send)
	} else {
		a = send()
	}
	switch {
	case t.cycle:
		if a.code != api.Code_NOT_FOUND { // the partner may have just left
			w.expect(a, api.Code_CYCLE)
		}
	case t.partner != nil:
		w.checkWrite(t.partner, a)
	default:
		w.expect(a, api.Code_OK)
	}
	w.recordPlace(t, a)
	return load.Rename, a.ofWrite()
}

func (w *mover) plan() (trip, bool) {
	c := w.crate
	w.step++
	crossing := c.partner != nil && derive(w.moves.key+uint64(c.number/2), w.step)%crossingOdds == 0
	c.pair.Lock()
	defer c.pair.Unlock()
	if c.doubted {
		return trip{}, false
	}
	t := trip{from: c.path(), name: w.moves.name(c.number, w.step), own: c.place}
	dir := w.moves.bays[w.projects.Uint64()*baysPerProject+w.rng.Uint64N(baysPerProject)]
	switch {
	case c.place == nil:
		t.partner = c.partner.place
	case c.partner != nil && c.partner.place == nil && w.rng.IntN(4) == 0:
		dir, t.cycle = c.partner.path(), true
	case crossing && c.partner.place != nil:
		dir, t.partner, t.enters = c.partner.path(), c.partner.place, true
	}
	t.to = dir + "/" + t.name
	return t, true
}

// recordPlace records where the crate is now.
func (w *mover) recordPlace(t trip, a answer) {
	c := w.crate
	c.pair.Lock()
	defer c.pair.Unlock()
	switch {
	case a.event() == inDoubt:
		c.giveUp()
	case !a.ok():
	case !t.enters:
		c.name, c.place = t.name, newPlace(t.to)
	case c.partner.entered == [2]*place{t.partner, t.own}:
		w.wrong(t.from, "cycle: it was moved into %s, which was moved into it", t.partner.path)
		c.giveUp()
	default:
		c.name, c.place, c.entered = t.name, nil, [2]*place{t.own, t.partner}
	}
}

// giveUp makes every later move of the pair count as failed.
func (c *crate) giveUp() {
	c.doubted = true
	if c.partner != nil {
		c.partner.doubted = true
	}
}
