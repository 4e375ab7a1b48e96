package clustertest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func withShortHistory(t *testing.T) *servertest.Cluster {
	return servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
}

// outlastHistory writes until a version has expired.
func outlastHistory(t *testing.T, c *client.Client, version uint64) {
	ctx := within(t, 5*time.Minute)
	expired := func() bool {
		for _, err := range c.Watch(ctx, "/", version) {
			return errors.Is(err, client.ErrExpired)
		}
		return false
	}
	for i := 0; i == 0 || !expired(); i++ {
		ok(t, ctx.Err())
		put(t, c, fmt.Sprint("/", i))
	}
}

func TestARestoreToAnExpiredVersionIsRefused(t *testing.T) {
	t.Parallel()
	c, ctx := withShortHistory(t).Client(), within(t, 5*time.Minute)
	whole := put(t, c, "/run/notes", "/run/report")
	must(t)(c.Move(ctx, "/run/report", "/run/report.txt", client.MoveOptions{}))
	put(t, c, "/run/later")
	for _, name := range []string{"notes", "report.txt", "later"} {
		must(t)(c.Remove(ctx, "/run/"+name, client.RemoveOptions{}))
	}
	outlastHistory(t, c, whole)
	restored, err := c.RestorePath(ctx, "/run", client.RestoreOptions{From: whole})
	wantCode(t, err, client.ErrExpired)
	if restored.Items != 0 {
		t.Errorf("%d items came back", restored.Items)
	}
	if restored, err = c.RestorePath(ctx, "/run", client.RestoreOptions{Since: time.Unix(1, 0)}); err != nil || restored.Items != 3 {
		t.Errorf("by the time, %d items came back: %v", restored.Items, err)
	}
}

// plantNamedFiles makes files that hold their own paths, and returns those with the version.
func plantNamedFiles(t *testing.T, c *client.Client, top string) (paths []string, version uint64) {
	tx := c.Begin()
	for _, name := range strings.Fields("out/calls out/next out/in/x d/x d/e/x tmp/x") {
		paths = append(paths, top+"/"+name)
		tx.Put(top+"/"+name, []byte(top+"/"+name), client.PutOptions{Parents: true})
	}
	return paths, must(t)(tx.Commit(t.Context()))
}

func wantNamedFiles(t *testing.T, c *client.Client, paths []string, story any) {
	for _, path := range paths {
		if data, _, err := c.ReadFile(t.Context(), path); string(data) != path {
			t.Errorf("after %v, %s has %q: %v", story, path, data, err)
		}
	}
}

func TestARestoreToAVersionUndoesRenamesWithinWhatWentWhole(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	for i, story := range []string{
		"out/calls out/old; out/next out/calls; out",
		"out/next out/calls; out",
		"d/x tmp/y; d tmp/d; tmp",
		"d/x tmp/x; tmp",
		"out/in/x; out/in out/done; out",
		"out/in/x out/in/y; out/in out/done; out moved; moved/calls moved/done/x; moved",
		"d/e tmp/e; d tmp/e/d; tmp",
		"out/in out/old; out/old out/in; out",
		"out/calls out/old; out/next out/calls; out tmp/out; tmp",
		"d/x out/in/y; out/in d/in; d tmp/d; tmp",
	} {
		top := fmt.Sprint("/", i)
		paths, version := plantNamedFiles(t, c, top)
		for step := range strings.SplitSeq(story, "; ") {
			if from, to, moves := strings.Cut(step, " "); moves {
				must(t)(c.Move(ctx, top+"/"+from, top+"/"+to, client.MoveOptions{Replace: true}))
			} else {
				must(t)(c.RemoveAll(ctx, top+"/"+from, client.Guarded{Force: true}))
			}
		}
		if _, err := c.RestorePath(ctx, top, client.RestoreOptions{From: version}); err != nil {
			t.Errorf("after %s: %v", story, err)
		}
		wantNamedFiles(t, c, paths, story)
	}
}

func TestARestoreToAVersionFollowsTransactionsAndUndeletes(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	// A semicolon ends a transaction. "+" restores what was last removed from a path, and "!" writes a new file.
	for i, story := range []string{
		"out/calls tmp/calls, out/next tmp/calls; tmp",
		"out/calls tmp/calls, out/next tmp/calls; tmp/calls",
		"d/x tmp/y, tmp",
		"out/calls out/old, out/next out/calls, out",
		"out/calls, out/next out/calls; out/calls",
		"out/calls; +out/calls; out/calls",
		"out/calls; +out/calls; out/calls; +out/calls; out/calls",
		"d; +d; d/e/x, d/e, d/x, d",
		"d; +d; d",
		"tmp/x, tmp; +tmp; +tmp/x; tmp",
		"d/x; +d/x tmp/y; tmp",
		"d/x; +d/x; d/x d/y; d",
		"d/x d/y; d; +d tmp/d; tmp/d/e/x; tmp",
		"!out/new; out/new; +out/new; out/new, out/calls",
		"!out/new; out/new; +out/new; out/calls",
	} {
		top := fmt.Sprint("/", i)
		paths, version := plantNamedFiles(t, c, top)
		for steps := range strings.SplitSeq(story, "; ") {
			tx := c.Begin()
			for step := range strings.SplitSeq(steps, ", ") {
				from, to, twoPaths := strings.Cut(strings.TrimLeft(step, "+!"), " ")
				from, to = top+"/"+from, top+"/"+cmp.Or(to, from)
				switch {
				case step[0] == '+':
					item, err := c.FindTrash(ctx, from)
					ok(t, err)
					tx.RestoreTrash(item.Id, to)
				case step[0] == '!':
					tx.Put(from, nil, client.PutOptions{})
				case twoPaths:
					tx.Move(from, to, client.MoveOptions{Replace: true})
				default:
					tx.RemoveAll(from, client.Guarded{Force: true})
				}
			}
			must(t)(tx.Commit(ctx))
		}
		restored, err := c.RestorePath(ctx, top, client.RestoreOptions{From: version})
		if err != nil || restored.Omissions() != nil {
			t.Errorf("after %s: %q, %v", story, restored.Omissions(), err)
		}
		wantNamedFiles(t, c, paths, story)
		if _, err := c.Stat(ctx, top+"/out/new"); err == nil && strings.Count(story, "new") == 4 {
			t.Errorf("after %s, a file of a later version is back", story)
		}
	}
}

func TestARestoreToAVersionNamesWhatNewDirectoriesHavePassedOn(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	_, version := plantNamedFiles(t, c, "/run")
	put(t, c, "/run/batch/note", "/run/archive/note")
	must(t)(c.Move(ctx, "/run/d/x", "/run/batch/x", client.MoveOptions{}))
	must(t)(c.Move(ctx, "/run/batch", "/run/archive/batch", client.MoveOptions{}))
	for _, name := range []string{"archive", "tmp"} {
		must(t)(c.RemoveAll(ctx, "/run/"+name, client.Guarded{Force: true}))
	}
	_, err := c.RestorePath(ctx, "/run", client.RestoreOptions{From: version})
	wantCode(t, err, client.ErrConflict)
}

func TestARestoreToAVersionAfterRandomMovesIsWholeOrFails(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	for seed := range uint64(25) {
		top, rng := fmt.Sprint("/", seed), rand.New(rand.NewPCG(seed, 0))
		paths, version := plantNamedFiles(t, c, top)
		var story []string
		for range 6 {
			entries := map[string]bool{top + "/none": true}
			for info, err := range c.Walk(ctx, top) {
				ok(t, err)
				entries[top+"/"+info.Name] = true
			}
			pick := func() string { return slices.Sorted(maps.Keys(entries))[rng.IntN(len(entries))] }
			from, to := pick(), path.Dir(pick())+"/"+[]string{"x", "calls", "d", "in", "new"}[rng.IntN(5)]
			tx, step := c.Begin().Move(from, to, client.MoveOptions{Replace: true}), "mv "+from+" "+to
			switch rng.IntN(10) {
			case 0:
				tx, step = c.Begin().RemoveAll(from, client.Guarded{Force: true}), "rm "+from
			case 1:
				tx, step = c.Begin().Put(to, nil, client.PutOptions{Replace: true}), "put "+to
			case 2:
				tx, step = c.Begin().Mkdir(to, client.MkdirOptions{}), "mkdir "+to
			}
			if _, err := tx.Commit(ctx); err == nil {
				story = append(story, step+";")
			}
		}
		if seed%2 == 1 { // Then each item has had arrivals from outside it.
			for info, err := range c.List(ctx, top, client.ListOptions{}) {
				ok(t, err)
				must(t)(c.RemoveAll(ctx, top+"/"+info.Name, client.Guarded{Force: true}))
			}
		}
		must(t)(c.RemoveAll(ctx, top, client.Guarded{Force: true}))
		switch _, err := c.RestorePath(ctx, top, client.RestoreOptions{From: version}); {
		case err == nil:
			wantNamedFiles(t, c, paths, story)
		case !errors.Is(err, client.ErrExists) && !errors.Is(err, client.ErrConflict):
			t.Errorf("after %v: %v", story, err)
		}
	}
}

func TestManyRestoresInOneTransactionShareTheirPacks(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = time.Hour })
	c, ctx := cluster.Client(), t.Context()
	var paths []string
	planting, removal := c.Begin(), c.Begin()
	for i := range 100 {
		paths = append(paths, fmt.Sprintf("/%d/calls", i))
		planting.Put(paths[i], []byte(paths[i]), client.PutOptions{Parents: true})
		removal.RemoveAll(path.Dir(paths[i]), client.Guarded{Force: true})
	}
	good, removed := must(t)(planting.Commit(ctx)), must(t)(removal.Commit(ctx))
	tx := c.Begin()
	for _, file := range paths {
		tx.Copy(path.Dir(file), path.Dir(file), client.CopyOptions{From: c.At(good)})
	}
	if commits := must(t)(tx.Commit(ctx)) - removed; commits >= 50 {
		t.Errorf("the transaction took %d commits", commits)
	}
	cluster.Kill(0)
	cluster.Restart(0)
	wantNamedFiles(t, cluster.Client(), paths, "a restart")
}
