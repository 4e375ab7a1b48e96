package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func TestAFeedSkipsOnlyWhatCannotConcernItsPath(t *testing.T) {
	const gap = 1200 // This many commits pass between two steps.
	steps := []struct{ ops, concerns string }{
		{"put /p/dir/f; put /p/new", "/p/dir /p/dir/f /p/new"},
		{"rm /p/new", "/p/new"},
		{"patch /p/dir/f x -append", "/p/dir /p/dir/f"},
		{"mv /p /away; mv /away /p", "/p/dir /p/dir/f /p/new"},
		{"touch /p/dir/f mtime=1", "/p/dir /p/dir/f"},
		{"mv /p/dir /out", "/p/dir /p/dir/f"},
		{"cp /out /p/dir", "/p/dir /p/dir/f"},
		{"put /brief; rm /brief; touch / mtime=1", "/brief"},
		{"mkdir /late; put /late/f", "/late/f"},
	}
	synctest.Test(t, func(t *testing.T) {
		c := New(t, fakestore.NewInProcess(fakestore.Calm(), 1))
		n := c.Lead("a", commit.Options{CheckpointEvery: time.Second})
		start := n.Do("mkdir /p/dir -p; mkdir /quiet")
		want := map[string][]uint64{"/quiet": nil}
		for _, step := range steps {
			version := n.Do("%s", step.ops)
			for path := range strings.FieldsSeq(step.concerns) {
				want[path] = append(want[path], version)
			}
			for range gap {
				n.Do("put /busy -replace")
			}
		}
		head := n.Latest().Number

		for path, versions := range want {
			var read []uint64
			for feed, at := n.Replica.Feed(path, start), start; at < head; {
				commits, through, err := feed.Next(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				for _, c := range commits {
					read = append(read, c.Number)
				}
				at = through
			}
			for _, version := range versions {
				if !slices.Contains(read, version) {
					t.Errorf("the feed of %s skipped version %d", path, version)
				}
			}
			if path == "/quiet" && len(read) > 0 || len(read) > len(steps)*gap/2 {
				t.Errorf("the feed of %s read %d commits", path, len(read))
			}
		}
	})
}

func TestAColdDiffReadsItsDirectoriesTogether(t *testing.T) {
	const dirs, roundTrip = 1000, 25 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm(), 1)
		c := New(t, store)
		n := c.Lead("a", commit.Options{})
		var versions []*api.At
		for _, format := range []string{"mkdir /%d/%d -p; put /%[1]d/%[2]d/old-%[2]d", "put /%d/%d/new-%[2]d"} {
			for first := range 10 {
				var ops []string
				for dir := first; dir < dirs; dir += 10 {
					ops = append(ops, fmt.Sprintf(format, dir/20, dir))
				}
				n.Do("%s", strings.Join(ops, ";"))
				Checkpoint() // Neighbours lie in different packs, as in a tree that has grown over time.
			}
			versions = append(versions, byNumber(n.Latest().Number))
		}
		n.Kill()

		store.SetFaults(fakestore.Faults{OtherTime: fakestore.Latency{P50: roundTrip, P99: roundTrip}})
		c.Register.Lead()
		cold := c.Start("cold", commit.Options{})
		cold.Latest()
		before, beforeErr := cold.Replica.Resolve(t.Context(), versions[0])
		after, afterErr := cold.Replica.Resolve(t.Context(), versions[1])
		if beforeErr != nil || afterErr != nil {
			t.Fatal(beforeErr, afterErr)
		}
		reader, differences := cold.Reader(), 0
		reader.Source = cold.Log.BlockStore.Scan(t.Context(), time.Minute)
		began := time.Now()
		for _, err := range reader.Diff("/", before.Root, after.Root) {
			if err != nil {
				t.Fatal(err)
			}
			differences++
		}
		trips := int(time.Since(began) / roundTrip) // The bubble's clock moves only while the diff waits for the store.
		if differences != dirs || trips > 20 {
			t.Errorf("%d differences took %d round trips", differences, trips)
		}
	})
}
