package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A job removes its drafts and writes the results. Somebody else removes those, just before the job removes its last scratch file.
func TestARestoreByPathBringsBackNoDraftOfWhatAnotherTokenRemoved(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	admin := cluster.Client()
	credential, err := admin.CreateToken(ctx, "job", client.TokenOptions{Grants: []*client.Grant{{Path: "/", Read: true, Write: true, Delete: true}}})
	ok(t, err)
	job := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
	results := []string{"/run/calls", "/run/aligned/reads"}
	for _, path := range results {
		must(t)(job.Put(ctx, path, []byte("a draft"), client.PutOptions{Parents: true}))
		must(t)(job.Remove(ctx, path, client.RemoveOptions{}))
		must(t)(job.Put(ctx, path, []byte("months of work"), client.PutOptions{}))
	}
	must(t)(job.Put(ctx, "/run/sorted/index", []byte("a draft"), client.PutOptions{Parents: true}))
	must(t)(job.Remove(ctx, "/run/sorted/index", client.RemoveOptions{}))
	must(t)(job.Put(ctx, "/run/sorted/index", []byte("months of work"), client.PutOptions{}))
	must(t)(job.Put(ctx, "/run/sorted/reads", []byte("a draft"), client.PutOptions{Parents: true}))
	must(t)(job.RemoveAll(ctx, "/run/sorted", client.Guarded{Force: true}))
	must(t)(job.Put(ctx, "/run/sorted/reads", []byte("months of work"), client.PutOptions{Parents: true}))
	results = append(results, "/run/sorted/reads", "/run/sorted/index")
	must(t)(job.Put(ctx, "/run/scratch", nil, client.PutOptions{}))
	must(t)(admin.Remove(ctx, "/run/calls", client.RemoveOptions{}))
	must(t)(admin.Remove(ctx, "/run/sorted/reads", client.RemoveOptions{}))
	must(t)(admin.RemoveAll(ctx, "/run/aligned", client.Guarded{Force: true}))
	must(t)(job.Remove(ctx, "/run/scratch", client.RemoveOptions{}))

	done, err := admin.RestorePath(ctx, "/run", client.RestoreOptions{})
	ok(t, err)
	for _, path := range results {
		if data, _, err := admin.ReadFile(ctx, path); !client.Absent(err) {
			t.Errorf("%s has %q (%v)", path, data, err)
		}
	}
	if done.Items != 1 || len(done.Left) != len(results) {
		t.Errorf("%d items came back, and %d were named as left", done.Items, len(done.Left))
	}
}
