package cli_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A second tree is given the first one's place of backups, as when a script is copied.
// Its backup or its prune may be refused, but the first tree must not lose its only backup.
func TestPruningKeepsTheOnlyBackupOfAnotherTree(t *testing.T) {
	t.Parallel()
	lab, staging := servertest.Start(t, 1), servertest.Start(t, 1)
	vault := lab.Store.Config
	vault.Prefix = "vault"
	place := "s3://" + vault.Bucket + "/" + vault.Prefix
	flagsOf := func(c *servertest.Cluster) []string {
		store := c.Store.Config
		return []string{
			"--store-endpoint", store.Endpoints[0], "--backup-endpoint", vault.Endpoints[0],
			"--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
		}
	}
	onLab := runner(t, lab.Addresses[0])
	onLab(0, "", "put", "-", "/reads")
	onLab(0, "backup", slices.Concat([]string{"backup", place}, flagsOf(lab))...)
	store := fakestoretest.Open(t, vault)
	only, err := backup.Open(t.Context(), store, "")
	if err != nil {
		t.Fatal(err)
	}

	for _, args := range [][]string{{"backup", "--settle", "1ms"}, {"backup", "--settle", "1ms"}, {"backup", "prune", "--keep", "2", "--settle", "1ms"}} {
		cmd := exec.CommandContext(t.Context(), "coppice", slices.Concat(args, []string{place}, flagsOf(staging))...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+staging.Addresses[0])
		out, err := cmd.CombinedOutput()
		if refused := strings.Contains(string(out), "belongs to tree"); refused == (args[1] == "prune") {
			t.Errorf("coppice %v: %v\n%s", args, err, out)
		}
	}

	left, err := backup.List(t.Context(), store)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(left, func(m *backup.Manifest) bool { return m.ID == only.ID }) {
		t.Errorf("backup %s, the only one of tree %s, has been deleted to keep those of another tree", only.ID, only.Tree)
	}
}
