package cli_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestExpirySparesAFileThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Collect.Every = time.Second })
	run, sdk := runner(t, c.Addresses[0]), c.Client()
	run(0, "", "mkdir", "-p", "/scratch/job")
	for _, name := range []string{"closed", "dead", "open"} {
		run(0, "", "put", "-", "/scratch/job/"+name)
	}
	servertest.DeadWriter(t, c.Client(), "/scratch/job/dead")
	servertest.LiveWriter(t, sdk, "/scratch/job/open")
	run(0, "", "expire", "set", "--after", "1s", "/scratch")
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		usage, err := sdk.Usage(t.Context(), "/scratch")
		if err != nil || time.Since(start) > 2*time.Minute {
			t.Fatalf("%d files are left: %v", usage.Files, err)
		}
		if usage.Files <= 1 {
			break
		}
	}
	run(0, "open", "ls", "/scratch/job")
	run(0, "the collector", "trash", "list", "/scratch/job/dead")
}
