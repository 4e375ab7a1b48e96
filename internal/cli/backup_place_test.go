package cli_test

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The tree's bucket is lost, and the operator points blank servers at the only objects that are left.
// The command may be refused. If it is not, the tree's collections must leave the backups whole.
func TestNoClusterRuinsAPlaceOfBackups(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]func(place, endpoint string) []string{
		"recover": func(place, _ string) []string {
			return []string{"recover", "--settle", "10ms", "--store", place}
		},
		"restore, with the store under another name": func(place, endpoint string) []string {
			return []string{"backup", "restore", place, "--backup-endpoint", strings.Replace(endpoint, "127.0.0.1", "localhost", 1), "--store", place}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
				cfg.History = 200 * time.Millisecond
				cfg.Commit.CheckpointEvery = 50 * time.Millisecond
			})
			vault := c.Store.Config
			vault.Prefix = "vault"
			place := "s3://" + vault.Bucket + "/" + vault.Prefix
			flags := []string{"--store-endpoint", vault.Endpoints[0], "--store-access-key", vault.AccessKey, "--store-secret-key", vault.SecretKey}
			run := runner(t, c.Addresses[0])
			for _, file := range []string{"/monday", "/tuesday"} {
				run(0, "", "put", "-", file)
				run(0, "damaged  0", "fsck") // This waits for a checkpoint.
				run(0, "backup", slices.Concat([]string{"backup", "--settle", "1ms", place}, flags)...)
			}
			store := fakestoretest.Open(t, vault)
			keys := func() (keys []string) {
				for object, err := range store.List(t.Context(), "", "") {
					if err != nil {
						t.Fatal(err)
					}
					keys = append(keys, object.Key)
				}
				return keys
			}
			before := keys()

			c.Kill(0)
			c.Wipe(0)
			c.Configure(0, servertest.On(t, vault))
			c.Restart(0)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cmd := exec.CommandContext(ctx, "coppice", slices.Concat(command(place, vault.Endpoints[0]), []string{"--peers", c.Addresses[0]}, flags)...)
			out, err := cmd.CombinedOutput()
			t.Logf("%v\n%s", err, out)
			if err == nil {
				c.Await(0, (*api.ServerStatus).GetReady)
				run(0, "", "gc", "--resume")
				run(0, "", "mkdir", "/wednesday")
				run(0, "damaged  0", "fsck")
				time.Sleep(time.Second)
				run(0, "", "gc")
			}

			after := keys()
			if gone := slices.DeleteFunc(slices.Clone(before), func(key string) bool { return slices.Contains(after, key) }); len(gone) > 0 {
				t.Errorf("%d of the backups' %d objects have been deleted, such as %s", len(gone), len(before), gone[0])
			}
		})
	}
}
