package access_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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

// A token's row stays for good, since names are not used twice.
func TestAFamilyCannotFillTheCatalogWithTokensThatHaveEnded(t *testing.T) {
	l := newLab(t)
	founder := admin.Of(l.holder("r:/a").Client)
	large := grants("r:" + strings.Repeat("/a", 100) + strings.Repeat("/"+strings.Repeat("b", 250), 15))
	large.Grants = slices.Repeat(large.Grants, api.MaxGrants)
	for i := range 20 {
		name := fmt.Sprint("brief", i)
		if _, err := founder.CreateToken(l.Context(), name, large); i > 10 && errors.Is(err, client.ErrOverQuota) {
			return
		}
		l.ok(failure(founder.RevokeToken(l.Context(), name)))
	}
	l.Error("a token that may only read has added 5 MB to the catalog")
}
