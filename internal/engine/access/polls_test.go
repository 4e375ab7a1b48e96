package access_test

import (
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

func TestATokenHoldsOnlyPlacesThatItMayLookUp(t *testing.T) {
	l, h := neighbours(t)
	ctx, c := l.Context(), h.Internal().Conn
	notice, err := c.Poll(ctx, &api.Poll{Places: []string{"/p", "/p/secret", "/p/mine2", "/p/mine/dir"}})
	l.ok(err)
	if got := notice.GetPlaces(); !slices.Equal(got, []string{"/p", "/p/mine/dir"}) {
		l.Errorf("it was granted %v", got)
	}
	l.is("a way round", failure(c.Poll(ctx, &api.Poll{Places: []string{"/p/mine/../secret"}})), api.Code_INVALID)

	l.ok(failure(admin.Of(l.admin).RevokeToken(ctx, h.name())))
	l.catchUp()
	l.denied("a renewal", failure(c.Poll(ctx, &api.Poll{Seen: notice.GetSerial()})))
	l.prepare("mv /p/mine /p/theirs")
}
