package cli_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// No version of the tree has such an item, so a backup finds it only in a commit of the tail, or in the stored trash.
func TestWhatWasSavedStraightToTheTrashComesBackFromABackup(t *testing.T) {
	for _, every := range []time.Duration{time.Hour, 50 * time.Millisecond} {
		t.Run(fmt.Sprint("checkpoints every ", every), func(t *testing.T) {
			t.Parallel()
			must := func(_ any, err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = every })
			tree, ctx, run := c.Client(), t.Context(), runner(t, c.Addresses[0])
			want := bytes.Repeat([]byte("ACGT"), api.MaxInline)
			version, err := tree.Put(ctx, "/out", want, client.PutOptions{})
			must(nil, err)
			must(tree.Remove(ctx, "/out", client.RemoveOptions{SkipTrash: true}))

			save := &api.Patch{Start: &api.Patch_FromFile{FromFile: &api.FileAt{Path: "/out", Version: version}}}
			for step := range 3 {
				line := bytes.Repeat([]byte{'0' + byte(step)}, api.MaxInline)
				want = append(want, line...)
				save.Path, save.ToTrash, save.Draft = "/out", true, step < 2
				save.Edits = []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: line}}}
				version, patched, err := tree.Begin().Patch(save).CommitPatch(ctx)
				must(nil, err)
				save = &api.Patch{Start: &api.Patch_FromDraft{FromDraft: api.TrashID(version, uint32(patched.GetBase()))}}
			}
			must(tree.Begin().Patch(&api.Patch{Path: "/out", ToTrash: true, Draft: true}).Commit(ctx))
			if every < time.Second {
				must(tree.Mkdir(ctx, "/later", client.MkdirOptions{}))
				run(0, "damaged  0", "fsck", "--data") // This waits for a checkpoint.
			}

			store := c.Store.Config
			bucket := "s3://" + store.Bucket + "/"
			flags := []string{"--settle", "1ms", "--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey}
			run(0, "", slices.Concat([]string{"backup", bucket + "vault"}, flags)...)
			store.Prefix = "fresh"
			c.Kill(0)
			c.Wipe(0)
			c.Configure(0, servertest.On(t, store))
			c.Restart(0)
			run(0, "", slices.Concat([]string{"backup", "restore", bucket + "vault", "--peers", c.Addresses[0], "--store", bucket + store.Prefix}, flags)...)
			c.Await(0, (*api.ServerStatus).GetReady)

			run(0, "", "trash", "restore", "/out")
			got, _, err := c.Client().ReadFile(ctx, "/out")
			if err != nil || !bytes.Equal(got, want) {
				t.Errorf("the file has %d bytes of %d: %v", len(got), len(want), err)
			}
		})
	}
}
