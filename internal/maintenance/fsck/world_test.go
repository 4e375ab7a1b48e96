package fsck_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// world is one server on the hostile store. It has every block in memory, so only the store can show damage.
type world struct {
	*Cluster
	*Node
	t      *testing.T
	layout block.Layout

	reading time.Duration // that it takes to read a report
}

func simulate(t *testing.T, test func(*testing.T, *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := New(t, objstore.Retry(fakestore.NewInProcess(fakestore.Hostile(), 1)))
		test(t, &world{c, c.Lead("a", commit.Options{}), t, c.Register.Root().Tree, 0})
	})
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) commit(_ context.Context, a *commit.Amendment, ops ...*api.Op) (uint64, error) {
	write := WriteOf(ops...)
	write.Since = w.Replica.Current().Number
	outcome := w.SendRequest(&commit.Request{Write: write, Amendment: a}).Outcome()
	if err := outcome.GetError(); err != nil {
		return 0, err
	}
	return outcome.GetVersion(), nil
}

// collector keeps no history or trash to speak of.
func (w *world) collector() *gc.Collector {
	return gc.New(gc.Config{
		Options: gc.Options{Miscounted: func(err error) { w.t.Error(err) }},
		History: time.Second, Trash: time.Second, Log: w.Log, Latest: w.Replica.Latest, Commit: w.commit,
		OnDuty: func(context.Context) bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
}

func (w *world) collect() {
	Checkpoint()
	_, err := w.collector().Collect(w.t.Context(), gc.Request{})
	w.must(err)
}

// fill makes a directory of files whose bodies are blocks of their own.
func (w *world) fill(dir string, files int) uint64 {
	ops := "mkdir -p " + dir
	for i := range files {
		ops += fmt.Sprintf("; put %s/%03d %s -replace", dir, i, rand.Text()+rand.Text()+rand.Text())
	}
	return w.Do("%s", ops)
}

// upload makes a large file, and returns the key of its last chunk.
func (w *world) upload(path string, chunks int) (key string) {
	u := &api.Upload{WriteLease: &api.Lease{Nonce: commitlog.Nonce()}}
	u.WriteLease.Version = w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: u.GetWriteLease().GetNonce(), Seconds: 600}}})
	for range chunks {
		data := []byte(rand.Text())
		hash := block.Sum(data)
		key = w.layout.Chunk(namespace.WriteLeaseOf(u.GetWriteLease()), hash)
		w.must(w.Store.Put(w.t.Context(), key, data))
		u.Chunks = append(u.Chunks, &api.Chunk{Sha256: hash[:], Size: uint64(len(data))})
	}
	w.DoOps(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Replace: true, SkipTrash: true, Content: &api.Put_Upload{Upload: u}}}})
	return key
}

func (w *world) entry(path string) *namespace.Entry {
	found, err := w.Reader().Lookup(w.Latest().Root, path)
	w.must(err)
	return found.Entry
}

func (w *world) remove(key string) { w.must(w.Store.Delete(w.t.Context(), key)) }

// awaitStore waits until the store shows what was last done to it.
func awaitStore() { Pass(time.Minute) }

// result is all that a check reported.
type result struct {
	*api.CheckTotals
	damage, leaks []string
	landmarks     []*api.Landmark
}

func (w *world) check(req *api.CheckRequest, options ...func(*fsck.Config)) (r result) {
	w.t.Helper()
	cfg := fsck.Config{
		Layout: w.layout, Store: w.Store, Replica: w.Replica, Rate: gc.DefaultRate, Catalog: w.Log.BlockStore.Source(w.t.Context()),
		Commit: func(ctx context.Context, ops ...*api.Op) (uint64, error) { return w.commit(ctx, nil, ops...) },
	}
	for _, option := range options {
		option(&cfg)
	}
	w.must(fsck.Check(w.t.Context(), cfg, req, func(report *api.CheckReport) {
		time.Sleep(w.reading)
		switch d, totals := report.GetDamage(), report.GetTotals(); {
		case d != nil:
			r.damage = append(r.damage, fmt.Sprintf("%s in %s: %s", d.GetPath(), d.GetHolder(), d.GetDetail()))
		case totals != nil:
			r.CheckTotals = totals
		case report.GetLandmark() != nil:
			r.landmarks = append(r.landmarks, report.GetLandmark())
		default:
			r.leaks = append(r.leaks, report.GetLeak().GetKey())
		}
	}))
	if slices.Sort(r.damage); r.GetStep() != "done" || r.GetDamaged() != uint64(len(r.damage)) {
		w.t.Errorf("it ended with {%v}", r.CheckTotals)
	}
	return r
}

// wantDamage takes the start of each finding, and its end, with "..." between.
func (w *world) wantDamage(r result, want ...string) {
	w.t.Helper()
	if !slices.EqualFunc(r.damage, want, func(got, want string) bool {
		start, end, _ := strings.Cut(want, "...")
		return strings.HasPrefix(got, start) && strings.HasSuffix(got, end)
	}) {
		w.t.Errorf("got damage %q, want %q", r.damage, want)
	}
}
