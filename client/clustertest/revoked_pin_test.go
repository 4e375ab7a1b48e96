package clustertest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAPinOfAVersionBeforeTheHistoryOutlastsTheRevocationOfAReplacedToken(t *testing.T) {
	known.Bug(t)
	cluster := servertest.Start(t, 1, servertest.WithKeys(t), servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	operator, ctx, file := cluster.Client(), t.Context(), filepath.Join(t.TempDir(), "token")
	give := func(name string) {
		credential, err := admin.Of(operator).CreateToken(ctx, name, admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true}}})
		ok(t, err)
		ok(t, os.WriteFile(file, []byte(credential.Bearer()), 0o600))
	}
	tick := func() uint64 { return must(t)(operator.Put(ctx, "/clock", nil, client.PutOptions{Replace: true})) }
	give("first")
	reader := dialWith(t, cluster, func(c *client.Config) { c.Token, c.TokenFile = "", file })
	pin, err := reader.Pin(ctx, 0)
	ok(t, err)
	for later := tick(); !errors.Is(second(operator.At(later).Stat(ctx, "/")), client.ErrExpired); {
		tick()
	}
	ok(t, second(pin.Stat(ctx, "/")))

	give("second")
	ok(t, second(admin.Of(operator).RevokeToken(ctx, "first")))
	ok(t, second(pin.Stat(ctx, "/")))
}
