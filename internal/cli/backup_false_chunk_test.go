package cli_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The size and the presence of a chunk are its writer's word. One writer's false word must not leave everybody without backups.
func TestOneWritersFalseChunkDoesNotStopAllBackups(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	c := servertest.Start(t, 1)
	ctx, tree := t.Context(), c.Client()
	runner(t, c.Addresses[0])(0, "", "put", "-", "/months-of-work")

	lease, err := tree.NewWriteLease(ctx, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	chunk, err := lease.UploadChunk(ctx, []byte("ten bytes."))
	if err != nil {
		t.Fatal(err)
	}
	chunk.Size = 5
	_, err = tree.PutChunks(ctx, "/scratch", lease, []*client.Chunk{chunk}, client.PutOptions{})
	t.Log("the put:", err)
	_, err = tree.Remove(ctx, "/scratch", client.RemoveOptions{Trash: true}) // It is now out of sight, for a week.
	t.Log("the removal:", err)

	store := c.Store.Config
	backup := func(args ...string) string {
		cmd := exec.CommandContext(ctx, "coppice", slices.Concat([]string{"backup"}, args, []string{
			"s3://" + store.Bucket + "/vault",
			"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
		})...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0], "GORACE=atexit_sleep_ms=0")
		out, _ := cmd.CombinedOutput() // It may well report the file, and exit with a code that says so.
		return string(out)
	}
	taking := backup()
	if !strings.Contains(backup("list", "--json"), `"version"`) {
		t.Errorf("there is no backup:\n%s", taking)
	}
}
