package access_test

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestKeysChangeByRollingRestarts(t *testing.T) {
	dir, old := t.TempDir(), access.NewKeys()
	l := newLabWith(t, old)
	l.ok(old.Save(dir))
	dial := func(token string) (*client.Client, error) {
		c, err := client.Dial(l.Context(), client.Config{Servers: l.cluster.Addresses, Token: token, CA: filepath.Join(dir, access.CAFile)})
		if err == nil {
			l.Cleanup(func() { c.Close() })
		}
		return c, err
	}
	worker, err := dial(l.credential("a:/", 0).Bearer())
	l.ok(err)

	keys := old
	for step, change := range []func(*access.Keys) (*access.Keys, error){(*access.Keys).Add, (*access.Keys).Switch, (*access.Keys).Retire} {
		changed, err := change(keys)
		l.ok(err)
		l.is("the same step again", failure(change(changed)), client.ErrInvalid)
		l.ok(changed.Replace(dir))
		keys, err = access.LoadKeys(dir)
		l.ok(err)
		for i := range l.cluster.Addresses {
			l.cluster.Configure(i, servertest.With(keys))
			l.cluster.Restart(i)
			l.ok(l.do(worker, "mkdir /%d-%d", step, i))
			l.until("it serves again", func() bool { return l.cluster.Node(i).Check(l.Context()) == nil })
		}
	}

	fresh, err := admin.Of(worker).CreateToken(l.Context(), "fresh", grants("a:/"))
	l.ok(err)
	for _, token := range []string{fresh.Bearer(), old.First().Bearer()} {
		l.ok(failure(dial(token)))
	}
	forged := old.Credential(&api.Token{Id: fresh.GetToken().GetId()})
	l.denied("a secret from the old keys", failure(dial(forged.Bearer())))

	const describe = "/coppice.register.Register/Describe"
	l.cluster.Keys = keys
	l.ok(l.call(l.connect("", keys.DialOptions()...), describe))
	trusting := keys.ClientTLS()
	trusting.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(old.ClientCertificate()), nil }
	if l.call(l.connect("", grpc.WithTransportCredentials(credentials.NewTLS(trusting))), describe) == nil {
		l.Error("the old keys still make a server")
	}
}

// That is how a tree is left that has been restored with the keys from before a change.
func TestATokenOfLaterKeysCanBeRevoked(t *testing.T) {
	old := access.NewKeys()
	added, _ := old.Add()
	later, err := added.Switch()
	if err != nil {
		t.Fatal(err)
	}
	cluster := servertest.Start(t, 1, servertest.With(later))
	if _, err := admin.Of(cluster.Client()).CreateToken(t.Context(), "worker", grants("r:/")); err != nil {
		t.Fatal(err)
	}
	cluster.Configure(0, servertest.With(old))
	cluster.Restart(0)
	cluster.Keys = old
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := admin.Of(cluster.Client()).RevokeToken(ctx, "worker"); err != nil {
		t.Error(err)
	}
}
