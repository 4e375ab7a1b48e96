package workload

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// trial is what came of running a small workload on the model.
type trial struct {
	load.Result
	audited  Audited
	actions  map[string][3]int // by outcome
	wrong    int64
	examples []string
}

// try runs a workload through a client that may lie. The preload is honest.
func try(t *testing.T, name string, duration time.Duration, wrap func(*model) Client) (r trial) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		const workers = 61
		m := newModel()
		w, err := New(name, Config{Seed: 7, Workers: workers, Entries: 300, LargeRun: 300, BigRun: 200, Preload: 100, HoldVersion: duration >= time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		if err := w.Prepare(t.Context(), m); err != nil {
			t.Fatal(err)
		}
		c := wrap(m)
		r.Result, r.actions = drive(t.Context(), w, c, workers, duration, func(i int) load.Worker { return w.Worker(i, c) })
		if r.audited, err = w.Audit(t.Context(), c); err != nil {
			t.Fatal(err)
		}
		r.wrong, r.examples = w.Wrong()
	})
	return r
}

func drive(ctx context.Context, w *Workload, c Client, n int, duration time.Duration, worker func(int) load.Worker) (load.Result, map[string][3]int) {
	s := load.Schedule{Rate: float64(5 * n), Start: time.Now(), Duration: duration}
	var mu sync.Mutex
	actions := map[string][3]int{}
	note := func(a Action) {
		mu.Lock()
		defer mu.Unlock()
		counts := actions[a.Name]
		counts[a.Outcome]++
		actions[a.Name] = counts
	}
	var analysts sync.WaitGroup
	defer analysts.Wait()
	for _, analyst := range w.Analysts(func() Client { return c }, note) {
		analysts.Go(func() { load.EverySecond(ctx, s.Start, s.End(), analyst) })
	}
	workers := make([]load.Worker, n)
	for i := range workers {
		workers[i] = worker(i)
	}
	return load.Run(ctx, s, workers, func(load.Second) {}), actions
}

func honest(m *model) Client { return m }

func TestRightAnswersPass(t *testing.T) {
	writeShares := map[string]float64{
		"lab": 0.5, "lookups": 0.1, "bigdir": 1, "cold": 0.5, "moves": 1,
		"writes": 0.9, "scattered": 0.5, "longnames": 1, "churn": 0.5, "history": 0.5, "find": 0.5,
	}
	for _, name := range Names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := try(t, name, 10*time.Second, honest)
			if r.wrong > 0 || r.Failed > 0 || r.audited.Read == 0 {
				t.Errorf("%d failed, %+v audited, and %d wrong:\n%s", r.Failed, r.audited, r.wrong, strings.Join(r.examples, "\n"))
			}
			if share := float64(r.Writes) / float64(r.Writes+r.Reads); share < writeShares[name]-0.03 || share > writeShares[name]+0.03 {
				t.Errorf("%.2f of operations are writes, want %.2f", share, writeShares[name])
			}
			if changed := r.Creates + r.Renames + r.Mkdirs; changed < r.Writes*95/100 || name == "moves" && changed == r.Writes {
				t.Errorf("%d of %d writes changed the tree", changed, r.Writes)
			}
		})
	}
}

func TestLabKeepsToTheContract(t *testing.T) {
	r := try(t, "lab", time.Minute, honest)
	if r.wrong > 0 || r.audited.ReadHeld < 3000 {
		t.Errorf("%+v audited, and %d wrong:\n%s", r.audited, r.wrong, strings.Join(r.examples, "\n"))
	}
	if r.Creates < r.Writes*70/100 || r.Renames < r.Writes*10/100 {
		t.Errorf("of %d writes, %d create and %d rename", r.Writes, r.Creates, r.Renames)
	}
	if r.Creates+r.Renames+r.Mkdirs == r.Writes || r.actions["delete"][load.Answered] == 0 {
		t.Error("no write or no guarded delete was refused, so workers and analysts never raced")
	}
	for _, name := range []string{"move", "clone", "name", "release", "delete", "force"} {
		if r.actions[name][load.Changed] < 30 {
			t.Errorf("analysts did %q with outcomes %v in a minute", name, r.actions[name])
		}
	}
}

func TestSharesHaveOneTree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers, shares, inputs = 20, 3, 3 * batchSize
		m := newModel()
		var running sync.WaitGroup
		for i := range uint64(shares) {
			running.Go(func() {
				config := Config{Seed: 7, Workers: workers, Entries: inputs, LargeRun: 100, Share: Share{i, shares}}
				w, _ := New("lab", config)
				if err := w.Prepare(t.Context(), m); err != nil {
					t.Error(err)
					return
				}
				worker := func(i int) load.Worker { return w.Worker(i, m) }
				drive(t.Context(), w, m, workers, time.Duration(2+3*i)*time.Second, worker)
				audited, err := w.Audit(t.Context(), m)
				if wrong, examples := w.Wrong(); err != nil || wrong > 0 || audited.Files <= inputs {
					t.Errorf("share %d: %v, %+v audited, and %d wrong: %q", i, err, audited, wrong, examples)
				}
			})
		}
		running.Wait()
		if got := len(m.head.find("/lab-7/projects").children); got != projects {
			t.Errorf("the shares have %d projects together, want %d", got, projects)
		}
	})
}

func TestFilesLieAtDepth12(t *testing.T) {
	c := Config{Workers: 1}
	l := newLab("/lab", 1, c, 0.5)
	task, _ := l.projects[0].assign()
	for _, path := range []string{
		task.path(task.run.place.Load().path, 0, false), l.inputs.path(999_999),
		newBigdir("/bigdir", 1, c).path(5), newCold("/cold", 1, c).path(ColdEntries + 5),
		newScattered("/scattered", 1, c).path(5), newLongnames("/long", 1, c).path(5),
		newChurn("/churn", 1, c).desks[0].path(1),
		newMoves("/moves", 1, c).crates[0].path() + "/" + manifest,
	} {
		if strings.Count(path, "/") != 12 || api.CheckPath(path) != nil {
			t.Errorf("%s is not a path at depth 12", path)
		}
	}
}

func TestBodiesKeepToTheContract(t *testing.T) {
	const n = 1_000_000
	var kinds [bodyKinds]int
	var sizes []uint64
	for i := range uint64(n) {
		b := newBody(derive(1, i))
		if kinds[b.kind]++; b.kind == inline {
			sizes = append(sizes, b.size())
		}
	}
	slices.Sort(sizes)
	if kinds[inline] < 798_000 || kinds[inline] > 802_000 || kinds[uploaded] < 420 || kinds[uploaded] > 580 {
		t.Errorf("inline, uploaded and referred bodies in a million: %v", kinds)
	}
	if median, most := sizes[len(sizes)/2], sizes[len(sizes)-1]; median != 100 || most != 4096 {
		t.Errorf("inline bodies have median %d and maximum %d", median, most)
	}
}
