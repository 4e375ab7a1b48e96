package access_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// An id is public, and a repeated request gets the secret again.
func TestATokenCannotAskForAnothersSecret(t *testing.T) {
	l := newLab(t)
	service := api.NewAccessClient(l.connect(l.credential("r:/a", 0).Bearer()))
	for _, victim := range []*api.Credential{l.credential("a:/", 0), l.cluster.Keys.First()} {
		req := &api.CreateTokenRequest{Id: victim.GetToken().GetId(), Grants: grants("r:/a").Grants}
		l.is(req.Id, failure(service.CreateToken(l.Context(), req)), client.ErrExists)
	}
}

func TestAFamilyIsBoundedAndEndsWithItsFounder(t *testing.T) {
	l := newLab(t)
	for _, revoked := range []bool{false, true} {
		founder := l.holder("r:/a")
		name := founder.GetToken().GetName()
		var making sync.WaitGroup
		for i := range 24 {
			making.Go(func() {
				_, err := admin.Of(founder.Client).CreateToken(l.Context(), fmt.Sprint(name, ".", i), grants("r:/a"))
				if err != nil && !revoked && !errors.Is(err, client.ErrOverQuota) {
					l.Error(err)
				}
				if revoked {
					_, err = admin.Of(l.admin).RevokeToken(l.Context(), name)
					if err != nil {
						l.Error(err)
					}
				}
			})
		}
		making.Wait()
		all, err := admin.Of(l.admin).Tokens(l.Context())
		l.ok(err)
		live := 0
		for _, token := range all {
			if token.GetCreator() == name && token.GetRevokedMs() == 0 {
				live++
			}
		}
		if want := map[bool]int{false: 16}[revoked]; live != want {
			l.Errorf("%d children are live, want %d", live, want)
		}
	}
}
