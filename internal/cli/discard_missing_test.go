package cli_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// For a directory whose pack has gone from the bucket, fsck advises discard, as it does for one with a bad hash.
func TestAMissingBlockCanBeDiscarded(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	s3 := fakestoretest.Open(t, c.Store.Config)
	mkdirs := func(paths ...string) {
		var ops []*api.Op
		for _, path := range paths {
			ops = append(ops, &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path}}})
		}
		version, err := c.Client().Apply(t.Context(), ops...)
		if err != nil {
			t.Fatal(err)
		}
		c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	}
	paths := []string{"/d"}
	for i := range 500 {
		paths = append(paths, fmt.Sprintf("/d/%03d", i))
	}
	mkdirs(paths...)
	var first []string
	for object, err := range s3.List(t.Context(), "packs/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(object.Key, "-n0000000") {
			first = append(first, object.Key)
		}
	}
	mkdirs("/d/499/newer") // This moves the last leaf of /d, and all above it, to another pack.
	c.Kill(0)
	if err := s3.Delete(t.Context(), first...); err != nil {
		t.Fatal(err)
	}
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)

	run := runner(t, c.Addresses[0])
	run(10, "damage   /d in the live tree", "fsck", "--visibility-timeout", "1s")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
	defer cancel()
	discard := exec.CommandContext(ctx, "coppice", "discard", "--visibility-timeout", "1s", "/d")
	discard.Env = append(discard.Environ(), "COPPICE_SERVER="+c.Addresses[0])
	if out, err := discard.CombinedOutput(); err != nil {
		t.Fatalf("coppice discard: %v\n%s", err, out)
	}
	run(0, "499", "ls", "/d")
}
