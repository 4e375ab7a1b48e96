package age

import (
	"context"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// start runs a cluster whose bounds are so low that a small run passes each many times over.
// If checkpoints stopped, or the reply cache or the counts held all that it met, the run would not end.
func start(t *testing.T, config Config) (*servertest.Cluster, Cluster) {
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = config.Day
		cfg.Trash = config.Trash
		cfg.Commit.Cadence = time.Millisecond
		cfg.Commit.CheckpointEvery = config.Day / 10
		cfg.Commit.MaxTailCommits = 128
		cfg.Commit.MaxReplyBytes = 64 << 10
		cfg.Collect.Every = config.Day / 4
		cfg.Collect.MaxUnsaved = 8
	})
	return c, Cluster{
		Client: c.Config(""), Store: c.Store.Control, Prefix: c.Store.Config.Prefix,
		Restart: func(context.Context) error {
			c.Kill(0)
			c.Restart(0)
			return nil
		},
		AddServer: func(context.Context) (client.Config, func(), error) { return c.Config(""), func() {}, nil },
	}
}

func TestDaysPassAndGarbageGoes(t *testing.T) {
	var days []Day
	config := Config{
		Scale: 720.0 / filesPerDay, Days: 5, KeepDays: 2, Day: time.Second, Trash: time.Second, Seed: 1,
		Each: func(d Day) { days = append(days, d) },
	}
	c, cluster := start(t, config)
	r := newRun(config, cluster)
	defer r.close()
	report, err := r.run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if len(days) != 5 || days[2].Files <= days[0].Files || report.FilesWritten != 5*720 {
		t.Fatalf("the days were %+v, and the report %+v", days, report)
	}

	for hour := 4 * 24; hour < 5*24-1; hour++ {
		if _, err := r.clients[0].ReleaseVersion(t.Context(), versionName(hour)); err != nil {
			t.Fatal(err)
		}
	}
	// Routine collections alone must leave just the chunks of the tree and of the daily versions.
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		usage, err := cluster.Store.Usage(t.Context(), cluster.Prefix+r.layout.DataPrefix())
		if err != nil {
			t.Fatal(err)
		}
		if usage.Objects == report.KeptChunks {
			break
		}
		if usage.Objects < report.KeptChunks || time.Now().After(deadline) {
			t.Fatalf("the bucket has %d chunks, and should come down to %d", usage.Objects, report.KeptChunks)
		}
	}
	if err := r.audit(t.Context()); err != nil {
		t.Fatal(err)
	}

	// The audit must be able to fail.
	const batch, file = 3 * 24, 2
	chunk := strings.TrimPrefix(r.chunkKeys(batch, []int{file})[0], cluster.Prefix)
	if err := fakestoretest.Open(t, c.Store.Config).Delete(t.Context(), chunk); err != nil {
		t.Fatal(err)
	}
	if err := r.audit(t.Context()); err == nil || !strings.Contains(err.Error(), "not in the bucket") {
		t.Errorf("with a chunk lost, the audit says %v", err)
	}
	if err := cluster.Store.AddHollow(t.Context(), []string{cluster.Prefix + chunk}); err != nil {
		t.Fatal(err)
	}
	if _, err := r.clients[0].Remove(t.Context(), path.Join(r.dir(batch, never-1), r.name(batch, file)), client.RemoveOptions{}); err != nil {
		t.Fatal(err)
	}
	if r.audit(t.Context()) == nil {
		t.Error("the audit passes with a file lost")
	}
}
