package cli_test

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestADamagedBlockIsReportedAndDiscarded(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	run := func(code int, want string, args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "coppice", args...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		out, err := cmd.CombinedOutput()
		if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited || cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), want) {
			t.Fatalf("coppice %s: %v, want exit code %d and %q:\n%s", args[0], err, code, want, out)
		}
		return string(out)
	}
	// One write makes the whole directory, so the one pack of nodes starts with its first leaf.
	const files = 500
	ops := []*api.Op{{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: "/d"}}}}
	for i := range files {
		ops = append(ops, &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: fmt.Sprintf("/d/%03d", i)}}})
	}
	version, err := c.Client().Apply(t.Context(), ops...)
	if err != nil {
		t.Fatal(err)
	}
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	run(0, "in 0 blocks; nothing was changed", "discard", "/d")
	c.Kill(0)
	s3 := fakestoretest.Open(t, c.Store.Config)
	for object, err := range s3.List(t.Context(), "packs/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(object.Key, "-n0000000") {
			committest.FlipBit(t, s3, object.Key, len(block.PackHeader)+20)
		}
	}
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)

	run(10, "in pack", "ls", "/d")
	run(0, "damaged in the store", "status")
	run(0, "with names from the first to before ", "discard", "--dry-run", "/d")
	run(10, "in pack", "ls", "/d")
	sound, err := c.Client().Stat(t.Context(), "/d/499")
	if err != nil {
		t.Fatal(err)
	}
	report := run(0, "in 1 blocks; the directory as it was is in the trash", "discard", "/d")
	if kept, err := c.Client().Stat(t.Context(), "/d/499"); err != nil || string(kept.Id) != string(sound.Id) {
		t.Errorf("a sound entry had the id %v, and now has %v (%v)", sound.Id, kept.Id, err)
	}
	left := len(strings.Fields(run(0, "499", "ls", "/d")))
	if want := fmt.Sprintf("0 files and %d directories", files-left); left == files || !strings.Contains(report, want) {
		t.Errorf("want %q in:\n%s", want, report)
	}
	run(0, "", "mkdir", "/d/000")
}
