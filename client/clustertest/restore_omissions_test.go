package clustertest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func wantOmission(t *testing.T, restored client.Restored, text string) {
	t.Helper()
	if said := restored.Omissions(); len(said) != 1 || !strings.Contains(said[0], text) {
		t.Errorf("the restore says %q, and not %q", said, text)
	}
}

// expireTrash ends all that is in the trash, and then has the tree keep its items for a day.
func expireTrash(t *testing.T, cluster *servertest.Cluster, c *client.Client) {
	conn, err := cluster.Config(cluster.Admin).Connect(cluster.Addresses[0])
	ok(t, err)
	defer conn.Close()
	ctx, operator := within(t, 5*time.Minute), api.NewAdminClient(conn)
	ok(t, second(operator.SetRetention(ctx, &api.Retention{TrashMs: 1, Shorten: true})))
	for {
		usage, err := c.TrashUsage(ctx, "/")
		ok(t, err)
		if usage.Files == 0 {
			break
		}
		stream, err := operator.Collect(ctx, new(api.CollectRequest))
		for err == nil {
			_, err = stream.Recv()
		}
	}
	ok(t, second(operator.SetRetention(ctx, &api.Retention{TrashMs: uint64(24 * time.Hour.Milliseconds())})))
}

func TestARestoreTellsOfWhatHasExpired(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	c, ctx := cluster.Client(), t.Context()
	remove := func(name string) {
		for _, run := range []string{"/last/", "/since/", "/from/"} {
			must(t)(c.Remove(ctx, run+name, client.RemoveOptions{}))
		}
	}
	whole := put(t, c, "/last/a", "/last/b", "/since/a", "/since/b", "/from/a", "/from/b", "/alone/a")
	began := time.Now().Add(-time.Second)
	remove("a")
	expireTrash(t, cluster, c)
	remove("b")
	must(t)(c.RemoveAll(ctx, "/alone", client.Guarded{Force: true}))

	restored, err := c.RestorePath(ctx, "/since", client.RestoreOptions{Since: began})
	ok(t, err)
	wantOmission(t, restored, "may have expired")
	expired := restored.Expired

	last, err := c.FindTrash(ctx, "/last/b")
	ok(t, err)
	restored, err = c.RestorePath(ctx, "/last", client.RestoreOptions{})
	ok(t, err)
	if time.UnixMilli(last.TimeMs).Sub(expired) <= time.Minute { // Otherwise a stall has made two removals of it.
		wantOmission(t, restored, "may have expired")
	}

	restored, err = c.RestorePath(ctx, "/from", client.RestoreOptions{From: whole})
	wantCode(t, err, client.ErrExpired)
	wantOmission(t, restored, "/from/a is no longer in the trash")
	ok(t, second(c.Stat(ctx, "/from/b")))

	if restored, err = c.RestorePath(ctx, "/alone", client.RestoreOptions{}); err != nil || restored.Omissions() != nil {
		t.Errorf("of a directory that went whole, the restore says %q: %v", restored.Omissions(), err)
	}
}

func TestARestoreToAVersionNamesWhatWasDiscarded(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	whole := put(t, c, "/run/a", "/run/b", "/run/sub/c")
	put(t, c, "/run/later")
	must(t)(c.Move(ctx, "/run/a", "/run/renamed", client.MoveOptions{}))
	for _, path := range []string{"/run/renamed", "/run/later", "/run/sub", "/run/b", "/run"} {
		must(t)(c.RemoveAll(ctx, path, client.Guarded{Force: true}))
		if item, err := c.FindTrash(ctx, path); path != "/run/b" {
			ok(t, errors.Join(err, second(c.EmptyTrash(ctx, item.GetId()))))
		}
	}
	restored, err := c.RestorePath(ctx, "/run", client.RestoreOptions{From: whole})
	wantCode(t, err, client.ErrExpired)
	if restored.Items != 1 || !slices.Equal(restored.Gone, []string{"/run/a", "/run/sub"}) {
		t.Errorf("%d items came back, and %q are gone", restored.Items, restored.Gone)
	}
}

func TestARestoreTellsOfWhatAnotherTokenRemoved(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	c := cluster.Client()
	credential, err := admin.Of(c).CreateToken(ctx, "job", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Admin: true}}})
	ok(t, err)
	job := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
	put(t, c, "/run/a", "/run/b", "/run/c")
	must(t)(c.Remove(ctx, "/run/a", client.RemoveOptions{}))
	must(t)(job.Remove(ctx, "/run/b", client.RemoveOptions{}))
	must(t)(c.Remove(ctx, "/run/c", client.RemoveOptions{}))
	restored, err := c.RestorePath(ctx, "/run", client.RestoreOptions{})
	ok(t, err)
	wantOmission(t, restored, "stay in the trash")
}

func TestARestorePassesOverATasksStage(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	stage := "/run/" + api.StageName(7)
	for _, how := range []string{"last", "since", "from"} {
		o := client.RestoreOptions{}
		switch version := put(t, c, "/run/mine", stage+"/out"); how {
		case "since":
			o.Since = time.Unix(1, 0)
		case "from":
			o.From = version
		}
		must(t)(c.Remove(ctx, "/run/mine", client.RemoveOptions{}))
		must(t)(c.RemoveAll(ctx, stage, client.Guarded{Force: true}))
		restored, err := c.RestorePath(ctx, "/run", o)
		if _, absent := c.Stat(ctx, stage); err != nil || absent == nil || restored.Items != 1 || restored.Omissions() != nil {
			t.Fatalf("%s: %d items came back, and %q did not: %v", how, restored.Items, restored.Omissions(), err)
		}
		must(t)(c.Remove(ctx, "/run/mine", client.RemoveOptions{SkipTrash: true}))
	}
	ok(t, second(c.RestorePath(ctx, stage, client.RestoreOptions{})))
}
