package clustertest

import (
	"errors"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// dialBlind returns a client that may write some files and read none. To its Stat, each is empty and has never changed.
func dialBlind(t *testing.T, cluster *servertest.Cluster, s *saboteur, files ...string) *client.Client {
	var grants []*client.Grant
	for _, path := range files {
		grants = append(grants, &client.Grant{Path: path, Write: true})
	}
	credential, err := cluster.Client().CreateToken(t.Context(), "blind", client.TokenOptions{Grants: grants})
	ok(t, err)
	return dialWith(t, cluster, func(c *client.Config) {
		c.Token = credential.Bearer()
		s.use(c)
	})
}

func TestATokenThatMayNotReadDoesNotRepeatAForgottenAppend(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
	var s saboteur
	admin, c := cluster.Client(), dialBlind(t, cluster, &s, "/kept", "/open", "/rescued")
	writers := map[string]*client.Writer{}
	for _, path := range []string{"/kept", "/open"} {
		must(t)(admin.Put(ctx, path, []byte("one\n"), client.PutOptions{}))
		writers[path] = openWriter(t, c, path)
		ok(t, second(writers[path].Append([]byte("two\n"))))
		saveInDoubt(t, writers[path], &s, false)
	}
	kept, err := writers["/kept"].Keep(t.TempDir(), "/kept", client.Metadata{})
	ok(t, errors.Join(err, writers["/kept"].Close()))
	forgetOutcomes(t, cluster)

	_, syncErr := writers["/open"].Sync()
	wantFile(t, admin, "/open", []byte("one\ntwo\n"))
	wantCode(t, syncErr, client.ErrUnknown)
	for _, path := range []string{"", "/kept"} {
		_, err := c.Resave(ctx, kept, path)
		wantFile(t, admin, "/kept", []byte("one\ntwo\n"))
		wantCode(t, err, client.ErrUnknown)
	}
	ok(t, second(c.Resave(ctx, kept, "/rescued")))
	wantFile(t, admin, "/rescued", []byte("two\n"))
}

func TestATokenThatMayNotReadFinishesForNoOther(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t), shortMemory), t.Context()
	var s saboteur
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	admin, c := cluster.Client(), dialBlind(t, cluster, &s, path)
	put(t, admin, path)
	must(t)(admin.Begin().Mark(admin.NewMark(), path, false).Commit(ctx))
	m := c.NewMark()
	must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
	s.arm(false)
	s.answerLater(client.ErrDenied)
	wantCode(t, second(c.Begin().Finish(m, path, false).Commit(ctx)), client.ErrUnknown)
	forgetOutcomes(t, cluster)

	s.answerLater(api.Code_OK)
	must(t)(c.Begin().Finish(m, path, false).Commit(ctx))
	wantUnfinished(t, admin, path, true)
}
