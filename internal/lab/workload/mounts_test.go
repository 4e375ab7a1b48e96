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
	deaths    int
	keepsDirs bool     // It lies: a directory that it has seen once is there for ever.
	seen      sync.Map // These are the entries of such directories, by path.
	makers    *sync.Map
	handed    *sync.Map // These directories were made by one mount, and filled by another.
}

func (*modelMount) DownSince(time.Time) bool { return false }

func (m *modelMount) Deaths() int { return m.deaths }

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

func TestOnlyADeadMountMayLeaveAClosedFileUnfinished(t *testing.T) {
	for _, c := range []struct {
		name         string
		deaths, lost int
		wrong        bool
	}{
		{"its mount lives", 0, 0, true},
		{"its mount has died", 1, 0, false},
		{"its mount has died, and it lacks a byte", 1, 1, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			made := newTask(&run{project: &project{via: ViaMount}}, 0)
			made.filler = &modelMount{deaths: c.deaths}
			made.files[0].created.set(unversioned | 1)
			l := runListing{
				checker: &checker{}, run: made.run, asked: moment(), task: made,
				shown: map[*task]*shown{made: {task: true}}, sample: func(string, body) {},
			}
			name := made.path("", 0, made.drafted(0))[1:]
			l.visitFile(&api.Entry{Name: name, Kind: api.Kind_FILE, Size: made.body(0).size() - uint64(c.lost), Unfinished: true})
			if (len(l.examples) > 0) != c.wrong {
				t.Errorf("the wrong answers are %q", l.examples)
			}
		})
	}
}
