package clustertest

import (
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestARestoreCountsWhatWentBeforeItsDirectoryWasMadeAgain(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	c := cluster.Client()
	tokens := 0
	remove := func(paths ...string) { // Each is a removal of its own, since it has its own token.
		for _, path := range paths {
			tokens++
			all := admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true, Delete: true}}}
			credential, err := admin.Of(c).CreateToken(t.Context(), fmt.Sprint("job", tokens), all)
			ok(t, err)
			job := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
			must(t)(job.RemoveAll(t.Context(), path, client.Guarded{Force: true}))
		}
	}
	put(t, c, "/run/a", "/run/b", "/stub/calls")
	remove("/run/a", "/run/b", "/run", "/stub")
	ok(t, second(c.RestorePath(t.Context(), "/run", client.RestoreOptions{}))) // This is as if it had been cut short.
	put(t, c, "/stub/log")
	remove("/stub/log")
	for _, path := range []string{"/run", "/stub"} {
		if done, err := c.RestorePath(t.Context(), path, client.RestoreOptions{}); err != nil || done.Older.Items != 1 {
			t.Errorf("the restore of %s gave %+v, %v", path, done, err)
		}
	}
}
