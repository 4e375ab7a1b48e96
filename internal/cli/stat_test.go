package cli_test

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestStatOfADirectoryDoesNotWaitForAMountUnlessItGivesAVersion(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	run := runner(t, cluster.Addresses[0])
	run(0, "", "mkdir", "/d")
	mount := cluster.Client()
	mount.Internal().Conn.WillPoll() // It never does.
	create := mount.Begin().Put("/d/log", nil, client.PutOptions{})
	if _, _, err := mount.Mark(t.Context(), "/d/log", client.MarkOptions{Before: create}); err != nil {
		t.Fatal(err)
	}
	run(0, "not settled", "stat", "/d")
	run(0, `"version":`, "stat", "--json", "/d")
}
