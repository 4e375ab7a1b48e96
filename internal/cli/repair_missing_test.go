package cli_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Without the hashes of its packs, a backup cannot vouch for what lies beneath the root's directory.
func TestARepairTakesAPackForLostOnlyWhenTold(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	store := c.Store.Config
	flags := []string{"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey}
	with := func(args ...string) []string { return slices.Concat(args, flags) }
	bucket := "s3://" + store.Bucket + "/"
	run := runner(t, c.Addresses[0])
	run(0, "", "mkdir", "/run")
	run(0, "", "put", "-", "/run/reads")
	run(0, "damaged  0", "fsck") // This waits for a checkpoint.
	run(0, "copied", with("backup", "--settle", "1ms", bucket+"vault")...)

	vault := store
	vault.Prefix = "vault"
	remove := func(place objstore.Store, prefix, part string) {
		for object, err := range place.List(t.Context(), prefix, "") {
			if err == nil && strings.Contains(object.Key, part) {
				err = place.Delete(t.Context(), object.Key)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	remove(fakestoretest.Open(t, vault), "backup-sums/", "")
	remove(fakestoretest.Open(t, store), "packs/", "-n0000000") // These packs hold directories.

	repair := with("fsck", "--repair-from", bucket+"vault", "--store", bucket+store.Prefix, "--visibility-timeout", "100ms")
	run(10, "add --accept-loss", repair...)
	run(0, "repaired packs/", append(repair, "--accept-loss")...)
}
