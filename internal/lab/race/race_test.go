package race_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/history"
	"github.com/coppicefs/coppice/internal/lab/race"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAHealthyClusterBreaksNoRule(t *testing.T) {
	cluster := servertest.Start(t, 3, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 200 * time.Millisecond })
	load := race.New(race.Config{
		Connections: []*client.Client{cluster.Client(0), cluster.Client(1), cluster.Client(2)},
		Seed:        1, Tracks: 8, Rate: 400, Hold: time.Second, Uploads: true,
		Conditions: history.Conditions{History: time.Hour, Trash: time.Hour},
		Report:     func(_ *history.History, violations []history.Violation) { t.Error(violations) },
	})
	stop := make(chan struct{})
	go func() {
		defer close(stop)
		for load.Rounds.Load() < 16 {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	load.Run(t.Context(), stop)
	load.Audit(t.Context(), cluster.Client())
	t.Logf("%d operations, %d acknowledged, %d unknown", load.Operations.Load(), load.Acknowledged.Load(), load.Unknown.Load())
	if load.Acknowledged.Load() == 0 || load.Unknown.Load() == 0 || load.Linearizable.Load() == 0 || load.Audited.Load() == 0 {
		t.Error("some kind of check had nothing to check")
	}
}
