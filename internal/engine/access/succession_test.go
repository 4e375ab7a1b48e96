package access_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAClientGoesOnWithTheNewTokenInItsFile(t *testing.T) {
	l := newLab(t)
	for name, end := range endings {
		l.run(name, func(l lab) {
			dir, ctx := "/"+strings.ReplaceAll(name, " ", "-"), l.Context()
			l.prepare("mkdir %s", dir)
			old, config := l.credential("rwd:"+dir, lifetime), l.cluster.Config("")
			config.Token, config.TokenFile = "", filepath.Join(l.TempDir(), "token")
			l.ok(os.WriteFile(config.TokenFile, []byte(old.Bearer()+"\r\n"), 0o600))
			c, err := client.Dial(ctx, config)
			l.ok(err)
			defer c.Close()
			large := make([]byte, 2*api.MaxInline)
			l.ok(failure(c.Put(ctx, dir+"/before", large, client.PutOptions{})))
			open := servertest.LiveWriter(l, c, dir+"/before")

			next := l.credential("rwd:"+dir, 0)
			l.ok(os.WriteFile(config.TokenFile, []byte(next.Bearer()), 0o600))
			end(l, old)
			l.ok(failure(c.Stat(ctx, dir)))
			l.ok(failure(c.Put(ctx, dir+"/after", large, client.PutOptions{})))
			l.ok(open.WriteAt(ctx, []byte("more"), 0))
			l.ok(failure(open.Save(ctx, write.SaveOptions{Stage: api.Save_FINISHED})))
			me, err := c.Whoami(ctx)
			if me.GetName() != next.GetToken().GetName() {
				l.Errorf("the client is %v (%v)", me, err)
			}
		})
	}
}

func TestTheStatusWarnsOfATokensEndUntilItIsRenewed(t *testing.T) {
	const life = 4 * time.Minute // The servers do not believe a clock that is further ahead.
	l := newLab(t)
	h := l.dial(l.credential("r:/", life), 0)
	warned := func() bool {
		findings := health.Survey(l.Context(), l.cluster.Config(l.cluster.Admin)).Findings
		return slices.ContainsFunc(
			findings,
			func(f health.Finding) bool { return strings.Contains(f.Advice, "renew "+h.name()) },
		)
	}
	if warned() {
		l.Error("there is a warning about a new token")
	}
	l.ahead.Store(int64(time.Until(time.UnixMilli(h.GetToken().GetExpiresMs())) - life/6))
	l.until("there is a warning", warned)
	l.cluster.Await(0, func(s *api.ServerStatus) bool { return s.GetExpiringTokens() == 1 })

	l.ok(failure(admin.Of(l.admin).RenewToken(l.Context(), h.name(), time.Hour)))
	l.catchUp()
	if warned() {
		l.Error("the warning outlasts the renewal")
	}
	l.ahead.Store(int64(life))
	l.ok(failure(h.Stat(l.Context(), "/")))

	l.ok(failure(admin.Of(l.admin).RevokeToken(l.Context(), h.name())))
	l.is(
		"renewing a revoked token",
		failure(admin.Of(l.admin).RenewToken(l.Context(), h.name(), 0)),
		client.ErrConflict,
	)
}

func TestATokenThatMayNotDeleteSendsWhatItCutsOffToTheTrash(t *testing.T) {
	l := newLab(t)
	l.prepare("put /f results")
	cut := &api.Patch{Path: "/f", Base: l.version(), Edits: []*api.Edit{{Content: &api.Edit_Size{}}}}
	l.ok(failure(l.holder("rw:/").Apply(l.Context(), &api.Op{Op: &api.Op_Patch{Patch: cut}})))
	if item, err := l.admin.FindTrash(l.Context(), "/f"); item.GetEntry().GetSize() != uint64(len("results")) {
		l.Errorf("the trash has %v (%v)", item, err)
	}
}

func TestAChangeWhoseAnswerWasLostIsNotCalledRefused(t *testing.T) {
	l := newLab(t)
	boss, guest := l.credential("a:/", 0), l.credential("r:/", time.Hour)
	var once sync.Once
	loseFirstAnswer := func(
		ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, o ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, req, reply, conn, o...)
		if err == nil && method == api.Access_RenewToken_FullMethodName {
			once.Do(func() {
				endings["revoked"](l, boss)
				err = status.Error(codes.Unavailable, "the connection has broken")
			})
		}
		return err
	}
	config := l.cluster.Config(boss.Bearer())
	config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(loseFirstAnswer))
	c, err := client.Dial(l.Context(), config)
	l.ok(err)
	defer c.Close()
	l.is("the renewal", failure(admin.Of(c).RenewToken(l.Context(), guest.GetToken().GetName(), 0)), client.ErrUnknown)
}
