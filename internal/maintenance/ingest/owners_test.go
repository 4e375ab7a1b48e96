package ingest_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestImportedEntriesHaveTheTokensOwnerAndASetgidDirectorysGroup(t *testing.T) {
	b := &bucket{keys: []string{"d/e/f", "g"}}
	b.left.Store(1 << 60)
	cluster := servertest.Start(t, 1, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.OpenSource = servertest.Importing(b)
	})
	c := cluster.Client()
	shared := client.MkdirOptions{Metadata: client.Metadata{
		Mode: new(uint32(0o2770)), Attrs: map[string][]byte{api.GIDAttr: []byte("20")},
	}}
	if _, err := c.Mkdir(t.Context(), "/project", shared); err != nil {
		t.Fatal(err)
	}
	credential, err := admin.Of(c).CreateToken(t.Context(), "importer", admin.TokenOptions{
		Grants: []*admin.Grant{{Path: "/", Admin: true}}, References: []string{"s3://"},
		Owner: &api.TokenOwner{Uid: 5, Gid: 50},
	})
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{Cluster: cluster, T: t, bucket: b, token: credential.Bearer()}
	if _, _, err := f.run("", "/project/in"); err != nil {
		t.Fatal(err)
	}
	got := map[string]string{}
	var begun uint64
	before := credential.GetToken().GetCreatedMs()*1e6 - time.Minute.Nanoseconds()
	for e, err := range c.Walk(t.Context(), "/project") {
		if err != nil {
			t.Fatal(err)
		}
		if e.GetCtimeNs() < before {
			t.Errorf("%s has the change time %v, from before its import", e.GetName(), time.Unix(0, e.GetCtimeNs()))
		}
		if e.GetName() == "in" {
			begun = e.GetAttached()
		} else if e.GetChanged() <= begun {
			t.Errorf("%s has the version in which its import began, and not that of its change time", e.GetName())
		}
		got[e.GetName()] = fmt.Sprintf("%s:%s %o", e.GetAttrs()[api.UIDAttr], e.GetAttrs()[api.GIDAttr], e.GetMode())
	}
	const dir, file = "5:20 2770", "5:20 660"
	if !maps.Equal(got, map[string]string{"in": dir, "in/d": dir, "in/d/e": dir, "in/d/e/f": file, "in/g": file}) {
		t.Error(got)
	}
}
