package clustertest

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A project's token may not read the item that its directory went with. An earlier file must not pass for the last all the same.
func TestAProjectsTokenRestoresNothingOlderThanWhatWentWithADirectoryAbove(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	credential, err := admin.Of(operator).CreateToken(ctx, "job", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/runs/42", Read: true, Write: true, Delete: true}}})
	ok(t, err)
	job := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
	must(t)(job.Put(ctx, "/runs/42/results", []byte("a draft"), client.PutOptions{Parents: true}))
	must(t)(job.Put(ctx, "/runs/42/results", []byte("months of work"), client.PutOptions{Replace: true}))
	must(t)(operator.RemoveAll(ctx, "/runs", client.Guarded{Force: true}))
	item, err := operator.FindTrash(ctx, "/runs")
	ok(t, err)

	_, err = job.RestorePath(ctx, "/runs/42/results", client.RestoreOptions{})
	if err == nil || !strings.Contains(err.Error(), item.Id) {
		t.Fatalf("the results are in item %s, and the restore ended with %v", item.Id, err)
	}
	for listed, err := range job.Trash(ctx) {
		if listed.GetPath() != "/runs/42/results" {
			t.Errorf("the token's listing has %v (%v)", listed, err)
		}
	}

	// What goes one by one, as on a mount, is the token's to restore.
	must(t)(operator.RestoreTrash(ctx, item.Id, ""))
	for _, path := range []string{"/runs/42/results", "/runs/42", "/runs"} {
		must(t)(operator.Remove(ctx, path, client.RemoveOptions{}))
	}
	must(t)(job.Mkdir(ctx, "/runs/42", client.MkdirOptions{Parents: true}))
	ok(t, second(job.RestorePath(ctx, "/runs/42", client.RestoreOptions{})))
	wantFile(t, job, "/runs/42/results", []byte("months of work"))
}
