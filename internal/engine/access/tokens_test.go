package access_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/server"
)

func TestEndingStopsOpenStreams(t *testing.T) {
	l := newLab(t)
	for name, end := range endings {
		h := l.dial(l.credential("r:/", lifetime))
		next, stop := iter.Pull2(h.WatchPages(l.Context(), "/", 0))
		_, err, _ := next()
		l.ok(err)
		end(l, h.Credential)
		l.prepare("put /%s x", name)
		_, err, _ = next()
		l.denied(name, err)
		stop()
	}
}

// No server knows of the revocation yet when the write passes the gate, so only the committer can stop it.
func TestWriteBehindARevocationIsRefused(t *testing.T) {
	var holding atomic.Bool
	reached, release := make(chan struct{}), make(chan struct{})
	l := newLab(t, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.AtPoint = func(_ context.Context, at commit.Point) {
			if at == commit.BeforeSwing && holding.Swap(false) {
				close(reached)
				<-release
			}
		}
	})
	h, committer := l.holder("w:/"), l.cluster.Committer()
	writes := l.cluster.Status(committer).GetCounters()["writes"]
	var wg sync.WaitGroup
	holding.Store(true)
	wg.Go(func() { l.is("revoke", failure(admin.Of(l.admin).RevokeToken(l.Context(), h.name())), nil) })
	<-reached
	wg.Go(func() { l.denied("put", l.do(h.Client, "put /late x")) })
	l.cluster.Await(committer, func(s *api.ServerStatus) bool { return s.GetCounters()["writes"] >= writes+2 })
	close(release)
	wg.Wait()
}

// The admin writes /after once the revocation is answered. However reads of
// every kind race with that, on whichever server, none may see it.
func TestRevokedTokenSeesNoLaterVersion(t *testing.T) {
	l := newLab(t)
	for round := range 10 {
		credential, path := l.credential("r:/", 0), fmt.Sprint("/after", round)
		var wg sync.WaitGroup
		for i := range 6 {
			h := l.dial(credential, i%3)
			view := []client.View{h.View, h.Lagging()}[i/3]
			wg.Go(func() {
				err := failure(view.Stat(l.Context(), path))
				for errors.Is(err, client.ErrNotFound) {
					err = failure(view.Stat(l.Context(), path))
				}
				l.denied("stat", err)
			})
		}
		l.ok(failure(admin.Of(l.admin).RevokeToken(l.Context(), credential.GetToken().GetName())))
		l.prepare("put %s x", path)
		wg.Wait()
	}
}

func TestTokensOutliveTheServers(t *testing.T) {
	l := newLab(t)
	kept, revoked := l.credential("w:/a", 0), l.credential("w:/a", 0)
	endings["revoked"](l, revoked)
	for i := range 3 {
		l.cluster.Kill(i)
	}
	l.cluster.Restart(0) // alone it has no tree, and can only say how it is
	l.ok(failure(admin.Servers(l.cluster.Config(kept.Bearer())).Members(l.Context())))
	l.denied("status for a stranger", failure(admin.Servers(l.cluster.Config("")).Status(l.Context(), l.cluster.Addresses[0])))
	l.is("tokens", l.call(l.connect(l.cluster.Admin), api.Access_ListTokens_FullMethodName), client.ErrUnavailable)
	l.cluster.Restart(1)
	l.cluster.Restart(2)
	l.ok(l.do(l.dial(kept).Client, "mkdir /a"))
	l.denied("revoked", failure(client.Dial(l.Context(), l.cluster.Config(revoked.Bearer()))))
}

func TestNamesAreNeverUsedTwice(t *testing.T) {
	l := newLab(t)
	ctx, service := l.Context(), api.NewAccessClient(l.connect(l.cluster.Admin))
	req := &api.CreateTokenRequest{Id: api.NewTokenID("a"), Grants: grants("r:/").Grants}
	made, err := service.CreateToken(ctx, req)
	l.ok(err)
	if again, err := service.CreateToken(ctx, req); err != nil || again.Bearer() != made.Bearer() {
		l.Errorf("a repeated request gave another answer: %v", err)
	}
	if shown, err := admin.Of(l.admin).RevealToken(ctx, req.GetId()); err != nil || shown.Bearer() != made.Bearer() {
		l.Errorf("another secret was revealed: %v", err)
	}
	l.is("reveal by name alone", failure(admin.Of(l.admin).RevealToken(ctx, api.NewTokenID("a"))), client.ErrNotFound)
	l.ok(failure(admin.Of(l.admin).RevokeToken(ctx, "a")))
	l.denied("reveal", failure(admin.Of(l.admin).RevealToken(ctx, req.GetId())))
	for name, want := range map[string]error{"a": client.ErrExists, "admin": client.ErrExists, "the collector": client.ErrInvalid, "": client.ErrInvalid} {
		l.is(name, failure(admin.Of(l.admin).CreateToken(ctx, name, grants("r:/"))), want)
	}
	for _, rights := range []string{"", ":/", "r:a", "r:/a/", "r:/a/..", "r:/ s3://a/../b"} {
		l.is(rights, failure(admin.Of(l.admin).CreateToken(ctx, "b", grants(rights))), client.ErrInvalid)
	}
}

func TestKeysAreTheWayBackIn(t *testing.T) {
	l := newLab(t)
	ctx := l.Context()
	l.ok(failure(admin.Of(l.admin).RevokeToken(ctx, access.FirstName)))
	l.denied("the first token", l.do(l.admin, "mkdir /a"))

	config := l.cluster.Config("")
	config.DialOptions = l.cluster.Keys.DialOptions()
	operator, err := client.Dial(ctx, config)
	l.ok(err)
	defer operator.Close()
	second, err := admin.Of(operator).CreateToken(ctx, "a", grants("a:/"))
	l.ok(err)
	tokens, err := admin.Of(l.dial(second).Client).Tokens(ctx)
	l.ok(err)
	var got []string
	for _, token := range tokens {
		got = append(got, fmt.Sprintf("%s revoked=%v by=%s", token.GetName(), token.GetRevokedMs() != 0, token.GetCreator()))
	}
	if want := []string{"admin revoked=true by=", "a revoked=false by=the key holder"}; !slices.Equal(got, want) {
		l.Errorf("the tokens are %q, want %q", got, want)
	}
}
