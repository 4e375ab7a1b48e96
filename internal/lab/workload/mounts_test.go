package workload

import (
	"context"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// modelMount is one of several mounts of the model.
type modelMount struct {
	modelFrontend
	died, froze time.Time
	keepsDirs   bool     // It lies: a directory that it has seen once is there for ever.
	seen        sync.Map // These are the entries of such directories, by path.
	makers      *sync.Map
	handed      *sync.Map // These directories were made by one mount, and filled by another.
}

func (*modelMount) DownSince(time.Time) bool { return false }

func (m *modelMount) DownBetween(from, to time.Time) bool {
	within := func(t time.Time) bool { return !t.Before(from) && !t.After(to) }
	return within(m.died) || within(m.froze)
}

func (m *modelMount) DiedSince(t time.Time) bool { return !m.died.Before(t) }

func (m *modelMount) Mkdir(ctx context.Context, dir string) error {
	m.makers.Store(dir, m)
	return m.modelFrontend.Mkdir(ctx, dir)
}

func (m *modelMount) Create(ctx context.Context, file string, body []byte) error {
	if maker, ok := m.makers.Load(path.Dir(file)); ok && maker != m {
		m.handed.Store(path.Dir(file), true)
	}
	return m.modelFrontend.Create(ctx, file, body)
}

func (m *modelMount) Stat(ctx context.Context, name string) (*api.Entry, error) {
	if entry, ok := m.seen.Load(name); ok {
		return entry.(*api.Entry), nil
	}
	entry, err := m.modelFrontend.Stat(ctx, name)
	if m.keepsDirs && entry.GetKind() == api.Kind_DIRECTORY {
		m.seen.Store(name, entry)
	}
	return entry, err
}

func TestWorkAcrossMounts(t *testing.T) {
	for name, keepsDirs := range map[string]bool{"honest": false, "stale directories": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const workers = 61
				tree := newModel()
				w, err := New("lab", Config{Seed: 7, Workers: workers, Via: ViaGhost, Entries: 300, LargeRun: 300})
				if err != nil {
					t.Fatal(err)
				}
				if err := w.Prepare(t.Context(), tree); err != nil {
					t.Fatal(err)
				}
				var makers, handed sync.Map
				mounts := make([]Mount, 8)
				for i := range mounts {
					mounts[i] = &modelMount{
						modelFrontend: modelFrontend{model: tree, via: ViaMount}, keepsDirs: keepsDirs, makers: &makers, handed: &handed,
					}
				}
				w.UseMounts(mounts)
				_, actions := drive(t.Context(), w, tree, workers, 20*time.Second, func(i int) load.Worker {
					return w.FrontendWorker(i, mounts[i%len(mounts)])
				})
				if _, err := w.Audit(t.Context(), tree); err != nil {
					t.Fatal(err)
				}
				wrong, examples := w.Wrong()
				found := strings.Join(examples, "\n")
				if (wrong > 0) != keepsDirs || strings.Contains(found, "a mount shows this directory") != keepsDirs {
					t.Errorf("%d answers were wrong:\n%s", wrong, found)
				}
				count := 0
				for range handed.Range {
					count++
				}
				if moves := actions["mount-move"][load.Changed]; moves < 10 || count < 10 {
					t.Errorf("%d runs were moved through mounts, and %d tasks were handed from one to another", moves, count)
				}
			})
		})
	}
}

// orphanage is a tree in which every file is unfinished.
type orphanage struct {
	Client
	data  []byte
	reads bool
}

func (o orphanage) WithUnfinished() Client { return orphanage{data: o.data, reads: true} }

func (o orphanage) Read(context.Context, string, string, int) ([]byte, uint64, error) {
	if !o.reads {
		return nil, 1, api.Code_UNFINISHED
	}
	return o.data, 1, nil
}

func TestOnlyAMountThatFailsMayLeaveAClosedFileUnfinished(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	const taskBegun, beforeFile, fileBegun, beforeClone, cloned, afterClone = 1, 2, 3, 4, 5, 6
	for _, c := range []struct {
		name                 string
		died, froze          int64
		clone, short, spoilt bool
		wrong                bool
	}{
		{name: "its mount lives", wrong: true},
		{name: "its mount has died", died: afterClone},
		{name: "its mount has died, and it lacks a byte", died: afterClone, short: true, wrong: true},
		{name: "its mount has died, and a byte differs", died: afterClone, spoilt: true, wrong: true},
		{name: "the mount before its own has died", died: beforeFile, wrong: true},
		{name: "its mount was frozen", froze: beforeClone, wrong: true},
		{name: "a clone, and its mount lives", clone: true, wrong: true},
		{name: "a clone, and its mount had died", clone: true, died: beforeClone},
		{name: "a clone, and its mount was frozen", clone: true, froze: beforeClone},
		{name: "a clone, its mount was frozen, and a byte differs", clone: true, froze: beforeClone, spoilt: true, wrong: true},
		{name: "a clone, and its mount was frozen before the create", clone: true, froze: beforeFile, wrong: true},
		{name: "a clone, and its mount died later", clone: true, died: afterClone, wrong: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := &run{project: &project{via: ViaMount}}
			made := newTask(r, 0)
			if c.clone {
				r = &run{cloned: 1, cloneAnswered: at(cloned)}
			}
			made.fillThrough(&modelMount{died: at(c.died), froze: at(c.froze)})
			made.begun[0], made.begun[1] = at(taskBegun), at(fileBegun)
			made.files[1].created.set(unversioned | 1)
			data := made.body(1).bytes()
			if c.spoilt {
				data[0]++
			}
			a := newAudit(session{client: orphanage{data: data}, checker: &checker{}}, nil)
			l := runListing{
				checker: a.checker, run: r, asked: moment(), task: made,
				shown: map[*task]*shown{made: {task: true}}, sample: a.samples.add,
			}
			e := &api.Entry{Name: made.path("", 1, made.drafted(1))[1:], Kind: api.Kind_FILE, Size: uint64(len(data)), Unfinished: true}
			if c.short {
				e.Size--
			}
			if !l.visitFile(e) {
				t.Fatal("the file was not recognised")
			}
			if err := a.readAll(t.Context(), a.samples.all(), ""); err != nil {
				t.Fatal(err)
			}
			if (len(l.examples) > 0) != c.wrong {
				t.Errorf("the wrong answers are %q", l.examples)
			}
		})
	}
}
