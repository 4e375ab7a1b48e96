package cli_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Moves can nest directories without end. One writer must not leave everybody without backups.
func TestOneWritersDeepDirectoryDoesNotStopAllBackups(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	ctx, tree := t.Context(), c.Client()
	runner(t, c.Addresses[0])(0, "", "put", "-", "/months-of-work")

	deep := strings.Repeat("/d", 4000)
	_, err := tree.Apply(ctx, optest.Ops("mkdir /p/chain%s -p; mkdir /p/tower", deep)...)
	for i := 0; i < 17 && err == nil; i++ {
		_, err = tree.Apply(ctx, optest.Ops("cp /p/chain /p/new; mv /p/tower /p/new%s/d; mv /p/new /p/tower", deep)...)
	}
	t.Log("they were all accepted:", err == nil)
	written, err := tree.Apply(ctx, optest.Ops("mkdir /later")...)
	if err != nil {
		t.Fatal(err)
	}
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= written })

	store := c.Store.Config
	backup := func(args ...string) string {
		cmd := exec.CommandContext(ctx, "coppice", slices.Concat([]string{"backup"}, args, []string{
			"s3://" + store.Bucket + "/vault",
			"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
		})...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Errorf("a deep tree is sound, and coppice backup %v gives %v", args, err)
		}
		return strings.ReplaceAll(string(out), "/d/d/d/d", "")
	}
	taking := backup()
	if !strings.Contains(backup("list", "--json"), `"version"`) {
		t.Errorf("there is no backup:\n%s", taking)
	}
}
