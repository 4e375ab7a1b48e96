package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The tree is large enough for a search to be cut into parts, and to skip some.
func TestFindAgreesWithAWalk(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	ctx, c, run := t.Context(), cluster.Client(), runner(t, cluster.Addresses[0])
	tx := c.Begin()
	for i := range 4200 {
		tx.Put(fmt.Sprintf("/t/a/%d/f%d", i%300, i), make([]byte, i%7), client.PutOptions{Parents: true})
	}
	if _, err := tx.Copy("/t/a", "/t/b", client.CopyOptions{}).Commit(ctx); err != nil {
		t.Fatal(err)
	}
	run(0, "", "put", "-", "/t/b/17/late")
	late, err := c.Stat(ctx, "/t/b/17/late")
	if err != nil {
		t.Fatal(err)
	}
	run(0, "", "mv", "/t/a/5", "/t/moved")
	servertest.DeadWriter(t, cluster.Client(), "/t/b/9/f9")

	for _, search := range []struct {
		client.FindOptions
		wanted func(client.Info) bool
	}{
		{client.FindOptions{Name: "*7"}, func(i client.Info) bool { return strings.HasSuffix(i.Name, "7") }},
		{client.FindOptions{MinSize: 6}, func(i client.Info) bool { return !i.IsDir() && i.Size >= 6 }},
		{client.FindOptions{MinSize: 400}, func(i client.Info) bool { return i.Name == "t/b/17/late" }},
		{client.FindOptions{Unfinished: true}, func(i client.Info) bool { return i.Name == "t/b/9/f9" }},
		{client.FindOptions{Kind: api.Kind_DIRECTORY}, client.Info.IsDir},
		{client.FindOptions{Depth: 2}, func(i client.Info) bool { return strings.Count(i.Name, "/") <= 2 }},
		{client.FindOptions{Newer: time.Unix(0, late.CtimeNs)}, func(i client.Info) bool { return i.CtimeNs >= late.CtimeNs }},
	} {
		var got, want []string
		for info, err := range c.Walk(ctx, "/") {
			if err != nil {
				t.Fatal(err)
			}
			if search.wanted(info) {
				want = append(want, "/"+info.Name)
			}
		}
		for info, err := range c.Find(ctx, "/t", search.FindOptions) {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, info.Name)
		}
		if len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%+v found %d entries, and a walk %d", search.FindOptions, len(got), len(want))
		}
	}
}

// No directory counts the dead writer that a copy of a part has.
func TestACopyOfAPartIsFoundAndFinished(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	run := runner(t, cluster.Addresses[0])
	run(0, "", "mkdir", "/run")
	run(0, "", "put", "-", "/run/copy")
	file := servertest.OpenFile(t, cluster.Client(), "/run/copy")
	if _, err := file.Save(t.Context(), write.SaveOptions{Stage: api.Save_FINISHED, Partial: true}); err != nil {
		t.Fatal(err)
	}
	run(0, "/run/copy", "find", "--unfinished", "/")
	run(0, "", "finish", "-r", "/")
	run(0, "", "cat", "/run/copy")
}

func TestAnUnfinishedFileDoesNotStopTheRest(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	run, fetched, synced := runner(t, cluster.Addresses[0]), t.TempDir(), t.TempDir()
	run(0, "", "mkdir", "/run")
	run(0, "", "put", "-", "/run/log")
	run(0, "", "put", "-", "/run/reads")
	servertest.DeadWriter(t, cluster.Client(), "/run/log")
	run(5, "/run/log: unfinished", "get", "-r", "/run", fetched)
	run(5, "/run/log: unfinished", "sync", "--get", "/run", synced)
	for _, dir := range []string{fetched, synced} {
		if files, err := os.ReadDir(dir); err != nil || len(files) != 1 || files[0].Name() != "reads" {
			t.Errorf("the copy has %v: %v", files, err)
		}
	}
	run(0, "", "finish", "-r", "/run")
	run(0, filepath.Join(synced, "log"), "sync", "-v", "--get", "/run", synced)
}
