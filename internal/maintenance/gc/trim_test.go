package gc

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

func nameOf(label, dir string, version uint64) *api.Op {
	op := name(label, version)
	op.GetNameVersion().Path = dir
	return op
}

// only returns what is left of a snapshot in some directories.
func (s snapshot) only(dirs ...string) snapshot {
	s.contents = maps.Clone(s.contents)
	for key := range s.contents {
		path := "/" + strings.Trim(key, "/")
		if scope := catalog.Scope(dirs); !scope.Covers(path) && !scope.LeadsThrough(path) {
			delete(s.contents, key)
		}
	}
	return s
}

// twoRuns is a tree in which two runs have been named, and from which everything has then been deleted.
type twoRuns struct {
	snapshot
	chunks map[string]string // Each directory has one, with this key.
}

func (w *world) nameTwoRuns() twoRuns {
	runs := twoRuns{chunks: map[string]string{}}
	for _, dir := range []string{"/runs/a", "/runs/b", "/scratch"} {
		w.fill(40, dir)
		key, put := w.upload(dir+"/large", time.Hour)
		runs.chunks[dir] = key
		w.do(put)
	}
	time.Sleep(2 * checkpointEvery)
	w.do(w.put("/runs/a/new"), nameOf("a", "/runs/a", 0), nameOf("b", "/runs/b", 0))
	runs.snapshot = w.snapshot()
	w.destroy("/runs")
	w.destroy("/scratch")
	return runs
}

// keepsOnly collects, audits the counts, and requires that just these directories are left of the runs.
func (w *world) keepsOnly(runs twoRuns, dirs ...string) {
	w.t.Helper()
	for range 2 {
		w.age()
		w.collect(Request{Audit: true})
	}
	w.readsBack(runs.only(dirs...))
	for dir, key := range runs.chunks {
		if want := catalog.Scope(dirs).Covers(dir); w.stored(key) != want {
			w.t.Errorf("the chunk of %s should be stored: %t", dir, want)
		}
	}
}

func (w *world) wantExpired(what string, err error) {
	w.t.Helper()
	if !errors.Is(err, api.Code_EXPIRED) {
		w.t.Errorf("%s: got %v, want it refused as expired", what, err)
	}
}

func TestANameForADirectoryKeepsOnlyThat(t *testing.T) {
	pin := func(w *world, version uint64) (drop *api.Op) {
		lease := w.lease(&api.TakeLease{Pin: true, Version: version, Seconds: 36_000})
		return &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: lease}}}
	}
	for label, happen := range map[string]func(*world, twoRuns){
		"from its commits": func(*world, twoRuns) {},
		"from its own tree, while copies are prepared": func(w *world, runs twoRuns) {
			w.age()
			w.must(w.gc.writeNames(w.ctx))
			drop := pin(w, runs.version)
			w.keepsOnly(runs)
			inside, outside := w.restore(runs.version, "/runs/a", "/a"), w.restore(runs.version, "/scratch", "/s")
			w.do(drop)
			w.keepsOnly(runs, "/runs/a", "/runs/b")
			w.wantExpired("a copy from outside", outside())
			w.must(inside())
			w.readsBack(w.snapshot())
			w.destroy("/a")
		},
		"while another server writes the whole tree": func(w *world, runs twoRuns) {
			w.age()
			late := w.stopWritingNames()
			w.keepsOnly(runs, "/runs/a", "/runs/b")
			if late.wake() == nil {
				w.t.Error("the whole tree replaced the trimmed one")
			}
		},
		"a pin holds what is left, and can name it again": func(w *world, runs twoRuns) {
			w.keepsOnly(runs, "/runs/a", "/runs/b")
			drop := pin(w, runs.version)
			w.do(release("a"), release("b"))
			w.keepsOnly(runs, "/runs/a", "/runs/b")
			w.do(nameOf("a", "/runs/a", runs.version), nameOf("b", "/runs/b", runs.version), drop)
		},
	} {
		t.Run(label, func(t *testing.T) {
			inWorld(t, func(w *world) {
				runs := w.nameTwoRuns()
				happen(w, runs)
				w.keepsOnly(runs, "/runs/a", "/runs/b")
				for _, dir := range []string{"/", "/runs", "/scratch"} {
					_, err := w.replica.ResolveFor(w.ctx, &api.At{Which: &api.At_Number{Number: runs.version}}, dir)
					w.wantExpired("reading "+dir, err)
					_, err = w.try(nameOf("wider", dir, runs.version))
					w.wantExpired("naming "+dir, err)
				}
				w.do(release("b"))
				w.keepsOnly(runs, "/runs/a")
				w.do(release("a"))
				w.leaksNothing()
			})
		})
	}
}
