package mend_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/mend"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// world is a tree on the hostile store, with one server that repairs it.
type world struct {
	*Cluster
	*Node
	t      *testing.T
	fake   *fakestore.InProcess
	store  *recording
	mender *mend.Mender
	stop   func() // It ends the repairs.
}

// recording remembers what was first stored under each key, and when.
type recording struct {
	objstore.Store
	first sync.Map
}

type record struct {
	data []byte
	at   time.Time
}

func (s *recording) Put(ctx context.Context, key string, data []byte) error {
	err := s.Store.Put(ctx, key, data)
	if err == nil {
		s.first.LoadOrStore(key, record{data, time.Now()})
	}
	return err
}

func (s *recording) recordOf(key string) record {
	value, _ := s.first.Load(key)
	r, _ := value.(record)
	return r
}

func newWorld(t *testing.T, seed uint64) *world { return newWorldAt(t, seed, commitlog.NewRoot()) }

func newWorldAt(t *testing.T, seed uint64, root commitlog.Root) *world {
	w := &world{t: t, fake: fakestore.NewInProcess(fakestore.Hostile(), seed), stop: func() {}}
	w.store = &recording{Store: w.fake}
	w.Cluster = At(t, w.store, root)
	w.Hedge = true
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// start runs a server that has nothing in memory.
func (w *world) start() {
	w.Node = w.Lead("a", commit.Options{CheckpointEvery: 4 * time.Second})
	write := committing(w.Node)
	w.mender = mend.New(mend.Config{
		Log: w.Log, Latest: w.Replica.Latest, Logger: w.Logger, Rate: gc.DefaultRate,
		OnDuty: func(context.Context) bool { return true }, MayWrite: func() bool { return true },
		Set: func(ctx context.Context, row catalog.Change) error {
			_, err := write(ctx, &commit.Amendment{Change: commit.RowsOf(row)})
			return err
		},
	})
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	mender := w.mender
	running.Go(func() { mender.Run(ctx) })
	w.stop = func() {
		cancel()
		running.Wait()
	}
	w.t.Cleanup(w.stop)
}

func (w *world) crash() {
	w.Kill()
	w.stop()
}

func committing(n *Node) func(context.Context, *commit.Amendment, ...*api.Op) (uint64, error) {
	return func(_ context.Context, a *commit.Amendment, ops ...*api.Op) (uint64, error) {
		w := WriteOf(ops...)
		w.Since = n.Replica.Current().Number
		outcome := n.SendRequest(&commit.Request{Write: w, Amendment: a}).Outcome()
		if err := outcome.GetError(); err != nil {
			return 0, err
		}
		return outcome.GetVersion(), nil
	}
}

// Each of harms returns what the store has in the place of an object, or nil.
var harms = map[string]func(data []byte, at int) []byte{
	"lost":      func([]byte, int) []byte { return nil },
	"cut short": func(data []byte, at int) []byte { return data[:at] },
	"zeroed":    func(data []byte, _ int) []byte { return make([]byte, len(data)) },
	"flipped": func(data []byte, at int) []byte {
		data = slices.Clone(data)
		data[at] ^= 1
		return data
	},
}

// harm puts other bytes under a key, or none, and has the store show that at once.
func (w *world) harm(key string, data []byte) {
	w.fake.SetFaults(fakestore.Calm())
	defer w.fake.SetFaults(fakestore.Hostile())
	if data == nil {
		w.must(w.fake.Delete(w.t.Context(), key))
	} else {
		w.must(w.fake.Put(w.t.Context(), key, data))
	}
}

func (w *world) wantMended(key string) {
	w.t.Helper()
	got, err := objstore.Retry(w.fake).Get(w.t.Context(), key, objstore.Range{})
	if !bytes.Equal(got, w.store.recordOf(key).data) {
		w.t.Errorf("%s has not been repaired: %v", key, err)
	}
}

// check returns the findings of fsck.
func (w *world) check() (found []*api.Damage) {
	w.t.Helper()
	Pass(time.Minute)
	note := func(d *api.Damage) { found = append(found, d) }
	_, err := fsck.CheckOffline(w.t.Context(), objstore.Retry(w.fake), w.Log, w.Latest(), time.Hour, note)
	w.must(err)
	return found
}

// keysIn returns a key or, if it is a segment's, the keys by which its commits are read.
func (w *world) keysIn(key string) (keys []string) {
	layout := w.Log.BlockStore.Layout
	id, inLog := segment.Parse(layout, key)
	if !inLog {
		return []string{key}
	}
	for i := range id.Count {
		keys = append(keys, layout.Copies(id.Commit(i))[slices.Index(id.Copies(layout), key)])
	}
	return keys
}

// repairFindings passes the findings of a check on, as a server does.
// They may blame only one key, and must then be gone.
func (w *world) repairFindings(key string) {
	for _, d := range w.check() {
		if !d.GetSpared() || !slices.Contains(w.keysIn(key), d.GetObject()) {
			w.t.Errorf("fsck: {%v}", d)
		}
		pack, _ := w.Log.BlockStore.Layout.ParsePack(d.GetObject())
		w.Log.BlockStore.Suspect(pack, fsck.BlockOf(d))
	}
	Pass(time.Minute)
	if found := w.check(); len(found) > 0 {
		w.t.Errorf("after the repairs, fsck finds {%v}", found[0])
	}
}
