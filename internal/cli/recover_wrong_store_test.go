package cli_test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The blank members are set up for another place than --store names, as when a staging cluster is recovered
// with the lab's --store. They can be asked that beforehand, so the refusal must not stop the tree that was named by mistake.
func TestARecoveryForTheWrongStoreStopsNobody(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	c := servertest.Start(t, 1)
	blank := c.AddServer()
	staging := c.Store.Config
	staging.Prefix = "staging"
	c.Configure(blank, func(i int, cfg *server.NodeConfig) {
		servertest.On(t, staging)(i, cfg)
		cfg.Peers = []string{cfg.Address}
	})
	c.Restart(blank)
	onLab := runner(t, c.Addresses[0])
	onLab(0, "", "put", "-", "/reads")

	cmd := exec.CommandContext(t.Context(), "coppice", recoverArgs(c, c.Addresses[blank])...)
	cmd.Env = append(cmd.Environ(), "GORACE=atexit_sleep_ms=0")
	out, err := cmd.CombinedOutput()
	if err == nil {
		t.Fatalf("it was not refused:\n%s", out)
	}
	t.Logf("%v\n%s", err, out)

	time.Sleep(5 * time.Second) // Servers look for the marker every 2 s.
	if c.Status(0).GetStoppedByRecovery() {
		t.Fatal("the recovery was refused, and has stopped the running cluster for good")
	}
	onLab(0, "", "mkdir", "/afterwards")
}
