package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A job removes its drafts and writes the results. Somebody else removes those, just before the job removes its last scratch file.
func TestARestoreByPathBringsBackNoDraftOfWhatAnotherTokenRemoved(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	credential, err := admin.Of(operator).CreateToken(ctx, "job", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true, Delete: true}}})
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
	must(t)(operator.Remove(ctx, "/run/calls", client.RemoveOptions{}))
	must(t)(operator.Remove(ctx, "/run/sorted/reads", client.RemoveOptions{}))
	must(t)(operator.RemoveAll(ctx, "/run/aligned", client.Guarded{Force: true}))
	must(t)(job.Remove(ctx, "/run/scratch", client.RemoveOptions{}))

	done, err := operator.RestorePath(ctx, "/run", client.RestoreOptions{})
	ok(t, err)
	for _, path := range results {
		if data, _, err := operator.ReadFile(ctx, path); !client.Absent(err) {
			t.Errorf("%s has %q (%v)", path, data, err)
		}
	}
	if done.Items != 1 || len(done.Left) != len(results) {
		t.Errorf("%d items came back, and %d were named as left", done.Items, len(done.Left))
	}
}

// The draft was saved to the trash by its writer, whose file had been removed while it was open.
func TestARestoreByPathBringsBackNoSavedDraftOfWhatAnotherTokenRemoved(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	credential, err := admin.Of(operator).CreateToken(ctx, "job", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true, Delete: true}}})
	ok(t, err)
	job := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
	must(t)(job.Mkdir(ctx, "/run", client.MkdirOptions{}))
	draft := &api.Patch{Path: "/run/calls", ToTrash: true, Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: []byte("a draft")}}}}
	must(t)(job.Begin().Patch(draft).Commit(ctx))
	must(t)(job.Put(ctx, "/run/calls", []byte("months of work"), client.PutOptions{}))
	must(t)(operator.Remove(ctx, "/run/calls", client.RemoveOptions{}))
	for _, scratch := range []string{"/run/a", "/run/b"} {
		must(t)(job.Put(ctx, scratch, nil, client.PutOptions{}))
		must(t)(job.Remove(ctx, scratch, client.RemoveOptions{}))
	}

	done, err := operator.RestorePath(ctx, "/run", client.RestoreOptions{})
	ok(t, err)
	if data, _, err := operator.ReadFile(ctx, "/run/calls"); !client.Absent(err) {
		t.Errorf("/run/calls has %q (%v)", data, err)
	}
	if done.Items != 2 || len(done.Left) != 1 {
		t.Errorf("%d items came back, and %d were named as left", done.Items, len(done.Left))
	}
}

func TestARestoreByPathLeavesWhatOthersOfItsTokenRemoved(t *testing.T) {
	c := servertest.Start(t, 1).Client()
	put(t, c, "/run/first", "/run/lock", "/run/scratch", "/run/last")
	for _, removal := range [][3]string{
		{"ana", "login1", "/run/first"}, {"ben", "login1", "/run/lock"}, {"ana", "node7", "/run/scratch"}, {"ana", "login1", "/run/last"},
	} {
		must(t)(c.Remove(conn.WithOrigin(t.Context(), api.NewOrigin(removal[0], removal[1])), removal[2], client.RemoveOptions{}))
	}
	done, err := c.RestorePath(t.Context(), "/run", client.RestoreOptions{})
	ok(t, err)
	if _, err := c.Stat(t.Context(), "/run/first"); err != nil || done.Items != 2 || done.Others != 2 {
		t.Errorf("%d items came back, and %d were left to others: %v", done.Items, done.Others, err)
	}
}
